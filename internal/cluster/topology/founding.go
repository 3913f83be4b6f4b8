package topology

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"os"
	"time"
)

// A cluster file founds a cluster only for a while. Five new machines with empty disks look the same whether or not
// the cluster has run before, so the age of the file is all that there is to go by. The clock can only make nodes
// wait that would otherwise have formed their groups.
//
// The time of init is part of the cluster's id. So nothing that copies, renders or rewrites the file can renew or
// drop it, and release 0.1.0, which refuses a key that it does not know, reads the file as before.

const (
	// FoundingPeriod is how long after init empty disks form their groups without an operator.
	FoundingPeriod = 2 * time.Hour
	// clockSkew is how far a node's clock may be behind that of init. One that is further off says nothing of the age.
	clockSkew = 24 * time.Hour

	// An id is eight random bytes, datedTag, and the Unix time in four. Those of 0.1.0 are all random.
	datedTag = "\xda\x7e\xd1\xd0"

	// HasRun is a line that keeps a cluster file from founding anything. An id that holds no time needs it.
	HasRun = "# This cluster has run: empty disks must not found it again."
)

func newClusterID(now time.Time) (id ClusterID) {
	rand.Read(id[:8])
	copy(id[8:], datedTag)
	binary.BigEndian.PutUint32(id[12:], uint32(now.Unix()))
	return id
}

// Made returns the time of init, if the id holds it.
func (c ClusterID) Made() (made time.Time, dated bool) {
	return time.Unix(int64(binary.BigEndian.Uint32(c[12:])), 0), string(c[8:12]) == datedTag
}

// fileAge is what a cluster file shows of its age, apart from its id.
type fileAge struct {
	modified time.Time // which stands in for the time of init if the id lacks it
	hasRun   bool
}

func ageOf(path string, content []byte) fileAge {
	age := fileAge{hasRun: bytes.Contains(content, []byte(HasRun))}
	if info, err := os.Stat(path); err == nil {
		age.modified = info.ModTime()
	}
	return age
}

// MayFound reports whether nodes that were started with this map may form groups from empty disks.
// A later version than the first was decided by the cluster, which therefore has run.
func (m *Map) MayFound(now time.Time) bool {
	made, dated := m.Cluster.Made()
	if !dated {
		made = m.age.modified
	}
	return m.Version == 0 && !m.age.hasRun && now.After(made.Add(-clockSkew)) && now.Before(made.Add(FoundingPeriod))
}

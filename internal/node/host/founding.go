package host

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// A node's part in "verdict bootstrap": it describes its disk, and passes a permit on to its replicas. The rule is in
// replica/founding.go.

// Founding is what "verdict bootstrap" needs to know of a node.
type Founding struct {
	Node string `json:"node"`
	// Disk is zero while the store is not open.
	Disk replica.DiskID `json:"disk,string"`
	// MapVersion is above zero once the cluster has decided a map.
	MapVersion uint32 `json:"map_version"`
	// Joined lists the groups that this disk has durably joined, and Blank those that it has yet to join. Behind lists
	// the groups in which something shows that the seat has been used on another disk.
	Joined []uint32 `json:"joined,omitempty"`
	Blank  []uint32 `json:"blank,omitempty"`
	Behind []uint32 `json:"behind,omitempty"`
	// NeedsPermit is set while a blank replica has no permit.
	NeedsPermit bool `json:"needs_permit"`
}

// Used reports whether the node shows that its cluster is not new.
func (f Founding) Used() bool { return f.MapVersion > 0 || len(f.Joined)+len(f.Behind) > 0 }

// Founding describes the node's disk.
func (rs *Replicas) Founding() Founding {
	f, h := Founding{Node: rs.node.Name, MapVersion: rs.node.Map().Version}, rs.host.Load()
	if h == nil {
		return f
	}
	closed := f
	f.Disk = h.diskID
	for _, g := range h.all() {
		if !g.enter() {
			return closed
		}
		header := g.replica.Header()
		switch saved, _ := g.disk.Saved(); {
		case header.Standing == replica.Behind:
			f.Behind = append(f.Behind, g.id)
		case saved.Joined:
			f.Joined = append(f.Joined, g.id)
		default:
			f.Blank = append(f.Blank, g.id)
			f.NeedsPermit = f.NeedsPermit || !header.Joined && !g.replica.Permitted()
		}
		g.mu.Unlock()
	}
	return f
}

// Permit gives every replica the permit to form its group. They take it only if it names this node's disk.
func (rs *Replicas) Permit(disk replica.DiskID) {
	count := rs.eachGroup(func(g *group) bool {
		g.replica.Permit(disk)
		g.copying.ProbeAllSoon() // the others may have their permits too by now
		return g.replica.Permitted()
	})
	if count > 0 {
		rs.node.Log.Info("verdict bootstrap has recorded this disk as a founder", "disk", uint64(disk), "replicas", count)
	}
	if h := rs.host.Load(); h != nil {
		h.repair.Wake()
	}
}

// storedDiskID is the key under which the store keeps its disk's id.
const storedDiskID = "disk"

// diskIDOf returns the id of a store's disk, and draws one if there is none. A full disk has none until its next start.
func diskIDOf(s *store.Store) (replica.DiskID, error) {
	id, err := s.Meta(storedDiskID)
	if err == nil && len(id) != 8 {
		id = binary.BigEndian.AppendUint64(nil, rand.Uint64()|1)
		err = s.SetMeta(storedDiskID, id)
	}
	if errors.Is(err, store.ErrFull) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return replica.DiskID(binary.BigEndian.Uint64(id)), nil
}

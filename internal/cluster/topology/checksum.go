package topology

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// A cluster file carries a checksum of all that must not be edited, which catches a mistake early. Anybody can compute
// a checksum, so a node does not believe a later file for it (gossip/clusterfile.go). The placement of a founding file
// is guarded by its fingerprint too, which is computed from it. A later file only quotes that fingerprint.

// HasChecksum is false only for the founding file of an earlier release.
func (m *Map) HasChecksum() bool { return m.Version > 0 || m.Level >= checksumLevel }

// ChecksumLine returns the line that shows a file of this map to be unedited.
func (m *Map) ChecksumLine() string { return fmt.Sprintf("checksum: %q", m.checksum()) }

// verify compares the map with the checksum in the file from which it was read.
func (m *Map) verify(checksum string) error {
	if checksum != m.checksum() {
		return errors.New("more than its addresses has been edited; get it again with `verdict node map`")
	}
	return nil
}

// checksum covers the members and their seats, and not their addresses. What it covers at a level must never change.
func (m *Map) checksum() string {
	b := make([]byte, 0, 16*len(m.Nodes)+48*len(m.Groups))
	b = wire.AppendWord(wire.AppendString(b, string(m.Cluster[:])), m.fingerprint)
	numbers := func(numbers ...uint32) {
		for _, n := range numbers {
			b = wire.AppendUint(b, uint64(n))
		}
	}
	numbers(m.Version, m.HomesVersion, uint32(len(m.Nodes)), uint32(len(m.Removed)), uint32(len(m.HomeRules)), uint32(len(m.Groups)))
	for _, n := range m.Nodes {
		numbers(n.ID)
		b = wire.AppendBool(wire.AppendString(wire.AppendString(b, n.Name), n.Zone), n.Leaving)
	}
	for _, name := range m.Removed {
		b = wire.AppendString(b, name)
	}
	for _, rule := range m.HomeRules {
		b = wire.AppendString(wire.AppendString(b, rule.Prefix), rule.Zone)
	}
	for _, seats := range m.Groups {
		for _, s := range seats {
			numbers(s.Node, s.Term, s.From, s.FromTerm)
		}
	}
	for group := 0; m.TakesSteps() && group < len(m.Groups); group++ {
		numbers(m.Rehomed[uint32(group)])
		for _, s := range m.Groups[group] {
			numbers(s.Skipped.Node, s.Skipped.Term, s.Learner.Node, s.Learner.Term)
		}
	}
	for _, n := range m.Nodes {
		if n.Spare || n.Away || n.Maintenance || n.Covers != 0 {
			numbers(n.ID, n.Covers)
			b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, n.Spare), n.Away), n.Maintenance)
		}
	}
	if m.HealAfter != 0 {
		b = wire.AppendWord(b, uint64(m.HealAfter))
	}
	sum := sha256.Sum256(wire.AppendFields(m.appendLevel(b), m.Restore.fields))
	return fmt.Sprintf("%x", sum[:8])
}

// SameCluster reports whether two maps can be versions of one another.
func (m *Map) SameCluster(other *Map) bool {
	return m.Cluster == other.Cluster && m.fingerprint == other.fingerprint &&
		len(m.Groups) == len(other.Groups) && len(m.Groups[0]) == len(other.Groups[0])
}

// SamePlacement reports whether two maps give every seat to the same node, in the same term.
func (m *Map) SamePlacement(other *Map) bool {
	return slices.EqualFunc(m.Groups, other.Groups, slices.Equal)
}

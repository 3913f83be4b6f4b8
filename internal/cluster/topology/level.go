package topology

import (
	"fmt"

	"go.yaml.in/yaml/v3"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// The map's level, which the cluster file calls its format, says which fields the nodes may write: in the map, on their
// disks and to each other. It lets a later release roll out a field that must be understood. That release first replaces
// every node, then decides a map with the next level, and only then writes the field. So the level is never lowered, and a
// node follows no map whose level is above its own.

const (
	// Level is the highest that this release understands, and that of a new cluster.
	Level = 6
	// RecordsLevel brought the kinds of record for once and elections that release 0.4.0 would misread.
	RecordsLevel = 6
	// MarkerPartsLevel brought markers that travel in parts, and digests in their place.
	MarkerPartsLevel = 6
	// PageTrainLevel brought several pages for one pull.
	PageTrainLevel = 6
	// ClocksLevel brought summaries that name the seconds which they leave out.
	ClocksLevel = 6
	// SponsorLevel brought the sponsors of a parked disk. Release 0.4.0 would skip them, and so let a snapshot of that disk vote.
	SponsorLevel = 6
	// DeepTurnLevel brought the turns by which a slot passes over more than two seats.
	DeepTurnLevel = 6
	// StarvedLevel brought the word that a node only votes, and how long each waits for its processor.
	StarvedLevel = 6
	// StandInLevel brought the turns by which a group passes over a seat, in headers, pages and ballots.
	StandInLevel = 5
	// ChainLevel brought the slots of chains, which an earlier node would send to other groups, and leave out of exports.
	ChainLevel = 5
	// TableLevel brought the reading of tables for a backup, and their loading for a restore.
	TableLevel = 5
	// StrictLevel brought the strict kinds of dated spans, and orders that retire a span only if it has no decision.
	StrictLevel = 4
	// checksumLevel brought the checksum of a founding file.
	checksumLevel = 4
	// stepsLevel brought learners, and the control group. Below it each version was decided whole, in a slot of any group.
	stepsLevel = 3
	// leastLevel came with peer protocol 5. Every node that speaks that protocol has it, so an older map is raised to it as it is read.
	leastLevel = 2
)

// levelOf returns the level of a cluster file, whatever else that holds, or 0.
func levelOf(data []byte) int {
	var head struct{ Format int }
	if yaml.Unmarshal(data, &head) != nil {
		return 0
	}
	return head.Format
}

// ParseForRouting is Parse for a client, which uses a map only to choose a node. It also reads a map of a later
// level, and skips the fields that it does not know.
func ParseForRouting(data []byte) (*Map, error) {
	var f file
	if err := yaml.Unmarshal(data, &f); err != nil {
		return nil, err
	}
	return f.layout(new(Map))
}

// CheckLater says why a map with a greater version cannot follow m.
func (m *Map) CheckLater(later *Map) error {
	switch {
	case !later.SameCluster(m):
		return fmt.Errorf("version %d of the map is of another cluster, or has other groups", later.Version)
	case later.Level < m.Level:
		return fmt.Errorf("version %d of the map lowers its format from %d to %d", later.Version, m.Level, later.Level)
	}
	return nil
}

// Needs returns nil if the map has a level, and otherwise says how it gets there.
func (m *Map) Needs(level int) error {
	if m.Level >= level {
		return nil
	}
	return fmt.Errorf("the cluster's map has format %d, and gets format %d a few seconds after every member runs this release; "+
		"upgrade or start the others, and remove those that are gone", m.Level, level)
}

// TakesSteps reports whether the next version is a Decision of the control group. If not, it can only be Raised.
func (m *Map) TakesSteps() bool { return m.Level >= stepsLevel }

// Raised returns the next version of a map that takes no steps, which differs only in that it does.
func (m *Map) Raised() *Map {
	next := m.successor()
	next.Level = max(m.Level, stepsLevel)
	return next
}

// appendLevel adds the level to what a checksum or a fingerprint covers. The level says which slot decides the
// next version, so a file with an edited level could have that version decided twice.
func (m *Map) appendLevel(b []byte) []byte {
	if !m.TakesSteps() {
		return b
	}
	return wire.AppendUint(b, uint64(m.Level))
}

package peer

import "fmt"

// A node that cannot read the cluster's map would misplace some slots and leave others out of listings, so it must have no link.
// Each hello says which levels of the map its sender can read, and which level its map has. Both ends check both, and a
// link ends when the map rises beyond what its other end reads.

// leastLevel is what release 0.4.0 reads, which is the oldest that may run beside this one. Its hello says so only by ReadsRuns.
const leastLevel = 5

// Levels is a node's part in that check. The zero value is that of release 0.4.0.
type Levels struct {
	// Reads is the highest level that this node understands, and Present returns that of its map.
	Reads   int
	Present func() int
	// Outdated is called when a node of the cluster has a map that this one cannot read. It must not block.
	Outdated func(error)
}

// needed returns what a peer must be able to read.
func (l Levels) needed() int {
	if l.Present == nil {
		return leastLevel
	}
	return max(l.Present(), leastLevel)
}

// tell fills in a hello. The level is a required field, so that release 0.4.0 says why it is refused.
func (l Levels) tell(h *hello) {
	if h.Reads = uint32(l.Reads); l.needed() > leastLevel {
		h.Level = uint32(l.needed())
	}
}

func (h *hello) reads() int {
	if !h.ReadsRuns {
		return 0
	}
	return max(int(h.Reads), leastLevel)
}

// check says why a node, which has shown that it is of this cluster, can have no link with this one.
func (l Levels) check(theirs hello) error {
	switch {
	case int(theirs.Level) > max(l.Reads, leastLevel):
		err := &refusal{"version", fmt.Sprintf("the cluster's map has format %d, and this release reads up to format %d; upgrade verdict", theirs.Level, l.Reads)}
		if l.Outdated != nil {
			l.Outdated(err)
		}
		return err
	case theirs.reads() < leastLevel:
		return &refusal{"version", fmt.Sprintf("node %d runs a release before 0.4.0, which cannot run beside this one; upgrade it", theirs.From)}
	case theirs.reads() < l.needed():
		return &refusal{"version", fmt.Sprintf("node %d runs a release that cannot read the cluster's map, which has format %d; upgrade it", theirs.From, l.needed())}
	}
	return nil
}

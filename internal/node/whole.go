package node

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Whether a voter is a full copy. No answer depends on it, but operators do, and reclaim.go.

// levelLasts is how long a copy to the end shows a replica to be a full copy.
const levelLasts = 3 * probeInterval

// level says when a seat was last copied to its end, and when that last was and
// is known to be flushed. Both are zero if much has been missed since.
type level struct{ reached, flushed time.Time }

// levelWith returns when the disk last held all that a seat did. It relies on a
// cursor's being flushed with the records that it stands for.
func (g *group) levelWith(seat paxos.Seat) time.Time {
	saved, _ := g.disk.Saved()
	if saved.Cursors[seat] == g.replica.Header().Cursors[seat] {
		return g.copying.seats[seat].level.reached
	}
	return g.copying.seats[seat].level.flushed
}

// whole reports whether the disk has lately held all that enough voters did.
// With this replica they are a majority, so one has a vote for each decision.
func (g *group) whole(now time.Time) bool {
	header, count := g.replica.Header(), 1
	for seat := range paxos.Seat(header.Epoch.Size()) {
		if g.copying.seats[seat].voting() && now.Sub(g.levelWith(seat)) < levelLasts {
			count++
		}
	}
	return count >= paxos.Majority(header.Epoch.Size())
}

package copying

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// This file tracks whether a voting replica is a full copy: whether it has every decision of its
// group. No answer to a client depends on that. The status shows an estimate (IsFullCopy). A node that is about to
// delete records asks for more: a copy that began after it first asked (CopiedSince).

// syncLasts is how long a replica counts as a full copy after it has copied another to its end.
const syncLasts = 3*probeInterval + store.Ripening

// syncTimes says as of when this replica holds all of a voter's records: in memory, and as far as is known to
// be flushed. Both are zero if it has missed much since.
type syncTimes struct{ reached, flushed time.Time }

func (g *Group) syncedWith(seat paxos.Seat) time.Time {
	return g.onDisk(seat, g.seats[seat].synced)
}

// onDisk returns when the disk last held all that a seat did. It relies on a
// cursor's being flushed with the records that it stands for.
func (g *Group) onDisk(seat paxos.Seat, times syncTimes) time.Time {
	saved, _ := g.disk.Saved()
	if saved.Cursors[seat] == g.replica.Header().Cursors[seat] {
		return times.reached
	}
	return times.flushed
}

// IsFullCopy reports whether the disk has recently been in sync with a majority, and is not known to have missed
// anything since.
func (g *Group) IsFullCopy(now time.Time) bool {
	return g.syncedWithMajority(func(seat paxos.Seat, at time.Time) bool {
		return now.Sub(at) < syncLasts && !g.brokeSince(seat, at) && !g.missedSince(at)
	})
}

// CopiedSince reports whether the disk has every decision that was made before a moment. If not, it begins such a copy.
func (g *Group) CopiedSince(moment time.Time) bool {
	if !g.owner.Enter() {
		return false
	}
	defer g.owner.Unlock()
	if moment.After(g.demanded) {
		g.demanded = moment
		g.ProbeAllSoon()
		g.repair.Hurry()
	}
	return g.syncedWithMajority(func(seat paxos.Seat, _ time.Time) bool { return g.onDisk(seat, g.seats[seat].copied).After(moment) })
}

// noteHandOver has every seat compared anew once one has changed hands.
func (g *Group) noteHandOver(epoch *replica.Epoch, now time.Time) {
	terms := uint64(0)
	for _, incarnation := range epoch {
		terms += uint64(incarnation.Term)
	}
	if terms != g.terms {
		g.terms, g.handedOver = terms, now
		g.ProbeAllSoon()
	}
}

// syncedWithMajority reports whether the syncs that count are with enough voters to make a majority with this
// replica. Every decision has a vote on some member of a majority, so the disk then has all that are older.
func (g *Group) syncedWithMajority(counts func(seat paxos.Seat, at time.Time) bool) bool {
	header, count := g.replica.Header(), 1
	for seat := range paxos.Seat(header.Epoch.Size()) {
		if seat != header.Seat && g.seats[seat].voting() && counts(seat, g.syncedWith(seat)) {
			count++
		}
	}
	return count >= paxos.Majority(header.Epoch.Size())
}

// missedSince reports whether decisions that were sent to this replica after a moment may be missing from its disk:
// it has dropped some, or a seat is back after a break and has yet to be compared. One such seat is enough, since a
// node that wakes from a freeze finds its links broken one by one.
func (g *Group) missedSince(moment time.Time) bool {
	header := g.replica.Header()
	for seat := range paxos.Seat(header.Epoch.Size()) {
		back := seat != header.Seat && g.brokeSince(seat, moment) && g.node.Up(g.replica.Holder(seat))
		if back && g.brokeSince(seat, g.syncedWith(seat)) && g.brokeSince(seat, g.seats[seat].behind) {
			return true
		}
	}
	return g.dropped.After(moment)
}

func (g *Group) brokeSince(seat paxos.Seat, moment time.Time) bool {
	return g.node.Links.BrokeWithin(g.replica.Holder(seat), time.Since(moment))
}

// NoteDropped says that the replica has not been given a vote or a decision, because the disk was behind.
func (g *Group) NoteDropped() { g.dropped = time.Now() }

// IsLevel reports whether the replica has been in sync with a majority since it last missed decisions.
func (g *Group) IsLevel() bool {
	return g.syncedWithMajority(func(seat paxos.Seat, _ time.Time) bool { return !g.outOfDate(seat) })
}

package store

import (
	"errors"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/evidence"
)

// The feed keeps its place with one bookmark for a whole store, however many groups that holds. A bookmark names a
// commit, but a group's change log counts changes. So the first change of a group after a bookmark was given out notes
// the commit of the change before it. That note is a step. With nobody watching, a group has one step for each checkpoint.

// Bookmark names a commit. It outlasts a restart, but not a rollback to before that commit. The zero Bookmark is never honoured.
type Bookmark = evidence.Stamp

// ReadBookmark decodes what Bookmark.Append wrote.
func ReadBookmark(r *wire.Reader) Bookmark { return evidence.ReadStamp(r) }

// bookmarks is locked while a commit is shown to readers, so that a bookmark falls between two commits.
type bookmarks struct {
	sync.Mutex
	shown, given uint64 // the latest such commits
}

// Bookmark names the latest commit that readers see. It never waits for the disk.
func (s *Store) Bookmark() Bookmark {
	s.bookmarks.Lock()
	defer s.bookmarks.Unlock()
	s.bookmarks.given = s.bookmarks.shown
	return s.history.At(s.bookmarks.given)
}

// noteStep comes before each new entry. The caller holds g.mu and store.bookmarks.
func (g *Group) noteStep() {
	if t := g.young; g.flush <= g.store.bookmarks.given || t.Len() == 0 {
		t.AddStep(g.flush + 1)
	}
}

// ErrLogEnded says that the change log does not name all that was written after a bookmark.
var ErrLogEnded = errors.New("its change log does not reach back to the cursor")

// Place is where a call of [Group.NamesSince] has stopped. The zero Place is the beginning.
type Place struct {
	lineage uint64
	vote    string // the last that was shown
	seq     uint64 // of the next change to show, once the votes are done
}

// Append appends the place's encoding.
func (p Place) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendString(wire.AppendUint(b, p.lineage), p.vote), p.seq)
}

// ReadPlace decodes what Place.Append wrote.
func ReadPlace(r *wire.Reader) Place { return Place{r.Uint(), r.Text(), r.Uint()} }

// NamesSince shows visit every slot that held a vote or a decision when the call from the zero Place began, but for those
// that were decided at the bookmark already. It may show others too, and a slot twice. The votes come first, and then
// the decisions from the newest back, so a vote that is decided meanwhile is not missed.
//
// If visit returns false, the result is the Place from which to go on. At the end it is the zero Place.
func (g *Group) NamesSince(since Bookmark, at Place, visit func(slot string, decided bool) bool) (Place, error) {
	present := g.store.history.At(0).Lineage
	if since == (Bookmark{}) || !g.store.history.Includes(since) {
		return Place{}, ErrLogEnded
	} else if at != (Place{}) && at.lineage != present {
		return Place{}, errors.New("it has restarted")
	}
	var votes []string
	g.mu.Lock()
	seq, shipped := at.seq, g.shipped
	if at.seq == 0 {
		if votes = g.settle().Undecided.After(at.vote); g.flush > since.Flushes {
			seq = g.head.Seq
		}
	}
	if g.mu.Unlock(); shipped > since.Flushes {
		return Place{}, ErrLogEnded
	}
	slices.Sort(votes)
	for _, slot := range votes {
		if !visit(slot, false) {
			return Place{lineage: present, vote: slot}, nil
		}
	}
	for seq > 0 {
		base, changes := g.anyBlock(seq - 1)
		if len(changes) == 0 {
			return Place{}, ErrLogEnded
		}
		for _, c := range slices.Backward(changes[:seq-base.Seq]) {
			more := !c.Decided || c.Slot == "" || visit(c.Slot, true)
			if c.Seq == 1 || c.Step != 0 && c.Step-1 <= since.Flushes {
				return Place{}, g.store.usable()
			} else if !more {
				return Place{lineage: present, seq: c.Seq - 1}, nil
			}
		}
		seq = base.Seq
	}
	return Place{}, g.store.usable()
}

// ConflictsAmong returns those of some slots that were decided twice. It reads no record.
func (g *Group) ConflictsAmong(slots []string) (found []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := 0; i < len(slots) && len(g.conflicts) > 0; i++ {
		if _, twice := g.conflicts[slots[i]]; twice {
			found = append(found, slots[i])
		}
	}
	return found
}

// Votes returns up to limit slots that had a vote and no decision when the group was last compared with another replica's,
// as it is every few seconds. It reads no record, and sums none.
func (g *Group) Votes(limit int) (slots []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for slot := range g.sums.Undecided {
		if slots = append(slots, slot); len(slots) >= limit {
			break
		}
	}
	return slots
}

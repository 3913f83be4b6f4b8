package store

import (
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/store/recent"
)

// draft is a commit that is being encoded.
type draft struct {
	frame.Writer
	number uint64
	parts  []part        // of each frame.OpGroup
	hints  []recent.Hint // of each write
}

// part is a group's share of a commit.
type part struct {
	group *Group
	first int // of its hints
}

func (f *draft) start(p *frame.Position) {
	f.number, f.parts, f.hints = p.Flushes, f.parts[:0], f.hints[:0]
	f.Begin(p)
}

// enter makes the next operations a group's.
func (f *draft) enter(g *Group) {
	if f.parts = append(f.parts, part{g, len(f.hints)}); g.encodedFor != f.number {
		g.encoded, g.encodedFor = 0, f.number
	}
	f.Group(g.id, g.head.Seq+uint64(g.encoded))
}

// writes encodes a group's writes. It reads only what a writer alone changes, so it needs no lock but store.writing.
func (f *draft) writes(g *Group, writes []replica.Write) {
	for i := range writes {
		if w := &writes[i]; w.Was.Decided != w.Now.Decided || w.Was != w.Now {
			f.write(g, w)
			g.encoded++
		}
	}
}

// runWrites is writes for slots that are in runs, and gives the same bytes. Each slot's note is the seq of its vote, which
// stays its last change until the decision.
func (f *draft) runWrites(g *Group, writes []replica.RunWrite) {
	start := g.young.Start().Seq
	for _, w := range writes {
		if !w.IsNew() && w.Slot.DiskNote <= start { // a checkpoint has taken its vote
			f.writes(g, []replica.Write{w.Write()})
			continue
		}
		hint := recent.Hint{Hash: recent.HashOf(w.Slot.LentName())}
		if g.encoded++; w.IsNew() {
			w.Slot.DiskNote = g.head.Seq + uint64(g.encoded)
		} else {
			hint.Last, hint.Skip = uint32(w.Slot.DiskNote-start), uint8(1+w.BallotBytes())
		}
		f.hints = append(f.hints, hint)
		f.InRun(w)
	}
}

func (f *draft) write(g *Group, w *replica.Write) {
	young, hash, last := g.young, recent.HashOf(w.Slot), -1
	isNew := w.Was.Promised.Boot == 0 && w.Was == paxos.Record{} // the first test only saves time
	if !isNew {
		last = young.Find(w.Slot, hash)
	}
	f.hints = append(f.hints, recent.Hint{Hash: hash, Last: uint32(last + 1)})
	switch {
	case isNew:
		f.Insert(w)
	case last < 0:
		f.Replace(w)
	default:
		f.Rewrite(w, young.StoredAt(last), young.Len()+g.encoded-last)
	}
}

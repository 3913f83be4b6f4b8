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
	number  uint64
	hints   []Hint   // scratch
	targets []target // of each write
	groups  []*Group // of each frame.OpGroup
}

func (f *draft) start(p *frame.Position) {
	clear(f.targets)
	f.number, f.targets, f.groups = p.Flushes, f.targets[:0], f.groups[:0]
	f.Begin(p)
}

// enter makes the next operations a group's.
func (f *draft) enter(g *Group) {
	if f.groups = append(f.groups, g); g.encodedFor != f.number {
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
	young := g.young
	for _, w := range writes {
		vote := int(int64(w.Slot.DiskNote-young.Start().Seq) - 1)
		if !w.IsNew() && vote < 0 { // a checkpoint has taken it
			f.writes(g, []replica.Write{w.Write()})
			continue
		}
		t := target{group: g}
		if g.encoded++; w.IsNew() {
			w.Slot.DiskNote, vote = g.head.Seq+uint64(g.encoded), -1
		} else {
			t.hint.Vote, t.hint.Skip = uint32(vote), uint8(1+w.BallotBytes())
		}
		t.young = young.TargetOf(recent.HashOf(w.Slot.Name()), vote, w.IsNew())
		f.targets = append(f.targets, t)
		f.InRun(w)
	}
}

func (f *draft) write(g *Group, w *replica.Write) {
	young, hash, last := g.young, recent.HashOf(w.Slot), -1
	isNew := w.Was.Promised.Boot == 0 && w.Was == paxos.Record{} // the first test only saves time
	if !isNew {
		last = young.Find(w.Slot, hash)
	}
	f.targets = append(f.targets, target{group: g, young: young.TargetOf(hash, last, true)})
	switch {
	case isNew:
		f.Insert(w)
	case last < 0:
		f.Replace(w)
	default:
		f.Rewrite(w, young.StoredAt(last), young.Len()+g.encoded-last)
	}
}

package replica

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/byslot"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// keptWrites bounds the memory that a stage keeps for its next batch.
const keptWrites = 96

// writes is the records of one batch, in the order in which their slots came.
// Its memory is used again and again, since every decision passes through here.
type writes struct {
	list []Write
	// voteFor has an entry for each write, with the same number: the node that is to be told of the write's vote, or 0.
	// It is apart, so that a replica whose slots are all in runs touches less memory.
	voteFor *byslot.Table[NodeID]
	votes   int // the entries that are not 0
}

func newWrites() writes { return writes{list: []Write{}, voteFor: new(byslot.New[NodeID]())} }

// find returns the slot's write, or nil. It is valid until the next put.
func (w *writes) find(slot string) *Write {
	if len(w.list) == 0 {
		return nil
	} else if i := w.voteFor.Find(slot); i >= 0 {
		return &w.list[i]
	}
	return nil
}

// put replaces was, the slot's newest record. Nobody is told of a vote in the record that it replaces.
func (w *writes) put(slot string, was, now *paxos.Record) {
	i := w.voteFor.Find(slot)
	if i < 0 {
		i, w.list = len(w.list), slices.Grow(w.list, 1)[:len(w.list)+1]
		w.list[i].Slot, w.list[i].Was = slot, *was
		w.voteFor.Add(slot, 0)
	}
	w.list[i].Now = *now
	w.tellVote(i, 0)
}

// tellVote sets an entry of voteFor.
func (w *writes) tellVote(i int, node NodeID) {
	entry := w.voteFor.At(i)
	w.votes += int(min(node, 1)) - int(min(*entry, 1))
	*entry = node
}

func (w *writes) empty() {
	if len(w.list) == 0 {
		return
	} else if len(w.list) > keptWrites {
		w.list = []Write{}
	}
	clear(w.list)
	w.list, w.votes = w.list[:0], 0
	w.voteFor.Clear()
}

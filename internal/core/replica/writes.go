package replica

const (
	// keptWrites bounds the memory that a stage keeps for its next batch.
	keptWrites = 64
	// fewWrites are quicker to search one by one than through an index, and most batches have no more.
	fewWrites = 8
)

// writes is the records of one batch, in the order in which their slots came.
// Its memory is used again and again, since every decision passes through here.
type writes struct {
	list  []Write
	index map[string]int // nil unless there are more than fewWrites
}

func newWrites() writes { return writes{list: []Write{}} }

// find returns the slot's write, or nil. It is valid until the next add.
func (w *writes) find(slot string) *Write {
	if w.index != nil {
		if i, ok := w.index[slot]; ok {
			return &w.list[i]
		}
		return nil
	}
	for i := range w.list {
		if w.list[i].Slot == slot {
			return &w.list[i]
		}
	}
	return nil
}

func (w *writes) add(write Write) {
	if w.list = append(w.list, write); len(w.list) <= fewWrites {
		return
	}
	if w.index == nil {
		w.index = make(map[string]int, 4*fewWrites)
	}
	for i := len(w.index); i < len(w.list); i++ {
		w.index[w.list[i].Slot] = i
	}
}

func (w *writes) emptied() writes {
	if len(w.list) > keptWrites {
		return newWrites()
	}
	clear(w.list)
	return writes{list: w.list[:0]}
}

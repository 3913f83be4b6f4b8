package replica

// keptWrites bounds the memory that a stage keeps for its next batch.
const keptWrites = 64

// writes is the records of one batch, in the order in which their slots came.
// Its memory is used again and again, since every decision passes through here.
type writes struct {
	list  []Write
	index map[string]int
}

func newWrites() writes { return writes{[]Write{}, map[string]int{}} }

// find returns the slot's write, or nil. It is valid until the next add.
func (w *writes) find(slot string) *Write {
	if i, ok := w.index[slot]; ok {
		return &w.list[i]
	}
	return nil
}

func (w *writes) add(write Write) {
	w.index[write.Slot] = len(w.list)
	w.list = append(w.list, write)
}

func (w *writes) emptied() writes {
	if len(w.list) > keptWrites {
		return newWrites()
	}
	clear(w.list)
	clear(w.index)
	return writes{w.list[:0], w.index}
}

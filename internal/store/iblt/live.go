package iblt

// Edit replaces one hash of a set by another. A zero Was only adds.
type Edit struct{ Was, Now Digest }

const (
	// maxPending is how many edits wait to be made together.
	maxPending = 64
	// lookBack is how far an edit looks for the one that it undoes.
	lookBack = 16
)

// Live is the full sketch of a set that changes often and is seldom looked at.
//
// A node has hundreds, so each cell that an edit touches is a miss in the
// processor's cache. Edits therefore wait for company, and meanwhile most votes
// are replaced by their decisions and need never touch a cell.
type Live struct {
	cells   Sketch
	pending []Edit
}

// NewLive begins with a sketch, which it keeps.
func NewLive(s Sketch) *Live { return &Live{cells: s} }

// Apply makes an edit.
func (l *Live) Apply(e Edit) {
	for i := len(l.pending) - 1; e.Was != (Digest{}) && i >= max(0, len(l.pending)-lookBack); i-- {
		if l.pending[i].Now == e.Was {
			l.pending[i].Now = e.Now
			return
		}
	}
	if len(l.pending) == maxPending {
		l.Sketch()
	}
	l.pending = append(l.pending, e)
}

// Sketch returns the sketch of the set. It is valid until the next Apply.
func (l *Live) Sketch() Sketch {
	for _, e := range l.pending {
		if e.Was != (Digest{}) {
			l.cells.Remove(e.Was)
		}
		l.cells.Add(e.Now)
	}
	l.pending = l.pending[:0]
	return l.cells
}

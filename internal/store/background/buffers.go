package background

import (
	"slices"
	"sync"
)

// Buffers keeps large buffers from one piece of work to the next, for as long as the node is busy.
type Buffers struct{ pool sync.Pool }

// Get returns an empty buffer with room for size bytes.
func (s *Buffers) Get(size int) (b []byte) {
	if spare, ok := s.pool.Get().(*[]byte); ok {
		b = (*spare)[:0]
	}
	return slices.Grow(b, size)
}

// Put gives a buffer back.
func (s *Buffers) Put(b []byte) { s.pool.Put(&b) }

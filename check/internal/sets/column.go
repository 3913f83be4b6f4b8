package sets

import (
	"math"
	"sync/atomic"
)

// None is what a Column holds where nothing has been added, not even Empty.
const None Set = math.MaxUint32

// Column holds a set for each of many things. Each is stored plus one, so that
// a new place holds None.
type Column []uint32

// Grow makes room for n things. Unlike the other methods, it must be called alone.
func (c *Column) Grow(n int) { *c = append(*c, make(Column, n-len(*c))...) }

// At returns the set of thing i.
func (c Column) At(i uint32) Set { return Set(atomic.LoadUint32(&c[i]) - 1) }

// Add joins a set with that of thing i, and reports whether that changed it.
func (c Column) Add(i uint32, set Set, join func(a, b Set) Set) bool {
	for {
		old, sum := c.At(i), set
		if old != None {
			sum = join(old, set)
		}
		if sum == old {
			return false
		}
		if atomic.CompareAndSwapUint32(&c[i], uint32(old+1), uint32(sum+1)) {
			return true
		}
	}
}

package sets

import (
	"math/bits"
	"sync/atomic"
)

// Cache remembers recent results of a function of two numbers, without locks.
// It may forget a result, but never gives a wrong one: the arguments are
// scrambled one to one into 64 bits, of which the first choose the slot, and
// the slot holds all the rest.
type Cache struct {
	slots []atomic.Uint64
	bits  int
}

// NewCache returns a cache that suits about size users.
func NewCache(size int) *Cache {
	n := min(max(bits.Len(uint(size))+2, 10), 26)
	return &Cache{make([]atomic.Uint64, 1<<n), n}
}

// Get returns the result for a and b. Compute may be called more than once for them.
func (c *Cache) Get(a, b uint32, compute func() Set) Set {
	key := (uint64(a)<<32 | uint64(b)) * 0x9e3779b97f4a7c15
	key = (key ^ key>>32) * 0xbf58476d1ce4e5b9
	slot, rest, room := &c.slots[key>>(64-c.bits)], key<<c.bits, uint64(1)<<c.bits
	if held := slot.Load() ^ rest; held < room && held != 0 {
		return Set(held - 1)
	}
	result := compute()
	if uint64(result)+1 < room {
		slot.Store(rest | (uint64(result) + 1))
	}
	return result
}

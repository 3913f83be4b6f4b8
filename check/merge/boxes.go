package merge

import (
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// A box is a view for each node, followed by the state of the monitor. It stands
// for every combination of the views' states that the budgets allow.
type box []uint32

func (b box) views() []uint32 { return b[:len(b)-1] }

func (b box) monitor() local.Monitor { return local.Monitor(b[len(b)-1]) }

// boxSet numbers boxes in the order in which they are found. It compares whole
// boxes, so no collision of hashes can hide one.
type boxSet struct {
	table.Rows[uint32]
	shards [1024]boxShard
}

// boxShard is a hash table. A slot holds half of a hash, and a number plus one.
type boxShard struct {
	sync.Mutex
	slots []uint64
	used  int
	_     [24]byte // a cache line each
}

func (b box) hash() uint64 {
	var h uint64
	for _, n := range b {
		h = (h ^ uint64(n)) * 0x9e3779b97f4a7c15
		h ^= h >> 29
	}
	return h
}

// intern returns the number of b.
func (s *boxSet) intern(b box) uint32 {
	h := b.hash()
	shard := &s.shards[h%uint64(len(s.shards))]
	shard.Lock()
	defer shard.Unlock()
	if 4*shard.used >= 3*len(shard.slots) {
		shard.grow()
	}
	tag, mask := h>>32, uint64(len(shard.slots)-1)
	i := tag & mask
	for ; shard.slots[i] != 0; i = (i + 1) & mask {
		if id := uint32(shard.slots[i]) - 1; shard.slots[i]>>32 == tag && slices.Equal(s.Row(id), b) {
			return id
		}
	}
	id := s.Add(1)
	copy(s.Row(id), b)
	shard.slots[i] = tag<<32 | uint64(id+1)
	shard.used++
	return id
}

func (s *boxShard) grow() {
	old := s.slots
	s.slots = make([]uint64, max(2*len(old), 8))
	mask := uint64(len(s.slots) - 1)
	for _, slot := range old {
		if slot != 0 {
			i := slot >> 32 & mask
			for s.slots[i] != 0 {
				i = (i + 1) & mask
			}
			s.slots[i] = slot
		}
	}
}

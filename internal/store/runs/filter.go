package runs

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/FastFilter/xorfilter"
	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

// filter says of nearly every slot that a table lacks that it is not there. It must never say so of a slot that the
// table holds: the replica would take the slot for new, and vote for a second value.
//
// It is a row of binary fuse filters (Graf and Lemire, 2022), each for a share of the hashes and small enough to be
// built in about a millisecond. With fingerprints of 8 bits it takes 1.2 bytes a slot and passes one absent slot in
// 256. With 16 bits it takes twice that and passes one in 65,536. The zero filter passes everything.
type filter struct {
	narrow []xorfilter.BinaryFuse[uint8]
	wide   []xorfilter.BinaryFuse[uint16]
	memory memory
}

const (
	shardSlots = 60_000
	// shardHeaderBytes hold a shard's seed, the length and the count of its segments, and its number of fingerprints.
	shardHeaderBytes = 20
	// narrowRuns is how many of the oldest runs of the stack may have 8-bit fingerprints. With a base run that makes
	// seven, which together pass 2.7% of new slots.
	narrowRuns = 6
	// narrowFiles is the least size of a run that has them, in tables. A smaller run saves too little memory.
	narrowFiles = 4
)

// hash has a secret seed, so it is unrelated to the hash that chose the group, and no client can aim at a filter.
func (s *Set) hash(group uint32, slot []byte) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(s.seed + uint64(group)*0x9e3779b97f4a7c15)
	_, _ = d.Write(slot) // cannot fail
	return d.Sum64()
}

// bytesOf lends a string's bytes to a function that only reads them.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

func shardOf(hash uint64, shards int) uint64 {
	shard, _ := bits.Mul64(hash, uint64(shards))
	return shard
}

func (f *filter) loaded() bool { return f.memory.bytes != nil }

func (f *filter) passes(hash uint64) bool {
	switch {
	case len(f.narrow) > 0:
		return f.narrow[shardOf(hash, len(f.narrow))].Contains(hash)
	case len(f.wide) > 0:
		return f.wide[shardOf(hash, len(f.wide))].Contains(hash)
	}
	return true
}

// decode reads the content of a filter block that lies in f.memory: the bytes of a fingerprint, and then the shards.
// Fingerprints are in the byte order of the machine. So is their size, which makes another machine refuse them.
func (f *filter) decode(content []byte) (ok bool) {
	switch binary.NativeEndian.Uint16(content) {
	case 0:
		ok = true
	case 1:
		f.narrow, ok = decodeShards[uint8](content[2:])
	case 2:
		f.wide, ok = decodeShards[uint16](content[2:])
	}
	return ok
}

func decodeShards[T uint8 | uint16](b []byte) (shards []xorfilter.BinaryFuse[T], ok bool) {
	for len(b) > shardHeaderBytes {
		length, count, prints := order.Uint32(b[8:]), order.Uint32(b[12:]), order.Uint32(b[16:])
		end := shardHeaderBytes + int(prints)*int(unsafe.Sizeof(T(0)))
		if end > len(b) {
			break
		}
		shards = append(shards, xorfilter.BinaryFuse[T]{
			Seed: order.Uint64(b), SegmentLength: length, SegmentLengthMask: length - 1, SegmentCount: count, SegmentCountLength: count * length,
			Fingerprints: unsafe.Slice((*T)(unsafe.Pointer(&b[shardHeaderBytes])), prints),
		})
		b = b[end:]
	}
	return shards, len(b) == 0
}

// filterBuilder collects the hashes of a table that is being written.
type filterBuilder struct {
	hashes []uint64
	shards [][]uint64
	fuse   xorfilter.BinaryFuseBuilder
}

// finish appends the content of the filter block. It pauses after each shard.
func (b *filterBuilder) finish(to []byte, narrow bool, pause func()) []byte {
	count := (len(b.hashes) + shardSlots - 1) / shardSlots
	b.shards = slices.Grow(b.shards[:0], count)[:count]
	for i := range b.shards {
		b.shards[i] = slices.Grow(b.shards[i][:0], len(b.hashes)/count*33/32)
	}
	for _, hash := range b.hashes {
		shard := &b.shards[shardOf(hash, count)]
		*shard = append(*shard, hash)
	}
	if b.hashes = b.hashes[:0]; narrow {
		return appendShards[uint8](to, b, pause)
	}
	return appendShards[uint16](to, b, pause)
}

// appendShards tries each hash on the finished shard. If one fails, or a shard cannot be built, the table gets the
// filter that passes everything.
func appendShards[T uint8 | uint16](to []byte, b *filterBuilder, pause func()) []byte {
	width, start := int(unsafe.Sizeof(T(0))), len(to)
	to = binary.NativeEndian.AppendUint16(to, uint16(width))
	for _, hashes := range b.shards {
		shard, err := xorfilter.BuildBinaryFuse[T](&b.fuse, hashes)
		if err != nil || slices.ContainsFunc(hashes, func(hash uint64) bool { return !shard.Contains(hash) }) {
			return append(to[:start], 0, 0)
		}
		to = order.AppendUint32(order.AppendUint32(order.AppendUint64(to, shard.Seed), shard.SegmentLength), shard.SegmentCount)
		to = order.AppendUint32(to, uint32(len(shard.Fingerprints)))
		to = append(to, unsafe.Slice((*byte)(unsafe.Pointer(&shard.Fingerprints[0])), len(shard.Fingerprints)*width)...)
		if len(hashes) > shardSlots/8 {
			pause()
		}
	}
	return to
}

func (t *table) loadFilter() error {
	f := filter{memory: allocate(t.filterBytes())}
	content, err := t.readBlock(f.memory.bytes, t.filterAt, filterBlock)
	if err == nil && !f.decode(content) {
		err = t.badBlock(t.filterAt)
	}
	if err != nil {
		f.memory.free()
		return err
	}
	t.setFilter(f)
	return nil
}

func (t *table) setFilter(f filter) {
	t.set.mu.Lock()
	f, t.filter = t.filter, f
	t.set.mu.Unlock()
	f.memory.free()
}

// beyondBudget returns the tables whose filters do not fit into memory. They are the oldest: every run without filters
// costs a new slot one read, whatever its size, and the oldest runs are the largest.
func (v *View) beyondBudget() map[*table]bool {
	left, beyond := v.set.opts.Memory, map[*table]bool{}
	if left == 0 {
		return nil
	}
	for f := range v.files() {
		left -= f.indexBytes()
	}
	for f := range v.files() {
		if left -= f.filterBytes(); left < 0 {
			beyond[f.table] = true
		}
	}
	return beyond
}

// balanceFilters frees the filters that do not fit, and loads about limit bytes of those that do, the newest first.
// It reports whether it loaded any. The caller holds s.working.
func (s *Set) balanceFilters(limit int64) (loaded bool, err error) {
	v := s.View()
	defer v.Release()
	beyond := v.beyondBudget()
	var loads errgroup.Group
	loads.SetLimit(opensAtOnce)
	for f := range v.files() {
		switch has := f.filter.loaded(); {
		case has && beyond[f.table]:
			f.setFilter(filter{})
		case !has && !beyond[f.table] && limit > 0:
			limit, loaded = limit-f.filterBytes(), true
			loads.Go(f.loadFilter)
		}
	}
	if len(beyond) > 0 && !s.warned {
		s.warned = true
		s.opts.Logger.Warn("the store's filters no longer fit into its memory, so a new slot may cost a read of the disk; give the node more memory, or add nodes",
			"budget_mib", s.opts.Memory>>20, "needed_mib", s.Stats().WantedBytes>>20+1)
	}
	return loaded, loads.Wait()
}

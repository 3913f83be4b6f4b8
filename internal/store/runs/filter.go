package runs

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/FastFilter/xorfilter"
	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// filter says of nearly every slot that a table lacks that it is not there. It must never say so of a slot that the
// table holds: the replica would take the slot for new, and vote for a second value.
//
// It is a row of binary fuse filters (Graf and Lemire, 2022), each for a share of the hashes and small enough to be
// built in about a millisecond. With fingerprints of 8 bits it takes 1.2 bytes a slot and passes one absent slot in
// 256. With 16 bits it takes twice that and passes one in 65,536. The zero filter passes everything.
type filter struct {
	shards []shard
	memory memory
	halved bool
}

// shard is one binary fuse filter. A slot passes if three fingerprints, which its hash chooses, XOR to its own.
type shard struct {
	seed          uint64
	segmentLength uint32
	segments      uint32
	width         uint32 // of a fingerprint, in bytes
	prints        []byte
}

const (
	// shardSlots is for 8-bit fingerprints. A shard of 16-bit ones has a third as many, which costs 6% more memory.
	shardSlots = 30_000
	// shardHeaderBytes hold a shard's seed, the length and the count of its segments, and its width.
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

// probe is a question to a filter. Its shard and its three fingerprints each miss the processor's cache. A look-up takes
// each step for all of its filters in turn, so that the misses overlap, which the library's Contains prevents.
type probe struct {
	shard *shard // nil if the filter passes everything
	at    [3]uint32
	want  uint16 // the slot's fingerprint
}

func (f *filter) choose(p *probe, hash uint64) {
	if len(f.shards) == 0 {
		*p = probe{}
		return
	}
	p.shard = &f.shards[shardOf(hash, len(f.shards))]
	prefetch.Start(p.shard, unsafe.Sizeof(shard{}))
}

// aim follows choose.
func (p *probe) aim(hash uint64) {
	s := p.shard
	if s == nil {
		return
	}
	hash += s.seed
	hash = (hash ^ hash>>33) * 0xff51afd7ed558ccd
	hash = (hash ^ hash>>33) * 0xc4ceb9fe1a85ec53
	hash ^= hash >> 33
	high, _ := bits.Mul64(hash, uint64(s.segments*s.segmentLength))
	first, length := uint32(high), s.segmentLength
	p.at[0] = s.width * first
	p.at[1] = s.width * ((first + length) ^ uint32(hash>>18)&(length-1))
	p.at[2] = s.width * ((first + 2*length) ^ uint32(hash)&(length-1))
	p.want = uint16(hash ^ hash>>32)
	for _, at := range &p.at {
		prefetch.Start(&s.prints[at], 1)
	}
}

func (p *probe) xor(i uint32) uint16 {
	prints := p.shard.prints
	return uint16(prints[p.at[0]+i] ^ prints[p.at[1]+i] ^ prints[p.at[2]+i])
}

// passed follows aim.
func (p *probe) passed() bool {
	return p.shard == nil || p.want&0xff == p.xor(0) && (p.shard.width == 1 || p.want>>8 == p.xor(1))
}

func (f *filter) passes(hash uint64) bool {
	var p probe
	f.choose(&p, hash)
	p.aim(hash)
	return p.passed()
}

// decode reads the shards in the content of a filter block.
func (f *filter) decode(b []byte) (ok bool) {
	for len(b) > shardHeaderBytes {
		s := shard{seed: order.Uint64(b), segmentLength: order.Uint32(b[8:]), segments: order.Uint32(b[12:]), width: order.Uint32(b[16:])}
		end := shardHeaderBytes + int((s.segments+2)*s.segmentLength*s.width)
		if end > len(b) {
			break
		}
		s.prints, b = b[shardHeaderBytes:end], b[end:]
		f.shards = append(f.shards, s)
	}
	return len(b) == 0
}

// filterBuilder collects the hashes of a table that is being written.
type filterBuilder struct {
	hashes []uint64
	shards [][]uint64
	fuse   xorfilter.BinaryFuseBuilder
}

// finish appends the content of the filter block. It pauses after each shard.
func (b *filterBuilder) finish(to []byte, narrow bool, pause func()) []byte {
	slots := shardSlots
	if !narrow {
		slots /= 3
	}
	count := (len(b.hashes) + slots - 1) / slots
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
	start := len(to)
	for _, hashes := range b.shards {
		built, err := xorfilter.BuildBinaryFuse[T](&b.fuse, hashes)
		at := len(to)
		to = order.AppendUint32(order.AppendUint32(order.AppendUint64(to, built.Seed), built.SegmentLength), built.SegmentCount)
		to, _ = binary.Append(order.AppendUint32(to, uint32(binary.Size(T(0)))), order, built.Fingerprints) // any integers will do
		var stored filter
		if err != nil || !stored.decode(to[at:]) || slices.ContainsFunc(hashes, func(hash uint64) bool { return !stored.passes(hash) }) {
			return to[:start]
		}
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
	if t.halve.Load() {
		defer f.memory.free()
		f = f.lowBytes()
	}
	t.setFilter(f)
	return nil
}

// lowBytes returns a copy with the low byte of each fingerprint. XOR works bit by bit, so that is a filter of the same slots.
func (f *filter) lowBytes() filter {
	size := 0
	for _, s := range f.shards {
		size += len(s.prints) / int(s.width)
	}
	low := filter{memory: allocate(int64(size)), halved: true}
	rest := low.memory.bytes
	for _, s := range f.shards {
		prints := rest[:len(s.prints)/int(s.width)]
		for i := range prints {
			prints[i] = s.prints[i*int(s.width)]
		}
		s.prints, s.width, rest = prints, 1, rest[len(prints):]
		low.shards = append(low.shards, s)
	}
	return low
}

func (t *table) setFilter(f filter) {
	t.set.mu.Lock()
	f, t.filter = t.filter, f
	t.set.mu.Unlock()
	f.memory.free()
}

// narrowed returns how many of the oldest runs make do with 8-bit fingerprints. Each costs one new slot in 256 a read
// whatever its size, so the memory for 16 bits is spent on the newest runs, which are the smallest.
func (v *View) narrowed() int {
	spare := v.set.opts.Memory / 3 * 2 // in records: either half of a fingerprint takes under 1.5 bytes
	for f := range v.files() {
		spare -= f.records
	}
	spare = min(spare, v.set.opts.WideRecords)
	for i, r := range slices.Backward(v.stack) {
		for _, f := range r.files {
			spare -= f.records
		}
		if spare < 0 {
			return min(i+1, narrowRuns)
		}
	}
	return 0
}

// beyondBudget returns the tables whose filters do not fit into memory. They are the oldest: every run without filters
// costs a new slot one read, whatever its size, and the oldest runs are the largest.
func (v *View) beyondBudget() map[*table]bool {
	left, beyond := v.set.opts.Memory, map[*table]bool{}
	for f := range v.files() {
		left -= f.indexBytes()
	}
	for f := range v.files() {
		if left -= f.filterMemory(); left < 0 {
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
		case has && f.halve.Load() && !f.filter.halved:
			f.setFilter(f.filter.lowBytes())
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

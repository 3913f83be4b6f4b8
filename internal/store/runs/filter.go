package runs

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/FastFilter/xorfilter"
	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// filter says of nearly every slot that a table lacks that it is not there. It must never say so of a slot that the
// table holds: the replica would take the slot for new, and vote for a second value.
//
// A wide filter is a bloom, which is quick. A narrow one is small: a row of binary fuse filters (Graf and Lemire, 2022), each
// for a share of the hashes and small enough to be built in about a millisecond. With fingerprints of 8 bits it takes 1.2
// bytes a slot and passes one absent slot in 256. Formats 5 and 6 had fingerprints of 16 bits for a wide filter.
//
// The zero filter passes everything.
type filter struct {
	bloom  bloom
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
	shardSlots = 30_000
	// shardHeaderBytes hold a shard's seed, the length and the count of its segments, and its width.
	shardHeaderBytes = 20
	// narrowRuns is how many of the oldest runs of the stack may have narrow or halved filters. With a base run that makes
	// seven, which together pass about 3% of new slots.
	narrowRuns = 6
	// narrowFiles is the least size of a run that has them, in tables. A smaller run saves too little memory.
	narrowFiles = 4
)

func shardOf(hash uint64, shards int) uint64 {
	shard, _ := bits.Mul64(hash, uint64(shards))
	return shard
}

func (f *filter) loaded() bool { return f.memory.bytes != nil }

// probe is a question to a filter. Its shard and its three fingerprints each miss the processor's cache. A look-up takes
// each step for all of its filters in turn, so that the misses overlap, which the library's Contains prevents.
type probe struct {
	line  *line  // of a bloom
	shard *shard // nil for a bloom, and if the filter passes everything
	hash  uint64
	at    [3]uint32
	want  uint16 // the slot's fingerprint
}

func (f *filter) choose(p *probe, hash uint64) {
	switch *p = (probe{hash: hash}); {
	case f.bloom != nil:
		p.line = f.bloom.lineOf(hash)
		prefetch.Start(p.line, 1)
	case len(f.shards) > 0:
		p.shard = &f.shards[shardOf(hash, len(f.shards))]
		prefetch.Start(p.shard, unsafe.Sizeof(shard{}))
	}
}

// aim follows choose.
func (p *probe) aim() {
	if p.shard != nil {
		p.aimAt(p.shard)
	}
}

func (p *probe) aimAt(s *shard) {
	hash := p.hash + s.seed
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
	if p.line != nil {
		return p.line.passes(p.hash)
	}
	return p.shard == nil || p.want&0xff == p.xor(0) && (p.shard.width == 1 || p.want>>8 == p.xor(1))
}

// decode reads the content of a filter block.
func (f *filter) decode(b []byte) (ok bool) {
	if f.bloom = readBloom(b); f.bloom != nil {
		return true
	}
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

// finish appends the content of the filter block. It pauses after each fraction of a millisecond.
func (b *filterBuilder) finish(to []byte, narrow bool, pause func()) []byte {
	defer func() { b.hashes = b.hashes[:0] }()
	if !narrow {
		return appendBloom(to, b.hashes, pause)
	}
	count := (len(b.hashes) + shardSlots - 1) / shardSlots
	b.shards = slices.Grow(b.shards[:0], count)[:count]
	for i := range b.shards {
		b.shards[i] = slices.Grow(b.shards[i][:0], len(b.hashes)/count*33/32)
	}
	for _, hash := range b.hashes {
		shard := &b.shards[shardOf(hash, count)]
		*shard = append(*shard, hash)
	}
	return b.appendShards(to, pause)
}

// appendShards tries each hash on the finished shard. If one fails, or a shard cannot be built, the table gets the
// filter that passes everything.
func (b *filterBuilder) appendShards(to []byte, pause func()) []byte {
	start := len(to)
	for _, hashes := range b.shards {
		built, err := xorfilter.BuildBinaryFuse[uint8](&b.fuse, hashes)
		at := len(to)
		to = order.AppendUint32(order.AppendUint32(order.AppendUint64(to, built.Seed), built.SegmentLength), built.SegmentCount)
		to = append(order.AppendUint32(to, 1), built.Fingerprints...)
		var stored filter
		if err != nil || !stored.decode(to[at:]) || !stored.passesAll(hashes) {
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
		f = f.half()
	}
	t.setFilter(f)
	return nil
}

// half returns a filter of the same slots, in half the memory of a wide one. A shard keeps the low byte of each
// fingerprint, since XOR works bit by bit.
func (f *filter) half() filter {
	size := len(f.bloom) / 2
	for _, s := range f.shards {
		size += len(s.prints) / int(s.width)
	}
	low := filter{memory: allocate(int64(size)), halved: true}
	rest := low.memory.bytes
	if f.bloom != nil {
		low.bloom = rest
		f.bloom.halveInto(low.bloom)
	}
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

// narrowed returns how many of the oldest runs make do with narrow or halved filters. Each costs one new slot in 250 a read
// whatever its size, so the memory for wide ones is spent on the newest runs, which are the smallest.
func (v *View) narrowed() int {
	spare := v.set.opts.Memory / 3 * 2 // in records: either half of a wide filter takes 1.5 bytes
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
			f.setFilter(f.filter.half())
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

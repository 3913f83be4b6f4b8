package runs

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/store/codec"
)

// A scan begins with short reads, since a listing may want one record, and doubles them up to longestRead.
const firstRead, longestRead = 16 << 10, 256 << 10

// blockReader reads the records in some consecutive blocks of one group.
type blockReader struct {
	records
	table   *table
	group   uint32
	at, end int64  // the offsets of the next block, and of the end of the last
	ahead   []byte // what has been read from at on; a part of buffer
	buffer  []byte
	step    int64 // the size of the next read
	err     error
}

func (r *blockReader) open(t *table, group uint32, start, end, step int64) {
	r.table, r.group, r.at, r.end, r.step = t, group, start, end, step
	r.rest, r.ahead, r.err = nil, nil, nil
}

func (r *blockReader) next() bool {
	if len(r.rest) == 0 && !r.nextBlock() {
		return false
	}
	if !r.records.next() {
		r.err = r.table.badBlock(r.at)
	}
	return r.err == nil
}

func (r *blockReader) nextBlock() bool {
	if r.at >= r.end || r.err != nil {
		return false
	}
	for size := claimedSize(r.ahead); size > int64(len(r.ahead)) && size <= r.end-r.at; size = claimedSize(r.ahead) {
		has, want := len(r.ahead), int(min(max(size, r.step), r.end-r.at))
		r.buffer = slices.Grow(append(r.buffer[:0], r.ahead...), want-has)[:want]
		if r.err = r.table.readAt(r.buffer[has:], r.at+int64(has)); r.err != nil {
			return false
		}
		r.ahead, r.step = r.buffer, min(2*r.step, longestRead)
	}
	content, group, ok := checkBlock(r.ahead, r.table.id, r.at, recordBlock)
	if !ok || group != r.group {
		r.err = r.table.badBlock(r.at)
		return false
	}
	size := headerBytes + len(content)
	r.rest, r.slot, r.ahead, r.at = content, r.slot[:0], r.ahead[size:], r.at+int64(size)
	return true
}

// cursor reads one group's records within a span from one run.
type cursor struct {
	blockReader
	file    *file
	later   []file
	within  span
	skip    bool // names before the span may still come
	merging bool // later steps will read the rest of the group
}

var spareCursors = sync.Pool{New: func() any { return new(cursor) }}

func (c *cursor) next() bool {
	for {
		for c.blockReader.next() {
			slot := codec.TextOf(c.slot)
			if c.at == c.end && !c.within.endsAfter(slot) { // only the last block reaches beyond the span
				return false
			}
			if c.skip = c.skip && slot < c.within.from; !c.skip {
				return true
			}
		}
		if c.err != nil || len(c.later) == 0 || !c.within.endsAfter(c.later[0].first) {
			return false
		}
		if c.file, c.later = &c.later[0], c.later[1:]; !c.file.holds(c.group) {
			continue
		}
		start, end := c.file.extent(c.group, c.within, &c.records)
		if first, last := c.file.section(c.group); c.merging && start == first && end < last {
			c.file.prefetch(first, min(last-first, longestRead))
		}
		c.open(c.file.table, c.group, start, end, c.step)
	}
}

// Iterator yields the newest record of each slot of one group, in order.
//
// Neighbouring names share most of their bytes, so it compares one word of each: the eight bytes that follow a prefix of the
// least name. Only if the least word occurs twice does it compare whole names, and choose another prefix.
type Iterator struct {
	cursors []*cursor // the newest first
	words   []uint64  // of each cursor
	prefix  []byte
	least   int // the cursor that has the present record
	begun   bool
	err     error
}

// slowOpening is the time in which a quick disk finds the place in every run.
const slowOpening = 10 * time.Millisecond

// Iterate returns the group's records from the given slot on. Close the iterator before releasing the view.
//
// Each run costs a read. On a slow disk, a scan in pages would spend all its time on those, and fall behind the group's writes.
// So once a disk has been slow they go to it together, and are long enough for a page.
func (v *View) Iterate(group uint32, from string) *Iterator {
	all := make([]*run, 0, 32)
	for i := range slices.Backward(v.stack) {
		all = append(all, &v.stack[i])
	}
	all = append(all, v.baseOf[group]...)
	it, began, slow := &Iterator{err: v.err}, time.Now(), &v.set.opensSlowly
	if len(all) == 0 || it.err != nil {
		return it
	}
	if slow.Load() {
		it.includeAtOnce(all, group, span{from: from})
	} else {
		for _, r := range all {
			it.include(r, group, span{from: from}, false)
		}
	}
	slow.Store(time.Since(began) >= slowOpening)
	return it
}

// include adds a run that is older than those included so far.
func (it *Iterator) include(r *run, group uint32, within span, merging bool) {
	if it.err != nil {
		return
	}
	c := newCursor(r, group, within, firstRead)
	if c.merging = merging; merging {
		c.step = longestRead
	}
	it.take(c, c.next())
}

// includeAtOnce is include for some runs, the newest first.
func (it *Iterator) includeAtOnce(all []*run, group uint32, within span) {
	cursors, found := make([]*cursor, len(all)), make([]bool, len(all))
	step := min(max(firstRead, 2*longestRead/int64(len(all))), longestRead)
	var reads sync.WaitGroup
	for i, r := range all {
		c := newCursor(r, group, within, step)
		cursors[i] = c
		reads.Go(func() { found[i] = c.next() })
	}
	reads.Wait()
	for i, c := range cursors {
		it.take(c, found[i])
	}
}

func newCursor(r *run, group uint32, within span, step int64) *cursor {
	c := spareCursors.Get().(*cursor)
	c.open(nil, group, 0, 0, step)
	within.from = max(within.from, r.from)
	c.later, c.within, c.skip, c.merging = r.files[r.seek(within.from):], within, true, false
	return c
}

// take adds a cursor, if it has found a first record.
func (it *Iterator) take(c *cursor, found bool) {
	if found {
		it.cursors, it.words = append(it.cursors, c), append(it.words, 0)
	} else {
		it.retire(c)
	}
}

func (it *Iterator) retire(c *cursor) {
	it.err = cmp.Or(it.err, c.err)
	c.table, c.file, c.later = nil, nil, nil
	spareCursors.Put(c)
}

// wordOf is for a name that sorts no earlier than the prefix.
func (it *Iterator) wordOf(slot []byte) uint64 {
	if !bytes.HasPrefix(slot, it.prefix) {
		return math.MaxUint64
	}
	return codec.WordAt(codec.TextOf(slot), len(it.prefix))
}

// advance moves a cursor on, and removes it at its end.
func (it *Iterator) advance(i int) {
	if c := it.cursors[i]; c.next() {
		it.words[i] = it.wordOf(c.slot)
	} else {
		it.cursors, it.words = slices.Delete(it.cursors, i, i+1), slices.Delete(it.words, i, i+1)
		it.retire(c)
	}
}

// Next moves to the next record. It returns false at the end and after an error, which Close tells apart.
func (it *Iterator) Next() bool {
	if it.begun && len(it.cursors) > 0 {
		it.advance(it.least)
	}
	if len(it.cursors) == 0 {
		return false
	}
	at, least, second := 0, uint64(math.MaxUint64), uint64(math.MaxUint64)
	for i, word := range it.words {
		if second = min(second, max(least, word)); word < least {
			at, least = i, word
		}
	}
	if it.least = at; !it.begun || least == second {
		it.compareNames()
	}
	it.begun = true
	return it.err == nil
}

// compareNames finds the least name, passes its older records, and chooses a prefix that the next names are likely to have too.
func (it *Iterator) compareNames() {
	const slack = 4 // bytes, by which the words begin before the two least names differ
	it.least = 0
	for i, c := range it.cursors {
		if bytes.Compare(c.slot, it.Slot()) < 0 {
			it.least = i
		}
	}
	slot, shared := it.Slot(), 0
	for i := len(it.cursors) - 1; i > it.least; i-- {
		if bytes.Equal(it.cursors[i].slot, slot) {
			it.advance(i)
		}
	}
	for i, c := range it.cursors {
		if i != it.least {
			shared = max(shared, sharedPrefix(c.slot, slot))
		}
	}
	it.prefix = append(it.prefix[:0], slot[:max(0, shared-slack)]...)
	for i, c := range it.cursors {
		it.words[i] = it.wordOf(c.slot)
	}
}

// Slot returns the record's name. It is valid until Next or Close.
func (it *Iterator) Slot() []byte { return it.cursors[it.least].slot }

// Value returns the record. It is valid until Next or Close.
func (it *Iterator) Value() []byte { return it.cursors[it.least].value }

// Close returns the first error that the iterator met.
func (it *Iterator) Close() error {
	for _, c := range it.cursors {
		it.retire(c)
	}
	it.cursors = nil
	return it.err
}

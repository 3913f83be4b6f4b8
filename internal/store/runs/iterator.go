package runs

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"unsafe"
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
	newness int  // the lowest hides the others
}

// textOf lends bytes to a function that does not keep the string.
func textOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

var spareCursors = sync.Pool{New: func() any { return new(cursor) }}

func (c *cursor) next() bool {
	for {
		for c.blockReader.next() {
			slot := textOf(c.slot)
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

func (c *cursor) before(other *cursor) bool {
	order := bytes.Compare(c.slot, other.slot)
	return order < 0 || order == 0 && c.newness < other.newness
}

// Iterator yields the newest record of each slot of one group, in order.
type Iterator struct {
	heap     []*cursor // the least first
	previous []byte
	begun    bool
	err      error
}

// Iterate returns the group's records from the given slot on. Close the iterator before releasing the view.
func (v *View) Iterate(group uint32, from string) *Iterator {
	it := &Iterator{err: v.err}
	for i := range slices.Backward(v.stack) {
		it.include(&v.stack[i], group, span{from: from}, false)
	}
	for _, r := range v.baseOf[group] {
		it.include(r, group, span{from: from}, false)
	}
	return it
}

// include adds a run that is older than those included so far.
func (it *Iterator) include(r *run, group uint32, within span, merging bool) {
	if it.err != nil {
		return
	}
	c := spareCursors.Get().(*cursor)
	c.open(nil, group, 0, 0, firstRead)
	if c.merging = merging; merging {
		c.step = longestRead
	}
	within.from = max(within.from, r.from)
	c.later, c.within, c.skip, c.newness = r.files[r.seek(within.from):], within, true, len(it.heap)
	if c.next() {
		it.heap = append(it.heap, c)
	} else {
		it.retire(c)
	}
}

func (it *Iterator) retire(c *cursor) {
	it.err = cmp.Or(it.err, c.err)
	c.table, c.file, c.later = nil, nil, nil
	spareCursors.Put(c)
}

// sink restores the order of the heap below i.
func (it *Iterator) sink(i int) {
	heap := it.heap
	for child := 2*i + 1; child < len(heap); i, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].before(heap[child]) {
			child++
		}
		if !heap[child].before(heap[i]) {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
	}
}

// Next moves to the next record. It returns false at the end and after an error, which Close tells apart.
func (it *Iterator) Next() bool {
	if !it.begun {
		it.begun = true
		for i := len(it.heap)/2 - 1; i >= 0; i-- {
			it.sink(i)
		}
	} else if len(it.heap) > 0 {
		it.previous = append(it.previous[:0], it.heap[0].slot...)
		for hidden := true; hidden && it.err == nil; hidden = len(it.heap) > 0 && bytes.Equal(it.heap[0].slot, it.previous) {
			if top, last := it.heap[0], len(it.heap)-1; !top.next() {
				it.heap[0], it.heap = it.heap[last], it.heap[:last]
				it.retire(top)
			}
			it.sink(0)
		}
	}
	return len(it.heap) > 0 && it.err == nil
}

// Slot returns the record's name. It is valid until Next or Close.
func (it *Iterator) Slot() []byte { return it.heap[0].slot }

// Value returns the record. It is valid until Next or Close.
func (it *Iterator) Value() []byte { return it.heap[0].value }

// Close returns the first error that the iterator met.
func (it *Iterator) Close() error {
	for _, c := range it.heap {
		it.retire(c)
	}
	it.heap = nil
	return it.err
}

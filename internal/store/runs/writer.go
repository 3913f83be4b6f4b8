package runs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"
	"math/rand/v2"
	"sync"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

const (
	// writeBytes is how much is written at once, and between two pauses. It is about 0.2 ms of work.
	writeBytes = 128 << 10
	// samplesPerFile is about how many of its names a table keeps, by which merges choose where to end their tables.
	samplesPerFile = 128
	// maxTableBytes bounds the offsets in a table.
	maxTableBytes = 1<<32 - 1
)

// Writer writes sorted records to new tables, which [Set.Add] or [Set.Ingest] then makes a part of the Set.
// It is for one goroutine. After an error every call returns that error.
type Writer struct {
	// Pause, if set, is called after every fraction of a millisecond of work.
	Pause func()

	set        *Set
	narrow     bool
	tableBytes int64 // at which a table is ended
	groupBytes int64 // at which a table is ended if a new group begins
	tables     []*table
	err        error
	finished   bool
	offered    bool // a manifest that lists the tables may be on the disk

	*buffers
	table     *table // being written, or nil
	file      vfs.File
	flushed   int64 // the offset of out in the file
	blockAt   int   // in out
	inBlock   int   // records; 0 if no block has begun
	group     uint32
	continued bool // the table began in the middle of a group
}

// buffers are kept from one table to the next.
type buffers struct {
	out             []byte
	slot, separator []byte
	sample          []byte
	index           indexBuilder
	filter          filterBuilder
}

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

// NewWriter begins a run for [Set.Add].
func (s *Set) NewWriter() *Writer {
	return &Writer{set: s, tableBytes: maxTableBytes / 2, groupBytes: maxTableBytes / 2, buffers: spareBuffers.Get().(*buffers)}
}

// NewBaseWriter begins tables for [Set.Ingest]. A large group gets tables of its own, and small groups share one.
func (s *Set) NewBaseWriter() *Writer {
	w := s.NewWriter()
	w.narrow, w.tableBytes, w.groupBytes = true, 2*int64(s.opts.FileBytes), int64(s.opts.FileBytes)/8
	return w
}

func sharedPrefix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if differ := order.Uint64(a[n:]) ^ order.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

func appendRecord(to []byte, shared int, slot, value []byte) []byte {
	to = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(to, uint64(shared)), uint64(len(slot)-shared)), uint64(len(value)))
	return append(append(to, slot[shared:]...), value...)
}

func (w *Writer) offset() int64 { return w.flushed + int64(len(w.out)) }

// Append adds a record, which must sort after the previous one by group and then by slot. It copies the bytes.
func (w *Writer) Append(group uint32, slot, value []byte) error {
	if w.err != nil || w.finished {
		return cmp.Or(w.err, ErrClosed)
	}
	shared, sameGroup := 0, w.table != nil && group == w.group
	if sameGroup {
		shared = sharedPrefix(w.slot, slot)
		if shared == len(slot) || shared < len(w.slot) && slot[shared] < w.slot[shared] {
			w.err = ErrOrder
		}
	} else if group < w.group {
		w.err = ErrOrder
	}
	if size := len(w.out) - w.blockAt; w.err == nil && (!sameGroup || size >= blockBytes && w.inBlock >= blockRecords || size >= largeBlockBytes) {
		w.err, shared = w.nextBlock(group, slot, sameGroup, shared), 0
	}
	if w.err != nil {
		return w.err
	}
	before := len(w.out)
	w.out, w.slot = appendRecord(w.out, shared, slot, value), append(w.slot[:0], slot...)
	w.inBlock++
	hash := w.set.hash(group, slot)
	w.filter.hashes = append(w.filter.hashes, hash)
	// A name is sampled with a chance in proportion to its record's size.
	if uint64(uint32(hash))*uint64(w.set.opts.FileBytes/samplesPerFile)>>32 < uint64(len(w.out)-before) {
		w.sample = wire.AppendString(w.sample, string(slot))
	}
	return nil
}

// nextBlock begins the block whose first record is of the given slot, in a new table if this one is full.
func (w *Writer) nextBlock(group uint32, slot []byte, sameGroup bool, shared int) error {
	if w.table != nil {
		err := w.endBlock()
		if size := w.offset(); err == nil && (size >= w.tableBytes || !sameGroup && (size >= w.groupBytes || w.continued)) {
			err = w.endTable()
		}
		if err != nil {
			return err
		}
	}
	w.separator = w.separator[:0]
	if w.table == nil {
		if err := w.beginTable(); err != nil {
			return err
		}
		w.table.first, w.continued = string(slot), sameGroup
	} else if sameGroup {
		w.separator = append(w.separator, slot[:shared+1]...)
	} else if string(slot) < w.table.first {
		w.table.first = string(slot)
	}
	w.group = group
	w.beginBlock()
	return nil
}

func (w *Writer) beginTable() error {
	t := w.set.newTable(w.set.lastNumber.Add(1), rand.Uint64())
	w.tables = append(w.tables, t)
	file, err := w.set.opts.FS.Create(t.path())
	if err != nil {
		return err
	}
	w.set.keepOpen(t)
	w.table, w.file = t, failstop.Trickle(file)
	w.flushed, w.out, w.sample = 0, w.out[:0], w.sample[:0]
	return nil
}

func (w *Writer) beginBlock() {
	w.blockAt, w.inBlock = len(w.out), 0
	w.out = append(w.out, make([]byte, headerBytes)...)
}

// seal ends the block that has begun, and returns it with its offset.
func (w *Writer) seal(kind blockKind, group uint32) (block []byte, offset int64) {
	block, offset = w.out[w.blockAt:], w.flushed+int64(w.blockAt)
	sealBlock(block, w.table.id, offset, kind, group)
	return block, offset
}

func (w *Writer) endBlock() error {
	block, offset := w.seal(recordBlock, w.group)
	w.index.add(w.group, w.separator, offset, len(block))
	if w.table.records += int64(w.inBlock); bytes.Compare(w.slot, codec.BytesOf(w.table.last)) > 0 {
		w.table.last = string(w.slot)
	}
	if len(w.out) < writeBytes {
		return nil
	}
	defer w.pause()
	return w.flush()
}

func (w *Writer) flush() error {
	_, err := w.file.Write(w.out)
	w.set.written.Add(int64(len(w.out)))
	w.flushed, w.out = w.offset(), w.out[:0]
	return err
}

func (w *Writer) pause() {
	if w.Pause != nil {
		w.Pause()
	}
}

// endTable keeps the filter and the index in memory, so that the table need not be read back.
func (w *Writer) endTable() error {
	t := w.table
	var block []byte
	w.beginBlock()
	w.out = w.filter.finish(w.out, w.narrow, w.pause)
	block, t.filterAt = w.seal(filterBlock, 0)
	sound := t.filter.decode(t.filter.memory.keep(block))

	w.beginBlock()
	w.out = append(w.out, w.sample...)
	_, t.sampleAt = w.seal(sampleBlock, 0)

	w.beginBlock()
	w.out = w.index.finish(w.out, &t.index)
	block, t.indexAt = w.seal(indexBlock, 0)
	if t.size = w.offset(); !t.index.decode(t.index.memory.keep(block)) || !sound {
		return t.badBlock(t.filterAt)
	}
	err := w.flush()
	if err == nil {
		err = w.file.SyncData()
	}
	err = errors.Join(err, w.file.Close())
	w.table, w.file = nil, nil
	return err
}

// Finish makes the tables durable. It may be called more than once.
func (w *Writer) Finish() error {
	if w.err != nil || w.finished {
		return w.err
	}
	w.finished = true
	if w.table != nil {
		if w.err = w.endBlock(); w.err == nil {
			w.err = w.endTable()
		}
		if w.err == nil {
			w.err = vfs.SyncDir(w.set.opts.FS, w.set.opts.Dir)
		}
	}
	if w.err == nil { // otherwise they may hold a part of a table
		spareBuffers.Put(w.buffers)
	}
	w.buffers = nil
	return w.err
}

// Refused says that the caller turned down the manifest with the writer's tables, and wrote nothing of it.
func (w *Writer) Refused() { w.offered = false }

// Abort gives up the tables, unless they have become a part of the Set. It deletes those that no manifest can list.
func (w *Writer) Abort() {
	if w.file != nil {
		_ = w.file.Close()
	}
	for _, t := range w.tables {
		t.dead.Store(!w.offered)
		t.free(nil)
	}
	w.tables, w.table, w.file, w.err = nil, nil, nil, cmp.Or(w.err, ErrClosed)
}

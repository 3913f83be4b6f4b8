package runs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/vfs"
)

// A table file is a row of blocks: its records, its filter, a sample of its names, and its index. Each block begins
// with a header:
//
//	the table's id (8 bytes), checksum (4), length of the content (4), kind (4), group (4)
//
// The id is random, is part of the file's name, and is never shown to a client. The checksum also covers the id and the
// block's offset. So a block of another file or another place is never believed, and a salvage can find the blocks of
// a damaged file without its index, yet never takes a client's value for a block.
//
// A block of records holds one group. Each record is three varints and two strings: how many bytes its name shares with
// the previous name, the lengths of the rest of the name and of the value, and then that rest and the value.

const (
	headerBytes = 24
	// A block ends once it has blockBytes and blockRecords, which keeps the index near a tenth of a byte a record.
	// Large records end it at largeBlockBytes, so that a look-up reads little that it does not need.
	blockBytes      = 4 << 10
	blockRecords    = 64
	largeBlockBytes = 32 << 10
)

type blockKind uint32

const (
	recordBlock blockKind = iota + 1
	filterBlock
	sampleBlock
	indexBlock
)

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	tableName  = regexp.MustCompile(`^\d{8,}-([0-9a-f]{16})\.sst$`)
)

// IsTable reports whether a file's base name is that of one of this package's tables.
func IsTable(name string) bool { return tableName.MatchString(name) }

func checksum(block []byte, id uint64, offset int64) uint32 {
	return crc32.Update(uint32(id>>32)^uint32(id)+uint32(offset), castagnoli, block[12:])
}

// sealBlock fills in the header for which the block has left room.
func sealBlock(block []byte, id uint64, offset int64, kind blockKind, group uint32) {
	order.PutUint64(block, id)
	order.PutUint32(block[12:], uint32(len(block)-headerBytes))
	order.PutUint32(block[16:], uint32(kind))
	order.PutUint32(block[20:], group)
	order.PutUint32(block[8:], checksum(block, id, offset))
}

// claimedSize returns the size that a block's header gives. It is not checked yet.
func claimedSize(b []byte) int64 {
	if len(b) < headerBytes {
		return headerBytes
	}
	return headerBytes + int64(order.Uint32(b[12:]))
}

// checkBlock returns the content of the block that b begins with, if that is a sound one of the given kind.
func checkBlock(b []byte, id uint64, offset int64, kind blockKind) (content []byte, group uint32, ok bool) {
	size := claimedSize(b)
	if size > int64(len(b)) || order.Uint64(b) != id || blockKind(order.Uint32(b[16:])) != kind ||
		order.Uint32(b[8:]) != checksum(b[:size], id, offset) {
		return nil, 0, false
	}
	return b[headerBytes:size], order.Uint32(b[20:]), true
}

// records decodes the content of a block.
type records struct {
	rest        []byte
	slot, value []byte
}

// next returns false at the end of the block, and also at a malformed record. Then some of rest is left.
func (r *records) next() bool {
	var sizes [3]uint64
	b := r.rest
	if len(b) >= 3 && b[0]|b[1]|b[2] < 0x80 {
		sizes, b = [3]uint64{uint64(b[0]), uint64(b[1]), uint64(b[2])}, b[3:]
	} else {
		for i := range sizes {
			size, n := binary.Uvarint(b)
			if n <= 0 || size > maxTableBytes {
				return false
			}
			sizes[i], b = size, b[n:]
		}
	}
	shared, name, end := sizes[0], sizes[1], sizes[1]+sizes[2]
	if shared > uint64(len(r.slot)) || end > uint64(len(b)) {
		return false
	}
	r.slot, r.value, r.rest = append(r.slot[:shared], b[:name]...), b[name:end:end], b[end:]
	return true
}

// table is one file. Only its filter and its handle ever change.
type table struct {
	filter filter // guarded by set.mu
	index

	set           *Set
	number, id    uint64
	indexAt, size int64

	views  atomic.Int32 // that hold it
	dead   atomic.Bool  // no manifest that may be on the disk lists it
	halve  atomic.Bool  // its filter is wide, and its run has since sunk among the narrowRuns
	handle *handle      // guarded by set.handles.mu

	hollowed int // how many dropped groups it had at the last call of hollow. Guarded by set.working
}

func (s *Set) newTable(number, id uint64) *table {
	t := &table{set: s, number: number, id: id}
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.names[t.name()] = true
	return t
}

func (t *table) name() string { return fmt.Sprintf("%08d-%016x.sst", t.number, t.id) }
func (t *table) path() string { return t.set.opts.FS.PathJoin(t.set.opts.Dir, t.name()) }

func (t *table) indexBytes() int64  { return t.size - t.indexAt }
func (t *table) filterBytes() int64 { return t.sampleAt - t.filterAt }

func (t *table) isWide() bool { return t.filterBytes() >= 2*t.records }

// filterMemory is about what the filter takes once it is loaded.
func (t *table) filterMemory() int64 {
	if t.halve.Load() {
		return t.filterBytes() / 2
	}
	return t.filterBytes()
}

// free is called once nobody can reach the table. With a pause it may take its time.
func (t *table) free(pause func()) {
	s := t.set
	s.handles.forget(t)
	t.filter.memory.free()
	t.index.memory.free()
	t.filter, t.index = filter{}, index{}
	if t.dead.Load() {
		if pause != nil && s.opts.RemoveSlowly != nil {
			_ = s.opts.RemoveSlowly(t.path(), pause)
		} else {
			_ = s.opts.FS.Remove(t.path()) // or it is a stray
		}
		s.namesMu.Lock()
		defer s.namesMu.Unlock()
		delete(s.names, t.name())
	}
}

// open opens the file anew, and checks its size.
func (t *table) open() (vfs.File, error) {
	file, err := t.set.opts.FS.Open(t.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damaged("%w", err)
	} else if err != nil {
		return nil, err
	}
	vfs.AdviseRandom(file)
	info, err := file.Stat()
	if err == nil && info.Size() != t.size {
		err = damaged("%s has %d bytes, and should have %d", t.path(), info.Size(), t.size)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (t *table) readAt(b []byte, offset int64) error {
	h, err := t.set.handles.get(t)
	if err != nil {
		return err
	}
	defer h.release()
	n, err := h.file.ReadAt(b, offset)
	switch {
	case n == len(b):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return damaged("%s has been cut short", t.path())
	}
	return err
}

// prefetch has the kernel read some bytes with one operation, which would otherwise be read in several pieces.
func (t *table) prefetch(offset, length int64) {
	if h, err := t.set.handles.get(t); err == nil { // the reads will meet any failure
		_ = h.file.Prefetch(offset, length)
		h.release()
	}
}

func (t *table) badBlock(offset int64) error {
	return damaged("%s has a bad block at offset %d", t.path(), offset)
}

// readBlock fills b with one whole block, and returns its content.
func (t *table) readBlock(b []byte, offset int64, kind blockKind) ([]byte, error) {
	if err := t.readAt(b, offset); err != nil {
		return nil, err
	}
	content, _, ok := checkBlock(b, t.id, offset, kind)
	if !ok || headerBytes+len(content) != len(b) {
		return nil, t.badBlock(offset)
	}
	return content, nil
}

// maxHandles bounds the open files. Opening one again costs less than a read of the disk.
const maxHandles = 256

// handles keeps tables open, and closes those that were opened first.
type handles struct {
	mu   sync.Mutex
	open []*table
}

type handle struct {
	file  vfs.File
	users atomic.Int32 // the reads in progress, and one more until it is evicted
}

func (h *handle) release() {
	if h != nil && h.users.Add(-1) == 0 {
		_ = h.file.Close() // it was only read
	}
}

func (c *handles) get(t *table) (*handle, error) {
	c.mu.Lock()
	h := t.handle
	if h != nil {
		h.users.Add(1)
	}
	c.mu.Unlock()
	if h != nil {
		return h, nil
	}
	file, err := t.open()
	if err != nil {
		return nil, err
	}
	h = &handle{file: file}
	h.users.Store(1)
	var evicted *handle
	c.mu.Lock()
	if t.handle == nil {
		if len(c.open) == maxHandles {
			evicted = c.remove(0)
		}
		h.users.Add(1)
		t.handle, c.open = h, append(c.open, t)
	}
	c.mu.Unlock()
	evicted.release()
	return h, nil
}

func (c *handles) remove(i int) (h *handle) {
	h, c.open[i].handle = c.open[i].handle, nil
	c.open = slices.Delete(c.open, i, i+1)
	return h
}

// forget closes the table's file, once the reads in progress have ended.
func (c *handles) forget(t *table) {
	var h *handle
	c.mu.Lock()
	if t.handle != nil {
		h = c.remove(slices.Index(c.open, t))
	}
	c.mu.Unlock()
	h.release()
}

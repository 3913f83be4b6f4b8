// Package changelog keeps the files of the change log.
//
// A group's change log names the slot of each write. Its newest part is the group's recent entries, which cost a commit
// nothing more. Each checkpoint stores those of all groups in one file, and deletes the oldest files.
//
// The log only saves time: a reader whose place is not in it scans the group. So a file that is lost, damaged or
// unreadable counts as deleted, and does not fail the store.
package changelog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/markers"
	"github.com/verdict-project/verdict/internal/vfs"
)

// Point is a moment in a group's history. Its seq is the number of changes until then. Its mark is drawn at random by the
// commit, so two histories that have parted differ in their marks at the same seq.
type Point struct {
	Seq  uint64
	Mark uint32
}

// Append appends the point's encoding.
func (p Point) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, p.Seq), uint64(p.Mark))
}

// ReadPoint decodes what Point.Append wrote.
func ReadPoint(r *wire.Reader) Point { return Point{r.Uint(), r.Uint32()} }

// Change is an entry of a change log.
type Change struct {
	Point   // after the write
	Slot    string
	Decided bool
	Hash    iblt.Digest // of the record written; zero unless the group's sums have taken it in
	Step    uint64      // all earlier changes were written before this commit; 0 if that is not noted
	Back    uint64      // how many changes ago the slot was last named, or 0. It only makes the log shorter
}

// BlockChanges is how many changes are read at once.
const BlockChanges = 512

// Retention says which files of the log to keep.
type Retention struct {
	Least uint64 // changes
	// A file is also kept for life after it was last written or read, so that a scan which takes longer than the log
	// lasts can end. But none is kept that is more changes behind than most, since a new scan then costs no more.
	Life time.Duration
	Most uint64
	// PerFile is the fewest changes that a file counts for, so that restarts do not pile up small ones.
	PerFile uint64
}

// Log is the part of the log that is on the disk.
type Log struct {
	disk   vfs.FS         // for reads, whose failures are not the store's
	fuse   *failstop.Fuse // for writes
	dir    string
	logger *slog.Logger

	mu    sync.Mutex
	files []*File // the oldest first; replaced, and never changed
	// replaced have been rewritten, and go with the next manifest. Guarded by the turn of checkpoints.
	replaced []*File
}

// New returns a log with no files yet.
func New(disk vfs.FS, fuse *failstop.Fuse, dir string, logger *slog.Logger) *Log {
	return &Log{disk: disk, fuse: fuse, dir: dir, logger: logger}
}

// Load gives a new log the files that a manifest lists: their number, and what File.Append wrote of each.
func (l *Log) Load(r *wire.Reader) {
	for range r.Count() {
		l.files = append(l.files, readChangeFile(r))
	}
}

// Suffix ends the name of each file.
const Suffix = ".changes"

// File is blocks of changes, and then an index of them. The manifest has the index's checksum, and the index
// those of the blocks.
type File struct {
	name    string
	changes uint64
	written time.Time
	index   extent

	blocks atomic.Pointer[[]changeBlock] // the index, once it has been read
	read   atomic.Pointer[time.Time]     // when a block last was
	warned atomic.Bool
	lacks  markers.Ranges // in which it is known to name no slot; only for erase
}

// extent is a part of a file.
type extent struct{ offset, length, checksum uint64 }

func (e extent) append(b []byte) []byte {
	return wire.AppendWord(wire.AppendUint(wire.AppendUint(b, e.offset), e.length), e.checksum)
}

func readExtent(r *wire.Reader) extent { return extent{r.Uint(), r.Uint(), r.Word()} }

// changeBlock holds a group's changes after base, up to last.
type changeBlock struct {
	group uint32
	base  Point
	last  uint64
	extent
}

// Append appends what a manifest says of the file.
func (f *File) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendString(b, f.name), f.changes)
	return f.index.append(wire.AppendUint(b, uint64(f.written.UnixMilli())))
}

func readChangeFile(r *wire.Reader) *File {
	return &File{name: r.Text(), changes: r.Uint(), written: time.UnixMilli(int64(r.Uint())), index: readExtent(r)}
}

func (l *Log) list() []*File {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.files
}

func (l *Log) pathOf(name string) string { return l.fuse.PathJoin(l.dir, name) }

// KeptWith returns the files that are to be kept once a new one has been added.
func (l *Log) KeptWith(added *File, r Retention) []*File {
	files := slices.Clone(l.list())
	if added.changes > 0 {
		files = append(files, added)
	}
	// Later counts a small file as PerFile changes, and behind as what it holds, which is all that a scan has to follow.
	oldest, later, behind := len(files), uint64(0), uint64(0)
	for i, file := range slices.Backward(files) {
		used := *cmp.Or(file.read.Load(), &file.written)
		near := later <= r.Most || file.read.Load() != nil && behind <= r.Most
		if later < r.Least || near && time.Since(used) < r.Life {
			oldest = i
		}
		later, behind = later+max(file.changes, r.PerFile), behind+file.changes
	}
	return files[oldest:]
}

// Replace follows the manifest that names the files, and deletes the others.
func (l *Log) Replace(files []*File) {
	l.mu.Lock()
	was := l.files
	l.files = files
	l.mu.Unlock()
	for _, file := range append(l.replaced, was...) {
		if len(files) > 0 && file == files[0] {
			break
		}
		_ = l.fuse.Remove(l.pathOf(file.name)) // the next Open tries again
	}
	l.replaced = nil
}

// IsStray reports whether a name is that of a file of changes which is not part of the log.
func (l *Log) IsStray(name string) bool {
	return strings.HasSuffix(name, Suffix) && !slices.ContainsFunc(l.list(), func(f *File) bool { return f.name == name })
}

// Read returns a group's changes around the one that follows seq, if that is on the disk, and the point before the first.
func (l *Log) Read(group uint32, seq uint64) (Point, []Change) {
	for _, file := range slices.Backward(l.list()) {
		blocks, err := l.blocksOf(file)
		i, _ := slices.BinarySearchFunc(blocks, seq, func(b changeBlock, seq uint64) int {
			return cmp.Or(cmp.Compare(b.group, group), cmp.Compare(b.last, seq+1))
		})
		if i < len(blocks) && blocks[i].group == group && blocks[i].base.Seq <= seq {
			file.read.Store(new(time.Now()))
			var changes []Change
			if changes, err = l.readBlock(file, blocks[i]); err == nil {
				return blocks[i].base, changes
			}
		}
		if err != nil {
			if slices.Contains(l.list(), file) && !file.warned.Swap(true) {
				l.logger.Warn("cannot read a part of the change log, so a replica that needs it scans its group", "file", l.pathOf(file.name), "error", err)
			}
			break
		}
	}
	return Point{}, nil
}

func (l *Log) readExtent(from *File, e extent) (wire.Reader, error) {
	file, err := l.disk.Open(l.pathOf(from.name))
	if err != nil {
		return wire.Reader{}, err
	}
	defer file.Close()
	b := make([]byte, e.length)
	if n, err := file.ReadAt(b, int64(e.offset)); n < len(b) || xxhash.Sum64(b) != e.checksum {
		return wire.Reader{}, cmp.Or(err, errors.New("it fails its checksum"))
	}
	return wire.NewSharingReader(b, codec.TextOf(b)), nil
}

func (l *Log) blocksOf(file *File) ([]changeBlock, error) {
	if blocks := file.blocks.Load(); blocks != nil {
		return *blocks, nil
	}
	r, err := l.readExtent(file, file.index)
	var blocks []changeBlock
	for r.Len() > 0 {
		blocks = append(blocks, changeBlock{r.Uint32(), ReadPoint(&r), r.Uint(), readExtent(&r)})
	}
	if err = cmp.Or(err, r.Finish()); err != nil {
		return nil, err
	}
	file.blocks.Store(&blocks)
	return blocks, nil
}

// A stored change begins with these bits, which say what follows.
const (
	storedDecided = 1 << iota
	storedMark    // its mark, which is not that of the change before
	storedBack    // how many changes ago the block named its slot; without this bit, the slot
	storedHash
	storedStep
	storedBits = storedStep<<1 - 1
)

// RefersBack reports whether change i of a block is stored without its slot, which an earlier one has named.
func (c *Change) RefersBack(i int) bool { return c.Back > 0 && c.Back <= uint64(i) }

// appendTo appends change i of a block, which follows one with the given mark.
func (c *Change) appendTo(b []byte, i int, mark uint32) []byte {
	at := len(b)
	if b = append(b, 0); c.Decided {
		b[at] |= storedDecided
	}
	if c.Mark != mark {
		b = wire.AppendUint(b, uint64(c.Mark))
		b[at] |= storedMark
	}
	if c.RefersBack(i) {
		b = wire.AppendUint(b, c.Back)
		b[at] |= storedBack
	} else {
		b = wire.AppendString(b, c.Slot)
	}
	if c.Hash != (iblt.Digest{}) {
		b = c.Hash.Append(b)
		b[at] |= storedHash
	}
	if c.Step != 0 {
		b = wire.AppendUint(b, c.Step)
		b[at] |= storedStep
	}
	return b
}

func (l *Log) readBlock(file *File, block changeBlock) ([]Change, error) {
	r, err := l.readExtent(file, block.extent)
	changes, at := make([]Change, block.last-block.base.Seq), block.base
	for i := range changes {
		c, bits := &changes[i], r.UpTo(storedBits)
		if at.Seq++; bits&storedMark != 0 {
			at.Mark = r.Uint32()
		}
		if c.Point, c.Decided = at, bits&storedDecided != 0; bits&storedBack != 0 {
			c.Back = r.UpTo(uint64(i))
			c.Slot = changes[i-int(c.Back)].Slot
		} else {
			c.Slot = r.Text()
		}
		if bits&storedHash != 0 {
			c.Hash = iblt.ReadDigest(&r)
		}
		if bits&storedStep != 0 {
			c.Step = r.Uint()
		}
	}
	return changes, cmp.Or(err, r.Finish())
}

// Writer writes one checkpoint's file.
type Writer struct {
	log    *Log
	File   *File
	out    vfs.File // nil until there is something to write
	offset uint64   // of buffer in the file
	buffer []byte
	index  []byte
	change Change // scratch
}

// changeBufferBytes is about how much of the file is written at once.
const changeBufferBytes = 256 << 10

// spareBuffers have each held a Writer's buffer.
var spareBuffers = sync.Pool{New: func() any { return new([]byte) }}

// NewWriter begins a file that is named for a commit and its token.
func (l *Log) NewWriter(commit, token uint64) *Writer {
	name := fmt.Sprintf("%d-%016x%s", commit, token, Suffix)
	return &Writer{log: l, File: &File{name: name, written: time.Now()}, buffer: *spareBuffers.Get().(*[]byte)}
}

// AddBlock writes a group's next count changes, which follow base. It must be given the groups in order.
// A change may lack its slot if [Change.RefersBack].
func (w *Writer) AddBlock(group uint32, base Point, count int, read func(i int, into *Change)) error {
	start, at, c := len(w.buffer), base, &w.change
	for i := range count {
		read(i, c)
		w.buffer, at = c.appendTo(w.buffer, i, at.Mark), c.Point
	}
	w.File.changes += uint64(count)
	w.index = base.Append(wire.AppendUint(w.index, uint64(group)))
	w.index = w.extentFrom(start).append(wire.AppendUint(w.index, at.Seq))
	if len(w.buffer) < changeBufferBytes {
		return nil
	}
	return w.flush()
}

func (w *Writer) extentFrom(start int) extent {
	return extent{w.offset + uint64(start), uint64(len(w.buffer) - start), xxhash.Sum64(w.buffer[start:])}
}

func (w *Writer) flush() error {
	if w.out == nil {
		file, err := w.log.fuse.Create(w.log.pathOf(w.File.name))
		if err != nil {
			return err
		}
		w.out = failstop.Trickle(file)
	}
	_, err := w.out.Write(w.buffer)
	w.offset, w.buffer = w.offset+uint64(len(w.buffer)), w.buffer[:0]
	return err
}

// Finish syncs the file, if it has any changes.
func (w *Writer) Finish() error {
	defer func() {
		spareBuffers.Put(new(w.buffer[:0]))
		w.buffer = nil
	}()
	if w.File.changes == 0 {
		return nil
	}
	start := len(w.buffer)
	w.buffer = append(w.buffer, w.index...)
	w.File.index = w.extentFrom(start)
	if err := w.flush(); err != nil {
		return err
	}
	return errors.Join(w.out.SyncData(), w.out.Close())
}

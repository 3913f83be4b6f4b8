package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/markers"
)

// A group's change log names the slot of each write. Its newest part is the group's recent entries, which cost a commit
// nothing more. Each checkpoint stores those of all groups in one file, and deletes the oldest files.
//
// The log only saves time: a reader whose place is not in it scans the group. So a file that is lost, damaged or
// unreadable counts as deleted, and does not fail the store.

// point is a moment in a group's history. Its seq is the number of changes until then. Its mark is drawn at random by the
// commit, so two histories that have parted differ in their marks at the same seq.
type point struct {
	seq  uint64
	mark uint32
}

func (p point) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, p.seq), uint64(p.mark))
}

func readPoint(r *wire.Reader) point { return point{r.Uint(), r.Uint32()} }

// change is an entry of a change log.
type change struct {
	point   // after the write
	slot    string
	decided bool
	hash    iblt.Digest // of the record written; zero unless the group's sums have taken it in
	step    uint64      // see step.before; 0 if it has none
	back    uint64      // how many changes ago the slot was last named, or 0. It only makes the log shorter
}

func (t *recent) change(i int) change {
	e := &t.entries[i]
	c := change{point: t.pointBefore(i + 1), decided: e.traits&decided != 0, step: t.stepAt(i), back: uint64(e.back)}
	if e.traits&blank == 0 {
		c.slot = t.slotOf(e)
	}
	if e.traits&summed != 0 {
		c.hash = e.hash
	}
	return c
}

// blockChanges is how many changes are read at once.
const blockChanges = 512

// block returns the changes around the one that follows seq, and the point before the first of them. It returns none if
// that change is not in the log.
func (g *Group) block(seq uint64) (base point, changes []change) { return g.findBlock(seq, false) }

// anyBlock is block for a reader to whom a restatement is no gap.
func (g *Group) anyBlock(seq uint64) (base point, changes []change) { return g.findBlock(seq, true) }

func (g *Group) findBlock(seq uint64, belowFloor bool) (base point, changes []change) {
	g.mu.Lock()
	t := g.young
	if seq < t.base.seq {
		t = g.older
	}
	known, inMemory := (belowFloor || seq >= g.floor) && seq < g.head.seq, seq >= t.base.seq
	if known && inMemory {
		first := int(seq-t.base.seq) / sumStep * sumStep
		base, changes = t.pointBefore(first), make([]change, min(sumStep, len(t.entries)-first))
		for i := range changes {
			changes[i] = t.change(first + i)
		}
	}
	if g.mu.Unlock(); known && !inMemory {
		return g.store.changes.read(g.id, seq)
	}
	return base, changes
}

// since returns up to limit changes that follow a point, or false if that point is not in the log. The log then keeps
// them for changeLife.
func (g *Group) since(at point, limit int) (after []change, known bool) {
	g.mu.Lock()
	head := g.head
	g.mu.Unlock()
	if at.seq == 0 || at == head {
		return nil, at.seq != 0
	}
	for len(after) < limit {
		found, changes := g.block(at.seq)
		if len(changes) == 0 {
			break
		}
		if past := at.seq - found.seq; past > 0 {
			found, changes = changes[past-1].point, changes[past:]
		}
		if found != at {
			break
		}
		after = append(after, changes[:min(len(changes), limit-len(after))]...)
		at = after[len(after)-1].point
	}
	return after, len(after) > 0
}

// backwards shows visit the changes up to a point, the last first, until it returns false or the log ends.
func (g *Group) backwards(from point, visit func(change) bool) {
	for seq := from.seq; seq > 0; {
		base, changes := g.block(seq - 1)
		if len(changes) == 0 {
			return
		}
		for _, c := range slices.Backward(changes[:seq-base.seq]) {
			if !visit(c) {
				return
			}
		}
		seq = base.seq
	}
}

// The log's length is proportional to the store's size. A replica whose cursor is no longer in the log
// must scan the whole group, but by then it has missed so many writes that the scan reads only recordsPerChange
// records for each of them. Beyond longLog changes a group the log grows more slowly, to limit the disk space that it
// adds to each record.
const (
	recordsPerChange     = 4
	longLog              = 8192
	recordsPerLongChange = 12
)

// retention says which files of the log to keep.
type retention struct {
	least uint64 // changes
	// A file is also kept for life after it was last written or read, so that a scan which takes longer than the log
	// lasts can end. But none is kept that is more changes behind than most, since a new scan then costs no more.
	life time.Duration
	most uint64
	// perFile is the fewest changes that a file counts for, so that restarts do not pile up small ones.
	perFile uint64
}

func (l *limits) retention(groups []*frozenGroup) retention {
	r := retention{life: l.changeLife, perFile: l.logChanges / 4}
	for _, g := range groups {
		r.least += max(l.logChanges, min(g.count/recordsPerChange, longLog), g.count/recordsPerLongChange)
		r.most += 2 * g.count // a vote and a decision
	}
	return r
}

// changeFiles is the part of the log that is on the disk.
type changeFiles struct {
	store *Store
	mu    sync.Mutex
	files []*changeFile // the oldest first; replaced, and never changed
	// replaced have been rewritten, and go with the next manifest. Guarded by the turn of checkpoints.
	replaced []*changeFile
}

const changesSuffix = ".changes"

// changeFile is blocks of changes, and then an index of them. The manifest has the index's checksum, and the index
// those of the blocks.
type changeFile struct {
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
	base  point
	last  uint64
	extent
}

func (f *changeFile) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendString(b, f.name), f.changes)
	return f.index.append(wire.AppendUint(b, uint64(f.written.UnixMilli())))
}

func readChangeFile(r *wire.Reader) *changeFile {
	return &changeFile{name: r.Text(), changes: r.Uint(), written: time.UnixMilli(int64(r.Uint())), index: readExtent(r)}
}

func (l *changeFiles) list() []*changeFile {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.files
}

func (l *changeFiles) pathOf(name string) string { return l.store.fuse.PathJoin(l.store.path, name) }

// keptWith returns the files that are to be kept once a new one has been added.
func (l *changeFiles) keptWith(added *changeFile, r retention) []*changeFile {
	files := slices.Clone(l.list())
	if added.changes > 0 {
		files = append(files, added)
	}
	oldest, later := len(files), uint64(0)
	for i, file := range slices.Backward(files) {
		used := *cmp.Or(file.read.Load(), &file.written)
		if later < r.least || later <= r.most && time.Since(used) < r.life {
			oldest = i
		}
		later += max(file.changes, r.perFile)
	}
	return files[oldest:]
}

// replace follows the manifest that names the files, and deletes the others.
func (l *changeFiles) replace(files []*changeFile) {
	l.mu.Lock()
	was := l.files
	l.files = files
	l.mu.Unlock()
	for _, file := range append(l.replaced, was...) {
		if len(files) > 0 && file == files[0] {
			break
		}
		_ = l.store.fuse.Remove(l.pathOf(file.name)) // the next Open tries again
	}
	l.replaced = nil
}

// isStray reports whether a name is that of a file of changes which is not part of the log.
func (l *changeFiles) isStray(name string) bool {
	return strings.HasSuffix(name, changesSuffix) && !slices.ContainsFunc(l.list(), func(f *changeFile) bool { return f.name == name })
}

// read is Group.block for the changes on the disk.
func (l *changeFiles) read(group uint32, seq uint64) (point, []change) {
	for _, file := range slices.Backward(l.list()) {
		blocks, err := l.blocksOf(file)
		i, _ := slices.BinarySearchFunc(blocks, seq, func(b changeBlock, seq uint64) int {
			return cmp.Or(cmp.Compare(b.group, group), cmp.Compare(b.last, seq+1))
		})
		if i < len(blocks) && blocks[i].group == group && blocks[i].base.seq <= seq {
			file.read.Store(new(time.Now()))
			var changes []change
			if changes, err = l.readBlock(file, blocks[i]); err == nil {
				return blocks[i].base, changes
			}
		}
		if err != nil {
			if slices.Contains(l.list(), file) && !file.warned.Swap(true) {
				l.store.dir.log.Warn("cannot read a part of the change log, so a replica that needs it scans its group", "file", l.pathOf(file.name), "error", err)
			}
			break
		}
	}
	return point{}, nil
}

func (l *changeFiles) readExtent(from *changeFile, e extent) (wire.Reader, error) {
	file, err := l.store.dir.fs.Open(l.pathOf(from.name))
	if err != nil {
		return wire.Reader{}, err
	}
	defer file.Close()
	b := make([]byte, e.length)
	if n, err := file.ReadAt(b, int64(e.offset)); n < len(b) || xxhash.Sum64(b) != e.checksum {
		return wire.Reader{}, cmp.Or(err, errors.New("it fails its checksum"))
	}
	return wire.NewSharingReader(b, textOf(b)), nil
}

func (l *changeFiles) blocksOf(file *changeFile) ([]changeBlock, error) {
	if blocks := file.blocks.Load(); blocks != nil {
		return *blocks, nil
	}
	r, err := l.readExtent(file, file.index)
	var blocks []changeBlock
	for r.Len() > 0 {
		blocks = append(blocks, changeBlock{r.Uint32(), readPoint(&r), r.Uint(), readExtent(&r)})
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

// appendTo appends change i of a block, which follows one with the given mark.
func (c *change) appendTo(b []byte, i int, mark uint32) []byte {
	at := len(b)
	if b = append(b, 0); c.decided {
		b[at] |= storedDecided
	}
	if c.mark != mark {
		b = wire.AppendUint(b, uint64(c.mark))
		b[at] |= storedMark
	}
	if c.back > 0 && c.back <= uint64(i) {
		b = wire.AppendUint(b, c.back)
		b[at] |= storedBack
	} else {
		b = wire.AppendString(b, c.slot)
	}
	if c.hash != (iblt.Digest{}) {
		b = c.hash.Append(b)
		b[at] |= storedHash
	}
	if c.step != 0 {
		b = wire.AppendUint(b, c.step)
		b[at] |= storedStep
	}
	return b
}

func (l *changeFiles) readBlock(file *changeFile, block changeBlock) ([]change, error) {
	r, err := l.readExtent(file, block.extent)
	changes, at := make([]change, block.last-block.base.seq), block.base
	for i := range changes {
		c, bits := &changes[i], r.UpTo(storedBits)
		if at.seq++; bits&storedMark != 0 {
			at.mark = r.Uint32()
		}
		if c.point, c.decided = at, bits&storedDecided != 0; bits&storedBack != 0 {
			c.back = r.UpTo(uint64(i))
			c.slot = changes[i-int(c.back)].slot
		} else {
			c.slot = r.Text()
		}
		if bits&storedHash != 0 {
			c.hash = iblt.ReadDigest(&r)
		}
		if bits&storedStep != 0 {
			c.step = r.Uint()
		}
	}
	return changes, cmp.Or(err, r.Finish())
}

// changeWriter writes one checkpoint's file.
type changeWriter struct {
	log    *changeFiles
	file   *changeFile
	out    vfs.File // nil until there is something to write
	offset uint64   // of buffer in the file
	buffer []byte
	index  []byte
}

// changeBufferBytes is about how much of the file is written at once.
const changeBufferBytes = 256 << 10

func (l *changeFiles) newWriter(at *position) *changeWriter {
	name := fmt.Sprintf("%d-%016x%s", at.Flushes, at.token, changesSuffix)
	return &changeWriter{log: l, file: &changeFile{name: name, written: time.Now()}}
}

// add must be given the groups in order.
func (w *changeWriter) add(group uint32, t *recent) error {
	for first := 0; first < len(t.entries); first += blockChanges {
		count := min(blockChanges, len(t.entries)-first)
		if err := w.addBlock(group, t.pointBefore(first), count, func(i int) change { return t.change(first + i) }); err != nil {
			return err
		}
	}
	return nil
}

func (w *changeWriter) addBlock(group uint32, base point, count int, changeAt func(int) change) error {
	start, at := len(w.buffer), base
	for i := range count {
		c := changeAt(i)
		w.buffer, at = c.appendTo(w.buffer, i, at.mark), c.point
	}
	w.file.changes += uint64(count)
	w.index = base.append(wire.AppendUint(w.index, uint64(group)))
	w.index = w.extentFrom(start).append(wire.AppendUint(w.index, at.seq))
	if len(w.buffer) < changeBufferBytes {
		return nil
	}
	return w.flush()
}

func (w *changeWriter) extentFrom(start int) extent {
	return extent{w.offset + uint64(start), uint64(len(w.buffer) - start), xxhash.Sum64(w.buffer[start:])}
}

func (w *changeWriter) flush() (err error) {
	if w.out == nil {
		if w.out, err = w.log.store.fuse.Create(w.log.pathOf(w.file.name), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	_, err = w.out.Write(w.buffer)
	w.offset, w.buffer = w.offset+uint64(len(w.buffer)), w.buffer[:0]
	return err
}

// finish syncs the file, if it has any changes.
func (w *changeWriter) finish() error {
	if w.file.changes == 0 {
		return nil
	}
	start := len(w.buffer)
	w.buffer = append(w.buffer, w.index...)
	w.file.index = w.extentFrom(start)
	if err := w.flush(); err != nil {
		return err
	}
	return errors.Join(w.out.Sync(), w.out.Close())
}

package main

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// Each machine has three devices. Nothing real is at these paths, for the few calls that go around vfs.
const (
	dataDir    = "/simulated-data/verdict"
	counterDir = "/simulated-counter/verdict"
	stateDir   = "/simulated-system/verdict"
)

// device is a file system on a disk that can go wrong.
type device struct {
	world     *world
	root      *inode
	condition local.DiskCondition
	// hidesFull has a full disk report free space, as when another program has just taken it.
	hidesFull bool
	mended    chan struct{} // closed and replaced when a stall ends
	locks     map[string]bool

	// trap, unless nil, is sprung by the call that counts trapAfter down to zero.
	trap      func() error
	trapAfter int
	trapped   func(call) bool
	// unreadable, unless nil, says which files' contents cannot be read at present.
	unreadable func(*file) bool
	// saved holds the latest writes that have become durable, after savedBefore others.
	saved       [][]byte
	savedBefore int
}

// call is a kind of system call.
type call uint8

const (
	reading call = iota
	removing
	writing // which needs room
	syncing
)

func newDevice(w *world) *device {
	return &device{world: w, root: newDirectory(), mended: make(chan struct{}), locks: map[string]bool{}}
}

func (d *device) setCondition(c local.DiskCondition) {
	close(d.mended)
	d.condition, d.mended = c, make(chan struct{})
}

// failReads makes some files unreadable for a while.
func (d *device) failReads(lasting time.Duration, of func(*file) bool) {
	end := time.Now().Add(lasting)
	d.unreadable = func(f *file) bool { return time.Now().Before(end) && of(f) }
}

// enter makes a call take its time, and returns the error that it is to fail with.
func (d *device) enter(kind call) error {
	w := d.world
	if w.inspecting() {
		return nil
	}
	for kind == reading && d.condition.ReadsStalled || kind != reading && d.condition.Stalled {
		<-d.mended
	}
	if kind == syncing {
		w.delayCatchUp(w.caller().machine, d.condition.Flush)
		time.Sleep(d.condition.Flush + w.setup.Sync/2 + time.Duration(w.random.Int64N(int64(w.setup.Sync))))
	} else if kind == reading && d.condition.Read+w.setup.Read > 0 {
		time.Sleep(d.condition.Read + time.Duration(w.random.Int64N(int64(w.setup.Read)+1)))
	}
	if d.trap != nil && d.trapped(kind) {
		if d.trapAfter--; d.trapAfter < 0 {
			trap := d.trap
			d.trap = nil
			return trap()
		}
	}
	if kind == writing && d.condition.Full {
		return syscall.ENOSPC
	}
	return nil
}

// find returns the inode at a path, or nil.
func (d *device) find(name string) *inode {
	n := d.root
	for part := range strings.SplitSeq(path.Clean(name), "/") {
		if part != "" && n != nil {
			n = n.names[part]
		}
	}
	return n
}

// hasSaved reports whether some bytes have been made durable since so many writes were.
func (d *device) hasSaved(text string, since int) bool {
	for _, b := range d.saved[max(since-d.savedBefore, 0):] {
		if bytes.Contains(b, []byte(text)) {
			return true
		}
	}
	return since < d.savedBefore // there is no telling
}

func (d *device) noteSaved(b []byte) {
	const kept = 256
	if len(d.saved) == 2*kept {
		d.saved, d.savedBefore = d.saved[kept:], d.savedBefore+kept
	}
	d.saved = append(d.saved, bytes.Clone(bytes.TrimRight(b, "\x00")))
}

// disks is the vfs.FS of every node: each call goes to the caller's machine.
type disks struct{ world *world }

// enter begins a call about a path, and returns its device and its directory.
func (s disks) enter(kind call, op, name string) (*device, *inode, error) {
	m := s.world.caller().machine
	d := m.data
	if strings.HasPrefix(name, path.Dir(counterDir)) {
		d = m.counter
	} else if strings.HasPrefix(name, path.Dir(stateDir)) {
		d = m.system
	}
	err := d.enter(kind)
	dir := d.find(path.Dir(name))
	if err == nil && dir == nil {
		err = syscall.ENOENT
	}
	if err != nil {
		return nil, nil, &fs.PathError{Op: op, Path: name, Err: err}
	}
	return d, dir, nil
}

// existing is enter for a path that must exist, and returns its inode.
func (s disks) existing(kind call, op, name string) (*device, *inode, error) {
	d, _, err := s.enter(kind, op, name)
	if err != nil {
		return nil, nil, err
	}
	if n := d.find(name); n != nil {
		return d, n, nil
	}
	return nil, nil, &fs.PathError{Op: op, Path: name, Err: syscall.ENOENT}
}

func (s disks) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	d, dir, err := s.enter(writing, "create", name)
	if err != nil {
		return nil, err
	}
	n := newFile()
	dir.rename(renaming{to: path.Base(name), inode: n})
	return &file{device: d, inode: n, name: name}, nil
}

func (s disks) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	d, n, err := s.existing(reading, "open", name)
	if err != nil {
		return nil, err
	}
	return &file{device: d, inode: n, name: name}, nil
}

func (s disks) OpenDir(name string) (vfs.File, error) { return s.Open(name) }

func (s disks) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if f, err := s.Open(name); !os.IsNotExist(err) {
		return f, err
	}
	return s.Create(name, category)
}

func (s disks) Remove(name string) error {
	d, _, err := s.existing(removing, "remove", name)
	if err == nil {
		d.find(path.Dir(name)).rename(renaming{from: path.Base(name)})
	}
	return err
}

func (s disks) RemoveAll(name string) error {
	if err := s.Remove(name); !os.IsNotExist(err) {
		return err
	}
	return nil
}

func (s disks) Rename(old, name string) error {
	d, n, err := s.existing(removing, "rename", old)
	if err != nil {
		return err
	}
	dir := d.find(path.Dir(old))
	if path.Dir(old) != path.Dir(name) {
		return &fs.PathError{Op: "rename", Path: name, Err: syscall.EXDEV}
	} else if there := dir.names[path.Base(name)]; there != nil && len(there.names) > 0 {
		return &fs.PathError{Op: "rename", Path: name, Err: syscall.ENOTEMPTY}
	}
	dir.rename(renaming{path.Base(old), path.Base(name), n})
	return nil
}

func (s disks) MkdirAll(name string, mode os.FileMode) error {
	if _, err := s.Stat(name); !os.IsNotExist(err) {
		return err
	}
	if err := s.MkdirAll(path.Dir(name), mode); err != nil {
		return err
	}
	_, dir, err := s.enter(writing, "mkdir", name)
	if err == nil {
		dir.rename(renaming{to: path.Base(name), inode: newDirectory()})
	}
	return err
}

func (s disks) Lock(name string) (io.Closer, error) {
	f, err := s.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	l := lock{f.(*file).device, name}
	if l.device.locks[name] {
		return nil, syscall.EAGAIN
	}
	l.device.locks[name] = true
	return l, nil
}

type lock struct {
	device *device
	name   string
}

func (l lock) Close() error {
	delete(l.device.locks, l.name)
	return nil
}

func (s disks) List(name string) ([]string, error) {
	_, n, err := s.existing(reading, "list", name)
	if err != nil {
		return nil, err
	}
	names := n.list()
	s.world.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names, nil
}

func (s disks) Stat(name string) (vfs.FileInfo, error) {
	_, n, err := s.existing(reading, "stat", name)
	if err != nil {
		return nil, err
	}
	return n.info(path.Base(name)), nil
}

func (s disks) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const size = 1 << 40
	if d := s.world.caller().machine.data; d.condition.Full && !d.hidesFull {
		return vfs.DiskUsage{TotalBytes: size, UsedBytes: size}, nil
	}
	return vfs.DiskUsage{TotalBytes: size, AvailBytes: size}, nil
}

func (disks) Link(string, string) error { return vfs.ErrUnsupported }
func (disks) ReuseForWrite(string, string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, vfs.ErrUnsupported
}
func (disks) PathBase(name string) string    { return path.Base(name) }
func (disks) PathDir(name string) string     { return path.Dir(name) }
func (disks) PathJoin(elem ...string) string { return path.Join(elem...) }
func (disks) Unwrap() vfs.FS                 { return nil }

// file is an open file or directory.
type file struct {
	device *device
	inode  *inode
	name   string
	offset int64
}

func (f *file) enter(kind call, op string) error {
	if err := f.device.enter(kind); err != nil {
		return &fs.PathError{Op: op, Path: f.name, Err: err}
	}
	return nil
}

func (f *file) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.offset)
	if f.offset += int64(n); n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *file) ReadAt(b []byte, at int64) (int, error) {
	if err := f.enter(reading, "read"); err != nil {
		return 0, err
	}
	if d := f.device; d.unreadable != nil && !d.world.inspecting() && d.unreadable(f) {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	if bad := f.inode.badSector; int(at) < min(bad.to, len(f.inode.data)) && int(at)+len(b) > bad.from {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	if n := copy(b, f.inode.data[min(int(at), len(f.inode.data)):]); n < len(b) {
		return n, io.EOF
	}
	return len(b), nil
}

func (f *file) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.offset)
	f.offset += int64(n)
	return n, err
}

// WriteAt may write a part of b before it fails.
func (f *file) WriteAt(b []byte, at int64) (int, error) {
	kind := writing
	if int(at)+len(b) <= len(f.inode.data) {
		kind = removing // to overwrite takes no room
	}
	err := f.enter(kind, "write")
	if err != nil {
		b = b[:f.device.world.random.IntN(2)*len(b)/2]
	}
	if len(b) > 0 {
		f.inode.write(b, int(at))
	}
	return len(b), err
}

// Sync saves what was written before the call. If it fails, those bytes are dropped as Linux
// drops them: reads still show them, and no later sync saves them.
func (f *file) Sync() error {
	n := f.inode
	writes, names := len(n.unsavedWrites), len(n.unsavedNames)
	if err := f.enter(syncing, "sync"); err != nil {
		n.unsavedWrites = nil
		return err
	}
	n.save(writes, names, f.device.noteSaved)
	return nil
}

func (f *file) SyncData() error                { return f.Sync() }
func (f *file) SyncTo(int64) (bool, error)     { return false, nil }
func (f *file) Stat() (vfs.FileInfo, error)    { return f.inode.info(path.Base(f.name)), nil }
func (f *file) Preallocate(int64, int64) error { return nil }
func (f *file) Prefetch(int64, int64) error    { return nil }
func (f *file) Fd() uintptr                    { return vfs.InvalidFd }
func (f *file) Close() error                   { return nil }

// Package disk simulates file systems on disks that stall, fill up, rot and lose power. It takes no lock, since a
// simulation's goroutines change places only where they block.
package disk

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/vfs"
)

// World is the simulation around the devices.
type World interface {
	// DeviceOf returns the device of the caller's machine that holds a path. For the empty path, that is the data's.
	DeviceOf(name string) *Device
	// Inspecting reports whether the caller is the judge, for whom no call waits or fails.
	Inspecting() bool
	// Delay takes as long as a call does.
	Delay(kind Call, condition local.DiskCondition)
	Random() *rand.Rand
}

// Device is a file system on a disk that can go wrong.
type Device struct {
	world     World
	Root      *Inode
	Condition local.DiskCondition
	// HidesFull has a full disk report free space, as when another program has just taken it.
	HidesFull bool
	mended    chan struct{} // closed and replaced when a stall ends
	Locks     map[string]bool

	// trap, unless nil, is sprung by the call that counts trapAfter down to zero.
	Trap      func() error
	TrapAfter int
	Trapped   func(Call) bool
	// unreadable, unless nil, says which files' contents cannot be read at present.
	Unreadable func(*File) bool
	// Saved holds the latest writes that have become durable, after savedBefore others.
	Saved       [][]byte
	SavedBefore int
}

// Call is a kind of system call.
type Call uint8

const (
	Reading Call = iota
	Removing
	Writing // which needs room
	Syncing
)

func NewDevice(w World) *Device {
	return &Device{world: w, Root: NewDirectory(), mended: make(chan struct{}), Locks: map[string]bool{}}
}

func (d *Device) SetCondition(c local.DiskCondition) {
	close(d.mended)
	d.Condition, d.mended = c, make(chan struct{})
}

// FailReads makes some files unreadable for a while.
func (d *Device) FailReads(lasting time.Duration, of func(*File) bool) {
	end := time.Now().Add(lasting)
	d.Unreadable = func(f *File) bool { return time.Now().Before(end) && of(f) }
}

// enter makes a call take its time, and returns the error that it is to fail with.
func (d *Device) enter(kind Call) error {
	if d.world.Inspecting() {
		return nil
	}
	for kind == Reading && d.Condition.ReadsStalled || kind != Reading && d.Condition.Stalled {
		<-d.mended
	}
	d.world.Delay(kind, d.Condition)
	if d.Trap != nil && d.Trapped(kind) {
		if d.TrapAfter--; d.TrapAfter < 0 {
			trap := d.Trap
			d.Trap = nil
			return trap()
		}
	}
	if kind == Writing && d.Condition.Full {
		return syscall.ENOSPC
	}
	return nil
}

// Find returns the inode at a path, or nil.
func (d *Device) Find(name string) *Inode {
	n := d.Root
	for part := range strings.SplitSeq(path.Clean(name), "/") {
		if part != "" && n != nil {
			n = n.Names[part]
		}
	}
	return n
}

// HasSaved reports whether some bytes have been made durable since so many writes were.
func (d *Device) HasSaved(text string, since int) bool {
	for _, b := range d.Saved[max(since-d.SavedBefore, 0):] {
		if bytes.Contains(b, []byte(text)) {
			return true
		}
	}
	return since < d.SavedBefore // there is no telling
}

func (d *Device) noteSaved(b []byte) {
	const kept = 256
	if len(d.Saved) == 2*kept {
		d.Saved, d.SavedBefore = d.Saved[kept:], d.SavedBefore+kept
	}
	d.Saved = append(d.Saved, bytes.Clone(bytes.TrimRight(b, "\x00")))
}

// FS is the vfs.FS of every node: each call goes to the caller's machine.
type FS struct{ World World }

// enter begins a call about a path, and returns its device and its directory.
func (s FS) enter(kind Call, op, name string) (*Device, *Inode, error) {
	d := s.World.DeviceOf(name)
	err := d.enter(kind)
	dir := d.Find(path.Dir(name))
	if err == nil && dir == nil {
		err = syscall.ENOENT
	}
	if err != nil {
		return nil, nil, &fs.PathError{Op: op, Path: name, Err: err}
	}
	return d, dir, nil
}

// existing is enter for a path that must exist, and returns its inode.
func (s FS) existing(kind Call, op, name string) (*Device, *Inode, error) {
	d, _, err := s.enter(kind, op, name)
	if err != nil {
		return nil, nil, err
	}
	if n := d.Find(name); n != nil {
		return d, n, nil
	}
	return nil, nil, &fs.PathError{Op: op, Path: name, Err: syscall.ENOENT}
}

func (s FS) Create(name string) (vfs.File, error) {
	d, dir, err := s.enter(Writing, "create", name)
	if err != nil {
		return nil, err
	}
	n := newFile()
	dir.Rename(Renaming{To: path.Base(name), Inode: n})
	return &File{device: d, Inode: n, Name: name}, nil
}

func (s FS) Open(name string) (vfs.File, error) {
	d, n, err := s.existing(Reading, "open", name)
	if err != nil {
		return nil, err
	}
	return &File{device: d, Inode: n, Name: name}, nil
}

func (s FS) OpenDir(name string) (vfs.File, error) { return s.Open(name) }

func (s FS) OpenReadWrite(name string) (vfs.File, error) {
	if f, err := s.Open(name); !os.IsNotExist(err) {
		return f, err
	}
	return s.Create(name)
}

func (s FS) Remove(name string) error {
	d, _, err := s.existing(Removing, "remove", name)
	if err == nil {
		d.Find(path.Dir(name)).Rename(Renaming{from: path.Base(name)})
	}
	return err
}

func (s FS) RemoveAll(name string) error {
	if err := s.Remove(name); !os.IsNotExist(err) {
		return err
	}
	return nil
}

func (s FS) Rename(old, name string) error {
	d, n, err := s.existing(Removing, "rename", old)
	if err != nil {
		return err
	}
	dir := d.Find(path.Dir(old))
	if path.Dir(old) != path.Dir(name) {
		return &fs.PathError{Op: "rename", Path: name, Err: syscall.EXDEV}
	} else if there := dir.Names[path.Base(name)]; there != nil && len(there.Names) > 0 {
		return &fs.PathError{Op: "rename", Path: name, Err: syscall.ENOTEMPTY}
	}
	dir.Rename(Renaming{path.Base(old), path.Base(name), n})
	return nil
}

func (s FS) MkdirAll(name string, mode os.FileMode) error {
	if _, err := s.Stat(name); !os.IsNotExist(err) {
		return err
	}
	if err := s.MkdirAll(path.Dir(name), mode); err != nil {
		return err
	}
	_, dir, err := s.enter(Writing, "mkdir", name)
	if err == nil {
		dir.Rename(Renaming{To: path.Base(name), Inode: NewDirectory()})
	}
	return err
}

func (s FS) Lock(name string) (io.Closer, error) {
	f, err := s.OpenReadWrite(name)
	if err != nil {
		return nil, err
	}
	l := lock{f.(*File).device, name}
	if l.device.Locks[name] {
		return nil, syscall.EAGAIN
	}
	l.device.Locks[name] = true
	return l, nil
}

type lock struct {
	device *Device
	name   string
}

func (l lock) Close() error {
	delete(l.device.Locks, l.name)
	return nil
}

func (s FS) List(name string) ([]string, error) {
	_, n, err := s.existing(Reading, "list", name)
	if err != nil {
		return nil, err
	}
	names := n.list()
	s.World.Random().Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names, nil
}

func (s FS) Stat(name string) (fs.FileInfo, error) {
	_, n, err := s.existing(Reading, "stat", name)
	if err != nil {
		return nil, err
	}
	return n.info(path.Base(name)), nil
}

func (s FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const size = 1 << 40
	if d := s.World.DeviceOf(""); d.Condition.Full && !d.HidesFull {
		return vfs.DiskUsage{TotalBytes: size, UsedBytes: size}, nil
	}
	return vfs.DiskUsage{TotalBytes: size, AvailBytes: size}, nil
}

func (FS) PathBase(name string) string { return path.Base(name) }

func (FS) PathDir(name string) string { return path.Dir(name) }

func (FS) PathJoin(elem ...string) string { return path.Join(elem...) }

func (FS) Unwrap() vfs.FS { return nil }

// File is an open file or directory.
type File struct {
	device *Device
	Inode  *Inode
	Name   string
	offset int64
}

func (f *File) enter(kind Call, op string) error {
	if err := f.device.enter(kind); err != nil {
		return &fs.PathError{Op: op, Path: f.Name, Err: err}
	}
	return nil
}

func (f *File) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.offset)
	if f.offset += int64(n); n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *File) ReadAt(b []byte, at int64) (int, error) {
	if err := f.enter(Reading, "read"); err != nil {
		return 0, err
	}
	if d := f.device; d.Unreadable != nil && !d.world.Inspecting() && d.Unreadable(f) {
		return 0, &fs.PathError{Op: "read", Path: f.Name, Err: syscall.EIO}
	}
	if bad := f.Inode.BadSector; int(at) < min(bad.To, len(f.Inode.Data)) && int(at)+len(b) > bad.From {
		return 0, &fs.PathError{Op: "read", Path: f.Name, Err: syscall.EIO}
	}
	if n := copy(b, f.Inode.Data[min(int(at), len(f.Inode.Data)):]); n < len(b) {
		return n, io.EOF
	}
	return len(b), nil
}

func (f *File) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.offset)
	f.offset += int64(n)
	return n, err
}

// WriteAt may write a part of b before it fails.
func (f *File) WriteAt(b []byte, at int64) (int, error) {
	kind := Writing
	if int(at)+len(b) <= len(f.Inode.Data) {
		kind = Removing // to overwrite takes no room
	}
	err := f.enter(kind, "write")
	if err != nil {
		b = b[:f.device.world.Random().IntN(2)*len(b)/2]
	}
	if len(b) > 0 {
		f.Inode.Write(b, int(at))
	}
	return len(b), err
}

// Sync saves what was written before the call. If it fails, those bytes are dropped as Linux
// drops them: reads still show them, and no later sync saves them.
func (f *File) Sync() error {
	n := f.Inode
	writes, names := len(n.UnsavedWrites), len(n.UnsavedNames)
	if err := f.enter(Syncing, "sync"); err != nil {
		n.UnsavedWrites = nil
		return err
	}
	n.Save(writes, names, f.device.noteSaved)
	return nil
}

func (f *File) SyncData() error { return f.Sync() }

func (f *File) SyncTo(int64) (bool, error) { return false, nil }

func (f *File) Stat() (fs.FileInfo, error) { return f.Inode.info(path.Base(f.Name)), nil }

func (f *File) Preallocate(int64, int64) error { return nil }

func (f *File) Prefetch(int64, int64) error { return nil }

func (f *File) Fd() uintptr { return vfs.InvalidFd }

func (f *File) Close() error { return nil }

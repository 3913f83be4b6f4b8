// Package pebblefs translates between [vfs.FS] and Pebble's interface. The reader of format 4 needs that, and tests borrow Pebble's
// file system in memory and its injection of faults.
package pebblefs

import (
	"errors"
	"io/fs"

	pebble "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/vfs"
)

// Inject asks an injector before each call to a file system, and fails the call if that returns an error.
func Inject(disk vfs.FS, injector errorfs.Injector) vfs.FS {
	return &ours{errorfs.Wrap(For(disk), injector), disk}
}

// Clone copies a directory with all that it holds. Like cp it syncs nothing, unless told to.
func Clone(from, to vfs.FS, source, copied string, opts ...pebble.CloneOption) (found bool, err error) {
	return pebble.Clone(For(from), For(to), source, copied, opts...)
}

// CloneSync is the option by which Clone syncs the copy.
var CloneSync = pebble.CloneSync

// Mem is a file system in memory.
type Mem struct {
	ours
	mem *pebble.MemFS
}

// Crash says how much of what was not synced outlives a crash.
type Crash = pebble.CrashCloneCfg

func newMem(mem *pebble.MemFS) *Mem { return &Mem{ours{FS: mem}, mem} }

// NewMem returns an empty Mem.
func NewMem() *Mem { return newMem(pebble.NewMem()) }

// NewCrashableMem returns an empty Mem that keeps track of what has been synced.
func NewCrashableMem() *Mem { return newMem(pebble.NewCrashableMem()) }

// CrashClone returns what a crash would leave of a crashable Mem.
func (m *Mem) CrashClone(c Crash) *Mem { return newMem(m.mem.CrashClone(c)) }

// ours is one of Pebble's file systems as a vfs.FS.
type ours struct {
	pebble.FS
	inner vfs.FS
}

const anyCategory = pebble.WriteCategoryUnspecified

func (o ours) Create(name string) (vfs.File, error)  { return asOurs(o.FS.Create(name, anyCategory)) }
func (o ours) Open(name string) (vfs.File, error)    { return asOurs(o.FS.Open(name)) }
func (o ours) OpenDir(name string) (vfs.File, error) { return asOurs(o.FS.OpenDir(name)) }
func (o ours) Stat(name string) (fs.FileInfo, error) { return o.FS.Stat(name) }
func (o ours) Unwrap() vfs.FS                        { return o.inner }

func (o ours) OpenReadWrite(name string) (vfs.File, error) {
	return asOurs(o.FS.OpenReadWrite(name, anyCategory))
}

func (o ours) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := o.FS.GetDiskUsage(path)
	return vfs.DiskUsage(usage), err
}

type ourFile struct{ pebble.File }

func asOurs(f pebble.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return ourFile{f}, nil
}

func (f ourFile) Stat() (fs.FileInfo, error) { return f.File.Stat() }

// For returns a file system as Pebble wants it. It makes no links, and reuses no files.
func For(disk vfs.FS) pebble.FS { return &theirs{disk} }

type theirs struct{ vfs.FS }

func (t theirs) Create(name string, _ pebble.DiskWriteCategory) (pebble.File, error) {
	return asTheirs(t.FS.Create(name))
}

func (t theirs) Open(name string, _ ...pebble.OpenOption) (pebble.File, error) {
	return asTheirs(t.FS.Open(name))
}

func (t theirs) OpenReadWrite(name string, _ pebble.DiskWriteCategory, _ ...pebble.OpenOption) (pebble.File, error) {
	return asTheirs(t.FS.OpenReadWrite(name))
}

func (t theirs) OpenDir(name string) (pebble.File, error)  { return asTheirs(t.FS.OpenDir(name)) }
func (t theirs) Stat(name string) (pebble.FileInfo, error) { return asInfo(t.FS.Stat(name)) }
func (theirs) Link(string, string) error                   { return errors.ErrUnsupported }
func (theirs) Unwrap() pebble.FS                           { return nil }

func (theirs) ReuseForWrite(string, string, pebble.DiskWriteCategory) (pebble.File, error) {
	return nil, errors.ErrUnsupported
}

func (t theirs) GetDiskUsage(path string) (pebble.DiskUsage, error) {
	usage, err := t.FS.GetDiskUsage(path)
	if errors.Is(err, errors.ErrUnsupported) {
		err = pebble.ErrUnsupported
	}
	return pebble.DiskUsage(usage), err
}

type theirFile struct{ vfs.File }

func asTheirs(f vfs.File, err error) (pebble.File, error) {
	if err != nil {
		return nil, err
	}
	return theirFile{f}, nil
}

func (f theirFile) Stat() (pebble.FileInfo, error) { return asInfo(f.File.Stat()) }

type info struct{ fs.FileInfo }

func asInfo(i fs.FileInfo, err error) (pebble.FileInfo, error) {
	if err != nil {
		return nil, err
	}
	return info{i}, nil
}

func (info) DeviceID() pebble.DeviceID { return pebble.DeviceID{} }

// Package pinned reaches the files of a directory through an open handle, and not by the directory's path. A mount, a
// rename or a changed link can make that path lead elsewhere at any moment, and a write would then spoil other data.
package pinned

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/vfs"
)

// machine is the real file system, even if a simulation replaces vfs.Default.
var machine = vfs.Default

// IsReal reports whether a file system is the machine's own, which Pin needs.
func IsReal(disk vfs.FS) bool { return vfs.Root(disk) == machine }

// Dir is a file system on which the paths below one directory keep their meaning. Other paths are passed on.
type Dir struct {
	vfs.FS
	path   string
	handle *os.File
	info   fs.FileInfo
	// alias leads to the handle. Without Linux's /proc it is empty, and each call first checks the path instead.
	alias string
	// Parent is where the directory lay when it was pinned, with all links followed. It is empty if that is not known.
	Parent string

	mu   sync.Mutex
	held map[*heldFile]struct{}
	kept *heldFile // see KeepOpen
}

// Pin opens the directory at path. The caller must close it.
func Pin(disk vfs.FS, path string) (*Dir, error) {
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	d := &Dir{FS: disk, path: path, handle: handle, held: map[*heldFile]struct{}{}}
	if d.info, err = handle.Stat(); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	d.Parent, _ = filepath.EvalSymlinks(filepath.Dir(path))
	alias := fmt.Sprint("/proc/self/fd/", handle.Fd())
	if info, err := os.Stat(alias); err == nil && os.SameFile(info, d.info) {
		d.alias = alias
	}
	return d, nil
}

// Close releases the directory. No call may be in progress, and later ones go by path.
func (d *Dir) Close() error {
	d.keep(nil)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.alias = ""
	return d.handle.Close()
}

// HasMoved reports whether the directory's path no longer leads to it.
func (d *Dir) HasMoved() bool {
	_, moved := Follow(d.path, d.info)
	return moved
}

// IsDeleted reports whether the directory is known to have no name any more.
func (d *Dir) IsDeleted() bool {
	_, err := d.List(d.path)
	return errors.Is(err, fs.ErrNotExist)
}

// AwaitRest waits a few seconds at most for the directory's entries to stop changing, as they do once rm -r has ended.
func (d *Dir) AwaitRest() {
	const rest, most = 100 * time.Millisecond, 30
	var changed time.Time
	for range most {
		info, err := d.handle.Stat()
		if err != nil || info.ModTime().Equal(changed) {
			return
		}
		changed = info.ModTime()
		time.Sleep(rest)
	}
}

// SharesDevice reports whether path is on the directory's file system, or would be if it were made.
func (d *Dir) SharesDevice(path string) bool {
	info, err := os.Stat(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return d.SharesDevice(parent)
	}
	return err == nil && sameDevice(info, d.info)
}

// Usage returns that of the directory's file system, also after its deletion.
func (d *Dir) Usage() (vfs.DiskUsage, error) { return at(d, d.path, d.FS.GetDiskUsage) }

// HoldsDeleted reports whether a file that is held has lost its name.
func (d *Dir) HoldsDeleted() bool {
	for path := range d.AllHeld() {
		if _, err := d.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return true
		}
	}
	return false
}

// Follow returns the size of what is at path now, or -1, and whether that is known not to be the file that was there. A disk that
// fails to answer shows neither. That file must still be open, or another may have been given its inode.
func Follow(path string, was fs.FileInfo) (size int64, moved bool) {
	if size, same := sizeIfSame(path, was); same {
		return size, false
	}
	now, err := os.Stat(path)
	if err != nil {
		return -1, errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP)
	}
	return now.Size(), !os.SameFile(was, now)
}

// heldFile is open for reading, so its content outlasts its name.
type heldFile struct {
	vfs.File
	dir  *Dir
	path string
}

func (d *Dir) hold(file vfs.File, path string) *heldFile {
	f := &heldFile{file, d, path}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held[f] = struct{}{}
	return f
}

func (f *heldFile) Close() error {
	f.dir.mu.Lock()
	delete(f.dir.held, f)
	f.dir.mu.Unlock()
	return f.File.Close()
}

// Redirect has those who hold the file at path read a copy of it instead. None of them may be reading.
func (d *Dir) Redirect(path, copied string) {
	d.mu.Lock()
	held := slices.Collect(maps.Keys(d.held))
	d.mu.Unlock()
	for _, f := range held {
		if f.path != path {
			continue
		}
		if file, err := at(d, copied, func(path string) (vfs.File, error) { return d.FS.Open(path) }); err == nil { // or the original stays open
			file, f.File = f.File, file
			_ = file.Close() // it was only read
		}
	}
}

// AllHeld returns the files that are open for reading, by path, whether or not they have been deleted.
func (d *Dir) AllHeld() map[string]vfs.File {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := map[string]vfs.File{}
	for f := range d.held {
		files[f.path] = f
	}
	return files
}

// KeepOpen holds the file at path, and later each one that Rename puts in its place. It serves one path.
func (d *Dir) KeepOpen(path string) {
	if file, err := at(d, path, func(path string) (vfs.File, error) { return d.FS.Open(path) }); err == nil { // or it is not held
		d.keep(d.hold(file, path))
	}
}

func (d *Dir) isKept(path string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.kept != nil && d.kept.path == path
}

func (d *Dir) keep(file *heldFile) {
	d.mu.Lock()
	file, d.kept = d.kept, file
	if d.mu.Unlock(); file != nil {
		_ = file.Close() // it was only read
	}
}

package pinned

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/verdict-project/verdict/internal/vfs"
)

// The calls that a store makes on the files of an open database.

// at makes a call with the path by which a name is reached. An error speaks of the name.
func at[T any](d *Dir, name string, call func(path string) (T, error)) (result T, err error) {
	below, err := filepath.Rel(d.path, name)
	if err != nil || !filepath.IsLocal(below) {
		return call(name)
	}
	d.mu.Lock()
	base := d.alias
	if d.mu.Unlock(); base == "" {
		if base = d.path; d.HasMoved() {
			return result, &fs.PathError{Op: "reach", Path: name, Err: syscall.ESTALE}
		}
	}
	result, err = call(filepath.Join(base, below))
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		failure.Path = name
	}
	return result, err
}

func (d *Dir) do(name string, call func(path string) error) error {
	_, err := at(d, name, func(path string) (struct{}, error) { return struct{}{}, call(path) })
	return err
}

func (d *Dir) Create(name string) (vfs.File, error) {
	return at(d, name, func(path string) (vfs.File, error) { return d.FS.Create(path) })
}

func (d *Dir) Open(name string) (vfs.File, error) {
	file, err := at(d, name, func(path string) (vfs.File, error) { return d.FS.Open(path) })
	if err != nil {
		return nil, err
	}
	return d.hold(file, name), nil
}

func (d *Dir) OpenReadWrite(name string) (vfs.File, error) {
	return at(d, name, func(path string) (vfs.File, error) { return d.FS.OpenReadWrite(path) })
}

func (d *Dir) Rename(old, name string) error {
	return d.do(old, func(from string) error {
		rename := func() error { return d.do(name, func(to string) error { return d.FS.Rename(from, to) }) }
		if !d.isKept(name) {
			return rename()
		}
		next, err := d.FS.Open(from) // first, since it may be deleted at any moment
		if err != nil {
			return err
		}
		if err := rename(); err != nil {
			return errors.Join(err, next.Close())
		}
		d.keep(d.hold(next, name))
		return nil
	})
}

func (d *Dir) OpenDir(name string) (vfs.File, error) { return at(d, name, d.FS.OpenDir) }
func (d *Dir) List(name string) ([]string, error)    { return at(d, name, d.FS.List) }
func (d *Dir) Stat(name string) (fs.FileInfo, error) { return at(d, name, d.FS.Stat) }
func (d *Dir) Remove(name string) error              { return d.do(name, d.FS.Remove) }
func (d *Dir) Unwrap() vfs.FS                        { return d.FS }

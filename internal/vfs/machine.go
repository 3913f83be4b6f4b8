package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// Default is the machine's file system, unless a simulation has replaced it.
var Default FS = machine{}

type machine struct{}

// file gets the rest of its methods from the file for its system.
type file struct{ *os.File }

func open(name string, flags int) (File, error) {
	f, err := os.OpenFile(name, flags, 0o666)
	if err != nil {
		return nil, err
	}
	return file{f}, nil
}

// Create leaves the content of an earlier file alone, since that may have another name or still be open.
func (machine) Create(name string) (File, error) {
	for {
		if f, err := open(name, os.O_RDWR|os.O_CREATE|os.O_EXCL); !errors.Is(err, fs.ErrExist) {
			return f, err
		} else if err := os.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
}

func (machine) OpenDir(name string) (File, error) {
	f, err := open(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return directory{f}, nil
}

func (machine) List(dir string) ([]string, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	return f.Readdirnames(-1)
}

func (machine) Open(name string) (File, error)              { return open(name, os.O_RDONLY) }
func (machine) OpenReadWrite(name string) (File, error)     { return open(name, os.O_RDWR|os.O_CREATE) }
func (machine) Remove(name string) error                    { return os.Remove(name) }
func (machine) RemoveAll(name string) error                 { return os.RemoveAll(name) }
func (machine) Rename(old, name string) error               { return os.Rename(old, name) }
func (machine) MkdirAll(dir string, perm fs.FileMode) error { return os.MkdirAll(dir, perm) }
func (machine) Stat(name string) (fs.FileInfo, error)       { return os.Stat(name) }
func (machine) PathBase(path string) string                 { return filepath.Base(path) }
func (machine) PathJoin(elem ...string) string              { return filepath.Join(elem...) }
func (machine) PathDir(path string) string                  { return filepath.Dir(path) }
func (machine) Unwrap() FS                                  { return nil }

type directory struct{ File }

func (d directory) Sync() error {
	if runtime.GOOS == "windows" { // which has no way to sync a directory
		return nil
	}
	return d.File.Sync()
}

func (d directory) SyncData() error { return d.Sync() }

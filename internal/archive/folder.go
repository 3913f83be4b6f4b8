package archive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/vfs"
)

const (
	// A writer holds this lock while it looks for a name and takes it. A hard link would do both at once, but many
	// file systems that hold backups have none.
	publishingLock = ".publishing"
	lockPatience   = time.Minute
	maxDrafts      = 1024
)

type folder struct {
	fs  vfs.FS
	dir string

	mu   sync.Mutex // spares this process's writers from polling publishingLock
	made bool
}

// InFolder returns the archive in a folder, which the first Prepare or Put makes. Until then List reports fs.ErrNotExist.
func InFolder(fs vfs.FS, dir string) Archive { return &folder{fs: fs, dir: dir} }

func (f *folder) String() string { return f.dir }

func (f *folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f *folder) Prepare(context.Context) (id string, _ error) {
	if err := f.make(); err != nil {
		return "", err
	}
	return "", vfs.SyncDir(f.fs, f.dir)
}

func (f *folder) List(_ context.Context, prefix string) (all []Object, _ error) {
	names, err := f.fs.List(f.dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		if !isName(name) || !strings.HasPrefix(name, prefix) {
			continue
		}
		if info, err := f.fs.Stat(f.path(name)); err == nil && !info.IsDir() {
			all = append(all, Object{name, info.Size(), info.ModTime()})
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return all, nil
}

func (f *folder) Get(_ context.Context, name string) (io.ReadCloser, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	file, err := f.fs.Open(f.path(name))
	if err == nil {
		vfs.AdviseSequential(file)
	}
	return file, err
}

func (f *folder) Delete(_ context.Context, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	if err := f.fs.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f *folder) Put(ctx context.Context, name string, fill func(io.Writer) error) error {
	if err := errors.Join(checkName(name), f.make()); err != nil {
		return err
	}
	draft, lock, err := f.takeDraft()
	if err != nil {
		return err
	}
	defer lock.Close()
	// Emptying a failed draft frees its space. One that was renamed comes back, since cp fails if a file that it has listed is gone.
	defer func() {
		if empty, err := f.fs.Create(draft); err == nil {
			empty.Close()
		}
	}()
	if err := f.write(draft, fill); err != nil {
		return err
	}
	err = f.publish(ctx, draft, f.path(name))
	if err == nil || errors.Is(err, fs.ErrExist) { // the winner may have been killed before it synced the name
		if err := vfs.SyncDir(f.fs, f.dir); err != nil {
			return err
		}
	}
	return err
}

func (f *folder) make() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.made {
		return nil
	}
	if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	for dir := f.path("."); f.fs.PathDir(dir) != dir; dir = f.fs.PathDir(dir) {
		_ = vfs.SyncDir(f.fs, f.fs.PathDir(dir)) // a parent need not be readable
	}
	f.made = true
	return nil
}

// isHeld tells a lock that another has from one whose file could not be made.
func isHeld(err error) bool { return err != nil && !errors.As(err, new(*fs.PathError)) }

// takeDraft returns the first draft that nobody is writing. So those that a killed writer leaves are used again.
func (f *folder) takeDraft() (path string, lock io.Closer, err error) {
	for i := range maxDrafts {
		path = f.path(fmt.Sprint(".draft-", i))
		if lock, err = f.fs.Lock(path + ".lock"); !isHeld(err) {
			return path, lock, err
		}
	}
	return "", nil, fmt.Errorf("cannot lock any draft in %s: %w", f.dir, err)
}

func (f *folder) write(path string, fill func(io.Writer) error) (err error) {
	file, err := f.fs.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if real, ok := file.(interface{ Chmod(fs.FileMode) error }); ok {
		_ = real.Chmod(0o600) // it holds the winners' keys; but not every file system has modes
	}
	out := bufio.NewWriterSize(file, 256<<10)
	if err := fill(out); err != nil {
		return err
	} else if err := out.Flush(); err != nil {
		return err
	}
	return file.Sync()
}

// publish renames a draft, unless the name is taken.
func (f *folder) publish(ctx context.Context, draft, path string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	lock, err := f.fs.Lock(f.path(publishingLock))
	for began := time.Now(); isHeld(err) && ctx.Err() == nil && time.Since(began) < lockPatience; {
		time.Sleep(time.Millisecond)
		lock, err = f.fs.Lock(f.path(publishingLock))
	}
	if err != nil {
		return errors.Join(ctx.Err(), fmt.Errorf("cannot lock %s: %w", f.path(publishingLock), err))
	}
	defer lock.Close()
	if _, err := f.fs.Stat(path); err == nil {
		return &fs.PathError{Op: "put", Path: path, Err: fs.ErrExist}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.fs.Rename(draft, path)
}

package failstop

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/vfs"
)

// IsLog reports whether a file is a write-ahead log.
func IsLog(name string) bool { return strings.HasSuffix(name, ".log") }

// IsTable reports whether a file is a table, of this format or of format 4.
func IsTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// MakeDir creates path and its missing parents so that they survive a power loss.
func MakeDir(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); err == nil || parent == path {
		return nil
	}
	if err := MakeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return vfs.SyncDir(fs, parent)
}

// Note leaves an empty file in the database at path, for the next Open. One that is there stays: Create would remove it first, and a
// kill could then lose it.
func Note(disk vfs.FS, path, name string) error {
	if _, err := disk.Stat(disk.PathJoin(path, name)); err == nil {
		return vfs.SyncDir(disk, path)
	}
	note, err := disk.Create(disk.PathJoin(path, name))
	if err != nil {
		return err
	}
	return errors.Join(note.Sync(), note.Close(), vfs.SyncDir(disk, path))
}

// ReadFile reads with one call, so that a disk is asked for large pieces. It returns nil for a missing file.
func ReadFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	b := make([]byte, info.Size())
	n, err := io.ReadFull(file, b)
	return b[:n], err
}

// SectorBytes is the least that a disk loses at once.
const SectorBytes = 512

// ReadSectors reads a file around its bad sectors. It returns their offsets, and zeros in their place.
func ReadSectors(disk vfs.FS, path string) (content []byte, bad []int64, err error) {
	content, err = readAround(disk, path, func(_ vfs.File, sector []byte, offset int64) error {
		clear(sector)
		bad = append(bad, offset)
		return nil
	})
	return content, bad, err
}

// readAround reads a file in ever smaller pieces where it fails, and leaves each sector that fails to onBad.
func readAround(disk vfs.FS, path string, onBad func(file vfs.File, sector []byte, offset int64) error) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	vfs.AdviseRandom(file) // or the kernel would ask for a sector's neighbours too
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	var read func(from, to int64) error
	read = func(from, to int64) error {
		switch n, err := file.ReadAt(content[from:to], from); {
		case int64(n) == to-from:
			return nil
		case !isUnreadable(err):
			return err
		case to-from <= SectorBytes:
			return onBad(file, content[from:to], from)
		}
		middle := from + max(1, (to-from)/SectorBytes/2)*SectorBytes
		if err := read(from, middle); err != nil {
			return err
		}
		return read(middle, to)
	}
	return content, read(0, info.Size())
}

// AncestorDirs returns the directories that hold the names by which paths are reached:
// those above each, and those above the target of each symbolic link on the way.
func AncestorDirs(paths []string) (dirs []string) {
	seen := map[string]bool{}
	for pending := slices.Clone(paths); len(pending) > 0; pending = pending[1:] {
		path, err := filepath.Abs(pending[0])
		dir := filepath.Dir(path)
		if err != nil || seen[path] || dir == path {
			continue
		}
		seen[path], dirs, pending = true, append(dirs, dir), append(pending, dir)
		if target, err := os.Readlink(path); err == nil {
			if real, err := filepath.EvalSymlinks(dir); err == nil && !filepath.IsAbs(target) {
				target = filepath.Join(real, target)
			}
			pending = append(pending, target)
		}
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}

// ReplaceFile durably gives a file new content, all of it or none. Like vfs.File.Write, it may spoil the bytes that it reads.
func (f *Fuse) ReplaceFile(dir, name string, content io.Reader) error {
	next := f.PathJoin(dir, name+NextSuffix)
	file, err := f.Create(next)
	if err != nil {
		return err
	}
	_, err = io.Copy(Trickle(file), content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return cmp.Or(f.Rename(next, f.PathJoin(dir, name)), vfs.SyncDir(f, dir), f.Err())
}

// NextSuffix ends the name under which ReplaceFile writes.
const NextSuffix = ".next"

// Hollow frees parts of a file, each given by its start and end. A failure is harmless, and does not blow the fuse.
func (f *Fuse) Hollow(path string, parts [][2]int64) error {
	if _, err := f.FS.Stat(path); err != nil || f.Err() != nil { // or opening would create it
		return err
	}
	file, err := f.FS.OpenReadWrite(path)
	if err != nil {
		return err
	}
	for _, part := range parts {
		err = cmp.Or(err, punchHole(file, part[0], part[1]))
	}
	return errors.Join(err, file.Sync(), file.Close()) // some file systems free the blocks only then
}

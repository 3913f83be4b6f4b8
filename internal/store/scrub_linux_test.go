package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
)

// flipInPlace flips a bit wherever a file holds some bytes.
func flipInPlace(t *testing.T, path string, holding []byte) {
	content, err := os.ReadFile(path)
	must(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	if !bytes.Contains(content, holding) {
		t.Fatalf("%s does not hold %q", path, holding)
	}
	for at := bytes.LastIndex(content, holding); at >= 0; at = bytes.LastIndex(content[:at], holding) {
		_, err := file.WriteAt([]byte{content[at] ^ 1}, int64(at))
		must(t, err)
	}
}

func (m *machine) file(pattern string) string {
	paths, _ := filepath.Glob(filepath.Join(m.opts.Dir, "store-*", pattern))
	return paths[0]
}

func TestTheScrubFindsRotBeneathTheKernelsCache(t *testing.T) {
	heavy.Skip(t)
	m := onVolume(t, "mkfs.ext4")
	must(t, m.FlushTables())
	must(t, m.Scrub(t.Context(), 0))
	table, err := os.ReadFile(m.file("*.sst"))
	must(t, err)
	flipInPlace(t, filepath.Join(m.base, "first.img"), table[:32])
	if err := m.Scrub(t.Context(), 0); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("Scrub: %v", err)
	}
}

func TestTheScrubMendsRotInTheLogAndTheManifest(t *testing.T) {
	for file, holding := range map[string]string{"a.log": "value5", "MANIFEST": "Inode"} {
		t.Run(file, func(t *testing.T) {
			m := newMachine(t, t.TempDir())
			m.decide(10, 11)
			if must(t, m.Scrub(t.Context(), 0)); m.Runs() != 0 {
				t.Fatal("sound files were mended")
			}
			flipInPlace(t, m.file(file), []byte(holding))
			must(t, m.Scrub(t.Context(), 0))
			m.backUp() // which is what a kill would leave
			m.stop()
			m.opts.Dir = filepath.Join(m.base, "backup/data")
			m.open().expectDecided(0, 11)
		})
	}
}

func TestTheScrubReadsLargeFilesOfARealDisk(t *testing.T) {
	m := newMachine(t, t.TempDir())
	m.voteBulky(1, 2000)
	m.decide(10, 10000)
	if must(t, m.Scrub(t.Context(), 0)); m.Runs() != 1 {
		t.Error("sound files were mended")
	}
}

// weakDisk is the real file system, on which one byte of one file cannot be read until it is written.
type weakDisk struct {
	vfs.FS
	file atomic.Pointer[os.FileInfo]
	at   int64
}

type weakFile struct {
	vfs.File
	disk *weakDisk
	info os.FileInfo
}

func (d *weakDisk) Unwrap() vfs.FS { return d.FS }

func (d *weakDisk) wrap(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	info, _ := os.Stat(name)
	return weakFile{file, d, info}, nil
}

func (d *weakDisk) Open(name string) (vfs.File, error) {
	file, err := d.FS.Open(name)
	return d.wrap(name, file, err)
}

func (d *weakDisk) OpenReadWrite(name string) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name)
	return d.wrap(name, file, err)
}

func (f weakFile) meets(b []byte, offset int64) bool {
	bad := f.disk.file.Load()
	return bad != nil && os.SameFile(*bad, f.info) && offset <= f.disk.at && f.disk.at < offset+int64(len(b))
}

func (f weakFile) Fd() uintptr { return vfs.InvalidFd } // so that no read goes past ReadAt

func (f weakFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.meets(b, offset) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func (f weakFile) WriteAt(b []byte, offset int64) (int, error) {
	if f.meets(b, offset) {
		f.disk.file.Store(nil)
	}
	return f.File.WriteAt(b, offset)
}

func TestTheScrubMendsABadSectorInALogOrTheManifest(t *testing.T) {
	for _, file := range []string{"MANIFEST", "a.log", "b.log"} {
		for _, atEnd := range []bool{false, true} {
			if file == "b.log" && !atEnd {
				continue // of the idle log, only the end marker is checked
			}
			t.Run(fmt.Sprint(file, ", at its end: ", atEnd), func(t *testing.T) {
				t.Parallel()
				m, disk := newMachine(t, t.TempDir()), &weakDisk{FS: vfs.Default}
				m.stop()
				m.wrap = func(vfs.FS) vfs.FS { return disk }
				m.open().decide(10, 11)
				was, err := os.Stat(m.file(file))
				if must(t, err); atEnd {
					disk.at = was.Size() - 1
				}
				disk.file.Store(&was)
				runs := m.Runs()
				must(t, m.Scrub(t.Context(), 0))
				if m.Runs() == runs || file != "MANIFEST" && disk.file.Load() != nil {
					t.Error("the bad sector is still in use")
				}
				disk.file.Store(nil) // a new manifest may have the old one's inode
				m.decide(11, 12)
				must(t, m.CloseAsIfKilled())
				m.open().expectEvidence(0, replica.Current)
				m.expectDecided(0, 12)
			})
		}
	}
}

func TestTheScrubFindsNoFaultInALogThatAnErasureHasShortened(t *testing.T) {
	m := newMachine(t, t.TempDir())
	m.voteBulky(0, 3000)
	m.voteBulky(1, 3000) // both logs are long, so the last that the erasure wipes is shortened
	long := m.longestLog().Size()
	m.mark(seal.Retired, seal.Prefix("orders/00000"), 0)
	if m.awaitErasure(); m.longestLog().Size() >= long {
		t.Fatal("no log was shortened")
	}
	manifest, err := os.Stat(m.file("MANIFEST"))
	must(t, err)
	must(t, m.Scrub(t.Context(), 0))
	if now, err := os.Stat(m.file("MANIFEST")); err != nil || !os.SameFile(manifest, now) || !now.ModTime().Equal(manifest.ModTime()) {
		t.Errorf("sound files were mended (%v)", err)
	}
}

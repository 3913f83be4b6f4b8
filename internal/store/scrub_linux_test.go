package store_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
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

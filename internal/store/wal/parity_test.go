package wal

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/vfs"
)

const lineage = 0x1234_5678_9abc_def1

// logOf returns the contents of a file with commits of some sizes, of which the last has parity, and where that begins.
// The file has been used before.
func logOf(t *testing.T, sizes ...int) (contents []byte, parityAt int) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, random := t.TempDir(), rand.NewChaCha8([32]byte{})
	l, err := Begin(vfs.Default, dir, lineage)
	check(err)
	check(l.MakeHoles())
	check(l.Append(1, bytes.Repeat([]byte{1}, 9000), true))
	check(l.SwitchFile())
	check(l.SwitchFile())
	for i, size := range sizes {
		batch := make([]byte, size)
		_, _ = random.Read(batch) // it never fails
		check(l.Append(uint64(i+2), batch, i == len(sizes)-1))
	}
	check(l.Checker()(vfs.Default, func(int) {}))
	check(l.Close())
	contents, err = os.ReadFile(filepath.Join(dir, Names[0]))
	check(err)
	return contents, int(l.written) - markerBytes - parityBytes
}

func TestAnyDamagedStretchOfHalfTheParitysLengthIsMended(t *testing.T) {
	whole, end := logOf(t, 100, 60_000, 300_000, 10, 200_000, 50)
	for _, length := range []int{1, 4096, parityBytes / 2} {
		for at := 0; at+length <= end; at += 9973 {
			log := slices.Clone(whole)
			for i := range length {
				log[at+i] ^= byte(1 + i%255)
			}
			if Mend(log, lineage); !bytes.Equal(log, whole) {
				t.Fatalf("%d damaged bytes at %d are not mended", length, at)
			}
		}
	}
}

func TestDamageThatCannotBeMendedIsLeftAsItIs(t *testing.T) {
	damaged, _ := logOf(t, 100_000, 100_000, 100_000, 50)
	damaged[20_000]++
	damaged[250_000]++
	log := slices.Clone(damaged)
	if Mend(log, lineage); !bytes.Equal(log, damaged) {
		t.Error("the log was changed")
	}
}

func TestATornParityEntryRepeatsNoCommit(t *testing.T) {
	log, at := logOf(t, 100, 100)
	clear(log[at : at+headerBytes])
	if commits := CommitsIn([2][]byte{log}, lineage); len(commits) != 2 {
		t.Errorf("the log has %d commits", len(commits))
	}
}

func TestACommitThatEndsAnywhereNearTheHoleIsRead(t *testing.T) {
	for size := HoleStart - 3*markerBytes; size <= HoleStart; size += 4 {
		if log, _ := logOf(t, size, 1, 1); len(CommitsIn([2][]byte{log}, lineage)) != 3 || LineageOf(log) != lineage {
			t.Errorf("a log that begins with a commit of %d bytes is misread", size)
		}
	}
}

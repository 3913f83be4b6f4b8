package evidence_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/core/stamps"
	"github.com/verdict-project/verdict/internal/store/evidence"
)

// A stamp that nobody gave could condemn a sound disk.
func TestADamagedProofFileYieldsOnlyStampsThatWereHeard(t *testing.T) {
	dir := t.TempDir()
	file := evidence.ProofFiles(evidence.Options{CounterDir: dir})[0]
	held := []evidence.HeldStamp{{Peer: 1, Stamp: stamps.Stamp{Disk: 2, Number: 3, Nonce: 4}}, {Peer: 5, Stamp: stamps.Stamp{Disk: 6, Number: 7, Nonce: 8}}}
	if err := file.Write(held); err != nil || !slices.Equal(file.Read(), held) {
		t.Fatalf("it has %v (%v)", file.Read(), err)
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	content, _ := os.ReadFile(paths[0])
	for i := range 32 {
		content[i]++
		if err := os.WriteFile(paths[0], content[:100], 0o600); err != nil || !slices.Equal(file.Read(), held[1:]) {
			t.Fatalf("with byte %d spoilt, it has %v (%v)", i, file.Read(), err)
		}
		content[i]--
	}
	if err := file.Write(nil); err != nil || file.Read() != nil {
		t.Errorf("once it is cleared, it has %v (%v)", file.Read(), err)
	}
}

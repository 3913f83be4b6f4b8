package failstop

import (
	"testing"

	"github.com/verdict-project/verdict/internal/vfs"
)

// steppedFile notes how far it was asked to sync.
type steppedFile struct {
	vfs.File
	full  bool
	steps []int64
}

func (f *steppedFile) Write(p []byte) (int, error) { return len(p), nil }

func (f *steppedFile) SyncTo(length int64) (bool, error) {
	f.steps = append(f.steps, length)
	return f.full, nil
}

func TestANewFileGoesToTheDiskInSmallStepsUnlessEachCostsASync(t *testing.T) {
	const writes, piece = 200, 50_000
	for full, step := range map[bool]int64{false: trickleBytes, true: fullSyncBytes} {
		file := &steppedFile{full: full}
		trickle, synced := Trickle(file), int64(0)
		for range writes {
			if _, err := trickle.Write(make([]byte, piece)); err != nil {
				t.Fatal(err)
			}
		}
		for _, to := range append(file.steps, writes*piece) {
			if to-synced > step+piece+pageBytes {
				t.Errorf("%d bytes went at once", to-synced)
			}
			synced = to
		}
		if int64(len(file.steps)) > writes*piece/step+1 {
			t.Errorf("with steps of %d bytes it synced to %v", step, file.steps)
		}
	}
}

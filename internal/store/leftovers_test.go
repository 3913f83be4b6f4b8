package store_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/store"
)

// A node repeats Open until there is room. If each attempt kept what it had written, it would use up all that is freed.
func TestAnOpenThatRunsOutOfRoomGivesBackWhatItWrote(t *testing.T) {
	for _, last := range []string{".sst", ".changes", "MANIFEST.next"} {
		n := newNode(t)
		n.join(0)
		n.decide(0, 100)
		n.crash()
		large := func() []string {
			return slices.DeleteFunc(n.files(n.opts.Dir), func(path string) bool {
				return !strings.HasSuffix(path, ".sst") && !strings.HasSuffix(path, ".changes") && !strings.HasSuffix(path, ".next")
			})
		}
		before, full := large(), true
		n.inject(func(op errorfs.Op) error {
			if full && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, last) {
				return syscall.ENOSPC
			}
			return nil
		})
		for range 3 {
			if err := n.tryOpen(); !errors.Is(err, store.ErrFull) {
				t.Fatalf("with no room for %s, Open returns %v", last, err)
			}
		}
		if after := large(); len(after) != len(before) {
			t.Errorf("with no room for %s, three attempts have made %q of %q", last, after, before)
		}
		full = false
		n.open().expectDecided(0, 100)
	}
}

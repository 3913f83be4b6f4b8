package failstop

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/verdict-project/verdict/internal/vfs"
)

// To create a file that exists is to remove it first. A process that was killed just then would have lost the note.
func TestANoteThatIsLeftAgainIsNeverGoneInBetween(t *testing.T) {
	dir := t.TempDir()
	note, first := filepath.Join(dir, "note"), filepath.Join(dir, "first")
	for _, step := range []func() error{
		func() error { return Note(vfs.Default, dir, "note") },
		func() error { return os.Link(note, first) },
		func() error { return Note(vfs.Default, dir, "note") },
	} {
		if err := step(); err != nil {
			t.Fatal(err)
		}
	}
	was, _ := os.Stat(first)
	if now, err := os.Stat(note); err != nil || !os.SameFile(was, now) {
		t.Errorf("the note was removed and made anew: %v", err)
	}
}

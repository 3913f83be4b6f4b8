//go:build unix

package failstop

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/verdict-project/verdict/internal/vfs"
)

func TestOnlyAFileWithNoNameLeftIsFreedInSteps(t *testing.T) {
	const size = 4 * freeBytes
	for _, c := range []struct {
		linked, blown bool
		steps         int
	}{{steps: 3}, {linked: true}, {blown: true}} {
		dir := t.TempDir()
		path, fuse := filepath.Join(dir, "table"), NewFuse(vfs.Default, dir, func(err error) error { return err })
		err := os.WriteFile(path, make([]byte, size), 0o600)
		if c.linked {
			err = errors.Join(err, os.Link(path, path+".copy"))
		}
		held, unopened := os.Open(path)
		if err = errors.Join(err, unopened); err != nil {
			t.Fatal(err)
		}
		if c.blown {
			fuse.Blow(ErrDamaged)
		}
		steps := 0
		err = fuse.RemoveSlowly(path, func() {
			if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				t.Error("a file that still has its name was cut short")
			}
			steps++
		})
		info, unread := held.Stat()
		if err = errors.Join(err, unread, held.Close()); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(path); (err == nil) != c.blown || steps != c.steps || info.Size() != size-int64(steps)*freeBytes {
			t.Errorf("%+v: after %d steps it has %d bytes, and its name gives %v", c, steps, info.Size(), err)
		}
	}
}

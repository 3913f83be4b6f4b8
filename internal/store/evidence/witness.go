package evidence

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// A witness is an empty file beside the rollback counters, whose name holds the machine's boot and a random number.
// While it is there, the machine has not rebooted, and so has not been put back. It speaks for a directory that has no counter yet.

// Witnesses returns the names of this boot's witnesses, and makes one if there is none.
func Witnesses(opts Options) (names []string, err error) {
	dir, prefix := cmp.Or(opts.CounterDir, defaultCounterDir()), fmt.Sprintf("witness-%016x-", hashOf(opts.Boot))
	if opts.DataDir, err = filepath.Abs(opts.DataDir); err != nil {
		return nil, err
	} else if err := prepareCounterDir(opts, dir); err != nil {
		return nil, err
	} else if names, err = vfs.Default.List(dir); err != nil {
		return nil, counterError(err)
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }); len(names) > 0 {
		return names, nil
	}
	name := prefix + rand.Text()
	return []string{name}, counterError(failstop.Note(vfs.Default, dir, name))
}

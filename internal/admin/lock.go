package admin

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"github.com/verdict-project/verdict/internal/vfs"
)

// ErrLocked reports that another command holds a lock.
var ErrLocked = errors.New("another command holds it")

// Lock takes the lock that is the file at path, until unlock is called or this process ends. It does not wait.
func Lock(path string) (unlock func(), err error) {
	for {
		before, _ := os.Stat(path)
		lock, err := vfs.Default.Lock(path)
		if errors.As(err, new(*fs.PathError)) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("cannot lock %s: %w (%v)", path, ErrLocked, err)
		}
		// Its last holder removes the file, so the one that was locked may have lost its name.
		// Windows removes no file that is open.
		if after, _ := os.Stat(path); os.SameFile(before, after) || runtime.GOOS == "windows" {
			return func() {
				_ = os.Remove(path) // one that is left does no harm
				lock.Close()
			}, nil
		}
		lock.Close()
	}
}

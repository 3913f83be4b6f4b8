package evidence

import (
	"fmt"
	"io/fs"
	"os"
)

// CheckUser refuses to let root work on another user's data directory. Root would write its own counters in place of
// that user's, and leave files that the node cannot open.
func CheckUser(path string, dir fs.FileInfo) error {
	if os.Geteuid() == 0 && ownerOf(dir) != 0 {
		return fmt.Errorf("%s belongs to user %d: run this as that user, with the XDG_STATE_HOME of its node", path, ownerOf(dir))
	}
	return nil
}

package evidence

import (
	"github.com/verdict-project/verdict/internal/vfs"
)

// FileID tells a file from its copies, and from itself before it was last changed.
// It is made of the inode's number and time of change, which no tool can set. It is
// only ever compared for equality, so the clock may be wrong, or jump.
type FileID uint64

// Unidentified is for a file system that cannot tell. It must not be taken to equal itself.
const Unidentified FileID = 0

// Identify returns the identity of the file or directory at path.
func Identify(fs vfs.FS, path string) FileID {
	info, err := fs.Stat(path)
	if err != nil {
		return Unidentified
	}
	return identityOf(info)
}

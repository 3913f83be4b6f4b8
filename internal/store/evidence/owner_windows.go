package evidence

import "io/fs"

// ownerOf never matches os.Geteuid, which is -1 here, so the default directory is refused.
func ownerOf(fs.FileInfo) int { return 0 }

package topology

import "regexp"

// A cluster file of format 1, which goes with disk format 4, has its checksum in a comment. One of release 0.1.0 has none.
// Such files are still given to nodes, and are stored in their data.

var checksumComment = regexp.MustCompile(`(?m)^\s*# checksum: (\w*)`)

func (m *Map) verifyFormat1(file []byte) error {
	if found := checksumComment.FindSubmatch(file); found != nil {
		return m.verify(string(found[1]))
	}
	return nil
}

package datadir

import (
	"encoding/binary"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/vfs"
)

const (
	// ManifestName is the file that a checkpoint ends with: see store/manifest.go.
	ManifestName = "MANIFEST"
	// MarkersName is a second copy of the manifest's markers, which only a salvage reads. The records of a retired span are
	// gone, so without its marker a recovery would let those slots be decided again.
	MarkersName = "MARKERS"
)

// LineageNote names an empty file beside the logs. Each lineage makes one before it writes to them, and when files
// are set aside, so do the counters: release 0.1.0 makes none. No damage to the content of a file can change its name.
const (
	LineagePrefix = "LINEAGE-"
	LineageNote   = LineagePrefix + "%016x"
)

// UnsoundNote names the file that keeps a group from being salvaged.
const UnsoundNote = "UNSOUND-GROUP-%d"

// OpenManifest returns a manifest's position and a reader of the rest, or false unless it passes its checksum.
func OpenManifest(b []byte) (p frame.Position, rest wire.Reader, whole bool) {
	end := len(b) - codec.WordBytes
	if end <= 0 || binary.LittleEndian.Uint64(b[end:]) != xxhash.Sum64(b[:end]) {
		return p, rest, false
	}
	rest = wire.NewReader(b[:end])
	p.Read(&rest)
	return p, rest, true
}

// CheckManifest fails unless the manifest at path passes its checksum on the device. It calls pace after each read.
func CheckManifest(disk vfs.FS, path string, pace func(bytes int)) error {
	return failstop.CheckUncached(disk, path, pace, func(file *io.SectionReader) bool {
		return failstop.PassesChecksum(file, file.Size()-codec.WordBytes)
	})
}

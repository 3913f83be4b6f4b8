package pebbledb

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// Beside a table there may be a list of where its data blocks are, for a salvage of a table whose index is lost (salvage.go).
// It holds no byte that a client chose. It was never synced, and release 0.1.0 wrote none.

// An entry is an offset, a length and their checksum. The last has no length.
const blockEntryBytes = 3 * 8

// decodeBlockList returns the entries that pass their checksums, and whether those are all.
func decodeBlockList(list []byte) (blocks []block.Handle, whole bool) {
	for entry := range slices.Chunk(list, blockEntryBytes) {
		if len(entry) < blockEntryBytes || binary.LittleEndian.Uint64(entry[2*8:]) != xxhash.Sum64(entry[:2*8]) {
			continue
		}
		if b := (block.Handle{Offset: binary.LittleEndian.Uint64(entry), Length: binary.LittleEndian.Uint64(entry[8:])}); b.Length > 0 {
			blocks = append(blocks, b)
		} else {
			whole = len(list) == (len(blocks)+1)*blockEntryBytes
		}
	}
	return blocks, whole
}

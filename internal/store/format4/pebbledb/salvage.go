package pebbledb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"runtime/debug"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// A salvage reads a damaged table block by block, since Pebble's iterator ends at a bad block and needs the table's
// footer and index. A table is a row of blocks, each followed by its kind of compression and a checksum. Its data
// blocks come first.
//
// A client's value can hold bytes that pass for a block, with records that nobody proposed, and nothing in the
// remains of a table tells those from its own. So no block is searched for. One is read only where the table's list
// (blocklist.go) or its index says that one begins, or at the end of a row of whole blocks from the table's start.

var (
	keySchema      = colblk.DefaultKeySchema(pebble.DefaultComparer, 16) // Pebble's default
	salvageOptions = sstable.ReaderOptions{KeySchemas: sstable.MakeKeySchemas(&keySchema), Merger: TallyMerger}
)

func (reader) ScanTable(table, list []byte, visit func(key, value []byte)) (complete bool) {
	// The list comes first, since a table that is cut short may end in a value that passes for a footer.
	blocks, complete := decodeBlockList(list)
	if !complete {
		more, err := indexedBlocks(table)
		if complete = err == nil; !complete {
			more = leadingBlocks(table)
		}
		blocks = append(blocks, more...)
		slices.SortFunc(blocks, func(a, b block.Handle) int { return cmp.Compare(a.Offset, b.Offset) })
	}
	for _, b := range slices.Compact(blocks) {
		scanBlock(table, b, visit)
	}
	return complete
}

// indexedBlocks returns the data blocks that a table's index names.
func indexedBlocks(table []byte) ([]block.Handle, error) {
	opened, err := sstable.NewMemReader(table, salvageOptions)
	if err != nil {
		return nil, err
	}
	defer func() { _ = opened.Close() }()
	return DataBlocks(opened)
}

func DataBlocks(table *sstable.Reader) (blocks []block.Handle, err error) {
	layout, err := table.Layout()
	if err != nil {
		return nil, err
	}
	for _, b := range layout.Data {
		blocks = append(blocks, b.Handle)
	}
	return blocks, nil
}

// leadingBlocks returns the blocks up to the first bad one. The length of each follows from its contents.
func leadingBlocks(table []byte) (blocks []block.Handle) {
	for at := 0; at < len(table); {
		b, whole := blockAt(table, at)
		if !whole {
			break
		}
		blocks, at = append(blocks, b), at+int(b.Length)+block.TrailerLen
	}
	return blocks
}

// blockAt returns the block that starts at an offset, if it is whole, and compressed or a data block.
func blockAt(table []byte, at int) (b block.Handle, whole bool) {
	ends := func(length int, kind block.CompressionIndicator) bool {
		b = block.Handle{Offset: uint64(at), Length: uint64(length)}
		return length > 0 && at+length < len(table) && table[at+length] == byte(kind) && isWhole(table, b)
	}
	if ends(snappyLength(table[at:]), block.SnappyCompressionIndicator) {
		return b, true
	}
	// The last column is a bitmap, with a bit for each row and a little padding.
	rows, lastColumn := dataHeader(table[at:])
	for length := lastColumn; rows > 0 && length <= lastColumn+rows/7+64; length++ {
		if ends(length, block.NoCompressionIndicator) {
			return b, true
		}
	}
	return b, false
}

// isWhole reports whether a block passes its checksum.
func isWhole(table []byte, b block.Handle) bool {
	end := b.Offset + b.Length
	if end+block.TrailerLen > uint64(len(table)) {
		return false
	}
	sum := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	return sum.Checksum(table[b.Offset:end], table[end]) == binary.LittleEndian.Uint32(table[end+1:])
}

// dataHeader returns the number of rows of the data block that b starts with, and the offset of its last column.
// It returns zeros if b starts with anything else.
func dataHeader(b []byte) (rows, lastColumn int) {
	// The length of the longest key, a version, the numbers of columns and rows, and each column's type and offset.
	const start, size = "\x01\x07\x00", 4 + 1 + 2 + 4 + 7*5
	if len(b) < size || string(b[4:7]) != start {
		return 0, 0
	}
	longestKey, count, offset := binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint32(b[7:]), binary.LittleEndian.Uint32(b[size-4:])
	if uint64(max(longestKey, count, offset)) > uint64(len(b)) {
		return 0, 0
	}
	return int(count), int(offset)
}

// snappyLength returns the length of the Snappy stream that b starts with, or 0. A stream gives its decoded length,
// and then literals and copies until that is reached.
func snappyLength(b []byte) int {
	want, at := binary.Uvarint(b)
	number := func(size int) (n uint64) {
		for i := range size {
			if at+i < len(b) {
				n |= uint64(b[at+i]) << (8 * i)
			}
		}
		at += size
		return n
	}
	var have uint64
	for have < want && at > 0 && at < len(b) {
		tag := number(1)
		length, distance := tag>>2+1, uint64(0)
		switch tag & 3 {
		case 0:
			if length > 60 {
				length = number(int(length)-60) + 1
			}
			have, at = have+length, at+int(min(length, uint64(len(b))))
			continue
		case 1:
			length, distance = tag>>2&7+4, tag>>5<<8|number(1)
		case 2:
			distance = number(2)
		}
		if distance == 0 || distance > have { // Go's encoder writes no copy of the third kind
			return 0
		}
		have += length
	}
	if want == 0 || have != want {
		return 0
	}
	return at
}

// scanBlock visits the keys of a block, if it is whole and a data block.
func scanBlock(table []byte, b block.Handle, visit func(key, value []byte)) {
	if !isWhole(table, b) {
		return
	}
	for _, kv := range decodeBlock(table[b.Offset:][:b.Length], block.CompressionIndicator(table[b.Offset+b.Length])) {
		visit(kv.key, kv.value)
	}
}

type keyValue struct{ key, value []byte }

func decodeBlock(stored []byte, kind block.CompressionIndicator) (rows []keyValue) {
	// Pebble's decoder trusts what passes its checksum, and panics if that is no data block after all.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	size, err := block.DecompressedLen(kind, stored)
	if err != nil {
		return nil
	}
	data := make([]byte, size, (size+16)&^7) // so that it is aligned to a word
	if block.DecompressInto(kind, stored, data) != nil {
		return nil
	}
	if count, _ := dataHeader(data); count == 0 {
		return nil
	}
	var decoder colblk.DataBlockDecoder
	var it colblk.DataBlockIter
	decoder.Init(&keySchema, data)
	it.InitOnce(&keySchema, pebble.DefaultComparer, nil) // the store keeps no value outside its block
	if it.Init(&decoder, block.NoTransforms) != nil {
		return nil
	}
	for kv := it.First(); kv != nil; kv = it.Next() {
		rows = append(rows, keyValue{bytes.Clone(kv.K.UserKey), kv.InPlaceValue()})
	}
	return rows
}

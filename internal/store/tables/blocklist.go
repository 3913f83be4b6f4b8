package tables

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/store/failstop"
)

// Beside each table is a list of where its data blocks are, for a salvage of a table whose index is lost (blocks.go).
// It holds no byte that a client chose. Nothing else reads it, so it is not synced, and a failure to write it is
// no failure of the store. A scrub writes those that are missing or wrong, as for the tables of release 0.1.0.

const (
	BlockListSuffix = ".blocks"
	// An entry is an offset, a length and their checksum. The last has no length.
	blockEntryBytes = 3 * 8
)

func BlockListOf(table string) string { return strings.TrimSuffix(table, ".sst") + BlockListSuffix }

func IsBlockList(name string) bool { return strings.HasSuffix(name, BlockListSuffix) }

func EncodeBlockList(blocks []block.Handle) (list []byte) {
	for _, b := range append(blocks, block.Handle{}) {
		list = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(list, b.Offset), b.Length)
		list = binary.LittleEndian.AppendUint64(list, xxhash.Sum64(list[len(list)-2*8:]))
	}
	return list
}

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

func WriteBlockList(disk vfs.FS, table string, list []byte) {
	if file, err := disk.Create(BlockListOf(table), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write(list)
		_ = file.Close()
	}
}

// Listed is a file system on which a table's list is written and removed with it.
type Listed struct{ vfs.FS }

func (disk Listed) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := disk.FS.Create(name, category)
	if err != nil || !failstop.IsTable(name) {
		return file, err
	}
	return &listedTable{File: file, disk: disk.FS, name: name}, nil
}

func (disk Listed) Remove(name string) error {
	err := disk.FS.Remove(name)
	if failstop.IsTable(name) && err == nil {
		_ = disk.FS.Remove(BlockListOf(name))
	}
	return err
}

func (disk Listed) Unwrap() vfs.FS { return disk.FS }

// listedTable keeps the end of what was written, where the index is, so that as a rule Close reads nothing from the disk.
type listedTable struct {
	vfs.File
	disk vfs.FS
	name string

	tail    []byte
	dropped int64 // the bytes before tail
}

func (t *listedTable) Write(p []byte) (int, error) {
	t.tail = append(t.tail, p...) // first, since a Write may change p
	n, err := t.File.Write(p)
	t.tail = t.tail[:len(t.tail)-len(p)+n]
	if keep := 64<<10 + int(t.dropped/32); len(t.tail) > 2*keep {
		t.dropped += int64(len(t.tail) - keep)
		t.tail = append(t.tail[:0], t.tail[len(t.tail)-keep:]...)
	}
	return n, err
}

func (t *listedTable) Close() error {
	if err := t.File.Close(); err != nil {
		return err
	}
	if blocks, err := t.blocks(); err == nil { // or the table was given up
		WriteBlockList(t.disk, t.name, EncodeBlockList(blocks))
	}
	return nil
}

func (t *listedTable) blocks() ([]block.Handle, error) {
	readable, err := sstable.NewSimpleReadable(writtenTable{t})
	if err != nil {
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, salvageOptions)
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	defer func() { _ = reader.Close() }()
	return DataBlocks(reader)
}

// writtenTable reads a listedTable that has been closed.
type writtenTable struct{ *listedTable }

func (t writtenTable) ReadAt(b []byte, offset int64) (int, error) {
	if offset >= t.dropped {
		return bytes.NewReader(t.tail).ReadAt(b, offset-t.dropped)
	}
	file, err := t.disk.Open(t.name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(b, offset)
}

func (t writtenTable) Stat() (vfs.FileInfo, error) {
	return sizeInfo{size: t.dropped + int64(len(t.tail))}, nil
}

func (writtenTable) Close() error { return nil }

// sizeInfo tells only a size.
type sizeInfo struct {
	vfs.FileInfo
	size int64
}

func (i sizeInfo) Size() int64 { return i.size }

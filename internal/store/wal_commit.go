package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// LogCommit is one entry of a log. It is framed as four words around the batch:
//
//	lineage, number, length, batch, checksum of all those
//
// A file also holds zeros, the remains of older commits, and perhaps a torn one. So a
// reader looks for the lineage, which is random and never leaves the node: no value that
// a client chose can pass for a frame, and a damaged frame does not hide those after it.
type LogCommit struct {
	Lineage, Number uint64
	Batch           []byte
}

const (
	wordBytes   = 8
	headerBytes = 3 * wordBytes
)

var order = binary.LittleEndian

func (c LogCommit) append(b []byte) []byte {
	start := len(b)
	for _, word := range [...]uint64{c.Lineage, c.Number, uint64(len(c.Batch))} {
		b = order.AppendUint64(b, word)
	}
	b = append(b, c.Batch...)
	return order.AppendUint64(b, xxhash.Sum64(b[start:]))
}

// decode returns the commit that b starts with, and its size, which is 0 unless it is whole.
func decode(b []byte) (c LogCommit, size int) {
	if len(b) < headerBytes+wordBytes {
		return LogCommit{}, 0
	}
	length := order.Uint64(b[2*wordBytes:])
	if length > uint64(len(b)-headerBytes-wordBytes) {
		return LogCommit{}, 0
	}
	end := headerBytes + int(length)
	if order.Uint64(b[end:]) != xxhash.Sum64(b[:end]) {
		return LogCommit{}, 0
	}
	return LogCommit{order.Uint64(b), order.Uint64(b[wordBytes:]), b[headerBytes:end]}, end + wordBytes
}

// ReadLog returns the whole commits in dir, by number. They are those of the given lineages
// and of any that a file begins with. After an error it returns what it could read.
func ReadLog(disk vfs.FS, dir string, lineages ...uint64) (commits []LogCommit, err error) {
	var contents [][]byte
	lineages = slices.Compact(slices.Sorted(slices.Values(lineages)))
	for _, name := range names {
		b, failure := readFile(disk, disk.PathJoin(dir, name))
		contents, err = append(contents, b), cmp.Or(err, failure)
		if len(b) >= wordBytes && !slices.Contains(lineages, order.Uint64(b)) {
			lineages = append(lineages, order.Uint64(b))
		}
	}
	for _, b := range contents {
		for _, lineage := range lineages {
			commits = appendCommits(commits, b, lineage)
		}
	}
	slices.SortFunc(commits, func(a, b LogCommit) int { return cmp.Compare(a.Number, b.Number) })
	return commits, err
}

// appendCommits adds those of one lineage that b holds. No log has lineage 0.
func appendCommits(commits []LogCommit, b []byte, lineage uint64) []LogCommit {
	start := order.AppendUint64(nil, lineage)
	for i := bytes.Index(b, start); i >= 0 && lineage != 0; i = bytes.Index(b, start) {
		commit, size := decode(b[i:])
		if size > 0 {
			commits = append(commits, commit)
		}
		b = b[i+max(size, 1):]
	}
	return commits
}

// readFile reads with one call, so that a disk is asked for large pieces. A missing file is empty.
func readFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	b := make([]byte, info.Size())
	n, err := io.ReadFull(file, b)
	return b[:n], err
}

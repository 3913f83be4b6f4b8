package wal

import (
	"bufio"
	"cmp"
	"errors"
	"io"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// Checker returns a function that checks, on the device, the commits that the current file has now, and both end markers.
// It looks for each marker where the file ends, as a start would, and not where the log believes that it does.
// It may run beside the log's other calls, but can then fail for no fault.
func (l *Log) Checker() func(disk vfs.FS, pace func(bytes int)) error {
	dir, lineage := l.dir, l.lineage
	var written [len(Names)]int64
	written[l.current] = l.written
	return func(disk vfs.FS, pace func(int)) (err error) {
		for i, name := range Names {
			err = cmp.Or(err, failstop.CheckUncached(disk, disk.PathJoin(dir, name), pace, func(file *io.SectionReader) bool {
				return holdsEntries(file, 0, written[i], lineage) && holdsEntries(file, max(file.Size()-markerBytes, 0), markerBytes, lineage)
			}))
		}
		return err
	}
}

// Rewrite is Wipe, and writes the end marker too. That has a disk replace every bad sector of the file.
func (l Idle) Rewrite(pause func()) error {
	if err := l.Wipe(pause); err != nil {
		return err
	}
	file, err := l.fs.OpenReadWrite(l.path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(EndMarker(l.lineage).Append(nil), l.Bytes)
	return errors.Join(cmp.Or(err, file.SyncData()), file.Close())
}

// holdsEntries reports whether a part of a file is a row of whole entries of a lineage.
func holdsEntries(file io.ReaderAt, at, bytes int64, lineage uint64) bool {
	for r := bufio.NewReader(io.NewSectionReader(file, at, bytes)); bytes > 0; {
		header, err := r.Peek(headerBytes)
		if err != nil || walOrder.Uint64(header) != lineage {
			return false
		}
		length := int64(walOrder.Uint64(header[2*wordBytes:]))
		if length < 0 || !failstop.PassesChecksum(r, headerBytes+length) {
			return false
		}
		bytes -= markerBytes + length
	}
	return true
}

package wal

import (
	"cmp"
	"errors"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// Each file has a hole: one block near its start that the log never writes. A tool that writes a backup over the file
// fills it, even if it truncates nothing, and so tells the restored file from the original (evidence/truncation.go).
//
// Readers need not know of it, since it lies inside a filler: an entry with no number, whose batch is zeros.

// The hole's place in each file.
const (
	HoleStart = 4 << 10
	HoleEnd   = 8 << 10
)

// MakeHoles gives each file its hole, if the file system can. The commits that are there must all be in the tables.
func (l *Log) MakeHoles() error {
	for i := 0; i < len(Names) && l.file.Fd() != vfs.InvalidFd; i++ {
		file, err := l.fs.OpenReadWrite(l.fs.PathJoin(l.dir, Names[i]))
		if err != nil {
			return err
		}
		l.hasHole[i], err = failstop.TryHole(file, HoleStart, HoleEnd)
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// filler returns what must come before so many more bytes. That is nothing if they lie beyond the hole, or leave room
// for a filler's header in front of it.
func (l *Log) filler(bytes int) []byte {
	if !l.hasHole[l.current] || l.written >= HoleEnd || l.written+int64(bytes)+headerBytes <= HoleStart {
		return nil
	}
	return Entry{Lineage: l.lineage, Batch: make([]byte, HoleEnd-l.written-headerBytes)}.Append(nil)
}

// writeFiller writes all of one that lies outside the hole, and has the next Write follow it.
func (l *Log) writeFiller(filler []byte) error {
	if len(filler) == 0 {
		return nil
	}
	const end = HoleEnd + wordBytes
	start := end - int64(len(filler))
	_, before := l.file.WriteAt(filler[:HoleStart-start], start)
	_, after := l.file.WriteAt(filler[HoleEnd-start:], HoleEnd)
	return cmp.Or(before, after, failstop.Seek(l.file, end))
}

// wipeStart wipes a file up to the end of its hole, and returns how far it got.
func (l Idle) wipeStart(file vfs.File) (int64, error) {
	if !l.hasHole {
		return 0, nil
	}
	if made, err := failstop.TryHole(file, HoleStart, HoleEnd); !made {
		return 0, err
	}
	_, err := file.WriteAt(make([]byte, HoleStart), 0)
	return HoleEnd, err
}

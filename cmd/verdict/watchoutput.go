package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/process"
)

// watchOutput is where "verdict watch" prints. It knows how much of that has been read.
//
// A run that was killed may have left half a line there, and the next line would be lost as a part of it. In a file that
// can be read, such a line is ended. Anywhere else the first line is printed twice. An empty line would do as well, but
// would break the readers that parse every line.
type watchOutput struct {
	to io.Writer
	// torn says that the output ends in half a line, and mayBeTorn that there is no telling.
	torn, mayBeTorn bool

	written atomic.Int64
	read    int64 // at least; only for awaitReader
}

// newWatchOutput takes whether an earlier run may have printed to the same output.
func newWatchOutput(to io.Writer, resumed bool) *watchOutput {
	last, known := lastByte(to)
	return &watchOutput{to: to, torn: known && last != '\n', mayBeTorn: !known && resumed}
}

// print writes one or more whole lines.
func (out *watchOutput) print(lines []byte) error {
	var lead []byte
	if out.torn {
		lead = []byte{'\n'}
	} else if out.mayBeTorn {
		lead = lines[:bytes.IndexByte(lines, '\n')+1]
	}
	out.torn, out.mayBeTorn = false, false
	for _, b := range [][]byte{lead, lines} {
		if len(b) > 0 {
			n, err := out.to.Write(b)
			if out.written.Add(int64(n)); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitReader reports whether the output has been read up to an offset before ctx ended. What waits in a pipe or a socket
// is lost when its reader ends, as after Ctrl-C.
func (out *watchOutput) awaitReader(ctx context.Context, offset int64) (bool, error) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		written := out.written.Load() // first, so that a write in between only makes the reader seem slower
		unread, abandoned := process.Backlog(out.to)
		switch out.read = max(out.read, written-unread); {
		case out.read >= offset:
			return true, nil
		case ctx.Err() != nil:
			return false, nil
		case abandoned:
			return false, errors.New("the output was closed before all lines were read; the next run prints them again")
		}
	}
}

// regularFile returns out if that is a file on a disk, with its size.
func regularFile(out io.Writer) (*os.File, int64) {
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, info.Size()
		}
	}
	return nil, 0
}

// lastByte returns how out ends, if that is a file which can be read. An empty file counts as ending with a newline.
func lastByte(out io.Writer) (_ byte, known bool) {
	file, size := regularFile(out)
	if size == 0 {
		return '\n', file != nil
	}
	readable, err := os.Open(file.Name())
	if err != nil {
		return 0, false
	}
	defer readable.Close()
	var last [1]byte
	_, err = readable.ReadAt(last[:], size-1)
	return last[0], err == nil
}

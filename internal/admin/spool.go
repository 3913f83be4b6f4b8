package admin

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// spoolMemory is how much a spool holds before it needs the disk. So a small import works without a temporary directory.
const spoolMemory = 8 << 20

// spool keeps bytes for a later reading. They may be winners' keys, so its file has no name by which anybody could open it,
// and is gone when the process ends, however it ends.
type spool struct {
	file    *os.File
	pending bytes.Buffer
	size    int64
}

func (s *spool) Write(p []byte) (int, error) {
	s.size += int64(len(p))
	if s.pending.Write(p); s.pending.Len() < spoolMemory {
		return len(p), nil
	}
	return len(p), s.flush()
}

func (s *spool) flush() (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "verdict-import-"); err == nil {
			_ = os.Remove(s.file.Name()) // Windows refuses, and close removes it there
		}
	}
	if err == nil {
		_, err = s.pending.WriteTo(s.file)
	}
	if err != nil {
		return fmt.Errorf("an import keeps a copy of its input in %s: set TMPDIR to a directory with more room than the input takes: %w", os.TempDir(), err)
	}
	return nil
}

// finish ends the writing, and returns all that was written.
func (s *spool) finish() (io.ReaderAt, error) {
	if s.file == nil {
		return bytes.NewReader(s.pending.Bytes()), nil
	}
	return s.file, s.flush()
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // nothing in it is needed any more
		_ = os.Remove(s.file.Name())
	}
}

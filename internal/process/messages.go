package process

import (
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// Messages is a command's standard error. A write waits until it is done, so that it keeps its place among the lines of
// standard output. But a reader that has stalled holds the command up for only a second, and the rest queues in a [Log].
type Messages struct {
	mu  sync.Mutex
	log *Log
	out watchedFile
}

// watchedFile shows how its writes stand.
type watchedFile struct {
	file    *os.File
	writing atomic.Bool
	written chan struct{}
}

func (w *watchedFile) Write(text []byte) (int, error) {
	w.writing.Store(true)
	n, err := w.file.Write(text)
	w.writing.Store(false)
	select {
	case w.written <- struct{}{}:
	default:
	}
	return n, err
}

// OpenMessages returns messages that go to a file.
func OpenMessages(file *os.File) *Messages {
	m := &Messages{out: watchedFile{file: file, written: make(chan struct{}, 1)}}
	m.log, _ = OpenLog(&m.out, "text", slog.LevelInfo) // only a bad format is an error
	return m
}

// Write takes one message.
func (m *Messages) Write(text []byte) (int, error) {
	if len(text) == 0 {
		return 0, nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.out.writing.Load() {
		return m.log.Write(text)
	}
	select {
	case <-m.out.written: // of a write that nobody waited for
	default:
	}
	n, err := m.log.Write(text)
	select {
	case <-m.out.written:
	case <-time.After(lastLinesPatience):
	}
	return n, err
}

// File returns where the messages go.
func (m *Messages) File() *os.File { return m.out.file }

// Close waits a little for the messages so far to be written.
func (m *Messages) Close() { m.log.Close() }

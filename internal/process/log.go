package process

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxUnwrittenLines is how far the log may fall behind before lines are dropped.
	maxUnwrittenLines = 4096
	// lastLinesPatience is how long a node that stops waits for its log.
	lastLinesPatience = time.Second
)

// Log is a log that never makes its caller wait. A node's log often goes to the
// very disk that has hung, and lines are written on the paths that keep links alive.
type Log struct {
	*slog.Logger
	lines   chan []byte // nil for the end
	dropped atomic.Int64
	ended   chan struct{}
}

// OpenLog returns a log that goes to w, in the format "text" or "json".
func OpenLog(w io.Writer, format string, level slog.Level) (*Log, error) {
	l := &Log{lines: make(chan []byte, maxUnwrittenLines), ended: make(chan struct{})}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		l.Logger = slog.New(slog.NewTextHandler(l, options))
	case "json":
		l.Logger = slog.New(slog.NewJSONHandler(l, options))
	default:
		return nil, fmt.Errorf("--log-format is text or json, not %q", format)
	}
	go l.copyTo(w)
	return l, nil
}

// Write takes one line.
func (l *Log) Write(line []byte) (int, error) {
	select {
	case l.lines <- bytes.Clone(line):
	default:
		l.dropped.Add(1)
	}
	return len(line), nil
}

func (l *Log) copyTo(w io.Writer) {
	defer close(l.ended)
	for line := <-l.lines; line != nil; line = <-l.lines {
		_, _ = w.Write(line)
		if len(l.lines) == 0 && l.dropped.Load() > 0 {
			l.Warn("the log could not be written for a while", "lines_dropped", l.dropped.Swap(0))
		}
	}
}

// Close waits a little for the lines so far to be written.
func (l *Log) Close() {
	go func() { l.lines <- nil }()
	select {
	case <-l.ended:
	case <-time.After(lastLinesPatience):
	}
}

// OutliveLogReader has a write fail, and no more, once the reader of standard output or standard error has gone.
// By default Go ends the process for that, even if it was started with SIGPIPE ignored.
func OutliveLogReader() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

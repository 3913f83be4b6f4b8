package process

import (
	"bytes"
	"context"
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
	var handler func(io.Writer) slog.Handler
	switch format {
	case "text":
		handler = func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, options) }
	case "json":
		handler = func(w io.Writer) slog.Handler { return slog.NewJSONHandler(w, options) }
	default:
		return nil, fmt.Errorf("--log-format is text or json, not %q", format)
	}
	out := &lineWriter{to: w}
	l.Logger = slog.New(handler(l))
	go l.copyTo(out, handler(out))
	return l, nil
}

// Write takes one line.
func (l *Log) Write(line []byte) (int, error) {
	select {
	case l.lines <- bytes.Clone(line):
	default:
		l.drop()
	}
	return len(line), nil
}

// droppedLines counts the lines that any of the process's logs has lost.
var droppedLines atomic.Int64

// DroppedLines returns how many lines the process's logs have lost. A log that stays unwritable cannot say so itself.
func DroppedLines() int64 { return droppedLines.Load() }

func (l *Log) drop() {
	l.dropped.Add(1)
	droppedLines.Add(1)
}

// copyTo says how many lines were lost once it can write again. It words that through notices, which writes to w.
func (l *Log) copyTo(w *lineWriter, notices slog.Handler) {
	defer close(l.ended)
	var retry <-chan time.Time
	for open := true; open; {
		select {
		case line := <-l.lines:
			if line == nil {
				open = false
			} else if _, err := w.Write(line); err != nil {
				l.drop()
			}
		case <-retry:
		}
		if lost := l.dropped.Load(); lost > 0 && len(l.lines) == 0 {
			notice := slog.NewRecord(time.Now(), slog.LevelWarn, "the log could not be written for a while", 0)
			if notice.Add("lines_dropped", lost); notices.Handle(context.Background(), notice) == nil {
				l.dropped.Add(-lost)
			} else {
				retry = time.After(time.Second)
			}
		}
	}
}

// lineWriter ends a line that a failed write has cut, so that the next one can be read.
type lineWriter struct {
	to  io.Writer
	cut bool
}

func (w *lineWriter) Write(line []byte) (int, error) {
	if w.cut {
		if _, err := io.WriteString(w.to, "\n"); err != nil {
			return 0, err
		}
	}
	n, err := w.to.Write(line)
	w.cut = n > 0 && n < len(line)
	return n, err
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

// Package watch writes a feed in HTTP, for nodes and the proxy alike: as an endless stream, or as pages that a
// client polls for (pages.go).
package watch

import (
	"context"
	"iter"
	"net/http"
	"time"

	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A Source yields the events of a query, with a cursor at least once a second, until ctx ends or it yields an error.
type Source func(ctx context.Context, q stream.WatchQuery) iter.Seq2[[]stream.Event, error]

// Call is one request for a feed.
type Call struct {
	stream.WatchRequest
	Source Source
	// Reader is the identity for which Source words the events.
	Reader string
	// Check returns an error once the caller may be sent no more, as when its right is revoked.
	Check func() error
	// Reserve adds to the memory that the call holds, or with a negative number gives some back. It returns an error if there is no room.
	Reserve func(bytes int) error

	held int
}

// While a caller is slow to take some events, about eventCopies times their bytes are in memory: as they were read, as they
// are written, and as the next ones. A call's own reservation covers smallBytes of that.
const eventCopies, smallBytes = 8, 16 << 10

// pass returns an error unless the caller may be sent events that take so much memory.
func (c *Call) pass(bytes int) error {
	if bytes = max(bytes-smallBytes, 0); bytes != c.held {
		if err := c.Reserve(bytes - c.held); err != nil {
			return err
		}
		c.held = bytes
	}
	return c.Check()
}

func sizeOf(events []stream.Event) (size int) {
	for i := range events {
		size += 256 + len(events[i].Slot) + len(events[i].Value)
	}
	return size
}

// Follow passes the call's events to send, for as long as the caller may have them. It always returns an error.
func (c *Call) Follow(ctx context.Context, send func([]stream.Event) error) error {
	c.Cursor, _ = cutTicket(c.Cursor)
	for events, err := range c.Source(ctx, c.WatchQuery) {
		if err == nil {
			err = c.pass(eventCopies * sizeOf(events))
		}
		if err == nil && len(events) > 0 { // so a feed that cannot begin is refused by its status
			err = send(events)
		}
		if err != nil {
			return err
		}
	}
	return context.Canceled
}

// Stream writes a line for each event. It returns why it has ended, and whether it has written anything.
func (c *Call) Stream(ctx context.Context, w http.ResponseWriter) (began bool, err error) {
	var lines []byte
	err = c.Follow(ctx, func(events []stream.Event) error {
		if !began {
			w.Header().Set("Content-Type", "application/x-ndjson")
			w.Header().Set("X-Accel-Buffering", "no") // or nginx would hold the lines back
		}
		began, lines = true, lines[:0]
		for i := range events {
			lines = append(events[i].AppendJSON(lines), '\n')
		}
		return write(w, lines)
	})
	return began, err
}

func write(w http.ResponseWriter, b []byte) error {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(edge.WriteTimeout)) // if this fails, so does the write
	if _, err := w.Write(b); err != nil {
		return err
	}
	return control.Flush()
}

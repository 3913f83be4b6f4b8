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
}

// Follow passes the call's events to send, for as long as the caller may have them. It always returns an error.
func (c *Call) Follow(ctx context.Context, send func([]stream.Event) error) error {
	c.Cursor, _ = cutTicket(c.Cursor)
	for events, err := range c.Source(ctx, c.WatchQuery) {
		if err == nil {
			err = c.Check()
		}
		if err == nil {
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

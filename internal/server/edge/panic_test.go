package edge

import (
	"log/slog"
	"testing"
)

type closer struct{ closed bool }

func (c *closer) Close() error {
	c.closed = true
	return nil
}

func TestAPanicWhileServingCostsOnlyItsConnection(t *testing.T) {
	var c closer
	func() {
		defer ContainPanic(slog.New(slog.DiscardHandler), &c)
		panic("a bug in a handler")
	}()
	if !c.closed {
		t.Error("the connection is still open")
	}
}

package edge

import (
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

// A quiet connection, in HTTP/2 or of the Go client, has a goroutine only while it has input. Otherwise each collection of garbage
// would walk and shrink thousands of stacks, for long enough to set the 99th percentile (journal/where-packets-are-dear.md).

// ReadOnInput calls read, and returns when that does. If read says that the connection rests, it is called again on a new
// goroutine when the socket has input or is closed. Otherwise end is called.
func (c *Conn) ReadOnInput(read func() (rests bool), end func()) {
	var onInput func()
	serve := func() {
		h2.GrowStack(0)
		resting := false
		defer func() {
			if !resting {
				end()
			}
		}()
		defer ContainPanic(c.set.log, c) // before end, which might wait for a lock that a panic inside the node has left held
		for !resting && read() {
			resting = socket.OnInput(c.Conn, onInput)
		}
	}
	onInput = func() { go serve() }
	serve()
}

// Drained reports whether the Go client's stream has read all the whole TLS records that were taken from its socket.
func (c *Conn) Drained() bool { return c.records.Drained() }

package server

import (
	"net"
	"runtime"
	"sync"
	"time"
)

// maxQueued is how many bytes may wait in a coalescer before its writer does.
const maxQueued = 16 << 10

// coalescer joins the writes of an HTTP/2 connection. net/http flushes an answer's headers, its body and a
// window update one by one, and each flush would be a system call and a packet. Here they are queued, and
// sent together once the goroutines that were ready have run. Like the packets between nodes, small ones
// are at least a gap apart on a busy connection.
type coalescer struct {
	socket net.Conn
	gap    func() time.Duration
	next   time.Time // when drain may send again

	mu       sync.Mutex
	taken    sync.Cond // the queue has been emptied
	queue    []byte
	spare    []byte // nil while it is being written
	draining bool
	writing  bool
	err      error
}

func newCoalescer(socket net.Conn, gap func() time.Duration) *coalescer {
	c := &coalescer{socket: socket, gap: gap}
	c.taken.L = &c.mu
	return c
}

// Write returns the error of an earlier write, if one has failed.
func (c *coalescer) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.queue) >= maxQueued && c.err == nil {
		c.taken.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	c.queue = append(c.queue, b...)
	if !c.draining {
		c.draining = true
		go c.drain()
	}
	return len(b), nil
}

func (c *coalescer) drain() {
	for more := true; more; {
		time.Sleep(time.Until(c.next))
		runtime.Gosched()
		c.mu.Lock()
		if len(c.queue) < maxQueued/4 {
			gap := c.gap()
			// After a quiet spell two may go at once: an answer's headers, and its body.
			c.next = time.Now().Add(max(time.Until(c.next), -gap) + gap)
		}
		c.send()
		more = len(c.queue) > 0 && c.err == nil
		c.draining = more
		c.mu.Unlock()
	}
}

// send writes the queue, unless another call is at it. It releases the lock meanwhile.
func (c *coalescer) send() {
	if c.writing || len(c.queue) == 0 {
		return
	}
	batch := c.queue
	c.queue, c.spare, c.writing = c.spare, nil, true
	c.mu.Unlock()
	c.taken.Broadcast()
	_, err := c.socket.Write(batch)
	c.mu.Lock()
	c.spare, c.writing = batch[:0], false
	if err != nil {
		c.err = err
		c.socket.Close() // so that the reader notices, though nothing more may be written
		c.taken.Broadcast()
	}
}

// finish sends what is queued before the socket is closed, if the kernel has room for it.
func (c *coalescer) finish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.socket.SetWriteDeadline(time.Now().Add(time.Millisecond))
	c.send()
}

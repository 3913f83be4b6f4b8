package server

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

// A few bytes of HTTP/2 begin a request, which takes thousands of times as much memory. So a connection that has shown
// no credential may begin only a few, and the rest wait until those have ended, or one has shown a credential. They
// are not refused, since an honest client may send thousands before the first has reached its handler.
//
// The bodies of the first may stand behind the headers of those that wait. So once one of them has turned out to have
// no credential, the connection is read on, and the frames of waiting requests are held as they came, unparsed. All
// others overtake them, as HTTP/2 allows between streams. Headers keep their order, which their compression needs.

const (
	// maxStrangerRequests is how many requests may begin, counted from when the connection was last idle.
	maxStrangerRequests = 16
	// maxHeldBytes has room for some 5,000 health checks, and is less than three requests may take once parsed.
	// Beyond it nothing more is read.
	maxHeldBytes = 1 << 20
	// heldRequestBytes is what a held request takes besides its frames.
	heldRequestBytes = 128
)

var (
	errStrangerHoards = errors.New("the client keeps many requests open, and has shown no credential")
	errFrameTooLarge  = errors.New("the client has sent a larger frame than it was allowed")
)

// heldRequests is the requests of a connection that have arrived, and may not begin yet. Only its reader uses it.
type heldRequests struct {
	queue    []*heldRequest // oldest first
	byStream map[uint32]*heldRequest
	bytes    int
	since    time.Time         // when the oldest became the oldest
	reading  chan arrivedFrame // nil unless a frame is being read ahead
}

// heldRequest is a HEADERS frame, and the frames of its stream that have followed it.
type heldRequest struct {
	stream uint32
	frames []byte
}

type arrivedFrame struct {
	frame []byte
	err   error
}

func (h *heldRequests) empty() bool { return len(h.queue) == 0 && h.reading == nil }

// hold takes a frame if it begins a request or must follow one that is held, and reports whether it did.
func (h *heldRequests) hold(frame []byte) bool {
	header := (*frameHeader)(frame)
	request := h.byStream[header.stream()]
	switch {
	case header.kind() == headersFrame:
		if len(h.queue) == 0 {
			h.byStream, h.since = map[uint32]*heldRequest{}, time.Now()
		}
		request = &heldRequest{stream: header.stream()}
		h.queue, h.byStream[request.stream] = append(h.queue, request), request
		h.bytes += heldRequestBytes
	case header.kind() == goAwayFrame && len(h.queue) > 0: // net/http begins no request after it
		request = h.queue[len(h.queue)-1]
	case request == nil:
		return false
	}
	request.frames = append(request.frames, frame...)
	h.bytes += len(frame)
	return true
}

// release returns the frames of the oldest request.
func (h *heldRequests) release() []byte {
	request := h.queue[0]
	h.queue[0], h.queue, h.since = nil, h.queue[1:], time.Now()
	if h.byStream[request.stream] == request { // or else its trailers are held too
		delete(h.byStream, request.stream)
	}
	if h.bytes -= heldRequestBytes + len(request.frames); len(h.queue) == 0 {
		h.queue, h.byStream = nil, nil
	}
	return request.frames
}

// nextFrames returns the next whole frames that net/http may have.
func (c *servedConn) nextFrames() ([]byte, error) {
	for h := &c.held; ; {
		if len(h.queue) > 0 && (!c.base.callerUnknown() || c.base.unproven.Load() < maxStrangerRequests) {
			c.base.unproven.Add(1)
			return h.release(), nil
		}
		frame, err := c.awaitFrame()
		if err != nil || frame != nil && !h.hold(frame) {
			return frame, err
		}
		if err := c.base.noteArrival(heldRequestBytes+len(frame), 0); err != nil {
			return nil, err
		}
	}
}

// awaitFrame returns the next frame from the client, or nil once a held request may be able to begin.
func (c *servedConn) awaitFrame() ([]byte, error) {
	h := &c.held
	if h.empty() {
		return readFrame(c.Conn)
	}
	if h.reading == nil && c.base.anonymous.Load() && h.bytes < maxHeldBytes {
		h.reading = make(chan arrivedFrame, 1)
		go func(arrived chan<- arrivedFrame) {
			frame, err := readFrame(c.Conn)
			arrived <- arrivedFrame{frame, err}
		}(h.reading)
	}
	var timeout <-chan time.Time
	if len(h.queue) > 0 {
		timeout = time.After(time.Until(h.since.Add(requestTimeout)))
	}
	select {
	case arrived := <-h.reading:
		h.reading = nil
		return arrived.frame, arrived.err
	case <-c.base.proceed:
		return nil, nil
	case <-c.base.closed:
		return nil, net.ErrClosed
	case <-timeout:
		return nil, errStrangerHoards
	}
}

// readFrame takes memory only as the frame's bytes arrive.
func readFrame(r io.Reader) ([]byte, error) {
	var header frameHeader
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	if header.length() > maxFrameBytes {
		return nil, errFrameTooLarge
	}
	payload, err := io.ReadAll(io.LimitReader(r, int64(header.length())))
	if err == nil && len(payload) < header.length() {
		err = io.ErrUnexpectedEOF
	}
	return append(header[:], payload...), err
}

// callerUnknown reports whether no request has yet shown a credential that it needs. A certificate does not
// count until then: a token may override it, and the requests that follow are paced by their identity's rate.
func (c *conn) callerUnknown() bool { return c.set.guarded && c.backpressure.caller.Load() == nil }

// noteCaller is told of each request that reaches its handler. The identity is nil for a stranger.
func (c *conn) noteCaller(id *access.Identity) {
	if id != nil {
		first := c.callerUnknown()
		if c.backpressure.noteCaller(id); first {
			c.wakeReader()
		}
		return
	}
	if caller := c.backpressure.caller.Load(); caller != nil && caller.Rate > 0 {
		c.backpressure.credit.Add(1)
	}
	if !c.anonymous.Swap(true) {
		c.wakeReader()
	}
}

// resumeRequests lets held requests begin.
func (c *conn) resumeRequests() {
	c.unproven.Store(0)
	c.wakeReader()
}

func (c *conn) wakeReader() {
	select {
	case c.proceed <- struct{}{}:
	default:
	}
}

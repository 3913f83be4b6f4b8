package h2

import (
	"container/list"
	"errors"
	"math"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

// Why a body is not whole. It may also be os.ErrDeadlineExceeded.
var (
	ErrGone     = errors.New("the stream was reset, or its connection has ended")
	ErrLength   = errors.New("the body does not have the length that Content-Length states")
	ErrTooLarge = errors.New("the body is too large")
	ErrNoRoom   = errors.New("there is no memory for the body")
)

// Memory is the room that one request has been granted. Its methods are called under the connection's lock.
type Memory interface {
	// Grow reserves n more bytes, and reports whether there was room for them.
	Grow(n int) bool
	Shrink(n int)
	// Release is called once the request's work has ended, and its answer has been sent or dropped.
	Release()
}

// A Receiver is given a request's whole body, or else an error. It may be called on any goroutine if there is an error,
// and otherwise is called on the reader, like a [Handler].
type Receiver interface {
	Body(body string, err error)
}

// collected is a whole body that its receiver is yet to be given.
type collected struct {
	to   Receiver
	body string
}

// Stream is one request and its answer.
type Stream struct {
	conn        *Conn
	memory      Memory
	id          uint32
	headerBytes int32
	others      int32
	closed      atomic.Bool // no more frames pass in either direction

	// The connection's lock guards the rest.
	requestEnded bool // the client has sent END_STREAM
	answerEnded  bool // this end has
	workEnded    bool // Answer has been called, or the handler has returned
	expects      bool // the client waits for "100 Continue"
	headOnly     bool
	uncharged    bool // it counts in the connection's number of that name

	unreturned int32  // of streamWindow
	reserved   int32  // of memory, for body
	missing    int64  // of the stated length, or -1
	room       int64  // how much more of the body may be stored, or after the answer discarded
	body       []byte // received, and not yet taken
	bodyErr    error
	receiver   Receiver // until it has been called

	head     *Head         // of an answer by callback, until it is sent
	trailers *Head         // of that answer, from then on
	unsent   string        // of the answer's body
	last     bool          // the answer ends with unsent
	credit   int64         // the client's window for this stream, less the one that its settings give
	queued   *list.Element // among the connection's streams that wait to send

	readBy, writeBy ticks
	onGone          func()
	changed         *sync.Cond // for an ordinary handler
}

const never ticks = math.MaxInt64

func newStream(c *Conn, b *headerBlock) *Stream {
	r := &b.request
	s := &Stream{
		conn: c, id: b.stream, headerBytes: int32(b.size), others: int32(c.active), room: math.MaxInt64,
		requestEnded: b.endsStream, headOnly: r.Method == http.MethodHead, readBy: c.after(c.config.RequestTimeout), writeBy: never,
		expects: !b.endsStream && httpguts.HeaderValuesContainsToken(r.Header["Expect"], "100-continue"),
	}
	var ok bool
	if s.missing, ok = b.statedLength(); !ok || b.endsStream && s.missing > 0 {
		s.bodyErr = ErrLength
	}
	if r.ContentLength = s.missing; b.endsStream && s.missing < 0 {
		r.ContentLength = 0
	}
	return s
}

// HeaderBytes returns the size of the request's headers, with 32 bytes added for each.
func (s *Stream) HeaderBytes() int { return int(s.headerBytes) }

// Others returns how many requests the connection had when this one came.
func (s *Stream) Others() int { return int(s.others) }

// Charge gives the request its memory. It must be called in [Handler.Open], unless the request is refused there
// with nothing done for it.
func (s *Stream) Charge(memory Memory) { s.memory = memory }

// maxUncharged is how many refusals may wait for a client's window, or for the rest of their requests.
const maxUncharged = 1024

func (s *Stream) limitUncharged() {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	switch {
	case s.closed.Load():
	case c.uncharged < maxUncharged:
		s.uncharged = true
		c.uncharged++
	case s.answerEnded:
		c.reset(s.id, http2.ErrCodeNo)
	default:
		c.reset(s.id, http2.ErrCodeRefusedStream)
	}
}

// Gone reports whether an answer can no longer reach the client.
func (s *Stream) Gone() bool { return s.closed.Load() }

// OnGone has f called if the stream ends before the request is answered. f must not block.
func (s *Stream) OnGone(f func()) {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	switch {
	case s.workEnded:
	case s.closed.Load():
		c.due = append(c.due, f)
	default:
		s.onGone = f
	}
}

// Collect gathers a body of up to limit bytes, and calls to once, perhaps before it returns. It must be called in
// [Handler.Open].
func (s *Stream) Collect(limit int64, to Receiver) {
	c := s.conn
	c.mu.Lock()
	if s.missing > limit {
		s.failBody(ErrTooLarge)
	}
	err, awaited := s.bodyErr, s.bodyErr == nil && !s.requestEnded
	if awaited {
		s.room, s.receiver = limit, to
		s.askForBody()
	}
	if c.unlock(); !awaited {
		to.Body("", err)
	}
}

func (s *Stream) askForBody() {
	if s.expects {
		s.expects = false
		s.conn.encodeField(":status", "100")
		s.sendHeaders(false)
	}
}

// receive takes the next part of the body.
//
// A body is whole only if the client has ended the stream, with as many bytes as it stated, and all were stored. Once
// bodyErr is set it stays, and nothing of the body is passed on.
func (s *Stream) receive(data []byte, end bool) (whole collected) {
	size := int64(len(data))
	if s.missing >= 0 {
		s.missing -= size
	}
	s.room -= size
	s.requestEnded, s.expects = end, false
	switch {
	case s.answerEnded && end:
		s.close()
	case s.answerEnded && s.room < 0:
		s.conn.reset(s.id, http2.ErrCodeNo)
	case s.answerEnded:
		s.returnWindow()
	case s.bodyErr != nil:
	case s.room < 0:
		s.failBody(ErrTooLarge)
	case end && s.missing > 0:
		s.failBody(ErrLength)
	case end && s.receiver != nil && len(s.body) > 0 && len(s.body)+len(data) == cap(s.body):
		body := append(s.body, data...)
		whole = collected{s.receiver, unsafe.String(&body[0], len(body))} // the stream now forgets those bytes
		s.receiver = nil
		s.dropBody()
	case end && s.receiver != nil:
		whole = collected{s.receiver, string(s.body) + string(data)}
		s.receiver = nil
		s.dropBody()
	case s.memory == nil || !s.reserve(len(data)):
		s.failBody(ErrNoRoom)
	default:
		s.body = append(s.body, data...)
		s.returnWindow()
		s.notify()
	}
	return whole
}

// bufferCopies is what a byte takes in a buffer that grows by copying.
const bufferCopies = 2

// reserve finds memory for n more bytes of the body. Once a quarter of a collected body has come, it gets a buffer of its
// stated length, and is never copied again. A length that is merely stated takes nothing.
func (s *Stream) reserve(n int) bool {
	size := len(s.body) + n
	stated := int64(size) + s.missing
	final := s.receiver != nil && s.missing >= 0 && stated <= 4*int64(size)
	need := bufferCopies * size
	if final {
		need = int(stated)
	}
	if more := need - int(s.reserved); more > 0 {
		if !s.memory.Grow(more) {
			return false
		}
		s.reserved = int32(need)
	}
	if final && cap(s.body) != need {
		s.body = append(make([]byte, 0, need), s.body...)
	}
	return true
}

// returnWindow lets the client send as much more as has been taken out of the stream.
func (s *Stream) returnWindow() {
	taken := s.unreturned
	if s.receiver == nil { // which takes all
		taken -= int32(len(s.body))
	}
	if taken >= streamWindow/4 && !s.requestEnded {
		s.unreturned -= taken
		s.conn.out.control(http2.FrameWindowUpdate, 0, s.id, uint32(taken))
	}
}

func (s *Stream) dropBody() {
	if s.reserved > 0 {
		s.memory.Shrink(int(s.reserved))
	}
	s.body, s.reserved = nil, 0
}

func (s *Stream) failBody(err error) {
	if s.bodyErr != nil {
		return
	}
	s.bodyErr = err
	s.dropBody()
	if to := s.receiver; to != nil {
		s.receiver = nil
		s.conn.due = append(s.conn.due, func() { to.Body("", err) })
	}
	s.notify()
}

func (s *Stream) notify() {
	if s.changed != nil {
		s.changed.Broadcast()
	}
}

func (s *Stream) checkTimeouts() {
	switch c := s.conn; {
	case s.answerEnded && c.now >= s.readBy:
		c.reset(s.id, http2.ErrCodeNo)
	case !s.answerEnded && c.now >= s.writeBy:
		c.reset(s.id, http2.ErrCodeInternal)
	case !s.requestEnded && c.now >= s.readBy:
		s.failBody(os.ErrDeadlineExceeded)
	}
}

// discardBytes is how much of a request may still come after its answer, for about a tick. Only then is the client told
// to stop. curl 7.88 reports a reset that comes with the answer in place of it, and Java 17 shows no answer until it has
// sent the whole body.
const discardBytes = 32 << 20

func (s *Stream) endAnswer() {
	if s.answerEnded = true; s.requestEnded {
		s.close()
		return
	}
	s.room, s.readBy = discardBytes, s.conn.after(Tick)
	s.failBody(ErrGone)
	s.returnWindow()
}

// close takes the stream out of its connection. Its work may go on.
func (s *Stream) close() {
	c := s.conn
	s.closed.Store(true)
	delete(c.streams, s.id)
	s.unqueue()
	s.head, s.unsent = nil, ""
	s.failBody(ErrGone)
	s.notify()
	if s.uncharged {
		c.uncharged--
	}
	if s.workEnded {
		s.release()
	} else if s.onGone != nil {
		c.due = append(c.due, s.onGone)
	}
	if c.retired && len(c.streams) == 0 {
		c.end()
	}
}

func (s *Stream) endWork() {
	if s.workEnded {
		return
	}
	s.workEnded, s.onGone, s.receiver = true, nil, nil
	if s.failBody(ErrGone); s.closed.Load() {
		s.release()
	}
}

func (s *Stream) release() {
	if s.conn.active--; s.memory != nil {
		s.memory.Release()
	}
}

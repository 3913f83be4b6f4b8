package h2

import (
	"bytes"
	"container/list"
	"iter"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

// Whoever has an answer puts its frames into the connection's buffer, and the writer sends that. An answer for which the
// buffer or the client's windows have no room stays with its stream, whose Memory covers it.
const (
	// Answers that have waited, and large ones, fill the buffer up to bulkRoom.
	bulkRoom = 48 << 10
	// From readerRoom on, no frame is read.
	readerRoom = 96 << 10
	// Answers of up to smallAnswer bytes may pass the others, and fill the buffer up to smallRoom. That is more than
	// readerRoom, so a refusal by the reader never waits for the buffer.
	smallRoom   = 128 << 10
	smallAnswer = 1 << 10
)

// output is what a connection has to send. The connection's lock guards it.
type output struct {
	out     buffer
	filled  sync.Cond // the writer has work
	emptied sync.Cond // it has taken out
	writing bool      // it has a goroutine

	// Only the writer uses these.
	batch     buffer
	nextWrite time.Time

	window        int64     // the client's, for the connection
	streamsWindow int64     // what its settings give each stream
	waiting       list.List // the streams that can send once out and window have room

	encoder *hpack.Encoder   // see tableEncoder
	encoded buffer           // the block of headers that is being made
	known   map[*Head][]byte // blocks that are valid until the encoder's table or the date changes
	shrunk  bool             // the client has made that table smaller, which only the encoder can confirm
}

// tableEncoder returns the encoder, which a connection has only once an answer has needed it.
func (c *Conn) tableEncoder() *hpack.Encoder {
	if c.encoder == nil {
		c.encoder, c.known = hpack.NewEncoder(&c.encoded), map[*Head][]byte{}
	}
	return c.encoder
}

// Head is the status and the headers that many answers share. One that is used again costs least.
type Head struct {
	status   int
	header   http.Header
	plain    []byte   // those two, encoded without a table
	lengths  [][]byte // each encodes a header up to its value
	trailers *Head    // which have no status
}

// NewHead returns a Head, to which each answer adds its body's length under the given names.
func NewHead(status int, header http.Header, lengths ...string) *Head {
	h := &Head{status: status, header: header}
	for name, value := range fieldsOf(status, header) {
		h.plain = appendPlain(h.plain, name, value)
	}
	for _, name := range lengths {
		// Lengths are kept out of the table of headers, from which they would push those that do repeat.
		field := neverIndexed(strings.ToLower(name), "")
		h.lengths = append(h.lengths, field[:len(field)-1])
	}
	return h
}

// appendPlain appends a field in a form that neither uses nor changes a connection's table.
func appendPlain(b []byte, name, value string) []byte {
	field := neverIndexed(name, value)
	field[0] &^= 0x10 // "without indexing", which leaves a proxy free to index it (RFC 7541, 6.2.2)
	return append(b, field...)
}

func neverIndexed(name, value string) (field buffer) {
	_ = hpack.NewEncoder(&field).WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true})
	return field
}

// fieldsOf yields the fields of an answer, or with no status those of its trailers. It leaves out what HTTP/2 cannot carry,
// as net/http does.
func fieldsOf(status int, header http.Header) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		if status != 0 && !yield(":status", strconv.Itoa(status)) {
			return
		}
		for name, values := range header {
			name = strings.ToLower(name)
			for _, value := range values {
				if httpguts.ValidHeaderFieldName(name) && !isForHTTP1(name) && httpguts.ValidHeaderFieldValue(value) && !yield(name, value) {
					return
				}
			}
		}
	}
}

// WithTrailers has h's answers end with these fields, and returns h. Those answers must have a body.
func (h *Head) WithTrailers(trailers http.Header) *Head {
	h.trailers = NewHead(0, trailers)
	return h
}

// Answer ends a request. It may be called on any goroutine and under any lock, and never waits for the client.
func (s *Stream) Answer(head *Head, body string) {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	first := !s.workEnded
	if s.endWork(); first && !s.closed.Load() {
		s.head, s.writeBy = head, c.after(c.config.WriteTimeout)
		s.send(body, true)
	}
}

// send begins to send a part of the answer's body, after the part before it has gone.
func (s *Stream) send(part string, last bool) {
	c := s.conn
	s.unsent, s.last = part, last
	if len(part) <= smallAnswer && len(c.out) < smallRoom || len(c.out) < bulkRoom {
		s.sendFrame()
	}
	if s.queue(); s.queued != nil {
		c.sendQueued()
	}
}

func (s *Stream) window() int64 { return s.conn.streamsWindow + s.credit }

// queue has the stream wait for its turn, if it has something to send and its own window allows that.
func (s *Stream) queue() {
	if s.queued == nil && (s.head != nil || s.unsent != "" && s.window() > 0) {
		s.queued = s.conn.waiting.PushBack(s)
		if s.unsent == "" || s.headOnly { // it needs no window, so it must not stand behind those that do
			s.conn.waiting.MoveToFront(s.queued)
		}
	}
}

func (s *Stream) unqueue() {
	if s.queued != nil {
		s.conn.waiting.Remove(s.queued)
		s.queued = nil
	}
}

// sendQueued gives the waiting streams a frame each in turn, while there is room.
func (c *Conn) sendQueued() {
	for c.waiting.Len() > 0 && len(c.out) < bulkRoom {
		s := c.waiting.Front().Value.(*Stream)
		if c.window <= 0 && s.unsent != "" && !s.headOnly {
			return
		}
		s.unqueue()
		s.sendFrame()
		s.queue()
	}
}

// sendFrame sends the head if that is due, and as much of the body as one frame and the windows allow.
func (s *Stream) sendFrame() {
	c := s.conn
	if s.head != nil {
		c.encodeHead(s.head, len(s.unsent))
		if s.head, s.trailers = nil, s.head.trailers; s.headOnly || s.unsent == "" {
			s.unsent = ""
			s.sendHeaders(true)
			return
		}
		s.sendHeaders(false)
	}
	n := max(min(int64(len(s.unsent)), frameBytes, c.window, s.window()), 0)
	if n == 0 && s.unsent != "" {
		return
	}
	end := s.last && int(n) == len(s.unsent)
	c.out.begin(http2.FrameData, flagIf(end && s.trailers == nil, http2.FlagDataEndStream), s.id, int(n))
	c.out = append(c.out, s.unsent[:n]...)
	c.window, s.credit, s.unsent = c.window-n, s.credit-n, s.unsent[n:]
	if n >= bytesPerChatter || s.unsent == "" { // a client that opens its window by single bytes earns nothing
		c.noteUsefulFrame(int(n))
	}
	if s.unsent == "" {
		s.notify()
	}
	if end && s.trailers != nil {
		c.encodeHead(s.trailers, 0)
		s.sendHeaders(true)
	} else if end {
		s.endAnswer()
	}
}

func (c *Conn) encodeHead(h *Head, length int) {
	if c.encoded == nil {
		c.encoded = socket.Borrow()
	}
	if c.isQuiet() && !c.shrunk { // a table that is out of the processor's cache costs more than a hundred bytes do
		if c.encoded = append(c.encoded, h.plain...); h.status != 0 {
			c.encoded = append(c.encoded, c.date.plain...)
		}
	} else if block, ok := c.known[h]; ok {
		c.encoded = append(c.encoded, block...)
	} else if c.encodeAnswer(h.status, h.header) && len(c.known) < usualFields {
		c.known[h] = bytes.Clone(c.encoded)
	}
	var room [20]byte
	digits := strconv.AppendInt(room[:0], int64(length), 10)
	for _, name := range h.lengths {
		c.encoded = append(append(append(c.encoded, name...), byte(len(digits))), digits...)
	}
}

// encodeAnswer reports whether it found all fields in the table, so that the same bytes can be sent again.
func (c *Conn) encodeAnswer(status int, header http.Header) (repeatable bool) {
	repeatable = true
	for name, value := range fieldsOf(status, header) {
		repeatable = c.encodeField(name, value) && repeatable
	}
	return (status == 0 || c.encodeField("date", c.date.text)) && repeatable
}

// encodeField reports whether the field took one byte. Only a reference to the table does, and it changes nothing there.
func (c *Conn) encodeField(name, value string) (repeatable bool) {
	before := len(c.encoded)
	_ = c.tableEncoder().WriteField(hpack.HeaderField{Name: name, Value: value})
	if repeatable = len(c.encoded) == before+1; !repeatable {
		clear(c.known)
	}
	return repeatable
}

// sendHeaders sends the fields that have just been encoded.
func (s *Stream) sendHeaders(end bool) {
	if s.writeHeaders(end); end {
		s.endAnswer()
	}
}

func (s *Stream) writeHeaders(end bool) {
	c := s.conn
	kind, flags := http2.FrameHeaders, flagIf(end, http2.FlagHeadersEndStream)
	for rest, last := c.encoded, false; !last; kind, flags = http2.FrameContinuation, 0 {
		n := min(len(rest), frameBytes)
		last = n == len(rest)
		c.out.begin(kind, flags|flagIf(last, http2.FlagHeadersEndHeaders), s.id, n)
		c.out, rest = append(c.out, rest[:n]...), rest[n:]
	}
	if c.encoded = c.encoded[:0]; c.isQuiet() {
		c.encoded.release()
	}
}

func (c *Conn) hasWork() bool {
	return c.ending || len(c.out) >= bulkRoom || len(c.out) > 0 && !c.reading
}

func (c *Conn) wakeWriter() {
	switch {
	case !c.hasWork():
	case c.writing:
		c.filled.Signal()
	case c.active == 0 && !c.ending && c.isQuiet() && c.socket.Takes(len(c.out)): // no other answer could share the packet
		if _, err := c.socket.To.Write(c.out); err != nil {
			go c.abort()
		}
		c.out.release()
	default:
		c.writing = true
		go c.write()
	}
}

// fullWrite is a write large enough that the next need not keep a gap.
const fullWrite = 4 << 10

// write sends the buffer whenever it holds something, until the connection ends, or is quiet and has sent all.
func (c *Conn) write() {
	GrowStack(0)
	for last := false; !last; {
		c.mu.Lock()
		for !c.hasWork() {
			if c.writing = !c.isQuiet(); !c.writing {
				if c.batch.release(); len(c.out) == 0 {
					c.out.release()
				}
				c.mu.Unlock()
				return
			}
			c.filled.Wait()
		}
		if len(c.out) < fullWrite {
			more := c.active > 0 || !c.isQuiet() // whoever brought the first answer is likely to have them
			c.mu.Unlock()
			if time.Sleep(time.Until(c.nextWrite)); more {
				runtime.Gosched()
			}
			c.mu.Lock()
		}
		c.batch, c.out, last = c.out, c.batch[:0], c.ending
		c.sendQueued()
		c.emptied.Broadcast()
		c.unlock()

		now := time.Now()
		if gap := c.config.Gap(); len(c.batch) < fullWrite { // after a quiet spell, two may go at once
			c.nextWrite = now.Add(max(c.nextWrite.Sub(now), -gap) + gap)
		}
		if err := c.socket.Send(c.batch); err != nil {
			c.abort()
			return
		}
	}
	c.linger()
	if half, ok := c.socket.To.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // the reader ends either way
	}
}

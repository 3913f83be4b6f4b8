package peer

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

// A frame is, in little-endian order:
//
//	4  CRC-32C of all that follows
//	4  length of the body
//	25 stamps: Sent, Echo, Held, and a byte for Probe (1), Receiving (2) and Greets (4)
//	   body: messages, each behind its length as a varint
const (
	headerSize = 33
	// maxFrame bounds a frame, and maxQueue a message, and all that a link may queue.
	maxFrame = 8 << 20
	maxQueue = maxFrame - maxGreeting
	// maxKept bounds the buffers that a link holds on to between frames. A page or a piece of a copy fits.
	maxKept = 288 << 10

	probeFlag, receivingFlag, greetsFlag = 1, 2, 4
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	little     = binary.LittleEndian

	errBadFrame = &refusal{"damaged_frame", "a frame was damaged on its way; if this recurs, check the network hardware and any proxy between the nodes"}
)

// frame is a frame being built.
type frame struct {
	bytes    []byte // empty, or room for the header and then the body
	messages int
}

// add appends a message, unless the frame would outgrow limit.
func (f *frame) add(message []byte, limit int) bool {
	f.start()
	if len(f.bytes)+binary.MaxVarintLen32+len(message) > limit {
		return false
	}
	f.bytes = append(binary.AppendUvarint(f.bytes, uint64(len(message))), message...)
	f.messages++
	return true
}

func (f *frame) addPack(p *Pack, limit int) bool {
	if f.start(); len(f.bytes)+len(p.bytes) > limit {
		return false
	}
	f.bytes, f.messages = append(f.bytes, p.bytes...), f.messages+p.messages
	return true
}

// Pack is small messages for one node, laid out as in a frame. A goroutine fills it without a lock.
type Pack struct {
	bytes    []byte
	messages int
}

// Add appends a copy of a message.
func (p *Pack) Add(message []byte) {
	p.bytes = append(binary.AppendUvarint(p.bytes, uint64(len(message))), message...)
	p.messages++
}

// Size returns the number of bytes.
func (p *Pack) Size() int { return len(p.bytes) }

// Clear removes the messages, and keeps their memory.
func (p *Pack) Clear() { p.bytes, p.messages = p.bytes[:0], 0 }

func (f *frame) start() {
	if len(f.bytes) == 0 {
		f.bytes = append(f.bytes, make([]byte, headerSize)...)
	}
}

// seal fills in the header and returns the whole frame.
func (f *frame) seal(s stamps) []byte {
	f.start()
	little.PutUint32(f.bytes[4:], uint32(len(f.bytes)-headerSize))
	little.PutUint64(f.bytes[8:], uint64(s.Sent))
	little.PutUint64(f.bytes[16:], uint64(s.Echo))
	little.PutUint64(f.bytes[24:], uint64(s.Held))
	if f.bytes[32] = 0; s.Probe {
		f.bytes[32] = probeFlag
	}
	if s.Receiving {
		f.bytes[32] |= receivingFlag
	}
	if s.Greets {
		f.bytes[32] |= greetsFlag
	}
	little.PutUint32(f.bytes, crc32.Checksum(f.bytes[4:], castagnoli))
	return f.bytes
}

// emptied returns an empty frame that uses f's buffer, if that is worth keeping.
func (f *frame) emptied() frame {
	if cap(f.bytes) > maxKept {
		return frame{}
	}
	return frame{bytes: f.bytes[:0]}
}

// received is a decoded frame.
type received struct {
	stamps   stamps
	messages [][]byte
	greeting string // the last that has come
}

// frameReader decodes a stream of frames.
type frameReader struct {
	in    *bufio.Reader
	bytes []byte
	last  received
	check lengthCheck

	partial atomic.Bool  // a frame has begun to arrive, and has not ended
	total   atomic.Int64 // bytes so far, counted as the parts of a frame arrive
	beats   atomic.Int64 // that have found more of the present frame; the link counts them
}

func newFrameReader(in io.Reader) *frameReader {
	return &frameReader{in: bufio.NewReaderSize(in, 16<<10)}
}

// next returns a frame that is valid until the next call.
func (r *frameReader) next() (*received, error) {
	if cap(r.bytes) > maxKept {
		r.bytes, r.last.messages = nil, nil
	}
	header, err := r.in.Peek(headerSize)
	if err != nil {
		return nil, err
	}
	length := little.Uint32(header[4:])
	if length > maxFrame-headerSize {
		return nil, errBadFrame
	}
	size := headerSize + int(length)
	r.bytes = slices.Grow(r.bytes[:0], size)[:size]
	r.check = newLengthCheck()
	r.beats.Store(0)
	r.partial.Store(true)
	defer r.partial.Store(false)
	for rest := r.bytes; len(rest) > 0; {
		n, err := io.ReadAtLeast(r.in, rest, 1)
		if err != nil {
			return nil, err
		}
		r.total.Add(int64(n))
		if rest = rest[n:]; len(rest) > 0 && r.check.fails(r.bytes[:size-len(rest)]) {
			return nil, errBadFrame
		}
	}
	r.last.messages = r.last.messages[:0]
	return &r.last, r.last.decode(r.bytes)
}

// more adds a further frame to the one that next returned, if all of it has been read already, and reports whether it
// did. The stamps are then that frame's. A damaged frame is left for next to refuse, and one with a greeting begins a batch.
func (r *frameReader) more() bool {
	b, _ := r.in.Peek(r.in.Buffered())
	if len(b) < headerSize || little.Uint32(b[4:]) > uint32(len(b)-headerSize) || b[32]&greetsFlag != 0 {
		return false
	}
	size, sound := headerSize+int(little.Uint32(b[4:])), r.last
	if r.last.decode(b[:size]) != nil {
		r.last = sound
		return false
	}
	_, _ = r.in.Discard(size) // which cannot fail, and leaves the bytes where they are until next
	r.total.Add(int64(size))
	return true
}

// decode takes the stamps of a frame, and appends its messages.
func (f *received) decode(b []byte) error {
	if little.Uint32(b) != crc32.Checksum(b[4:], castagnoli) {
		return errBadFrame
	}
	f.stamps = stamps{
		Sent: instant(little.Uint64(b[8:])), Echo: instant(little.Uint64(b[16:])),
		Held:  time.Duration(little.Uint64(b[24:])),
		Probe: b[32]&probeFlag != 0, Receiving: b[32]&receivingFlag != 0, Greets: b[32]&greetsFlag != 0,
	}
	for b = b[headerSize:]; len(b) > 0; {
		length, n := binary.Uvarint(b)
		if n <= 0 || length > uint64(len(b)-n) {
			return errBadFrame
		}
		end := n + int(length)
		f.messages, b = append(f.messages, b[n:end:end]), b[end:]
	}
	if last := len(f.messages) - 1; f.stamps.Greets && last >= 0 {
		f.messages, f.greeting = f.messages[:last], string(f.messages[last])
	}
	return nil
}

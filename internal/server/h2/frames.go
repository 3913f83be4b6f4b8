package h2

import (
	"encoding/binary"

	"golang.org/x/net/http2"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

// buffer is frames that are yet to be written. An http2.Framer would keep a buffer of its own for each connection, and copy
// every frame twice.
type buffer []byte

func (b *buffer) Write(p []byte) (int, error) {
	*b = append(*b, p...)
	return len(p), nil
}

// begin appends the header of a frame with so many bytes.
func (b *buffer) begin(kind http2.FrameType, flags http2.Flags, stream uint32, bytes int) {
	if *b == nil {
		*b = socket.Borrow()
	}
	*b = binary.BigEndian.AppendUint32(append(*b, byte(bytes>>16), byte(bytes>>8), byte(bytes), byte(kind), byte(flags)), stream)
}

// control appends a frame that consists of numbers.
func (b *buffer) control(kind http2.FrameType, flags http2.Flags, stream uint32, numbers ...uint32) {
	b.begin(kind, flags, stream, 4*len(numbers))
	for _, n := range numbers {
		*b = binary.BigEndian.AppendUint32(*b, n)
	}
}

func (b *buffer) settings(settings ...http2.Setting) {
	b.begin(http2.FrameSettings, 0, 0, 6*len(settings))
	for _, s := range settings {
		*b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(*b, uint16(s.ID)), s.Val)
	}
}

func (b *buffer) ping(flags http2.Flags, data [8]byte) {
	b.begin(http2.FramePing, flags, 0, len(data))
	*b = append(*b, data[:]...)
}

// release gives the memory to other connections.
func (b *buffer) release() {
	socket.Return(*b)
	*b = nil
}

func flagIf(set bool, flag http2.Flags) http2.Flags {
	if set {
		return flag
	}
	return 0
}

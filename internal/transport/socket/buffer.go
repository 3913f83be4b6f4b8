package socket

import "sync"

// BufferBytes is the size of the buffers that connections share. A connection that rests holds none, and
// one that wakes gets the one that was used last, which is in the processor's cache.
const BufferBytes = 4 << 10

var buffers = sync.Pool{New: func() any { return new([BufferBytes]byte) }}

// Borrow returns an empty buffer.
func Borrow() []byte { return buffers.Get().(*[BufferBytes]byte)[:0] }

// Return takes back a buffer from Borrow, unless it has grown. Nothing may use it afterwards.
func Return(b []byte) {
	if cap(b) == BufferBytes {
		buffers.Put((*[BufferBytes]byte)(b[:BufferBytes]))
	}
}

// Package wire holds the primitives of Verdict's binary formats: varints,
// fixed words and length-prefixed strings, and tagged fields (fields.go).
package wire

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed reports bytes that no encoder of this version wrote.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends v as a varint.
func AppendUint(b []byte, v uint64) []byte { return binary.AppendUvarint(b, v) }

// AppendWord appends v as eight bytes, which is shorter for random numbers.
func AppendWord(b []byte, v uint64) []byte { return binary.LittleEndian.AppendUint64(b, v) }

// AppendString appends s behind its length.
func AppendString(b []byte, s string) []byte { return append(AppendUint(b, uint64(len(s))), s...) }

// AppendBool appends v as one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// Reader decodes what the Append functions wrote. After its first failure
// every method returns zero, so a decoder checks once, with Finish.
type Reader struct {
	input  []byte
	at     int    // of the next byte. To move an offset is cheaper than to move a slice, which the collector must be told of
	text   string // a copy of the whole input, or empty
	failed bool
}

// NewReader reads from b. Only what Bytes returns refers to b.
func NewReader(b []byte) Reader { return Reader{input: b} }

// NewSharingReader reads from b, of which text is a copy. The strings that it returns are parts of text, and so cost
// no allocation. Each of them keeps all of text's memory alive.
func NewSharingReader(b []byte, text string) Reader { return Reader{input: b, text: text} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.at, r.failed = len(r.input), true }

// Len returns the number of bytes left.
func (r *Reader) Len() int { return len(r.input) - r.at }

// Finish reports whether the input was well formed and read to its end.
func (r *Reader) Finish() error {
	if r.failed || r.Len() > 0 {
		return ErrMalformed
	}
	return nil
}

// Uint reads a varint.
func (r *Reader) Uint() uint64 { return r.UpTo(math.MaxUint64) }

// UpTo reads a varint that may not exceed limit.
func (r *Reader) UpTo(limit uint64) uint64 {
	var v uint64
	n := 1
	if r.at < len(r.input) && r.input[r.at] < 0x80 {
		v = uint64(r.input[r.at])
	} else {
		v, n = binary.Uvarint(r.input[r.at:])
	}
	if n <= 0 || v > limit {
		r.Fail()
		return 0
	}
	r.at += n
	return v
}

// Uint32 reads a varint that fits 32 bits.
func (r *Reader) Uint32() uint32 { return uint32(r.UpTo(math.MaxUint32)) }

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.UpTo(1) == 1 }

// Count reads the length of a list. Each element takes at least a byte, so a
// hostile length cannot make the caller allocate more than the input's worth.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(r.Len()) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Word reads what AppendWord wrote.
func (r *Reader) Word() uint64 {
	if r.Len() < 8 {
		r.Fail()
		return 0
	}
	r.at += 8
	return binary.LittleEndian.Uint64(r.input[r.at-8:])
}

// Text reads what AppendString wrote.
func (r *Reader) Text() string {
	b := r.Bytes()
	if r.text == "" || len(b) == 0 {
		return string(b)
	}
	return r.text[r.at-len(b) : r.at]
}

// Bytes is Text without a copy: it returns a part of the input.
func (r *Reader) Bytes() []byte {
	var n int
	if r.at < len(r.input) && int(r.input[r.at]) < min(0x80, r.Len()) { // the usual case of Count, without its calls
		n, r.at = int(r.input[r.at]), r.at+1
	} else {
		n = r.Count()
	}
	r.at += n
	return r.input[r.at-n : r.at : r.at]
}

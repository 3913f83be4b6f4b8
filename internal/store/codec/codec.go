// Package codec has what the parts of the store know about the bytes of an encoded paxos.Record.
package codec

import (
	"encoding/binary"
	"unsafe"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// DecidedByte begins an encoded decision.
const DecidedByte = 1

// Traits are what the store needs to know of a record without decoding it.
type Traits uint8

// The traits that a frame stores. Package recent uses the higher bits in memory.
const (
	Decided Traits = 1 << iota
	Conflicted
	LoggedTraits = Decided | Conflicted
)

// TraitsOf returns a record's traits.
func TraitsOf(r *paxos.Record) Traits {
	switch {
	case !r.Decided:
		return 0
	case r.Dispute != "" && r.Conflicted():
		return Decided | Conflicted
	}
	return Decided
}

// AppendBytes appends what wire.Reader.Bytes reads.
func AppendBytes(to, b []byte) []byte { return append(wire.AppendUint(to, uint64(len(b))), b...) }

// DecodeRecord returns a record that shares no memory with b.
func DecodeRecord(b []byte) (paxos.Record, error) {
	r := wire.NewReader(b)
	record := paxos.ReadRecord(&r)
	return record, r.Finish()
}

// TextOf returns bytes that will never change as a string.
func TextOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// BytesOf lends a string's bytes to a function that only reads them.
func BytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// WordAt returns eight bytes of a name, which is taken to go on in zeros. Of two names that agree before those
// bytes, that with the lesser word sorts first.
func WordAt(name string, at int) uint64 {
	if at+8 <= len(name) {
		return binary.BigEndian.Uint64(BytesOf(name)[at:])
	}
	var part [8]byte
	copy(part[:], name[min(at, len(name)):])
	return binary.BigEndian.Uint64(part[:])
}

// WordBytes is the size of what wire.AppendWord appends.
const WordBytes = 8

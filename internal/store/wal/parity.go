package wal

import (
	"bytes"
	"crypto/subtle"
	"math/rand/v2"
)

// A commit that only refers to the bytes of earlier ones is followed by a parity entry. That has no number, and its
// batch is the XOR of all that the file holds before it, cut into pieces of parityBytes. So a salvage can mend any one
// damaged stretch of up to half that length, at a small part of the cost of writing those bytes twice.

const parityBytes = 32 << 10

type parity [parityBytes]byte

// reset fills it with bytes that no client can foresee. It could otherwise hold a whole entry, which would be read if the
// parity entry around it were torn.
func (p *parity) reset(lineage uint64) {
	random := rand.NewPCG(lineage, 0)
	for at := 0; at < parityBytes; at += wordBytes {
		walOrder.PutUint64(p[at:], random.Uint64())
	}
}

// add takes in the bytes at an offset of the file.
func (p *parity) add(b []byte, at int64) {
	for part := p[at%parityBytes:]; len(b) > 0; part = p[:] {
		b = b[subtle.XORBytes(part, part, b):]
	}
}

// flip XORs it onto the bytes at an offset of the file, which are no more than parityBytes.
func (p *parity) flip(b []byte, at int) {
	rest := b[subtle.XORBytes(b, b, p[at%parityBytes:]):]
	subtle.XORBytes(rest, rest, p[:])
}

// Mend undoes what damage it can in the contents of a log. It changes no byte unless that makes all of a damaged part whole.
func Mend(log []byte, lineage uint64) {
	from, to, end := 0, 0, 0 // the damage since the last parity entry, and the end of the last whole entry
	for at, entry := range entriesIn(log, lineage) {
		if at > end {
			if from == to {
				from = end
			}
			to = at
		}
		end = at + markerBytes + len(entry.Batch)
		if entry.Number == 0 && len(entry.Batch) == parityBytes && from < to {
			var damage parity
			damage.reset(lineage)
			damage.add(entry.Batch, 0)
			damage.add(log[:at], 0)
			damage.undo(log[from:to], from, lineage)
			from = to
		}
	}
}

// undo tries each place of a damaged part of a file, since the parity shows which bits have changed, but not in which piece.
func (p *parity) undo(part []byte, offset int, lineage uint64) {
	for at := 0; at < len(part); at += parityBytes / 2 {
		place := part[at:min(at+parityBytes, len(part))]
		if p.flip(place, offset+at); holdsEntries(bytes.NewReader(part), 0, int64(len(part)), lineage) {
			return
		}
		p.flip(place, offset+at)
	}
}

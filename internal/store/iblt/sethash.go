package iblt

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// SetHash is a hash of a set that, unlike a Digest or a Sketch, nobody knows how to make two sets share. It is LtHash
// with the published parameters (Lewi, Kim, Maykov and Weis, 2019): each member is stretched to 1,024 numbers of 16
// bits, and those are summed place by place. The zero SetHash is that of the empty set.
type SetHash [256]uint64 // four numbers in each word

// tops has the top bit of each number in a word. Leaving those out keeps a carry from reaching the next number.
const tops = 0x8000_8000_8000_8000

// stretched is the numbers that stand for one member.
type stretched [8 * len(SetHash{})]byte

var (
	// stretcher only has to give numbers that look random, so its key is no secret.
	stretcher, _ = aes.NewCipher([]byte("verdict set hash"))
	zeroes       stretched
	scratch      = sync.Pool{New: func() any { return new(stretched) }}
)

// stretch returns the stream of AES in counter mode from h on. The caller puts it back into scratch.
func stretch(h Digest) *stretched {
	numbers := scratch.Get().(*stretched)
	cipher.NewCTR(stretcher, h.Append(numbers[:0])).XORKeyStream(numbers[:], zeroes[:])
	return numbers
}

func sumOf(a, b uint64) uint64        { return (a&^tops + b&^tops) ^ (a^b)&tops }
func differenceOf(a, b uint64) uint64 { return ((a | tops) - b&^tops) ^ (a^^b)&tops }

// Add puts a hash into the set.
func (s *SetHash) Add(h Digest) {
	if s.addInRegisters(h, 1) {
		return
	}
	numbers := stretch(h)
	for i := range s {
		s[i] = sumOf(s[i], binary.LittleEndian.Uint64(numbers[8*i:8*i+8]))
	}
	scratch.Put(numbers)
}

// Remove takes a hash out of the set.
func (s *SetHash) Remove(h Digest) {
	if s.addInRegisters(h, 1<<16-1) {
		return
	}
	numbers := stretch(h)
	for i := range s {
		s[i] = differenceOf(s[i], binary.LittleEndian.Uint64(numbers[8*i:8*i+8]))
	}
	scratch.Put(numbers)
}

// Plus puts all the members of another set into this one.
func (s *SetHash) Plus(other *SetHash) {
	for i := range s {
		s[i] = sumOf(s[i], other[i])
	}
}

// Minus takes all the members of a subset out.
func (s *SetHash) Minus(other *SetHash) {
	for i := range s {
		s[i] = differenceOf(s[i], other[i])
	}
}

// CheckBytes is the length of what Check returns.
const CheckBytes = sha256.Size

// Check returns a short form of the hash, for another replica to confirm a Difference with.
func (s *SetHash) Check() string {
	sum := sha256.Sum256(s.Append(make([]byte, 0, 8*len(s))))
	return string(sum[:])
}

// Confirms reports whether d is really how this set differs from the one that gave check.
func (s *SetHash) Confirms(d Difference, check string) bool {
	theirs := *s
	for h := range d.Ours {
		theirs.Remove(h)
	}
	for _, h := range d.Theirs {
		theirs.Add(h)
	}
	return theirs.Check() == check
}

// Append appends the hash's encoding to b.
func (s *SetHash) Append(b []byte) []byte {
	for _, word := range s {
		b = wire.AppendWord(b, word)
	}
	return b
}

// ReadSetHash decodes what SetHash.Append wrote.
func ReadSetHash(r *wire.Reader) (s SetHash) {
	for i := range s {
		s[i] = r.Word()
	}
	return s
}

package peer

import (
	"encoding/binary"
	"hash/crc32"
)

// lengthCheck notices that a frame's length was damaged into a greater one. The reader would otherwise take the later
// frames for its body, and the link would pass for slow while it is deaf. The true end is at the end of a message, and
// the checksum is right for that length. So each end of a message is tried as it arrives. No clock is involved, and
// a sound frame is refused no more often, for each message, than a damaged one passes its checksum.
//
// The checksum covers the length first, and to sum the frame anew for each length would take quadratic time. But a CRC
// is linear in its starting value: Update(s, b) = Update(0, b) + s * (Update(1, b) - Update(0, b)), as polynomials.
type lengthCheck struct {
	summed, next      int    // where the sums end, and the next end to try
	fromZero, fromOne uint32 // the sums of what follows the length
	length            [4]byte
}

// polynomialOne is 1 in the bit order of package crc32.
const polynomialOne = 1 << 31

func newLengthCheck() lengthCheck {
	return lengthCheck{summed: 8, next: headerSize, fromOne: polynomialOne}
}

// fails is given all that has arrived so far of a frame that claims to be longer.
func (c *lengthCheck) fails(part []byte) bool {
	for c.next <= len(part) {
		c.fromZero = crc32.Update(c.fromZero, castagnoli, part[c.summed:c.next])
		c.fromOne = crc32.Update(c.fromOne, castagnoli, part[c.summed:c.next])
		c.summed = c.next
		little.PutUint32(c.length[:], uint32(c.next-headerSize))
		if c.fromZero^multiply(crc32.Checksum(c.length[:], castagnoli), c.fromOne^c.fromZero) == little.Uint32(part) {
			return true
		}
		size, n := binary.Uvarint(part[c.next:])
		if n <= 0 || size > maxFrame {
			return n != 0 // at 0 the size has yet to arrive
		}
		c.next += n + int(size)
	}
	return false
}

// multiply returns the product of two polynomials, modulo that of CRC-32C.
func multiply(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b * (a >> 31)
		b = b>>1 ^ crc32.Castagnoli*(b&1)
	}
	return product
}

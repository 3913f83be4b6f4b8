// Package iblt finds which records one set has and another lacks, from a sketch of each that takes a few kilobytes
// however large the set is.
//
// A sketch is an invertible Bloom lookup table (Goodrich and Mitzenmacher, 2011).
// Each record's hash is added to one cell in each of four rows. When one sketch is
// taken from another, all that the sets share cancels. A cell that is left with a
// single hash shows it, and taking that hash out of its other cells bares more.
//
// Sketches and digests are short sums, and whoever chooses the records can make them cancel. So what they show is
// confirmed with a SetHash before it is believed.
//
// Replicas exchange sketches, so all of this is part of the peer protocol.
package iblt

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/verdict-project/verdict/internal/core/wire"
)

const rows = 4

// Width is the number of cells in a row: a power of two, so that a wide sketch
// folds into the very sketch that a narrower one would have been.
type Width int

// The least and the greatest width.
const (
	Narrow Width = 8
	Full   Width = 128
)

// Capacity is about the greatest difference that can be read at this width.
func (w Width) Capacity() int { return 3 * int(w) }

// WidthFor returns a width that reads a difference of this size with room to spare.
func WidthFor(differences int) Width {
	w := Narrow
	for w < Full && w.Capacity() < 2*differences {
		w *= 2
	}
	return w
}

// ReadWidth decodes a width that was written as a varint.
func ReadWidth(r *wire.Reader) Width {
	w := Width(r.UpTo(uint64(Full)))
	if w < Narrow || w&(w-1) != 0 {
		r.Fail()
		return Narrow
	}
	return w
}

// cell is the sum of some hashes, and of their tags.
type cell struct {
	sum Digest
	tag uint64
}

// cellOf returns the cell that holds only h. The tag's low 16 bits count. The
// rest is not linear in h, so a sum of hashes does not have the sum of their tags.
func cellOf(h Digest) cell {
	high, low := bits.Mul64(h[0]^0x9e3779b97f4a7c15, h[1]^0xc2b2ae3d27d4eb4f)
	return cell{h, (high^low)<<16 | 1}
}

func (c cell) plus(other cell) cell { return cell{c.sum.Plus(other.sum), c.tag + other.tag} }
func (c cell) negated() cell        { return cell{Digest{}.Minus(c.sum), -c.tag} }

// Sketch describes a set of hashes.
type Sketch []cell

// New returns the sketch of the empty set.
func New(w Width) Sketch { return make(Sketch, rows*w) }

// Width returns the sketch's width.
func (s Sketch) Width() Width { return Width(len(s) / rows) }

// Add puts a hash into the set.
func (s Sketch) Add(h Digest) { s.spread(h, cellOf(h)) }

// Remove takes a hash out of the set.
func (s Sketch) Remove(h Digest) { s.spread(h, cellOf(h).negated()) }

// Plus puts in all the members of another set, whose sketch has the same width.
func (s Sketch) Plus(other Sketch) {
	for i, c := range other {
		s[i] = s[i].plus(c)
	}
}

// Minus takes out all the members of another set, whose sketch has the same width.
func (s Sketch) Minus(other Sketch) {
	for i, c := range other {
		s[i] = s[i].plus(c.negated())
	}
}

// spread is on the path of every decision. It adds word by word, because the compiler keeps no array in registers.
func (s Sketch) spread(h Digest, c cell) {
	low, high, tag := c.sum[0], c.sum[1], c.tag
	for row := range rows {
		at, carry := &s[s.place(h[0], row)], uint64(0)
		at.sum[0], carry = bits.Add64(at.sum[0], low, 0)
		at.sum[1] += high + carry
		at.tag += tag
	}
}

func (s Sketch) place(lowWord uint64, row int) int {
	width := len(s) / rows
	return row*width + int(lowWord>>(16*row))&(width-1)
}

// Fold returns a new sketch of the same set, which is no wider.
func (s Sketch) Fold(w Width) Sketch {
	folded := New(w)
	for row := range rows {
		into := folded[row*int(w):]
		for i, c := range s[row*len(s)/rows:][:len(s)/rows] {
			at := &into[i&int(w-1)]
			*at = at.plus(c)
		}
	}
	return folded
}

// Difference is how two sets differ.
type Difference struct {
	Ours   map[Digest]bool // the hashes that the other set lacks
	Theirs []Digest        // those that only the other set has
}

// Against subtracts a sketch of the same width from s, which it overwrites, and decodes the difference. It returns
// false unless the difference accounts for every cell.
func (s Sketch) Against(theirs Sketch) (Difference, bool) {
	s.Minus(theirs)
	d := Difference{Ours: map[Digest]bool{}}
	// Each hash empties a cell for good, so only rubbish could take more steps.
	for steps, before := 0, -1; steps > before && steps <= len(s); {
		before = steps
		for i, c := range s {
			if h := c.sum; s.holdsOnly(i, c) {
				d.Ours[h] = true
				s.Remove(h)
				steps++
			} else if c = c.negated(); s.holdsOnly(i, c) {
				d.Theirs = append(d.Theirs, c.sum)
				s.Add(c.sum)
				steps++
			}
		}
	}
	if slices.ContainsFunc(s, func(c cell) bool { return c != cell{} }) {
		return Difference{}, false
	}
	return d, true
}

// holdsOnly reports whether c is a single hash, of those that belong in cell i.
func (s Sketch) holdsOnly(i int, c cell) bool {
	return c == cellOf(c.sum) && s.place(c.sum[0], i/int(s.Width())) == i
}

// EncodedBytes is room for the encodings of a digest, a full sketch and a set hash.
const EncodedBytes = 16 + 2 + 24*rows*int(Full) + len(stretched{})

// Append appends the sketch's encoding to b.
func (s Sketch) Append(b []byte) []byte {
	b = wire.AppendUint(slices.Grow(b, 24*len(s)+2), uint64(s.Width()))
	for _, c := range s {
		b = wire.AppendWord(c.sum.Append(b), c.tag)
	}
	return b
}

// Read decodes what Sketch.Append wrote.
func Read(r *wire.Reader) Sketch {
	s := New(ReadWidth(r))
	for i := range s {
		s[i] = cell{ReadDigest(r), r.Word()}
	}
	return s
}

// Digest is the hash of a record, or the sum of the hashes of a set of them. A sum
// is kept up without reading the others, and does not depend on the order of writes.
type Digest [2]uint64

// Hash hashes a slot and its encoded record. It is SHA-256 because clients choose
// the input, and replicas take records with equal hashes for equal.
func Hash(slot string, record []byte) Digest {
	var small [512]byte
	var sum [sha256.Size]byte
	if name := wire.AppendString(small[:0], slot); len(name)+len(record) <= len(small) {
		sum = sha256.Sum256(append(name, record...))
	} else { // a large record is not copied
		h := sha256.New()
		h.Write(name)
		h.Write(record)
		h.Sum(sum[:0])
	}
	return digestOf(sum[:])
}

func digestOf(sum []byte) Digest {
	return Digest{binary.LittleEndian.Uint64(sum), binary.LittleEndian.Uint64(sum[8:])}
}

// Plus returns d + other.
func (d Digest) Plus(other Digest) Digest {
	low, carry := bits.Add64(d[0], other[0], 0)
	return Digest{low, d[1] + other[1] + carry}
}

// Minus returns d - other.
func (d Digest) Minus(other Digest) Digest {
	low, borrow := bits.Sub64(d[0], other[0], 0)
	return Digest{low, d[1] - other[1] - borrow}
}

// Append appends the digest's encoding to b.
func (d Digest) Append(b []byte) []byte { return wire.AppendWord(wire.AppendWord(b, d[0]), d[1]) }

// ReadDigest decodes what Digest.Append wrote.
func ReadDigest(r *wire.Reader) Digest { return Digest{r.Word(), r.Word()} }

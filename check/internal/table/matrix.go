package table

import (
	"slices"
	"sync/atomic"
)

// Matrix holds a set of small numbers in each row, with no pointers.
type Matrix struct {
	width int
	words []uint64
}

// NewMatrix returns empty rows that have room for the numbers below columns.
func NewMatrix(rows, columns int) Matrix {
	width := (columns + 63) / 64
	return Matrix{width, make([]uint64, rows*width)}
}

// FullMatrix returns rows that each hold all the numbers below columns.
func FullMatrix(rows, columns int) Matrix {
	var row Bits
	for i := range uint32(columns) {
		row.Add(i)
	}
	return Matrix{len(row), slices.Repeat(row, rows)}
}

// Row returns row i itself. While others may change it, use only the methods below.
func (m Matrix) Row(i uint32) Bits { return m.words[int(i)*m.width:][:m.width:m.width] }

// Load appends b to buffer. It is safe while others Absorb into b.
func (b Bits) Load(buffer Bits) Bits {
	for i := range b {
		buffer = append(buffer, atomic.LoadUint64(&b[i]))
	}
	return buffer
}

// Absorb adds the members of other, which is no longer than b, and reports
// whether any was new. It is safe for concurrent use.
func (b Bits) Absorb(other Bits) (grew bool) {
	for i := range other {
		if news := atomic.LoadUint64(&other[i]) &^ atomic.LoadUint64(&b[i]); news != 0 {
			atomic.OrUint64(&b[i], news)
			grew = true
		}
	}
	return grew
}

// Keep removes the members that other, which is as long, lacks. It reports
// whether any is left.
func (b Bits) Keep(other Bits) bool {
	var left uint64
	for i := range b {
		b[i] &= other[i]
		left |= b[i]
	}
	return left != 0
}

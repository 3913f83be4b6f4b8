package runs

import (
	"slices"

	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// bloom is a split block Bloom filter (Putze, Sanders and Singler, 2007). A slot's hash chooses one line of the
// processor's cache, and one bit in each of the line's eight words. The slot passes if all eight are set.
//
// It takes more memory than a binary fuse filter, but a tenth of the time to build, and one read of memory in place of four.
// With bloomBytes for each slot it passes one absent slot in 9,000, and once it is halved, one in 240.
type bloom []byte

const (
	lineBytes  = 64
	bloomBytes = 3
	// bloomPadding is zeros that come first in the filter's block. They fill the first line, and no shard begins so.
	bloomPadding = lineBytes - headerBytes
)

type line [lineBytes]byte

func (b bloom) lineOf(hash uint64) *line {
	return (*line)(b[shardOf(hash, len(b)/lineBytes)*lineBytes:])
}

// bitsOf returns six bits for each word of a line. They must not follow from the hash's top bits, which chose the line.
func bitsOf(hash uint64) uint64 { return hash * 0x9e3779b97f4a7c15 >> 16 }

func (l *line) add(hash uint64) {
	b := bitsOf(hash)
	l.set(0, b)
	l.set(8, b>>6)
	l.set(16, b>>12)
	l.set(24, b>>18)
	l.set(32, b>>24)
	l.set(40, b>>30)
	l.set(48, b>>36)
	l.set(56, b>>42)
}

func (l *line) set(at int, bit uint64) { order.PutUint64(l[at:], order.Uint64(l[at:])|1<<(bit&63)) }

// passes is written out, since a branch would make the processor wait for the line.
func (l *line) passes(hash uint64) bool {
	b := bitsOf(hash)
	return order.Uint64(l[0:])>>(b&63)&(order.Uint64(l[8:])>>(b>>6&63))&
		(order.Uint64(l[16:])>>(b>>12&63))&(order.Uint64(l[24:])>>(b>>18&63))&
		(order.Uint64(l[32:])>>(b>>24&63))&(order.Uint64(l[40:])>>(b>>30&63))&
		(order.Uint64(l[48:])>>(b>>36&63))&(order.Uint64(l[56:])>>(b>>42&63))&1 != 0
}

// appendBloom appends the content of a filter block. Its number of lines is even, so that it can be halved.
func appendBloom(to []byte, hashes []uint64, pause func()) []byte {
	const pair, pauseSlots, ahead = 2 * lineBytes, 16 << 10, 16
	size := (bloomBytes*len(hashes)/pair + 1) * pair
	to = append(to, make([]byte, bloomPadding+size)...)
	b := bloom(to[len(to)-size:])
	for some := range slices.Chunk(hashes, pauseSlots) {
		for i, hash := range some {
			prefetch.Start(b.lineOf(some[min(i+ahead, len(some)-1)]), 1)
			b.lineOf(hash).add(hash)
		}
		if len(some) == pauseSlots {
			pause()
		}
	}
	return to
}

// readBloom returns nil unless the content of a filter block is what appendBloom wrote.
func readBloom(content []byte) bloom {
	if len(content) <= bloomPadding || (len(content)-bloomPadding)%(2*lineBytes) != 0 || [bloomPadding]byte(content) != [bloomPadding]byte{} {
		return nil
	}
	return content[bloomPadding:]
}

// halveInto joins each pair of lines. A hash that chose either of them then chooses their union.
func (b bloom) halveInto(half bloom) {
	for at := range half {
		first := at + at/lineBytes*lineBytes
		half[at] = b[first] | b[first+lineBytes]
	}
}

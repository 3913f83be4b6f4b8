package recent

import (
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// Sorter puts a group's records in order of slot, for a checkpoint.
//
// To compare two names is to read two places in memory, and mostly their common prefix. So it sorts words instead,
// each of which has a few bytes of a name above the record's number. Where those bytes are equal, it goes on to the next few.
type Sorter struct {
	// Spend is told of the work as it is done, in records.
	Spend func(records int)

	Records      []Held
	words, spare []uint64
	mask         uint64 // of the number in a word
}

const (
	// fewNames are sorted whole, and fewWords by insertion.
	fewNames, fewWords = 4, 12
	// spendWords is how many words are moved between two calls of Spend.
	spendWords = 4096
	// ahead is how many records before its turn one is prefetched.
	ahead = 6
)

// InOrder yields the records in order.
func (s *Sorter) InOrder(yield func(*Held) bool) {
	s.words, s.mask = s.words[:0], 1<<bits.Len(uint(len(s.Records)))-1
	for i := range s.Records {
		s.words = append(s.words, uint64(i))
	}
	s.spare = slices.Grow(s.spare[:0], len(s.words))
	s.sort(s.words, 0)
	for i, word := range s.words {
		if i+2*ahead < len(s.words) { // a pause may have emptied the cache
			prefetch.Start(&s.Records[s.words[i+2*ahead]&s.mask], unsafe.Sizeof(Held{}))
			prefetch.Start(unsafe.StringData(s.name(s.words[i+ahead])), usualRecord)
		}
		if !yield(&s.Records[word&s.mask]) {
			return
		}
	}
}

func (s *Sorter) name(word uint64) string { return s.Records[word&s.mask].Slot }

// sort orders the words of names whose first depth bytes are equal, if each is taken to go on in zeros.
func (s *Sorter) sort(words []uint64, depth int) {
	if len(words) <= fewNames || !slices.ContainsFunc(words, func(word uint64) bool { return len(s.name(word)) > depth }) {
		slices.SortFunc(words, func(a, b uint64) int { return strings.Compare(s.name(a), s.name(b)) })
		return
	}
	for i, word := range words {
		words[i] = codec.WordAt(s.name(word), depth)&^s.mask | word&s.mask
	}
	s.sortWords(words)
	for len(words) > 0 {
		n := 1
		for n < len(words) && words[n]^words[0] <= s.mask {
			n++
		}
		if n > 1 {
			s.sort(words[:n], depth+bits.LeadingZeros64(s.mask)/8)
		}
		words = words[n:]
	}
}

// sortWords is a radix sort, which ignores the numbers. A sort that compares would mispredict every second branch.
func (s *Sorter) sortWords(words []uint64) {
	if len(words) <= fewWords {
		slices.Sort(words)
		return
	}
	least, most := words[0], words[0]
	for _, word := range words {
		least, most = min(least, word), max(most, word)
	}
	if least^most <= s.mask {
		return
	}
	// The digit is the highest bits in which the words differ.
	shift := uint(max(bits.Len64(least^most)-8, bits.Len64(s.mask))) & 63
	var counts [256]uint32
	for _, word := range words {
		counts[byte(word>>shift)]++
	}
	var digits [256]byte // those that occur
	used, end := 0, uint32(0)
	for digit := least >> shift; digit <= most>>shift; digit++ {
		count := counts[byte(digit)]
		digits[byte(used)], counts[byte(digit)] = byte(digit), end
		used, end = used+int(min(count, 1)), end+count
	}
	spare := append(s.spare[:0], words...)
	for some := range slices.Chunk(spare, spendWords) {
		for _, word := range some {
			at := &counts[byte(word>>shift)]
			words[*at] = word
			*at++
		}
		s.Spend(len(some) / 64)
	}
	start := uint32(0)
	for _, digit := range digits[:used] {
		if end := counts[digit]; end-start > 1 {
			s.sortWords(words[start:end])
		}
		start = counts[digit]
	}
}

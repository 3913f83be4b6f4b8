package recent

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
)

// Sorter puts a group's records in order of slot, for a checkpoint.
//
// To compare two names is to read two places in memory, and mostly their common prefix. So it sorts words instead,
// each of which has a few bytes of a name above the record's number. Where those bytes are equal, it goes on to the next few.
type Sorter struct {
	// Spend is told of the work as it is done, in records.
	Spend func(records int)

	Records []Held
	words   []uint64
	mask    uint64 // of the number in a word
}

const (
	// fewNames are sorted whole.
	fewNames = 8
	// quickSort is how many words take a tenth of a millisecond to sort. More than that are sorted with pauses.
	quickSort = 2048
)

// InOrder yields the records in order.
func (s *Sorter) InOrder(yield func(*Held) bool) {
	s.words, s.mask = s.words[:0], 1<<bits.Len(uint(len(s.Records)))-1
	for i := range s.Records {
		s.words = append(s.words, uint64(i))
	}
	s.sort(s.words, 0)
	for _, word := range s.words {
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
		var part [8]byte
		name := s.name(word)
		copy(part[:], name[min(depth, len(name)):])
		words[i] = binary.BigEndian.Uint64(part[:])&^s.mask | word&s.mask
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

func (s *Sorter) sortWords(words []uint64) {
	if len(words) <= quickSort {
		slices.Sort(words)
		s.Spend(len(words) / 16)
		return
	}
	comparisons := 0
	slices.SortFunc(words, func(a, b uint64) int {
		if comparisons++; comparisons%2048 == 0 {
			s.Spend(16)
		}
		return cmp.Compare(a, b)
	})
}

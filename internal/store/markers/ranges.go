// Package markers has what a store needs of sealing and retiring, and can work out without a disk: where to look for
// retired records (ranges.go), and how to store the markers of many groups (encoding.go). Only package seal says
// whether a slot is retired.
package markers

import (
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/runs"
)

// Retired is the slots that some markers have retired, as runs.Names.
type Retired struct{ By *seal.Markers }

// Covers reports whether a slot is retired.
func (r Retired) Covers(slot string) bool { return r.By.Stage(slot) == seal.Retired }

// CoversAll is true if one marker retires first, last and every name between them.
func (r Retired) CoversAll(first, last string) bool {
	shared := 0
	for shared < min(len(first), len(last)) && first[shared] == last[shared] {
		shared++
	}
	return r.Covers(first) && r.By.StageOf(seal.Before(first[:shared], last+"\x00")) == seal.Retired
}

// Ranges is ranges of names, in order. They neither overlap nor touch, and none is empty.
type Ranges []runs.Bounds

// With returns the union.
func (rs Ranges) With(more ...runs.Bounds) (union Ranges) {
	all := slices.Concat(rs, more)
	slices.SortFunc(all, func(a, b runs.Bounds) int { return strings.Compare(a.From, b.From) })
	for _, b := range all {
		switch last := len(union) - 1; {
		case !b.Has(b.From):
		case last < 0 || !union[last].Has(b.From) && union[last].To != b.From:
			union = append(union, b)
		case union[last].To != "" && b.Has(union[last].To):
			union[last].To = b.To
		}
	}
	return union
}

// Include reports whether the ranges have every name of the others.
func (rs Ranges) Include(others Ranges) bool { return slices.Equal(rs.With(others...), rs) }

// Before returns the index of the last range that begins at a name or before it, or -1.
func (rs Ranges) Before(slot string) int {
	i, found := slices.BinarySearchFunc(rs, slot, func(b runs.Bounds, slot string) int { return strings.Compare(b.From, slot) })
	if found {
		return i
	}
	return i - 1
}

// Append appends the encoding, which is empty if there are no ranges.
func (rs Ranges) Append(b []byte) []byte {
	for _, r := range rs {
		b = wire.AppendString(wire.AppendString(b, r.From), r.To)
	}
	return b
}

// DecodeRanges decodes what Ranges.Append wrote, which must have passed a checksum.
func DecodeRanges(b []byte) (rs Ranges) {
	for r := wire.NewReader(b); r.Len() > 0; {
		rs = append(rs, runs.Bounds{From: r.Text(), To: r.Text()})
	}
	return rs
}

// NewlyRetired returns ranges that hold every name which is retired now, and was not before.
func NewlyRetired(before, now *seal.Markers) Ranges {
	watermarks := map[seal.Span]uint64{} // by kind and prefix
	for m := range before.Retired().All {
		watermarks[seal.Span{Kind: m.Span.Kind, Prefix: m.Span.Prefix}] = m.Span.Watermark
	}
	var all []runs.Bounds
	for m := range now.Retired().Since(before.Retired()).All {
		for _, r := range m.Span.Ranges(watermarks[seal.Span{Kind: m.Span.Kind, Prefix: m.Span.Prefix}]) {
			all = append(all, runs.Bounds(r))
		}
	}
	return Ranges{}.With(all...)
}

// Remaining returns ranges that hold every name which is not retired.
func Remaining(set *seal.Markers) (rest Ranges) {
	var solid []runs.Bounds
	for m := range set.Retired().All {
		if r, exact := m.Span.Range(); exact {
			solid = append(solid, runs.Bounds(r))
		}
	}
	from := ""
	for _, b := range (Ranges{}).With(solid...) { // none begins with the empty name
		if rest, from = append(rest, runs.Bounds{From: from, To: b.From}), b.To; from == "" {
			return rest
		}
	}
	return append(rest, runs.Bounds{From: from})
}

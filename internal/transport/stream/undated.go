package stream

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// A retention step of release 0.2.0 also deleted names such as 2027/01/ID. A loose seal shows where, until a wider seal replaces it.
// The markers are then those of a cluster that never had such a step. So nobody calls such a name never decided once a watermark has
// passed it. That only weakens answers: nothing may be retired or closed on this ground, since the name may have a decision.

// MayHaveBeenDeleted reports whether a retirement would hold an undated name, had release 0.2.0 made it.
func MayHaveBeenDeleted(name string, set *seal.Markers) bool {
	return hasFalseDate(name, func(least seal.Span) bool { return set.StageOf(least.Strict()) == seal.Retired })
}

// IsUndated reports whether a date runs on into a word somewhere in a name.
func IsUndated(name string) bool { return hasFalseDate(name, func(seal.Span) bool { return true }) }

// hasFalseDate finds each date of a name that runs on into a word, and tests the least loose span that holds the name by that date.
func hasFalseDate(name string, test func(least seal.Span) bool) bool {
	if _, ofChain := chain.Of(name); ofChain { // that release had no chains, elections or claims
		return false
	}
	for i := range len(name) {
		if name[i] != '1' && name[i] != '2' { // the first digit of every year
			continue
		}
		for _, loose := range [...]seal.Span{seal.Dated(name[:i], 0), seal.Compact(name[:i], 0)} {
			if at, length := loose.TimeOf(name[i:]); length > 0 {
				if loose.Watermark = at + 1; !loose.Strict().Contains(name) && test(loose) {
					return true
				}
			}
		}
	}
	return false
}

func meets(span seal.Span, prefix string) bool {
	_, some := Span{span}.Under(prefix)
	return some
}

// LiesAround reports whether a span holds no name under a prefix, but would if release 0.2.0 had made it.
func LiesAround(prefix string, span seal.Span) bool {
	return span.IsStrict() && !meets(span, prefix) && meets(span.Loose(), prefix)
}

// RetiredAround returns the retirements that hold no name under a prefix, but by which sealed names there [MayHaveBeenDeleted].
// There are none if [HalfRetiredAbove] can say more.
func RetiredAround(prefix string, set *seal.Markers) (around []seal.Marker) {
	for m := range set.Retired().All {
		if LiesAround(prefix, m.Span) {
			around = append(around, m)
		}
	}
	seals := func(m seal.Marker) bool { return m.Stage != seal.Retired && meets(m.Span, prefix) }
	if around == nil || HalfRetiredAbove(prefix, set) != nil || !slices.ContainsFunc(set.List(), seals) {
		return nil
	}
	return around
}

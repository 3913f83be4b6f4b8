package stream

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/seal"
)

// A retention step of release 0.2.0 also deleted names such as 2027/01/ID. A loose seal shows where, until a wider seal replaces it.
// The markers are then those of a cluster that never had such a step. So nobody calls such a name never decided once a watermark has
// passed it. That only weakens answers: nothing may be retired or closed on this ground, since the name may have a decision.

// MayHaveBeenDeleted reports whether a retirement would hold a name, had release 0.2.0 made it.
func MayHaveBeenDeleted(name string, set *seal.Markers) bool {
	for m := range set.Retired().All {
		if m.Span.Loose().Contains(name) {
			return true
		}
	}
	return false
}

// IsUndated reports whether a date runs on into a word somewhere in a name.
func IsUndated(name string) bool { return MayBeHalfRetired(name + "/") }

// RetiredAround returns the retirements that hold no name under a prefix, but by which sealed names there [MayHaveBeenDeleted].
// There are none if [HalfRetiredAbove] can say more.
func RetiredAround(prefix string, set *seal.Markers) (around []seal.Marker) {
	meets := func(span seal.Span) bool { _, some := (Span{span}).Under(prefix); return some }
	for m := range set.Retired().All {
		if m.Span.IsStrict() && !meets(m.Span) && meets(m.Span.Loose()) {
			around = append(around, m)
		}
	}
	seals := func(m seal.Marker) bool { return m.Stage != seal.Retired && meets(m.Span) }
	if around == nil || HalfRetiredAbove(prefix, set) != nil || !slices.ContainsFunc(set.List(), seals) {
		return nil
	}
	return around
}

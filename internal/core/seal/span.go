// Package seal says which names are sealed or retired. A Span is a set of names, a Marker gives a span a Stage, and
// Markers is all that one replica holds. Package replica has the rules by which markers are made and copied.
package seal

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// Kind is the shape of a Span. The numbers are stored.
type Kind uint8

// The shapes, each with the function that makes it.
const (
	KindPrefix        Kind = iota + 1 // Prefix
	KindBefore                        // Before
	KindSlot                          // Slot
	KindDated                         // Dated
	KindCompact                       // Compact
	KindStrictDated                   // Dated, and then Strict
	KindStrictCompact                 // Compact, and then Strict
)

// Span is a set of clients' names. It never holds one of the cluster's own slots, whose names begin with a control
// character. The zero Span holds nothing.
type Span struct {
	// Prefix begins every name of the span. For KindSlot it is the whole name.
	Prefix string
	// Bound, for KindBefore, is a whole name, and is not in the span.
	Bound string
	// Watermark, for KindDated and KindCompact, is a time in Unix milliseconds.
	Watermark uint64
	Kind      Kind
}

// firstName is the least name that a client can use.
const firstName = " "

// Prefix returns the names that begin with prefix. Prefix("") is the whole cluster.
func Prefix(prefix string) Span { return Span{Kind: KindPrefix, Prefix: prefix} }

// Before returns the names that begin with prefix, and whose bytes sort before those of the whole name bound.
func Before(prefix, bound string) Span {
	if bound > prefix && !strings.HasPrefix(bound, prefix) {
		return Prefix(prefix)
	}
	return Span{Kind: KindBefore, Prefix: prefix, Bound: max(bound, prefix)}
}

// Slot returns the span of one name.
func Slot(name string) Span { return Span{Kind: KindSlot, Prefix: name} }

// Dated returns the names in which prefix is followed by a time before the watermark: see TimeOf.
func Dated(prefix string, watermark uint64) Span {
	return Span{Kind: KindDated, Prefix: prefix, Watermark: min(watermark, endOfTime)}
}

// Compact is Dated for dates such as 20270108, and for no other notation. It is a kind of its own because a serial
// number can look like such a date, so only an administrator can say that a prefix has none.
func Compact(prefix string, watermark uint64) Span {
	return Span{Kind: KindCompact, Prefix: prefix, Watermark: min(watermark, endOfTime)}
}

// IsDated reports whether the span has a Watermark.
func (s Span) IsDated() bool { return s.Kind == KindDated || s.Kind == KindCompact || s.IsStrict() }

// IsStrict reports whether the span is a dated one that Strict has made.
func (s Span) IsStrict() bool { return s.Kind == KindStrictDated || s.Kind == KindStrictCompact }

// IsLoose reports whether the span is a dated one of release 0.2.0, which also holds some names without a date.
func (s Span) IsLoose() bool { return s.IsDated() && !s.IsStrict() }

func (s Span) isCompact() bool { return s.Kind == KindCompact || s.Kind == KindStrictCompact }

// Strict returns a dated span without the names whose date runs on into a word, such as 2027/01/01MB1Z16, which is a year,
// a month and an id. Every new retirement by date is strict. The other kinds remain for the markers that are stored.
// Any other span is returned as it is.
func (s Span) Strict() Span {
	if s.IsLoose() {
		s.Kind += KindStrictDated - KindDated
	}
	return s
}

// Loose is the reverse of Strict. Its result includes s.
func (s Span) Loose() Span {
	if s.IsStrict() {
		s.Kind -= KindStrictDated - KindDated
	}
	return s
}

// Contains reports whether the span holds a name. It alone decides both what is refused and what is deleted.
func (s Span) Contains(name string) bool {
	rest, under := strings.CutPrefix(name, s.Prefix)
	if !under || name < firstName {
		return false
	}
	switch s.Kind {
	case KindPrefix:
		return true
	case KindBefore:
		return name < s.Bound
	case KindSlot:
		return rest == ""
	case KindDated, KindCompact, KindStrictDated, KindStrictCompact:
		at, length := s.TimeOf(rest)
		return length > 0 && at < s.Watermark
	}
	return false
}

// Includes reports whether other's prefix begins with that of s, and s holds every name of other.
func (s Span) Includes(other Span) bool {
	rest, under := strings.CutPrefix(other.Prefix, s.Prefix)
	switch {
	case !under:
		return false
	case s == other || s.Kind == KindPrefix:
		return true
	case other.Kind == KindSlot:
		return s.Contains(other.Prefix)
	case s.Kind == KindBefore && strings.HasPrefix(s.Bound, other.Prefix):
		return other.Kind == KindBefore && other.Bound <= s.Bound
	case s.Kind == KindBefore:
		return other.Prefix < s.Bound
	case s.IsDated() && rest == "":
		return (other.Kind == s.Kind || other.Loose().Kind == s.Kind) && other.Watermark <= s.Watermark
	case s.IsDated():
		// The prefix must show where the time ends: 2027-01-08/ does, but under 2027-01-08 is also 2027-01-089.
		at, length := s.TimeOf(rest)
		return length > 0 && length < len(rest) && at < s.Watermark
	}
	return false
}

// Range is the names from From up to To, which is not among them. An empty To is no bound.
type Range struct{ From, To string }

// Range returns bounds for the span's names, and whether the span holds every name between those.
func (s Span) Range() (r Range, exact bool) {
	r = Range{max(s.Prefix, firstName), after(s.Prefix)}
	switch s.Kind {
	case KindPrefix, KindDated, KindCompact, KindStrictDated, KindStrictCompact:
	case KindBefore:
		r.To = max(s.Bound, r.From)
	case KindSlot:
		r.To = s.Prefix + "\x00"
	default:
		r.To = r.From
	}
	if r.To != "" {
		r.To = max(r.To, r.From)
	}
	return r, !s.IsDated()
}

// after returns the least name above all that begin with prefix, or "" if there is none.
func after(prefix string) string {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] < 0xff {
			return prefix[:i] + string([]byte{prefix[i] + 1})
		}
	}
	return ""
}

func (s Span) compare(other Span) int {
	if order := strings.Compare(s.Prefix, other.Prefix); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(s.Kind, other.Kind), strings.Compare(s.Bound, other.Bound), cmp.Compare(s.Watermark, other.Watermark))
}

func (s Span) String() string {
	switch s.Kind {
	case KindPrefix:
		return fmt.Sprintf("names under %q", s.Prefix)
	case KindBefore:
		return fmt.Sprintf("names under %q before %q", s.Prefix, s.Bound)
	case KindSlot:
		return fmt.Sprintf("the slot %q", s.Prefix)
	case KindDated, KindStrictDated:
		second := s.Watermark % day / 1000
		return fmt.Sprintf("names under %q dated before %sT%02d:%02d:%02dZ", s.Prefix, dateOf(s.Watermark), second/3600, second/60%60, second%60)
	case KindCompact, KindStrictCompact:
		return fmt.Sprintf("names under %q dated YYYYMMDD before %s", s.Prefix, s.spellings(s.Watermark)[0])
	}
	return "no names"
}

// Append appends the span's encoding to b.
func (s Span) Append(b []byte) []byte {
	b = wire.AppendString(append(b, byte(s.Kind)), s.Prefix)
	switch s.Kind {
	case KindBefore:
		return wire.AppendString(b, s.Bound)
	case KindDated, KindCompact, KindStrictDated, KindStrictCompact:
		return wire.AppendUint(b, s.Watermark)
	case KindPrefix, KindSlot:
	}
	return b
}

// ReadSpan decodes what Span.Append wrote.
func ReadSpan(r *wire.Reader) Span {
	switch kind, prefix := Kind(r.UpTo(uint64(KindStrictCompact))), r.Text(); kind {
	case KindPrefix:
		return Prefix(prefix)
	case KindBefore:
		return Before(prefix, r.Text())
	case KindSlot:
		return Slot(prefix)
	case KindDated:
		return Dated(prefix, r.Uint())
	case KindCompact:
		return Compact(prefix, r.Uint())
	case KindStrictDated:
		return Dated(prefix, r.Uint()).Strict()
	case KindStrictCompact:
		return Compact(prefix, r.Uint()).Strict()
	}
	r.Fail()
	return Span{}
}

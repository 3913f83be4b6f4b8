package stream

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"
	"time"

	strict "github.com/go-json-experiment/json"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// Span is some names that are sealed or retired. In JSON, and likewise in a query, it has one of five forms:
//
//	{"prefix": "batch/"}
//	{"prefix": "batch/", "before": "batch/0500"}
//	{"prefix": "batch/", "dated_before": "2027-01-31T12:00:00Z"}
//	{"prefix": "batch/", "yyyymmdd_before": "2027-01-31T12:00:00Z"}
//	{"name": "batch/0042"}
//
// A dated form may also have "dates": "strict", for [seal.Span.Strict]. Without that it is "loose", as in older exports.
type Span struct{ seal.Span }

type spanJSON struct {
	Prefix        *string `json:"prefix,omitzero"`
	Before        *string `json:"before,omitzero"`
	DatedBefore   *string `json:"dated_before,omitzero"`
	CompactBefore *string `json:"yyyymmdd_before,omitzero"`
	Dates         *string `json:"dates,omitzero"`
	Name          *string `json:"name,omitzero"`
}

func (j *spanJSON) fields() map[string]**string {
	return map[string]**string{"prefix": &j.Prefix, "before": &j.Before, "dated_before": &j.DatedBefore, "yyyymmdd_before": &j.CompactBefore, "dates": &j.Dates, "name": &j.Name}
}

func (s Span) json() *spanJSON {
	j := &spanJSON{Prefix: &s.Prefix}
	if s.IsStrict() {
		j.Dates = new("strict")
	}
	switch s.Kind {
	case seal.KindPrefix:
	case seal.KindBefore:
		j.Before = &s.Bound
	case seal.KindDated, seal.KindStrictDated:
		j.DatedBefore = s.watermarkText()
	case seal.KindCompact, seal.KindStrictCompact:
		j.CompactBefore = s.watermarkText()
	case seal.KindSlot:
		j.Prefix, j.Name = nil, &s.Prefix
	default: // the zero Span must not pass for the whole cluster
		j.Prefix = nil
	}
	return j
}

func (s Span) watermarkText() *string {
	return new(time.UnixMilli(int64(s.Watermark)).UTC().Format(time.RFC3339Nano))
}

func parseWatermark(text string) (uint64, error) {
	at, err := time.Parse(time.RFC3339, text)
	if err != nil || at.UnixMilli() < 0 {
		return 0, errors.New(`write "dated_before" or "yyyymmdd_before" as in 2027-01-31T12:00:00Z, and not before 1970`)
	}
	return uint64(at.UnixMilli()), nil
}

// span guesses nothing, since what it returns may be deleted.
func (j *spanJSON) span() (seal.Span, error) {
	switch {
	case j.Name != nil && *j == spanJSON{Name: j.Name}:
		return seal.Slot(*j.Name), topology.CheckStored(*j.Name)
	case j.Name != nil || j.Prefix == nil || j.Before != nil && j.DatedBefore != nil || j.CompactBefore != nil && cmp.Or(j.Before, j.DatedBefore) != nil:
		return seal.Span{}, errors.New(`give either "name", or "prefix" and at most one of "before", "dated_before" and "yyyymmdd_before"`)
	case j.Dates != nil && (cmp.Or(j.DatedBefore, j.CompactBefore) == nil || *j.Dates != "strict" && *j.Dates != "loose"):
		return seal.Span{}, errors.New(`"dates" is "strict" or "loose", and goes with "dated_before" or "yyyymmdd_before"`)
	case j.Before != nil && chain.IsTrim(seal.Before(*j.Prefix, *j.Before)):
		return seal.Before(*j.Prefix, *j.Before), topology.CheckStored(*j.Before)
	case *j.Prefix != "" && topology.CheckName(*j.Prefix) != nil:
		return seal.Span{}, fmt.Errorf("no slot's name can begin with this prefix: %w", topology.CheckName(*j.Prefix))
	case j.Before != nil && (!strings.HasPrefix(*j.Before, *j.Prefix) || *j.Before == *j.Prefix):
		return seal.Span{}, fmt.Errorf(`"before" must be a whole name that begins with the prefix, such as %q`, *j.Prefix+"0500")
	case j.Before != nil:
		return seal.Before(*j.Prefix, *j.Before), topology.CheckName(*j.Before)
	case j.DatedBefore != nil:
		at, err := parseWatermark(*j.DatedBefore)
		return seal.Dated(*j.Prefix, at), err
	case j.CompactBefore != nil:
		at, err := parseWatermark(*j.CompactBefore)
		return seal.Compact(*j.Prefix, at), err
	}
	return seal.Prefix(*j.Prefix), nil
}

// MarshalJSON implements json.Marshaler.
func (s Span) MarshalJSON() ([]byte, error) { return strict.Marshal(s.json()) }

// UnmarshalJSON implements json.Unmarshaler.
func (s *Span) UnmarshalJSON(b []byte) error {
	var given map[string]*string
	if strict.Unmarshal(b, &given) != nil {
		return errors.New(`not a span of names, such as {"prefix": "batch/"}`)
	}
	query := url.Values{}
	for name, value := range given {
		if query[name] = nil; value != nil { // "before": null would otherwise widen the span
			query.Set(name, *value)
		}
	}
	parsed, err := ParseSpan(query)
	*s = parsed
	return err
}

// Query returns the span as the parameters of a request.
func (s Span) Query() url.Values {
	query := url.Values{}
	for name, field := range s.json().fields() {
		if *field != nil {
			query.Set(name, **field)
		}
	}
	return query
}

// ParseSpan reads what Query returns, and refuses any other parameter.
func ParseSpan(query url.Values) (Span, error) {
	var j spanJSON
	for name, values := range query {
		field, known := j.fields()[name]
		if !known || len(values) != 1 {
			return Span{}, fmt.Errorf("%.20q is not one value for prefix, before, dated_before or name", name)
		}
		*field = &values[0]
	}
	span, err := j.span()
	if err != nil {
		return Span{}, err
	}
	if query.Get("dates") == "strict" {
		span = span.Strict()
	}
	return Span{span}, nil
}

// OrderQuery is Query for ParseOrdered.
func (s Span) OrderQuery() url.Values {
	query := s.Query()
	if s.IsLoose() {
		query.Set("dates", "loose")
	}
	return query
}

// ParseOrdered is ParseSpan for a new order. Its dates are strict, unless it asks for loose ones to restore a stored marker.
func ParseOrdered(query url.Values) (Span, error) {
	span, err := ParseSpan(query)
	if !query.Has("dates") {
		span.Span = span.Strict()
	}
	return span, err
}

// Under returns the part of the span whose names begin with a prefix, and false if there is none. A dated span cannot
// be cut inside its time, so under batch/2027-0 it is returned whole.
func (s Span) Under(prefix string) (Span, bool) {
	switch rest, wider := strings.CutPrefix(prefix, s.Prefix); {
	case strings.HasPrefix(s.Prefix, prefix):
		return s, true
	case !wider || s.Kind == seal.KindSlot:
		return Span{}, false
	case s.Includes(seal.Prefix(prefix)):
		return Span{seal.Prefix(prefix)}, true
	case s.Kind == seal.KindBefore:
		return Span{seal.Before(prefix, s.Bound)}, prefix < s.Bound
	default:
		return s, s.MayFollow(rest)
	}
}

// SizeOf returns about how many bytes a span takes in a message.
func SizeOf(span seal.Span) int { return len(span.Prefix) + len(span.Bound) + 16 }

// HalfRetiredAbove returns the loose spans that begin above a prefix, and of whose names under it some may have been deleted, while other
// groups keep theirs: see [seal.Markers.HalfRetired].
func HalfRetiredAbove(prefix string, set *seal.Markers) (spans []Span) {
	for _, span := range set.HalfRetiredSpans(prefix) {
		if _, some := (Span{span}).Under(prefix); some && span.Prefix != prefix && !span.Strict().Includes(seal.Prefix(prefix)) {
			spans = append(spans, Span{span})
		}
	}
	return spans
}

// MayBeHalfRetired reports whether some loose span holds a whole prefix that its strict part does not, as with 2027/01/01HR.
func MayBeHalfRetired(prefix string) bool {
	for i := range len(prefix) {
		for _, loose := range [...]seal.Span{seal.Dated(prefix[:i], math.MaxUint64), seal.Compact(prefix[:i], math.MaxUint64)} {
			if loose.Includes(seal.Prefix(prefix)) && !loose.Strict().Includes(seal.Prefix(prefix)) {
				return true
			}
		}
	}
	return false
}

// IsOfChain reports whether the span has only some slots of one chain, as that of a trim does.
func (s Span) IsOfChain() bool {
	_, ofChain := chain.NameOf(s.Prefix)
	return ofChain
}

// SetOf returns the set in which the spans have a stage.
func SetOf(spans []Span, stage seal.Stage) (set *seal.Markers) {
	markers := make([]seal.Marker, len(spans))
	for i, span := range spans {
		markers[i] = seal.Marker{Span: span.Span, Stage: stage}
	}
	return set.With(markers...)
}

// SpansOf returns the spans of a set.
func SpansOf(set *seal.Markers) (spans []Span) {
	for m := range set.All {
		spans = append(spans, Span{m.Span})
	}
	return spans
}

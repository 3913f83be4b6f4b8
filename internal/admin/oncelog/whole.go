package oncelog

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/verdict-project/verdict/internal/core/seal"
)

// A log is retired whole or not at all. A result could otherwise live on in a bridge, and a restore that kept
// only the marker of a log's end could not tell that the action has run.

const separator = "/once/"

// numbered matches a slot of a log, which is also the prefix of some of its slots.
var numbered = regexp.MustCompile(`^(.+` + separator + `)(0|[1-9][0-9]*)$`)

// CheckWhole fails if a span may hold some slots of a log, and not all. It goes by names alone, since a log may grow.
func CheckWhole(span seal.Span) error {
	log := cutLog(span)
	if log == "" {
		return nil
	}
	return fmt.Errorf("to retire %v would cut the records that once keeps under %q, so that an action could run again or its result outlive the order; "+
		"retire all of that prefix or none of it", span, log)
}

// cutLog returns the prefix of a log that the span cuts, or "".
func cutLog(span seal.Span) string {
	name := span.Prefix
	switch span.Kind {
	case seal.KindDated, seal.KindStrictDated: // a slot's number is none of their times
		return ""
	case seal.KindCompact, seal.KindStrictCompact: // it can pass for a date such as 20270108
		name += "1"
	case seal.KindBefore: // a bound cuts each log whose numbers lie on both sides of it
		for i := 1; i < len(span.Bound); i++ {
			if rest, ok := strings.CutPrefix(span.Bound[i:], separator); ok && rest > "0" && rest <= strings.Repeat("9", len(rest)) {
				if log := strings.TrimSuffix(span.Bound, rest); strings.HasPrefix(log, span.Prefix) {
					return log
				}
			}
		}
	case seal.KindPrefix, seal.KindSlot:
	}
	if m := numbered.FindStringSubmatch(name); m != nil {
		return m[1]
	}
	return ""
}

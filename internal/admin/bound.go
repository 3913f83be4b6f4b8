package admin

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/verdict-project/verdict/internal/core/seal"
)

// Names sort by their bytes, so leader/100000 comes before leader/99000. To retire what is before term 99000 would delete the
// latest term, and no later one could ever be won. The names that exist cannot rule that out, since the wider numbers may be yet to come.

// fixedWidth is the argument by which the caller says that the numbers in the names never get more digits.
const fixedWidth = "fixed_width"

// lacksFixedWidth reports whether a node of release 0.3.0 or earlier has refused that argument. It takes the order without it.
func lacksFixedWidth(err error) bool {
	r, refused := errors.AsType[*Refusal](err)
	return refused && strings.Contains(r.text, `"`+fixedWidth+`" is not one value`)
}

// calendar matches a month or a day with perhaps a time, such as 2027/01, 2027-01-08T12:30 or 20270108-0917.
var calendar = regexp.MustCompile(`^(19|20)\d\d([-/._]\d\d([-/._]\d\d` + clock + `)?|(0\d|1[0-2])[0-3]\d` + clock + `)(\D|$)`)

const clock = `([T _-]([01]\d|2[0-3])([:.-]?[0-5]\d){0,2}(\.\d{3,9})?)?`

// unpaddedNumber returns the first number in a span's bound that shows no sign of a fixed width, or "". Numbers that end within
// the prefix are the same in every name of the span, and so do not count.
func unpaddedNumber(span seal.Span) string {
	const digits = "0123456789"
	if span.Kind != seal.KindBefore {
		return ""
	}
	for rest := span.Bound; rest != ""; {
		number := rest[:len(rest)-len(strings.TrimLeft(rest, digits))]
		_, timed := seal.TimeOf(rest)
		if match := calendar.FindStringSubmatch(rest); match != nil {
			timed = max(timed, len(match[0])-len(match[len(match)-1]))
		}
		rest = rest[max(timed, len(number), 1):]
		if timed == 0 && number != "" && number[0] != '0' && len(span.Bound)-len(rest) > len(span.Prefix) {
			return number
		}
	}
	return ""
}

func checkBound(span seal.Span) error {
	number := unpaddedNumber(span)
	if number == "" {
		return nil
	}
	return fmt.Errorf("names sort by their bytes, so a number with more digits can sort before %s, and would be retired for ever too, as 100000 sorts before 99000. "+
		"Pad numbers with zeros. If these always have %d digits, say so with --fixed-width, or in HTTP with %s=true", number, len(number), fixedWidth)
}

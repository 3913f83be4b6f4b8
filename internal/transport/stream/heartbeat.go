package stream

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A heartbeat in HTTP, for both ends. Package heartbeat says what it is for.

const (
	// HeartbeatsPath and a heartbeat's id make up its URL.
	HeartbeatsPath = "/v1/heartbeats/"
	// MaxBeat is the most bytes in the body of a beat.
	MaxBeat = 65000
)

// IsToken reports whether text has the form of what a client draws at random: a call's token, or a heartbeat's id.
var IsToken = regexp.MustCompile(`^[A-Za-z0-9_-]{16,64}$`).MatchString

// NumberRange is the numbers from First to Last.
type NumberRange struct{ First, Last uint64 }

// Numbers is a set, written as in 1-40,43.
type Numbers []NumberRange

// Has reports whether n is in the set.
func (ns Numbers) Has(n uint64) bool {
	return slices.ContainsFunc(ns, func(r NumberRange) bool { return r.First <= n && n <= r.Last })
}

// With adds a number that is above all others.
func (ns Numbers) With(n uint64) Numbers {
	if last := len(ns) - 1; last >= 0 && ns[last].Last == n-1 {
		ns[last].Last = n
		return ns
	}
	return append(ns, NumberRange{n, n})
}

func (ns Numbers) String() string {
	var text []byte
	for _, r := range ns {
		if text = fmt.Appendf(text, ",%d", r.First); r.Last > r.First {
			text = fmt.Appendf(text, "-%d", r.Last)
		}
	}
	return strings.TrimPrefix(string(text), ",")
}

func parseNumber(text string) (uint64, bool) {
	n, err := strconv.ParseUint(text, 10, 64)
	return n, err == nil && n >= 1 && n <= 1e15
}

// ParseNumbers reads the body of a beat.
func ParseNumbers(text string) (ns Numbers, _ error) {
	for part := range strings.SplitSeq(strings.TrimSpace(text), ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, ok1 := parseNumber(from)
		last, ok2 := parseNumber(to)
		if !ok1 || !ok2 || last < first {
			return nil, errors.New("send the numbers that you hold, from 1 to 10^15, as in 1-40,43")
		}
		ns = append(ns, NumberRange{first, last})
	}
	return ns, nil
}

// CutHeartbeat reads one number of a heartbeat, written as ID.NUMBER.
func CutHeartbeat(text string) (id string, number uint64, ok bool) {
	id, digits, _ := strings.Cut(text, ".")
	number, ok = parseNumber(digits)
	return id, number, ok && IsToken(id)
}

// Beat returns the request of a beat, whose answer is an empty struct.
func Beat(id string, held Numbers) *Request {
	return &Request{Method: http.MethodPost, Target: at(HeartbeatsPath + id), Body: held.String(), Slot: id,
		Decode: func(status int, _ []byte) (any, bool) { return struct{}{}, status == http.StatusNoContent }}
}

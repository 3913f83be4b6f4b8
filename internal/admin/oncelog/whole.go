package oncelog

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// A long log is retired whole or not at all. A result could otherwise live on in a gap filler, and a restore that kept
// only the marker of a log's end could not tell that the action has run. A short log has no gap fillers, and every
// client reads all its slots, so it meets the marker of any of them.

const separator = "/once/"

// ErrCut says that a span holds only a part of a long log.
var ErrCut = errors.New("an action could run again or its result outlive the order; retire all of that prefix or none of it")

// chainCutError is an ErrCut, so that an import restores such a marker of release 0.4.0 only where it deletes nothing.
type chainCutError struct{}

func (chainCutError) Is(err error) bool { return err == ErrCut }
func (chainCutError) Error() string {
	return "this is one slot of a chain or an election, which would be cut; trim the chain, or retire its name as a prefix"
}

// numbered matches a slot of a log, which is also the prefix of some of its slots.
var numbered = regexp.MustCompile(`^(.+` + separator + `)(0|[1-9][0-9]*)$`)

// CheckWhole fails with ErrCut if a span may hold some slots of a long log, and not all, or is one slot of a chain.
func CheckWhole(span seal.Span, held Held) error {
	log := cutLog(span)
	if chain.Cuts(span) {
		return chainCutError{}
	} else if log == "" {
		return nil
	}
	var looking errgroup.Group
	look := func(slot string, isFar bool) {
		looking.Go(func() error {
			found, err := held(slot)
			if slices.ContainsFunc(found, func(p paxos.Proposal) bool { return isFar && IsRecord(p) || p.Key == GapFillerKey }) {
				return fmt.Errorf("to retire %v would cut the records that once keeps under %q, so that %w", span, log, ErrCut)
			}
			return err
		})
	}
	for n := range 2 * onceLookahead { // a long log has a record in the second half of these, or a gap filler
		look(log+strconv.Itoa(n), n >= onceLookahead)
	}
	if n, _ := strconv.Atoi(strings.TrimPrefix(span.Prefix, log)); n >= 2*onceLookahead { // the gap fillers may be yet to come
		look(span.Prefix, true)
	}
	return looking.Wait()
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

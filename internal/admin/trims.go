package admin

import (
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A trim is known to every group, and the batch that it keeps only to the chain's own. So an export, a backup or the disks that remain
// may have the one without the other. A chain with no batch beyond its trim has no head, and takes no entry, for ever.
//
// So a trim goes into another cluster only as far as the last batch that goes with it.

// Trims has the trims among some retired spans, and the last batch that was seen of each of their chains.
type Trims map[string]*trim // by the prefix of the chain's batches

type trim struct{ bound, last string }

// TrimsAmong has seen no batch.
func TrimsAmong(retired []stream.Span) Trims {
	trims := Trims{}
	for _, span := range retired {
		if known := trims[span.Prefix]; chain.IsTrim(span.Span) && (known == nil || known.bound < span.Bound) {
			trims[span.Prefix] = &trim{bound: span.Bound}
		}
	}
	return trims
}

// IsTrimmable reports whether a slot is a batch of a chain, and not of an election.
func IsTrimmable(slot string) bool {
	name, is := chain.Of(slot)
	return is && chain.IsTrim(seal.Before(slot[:min(len(name)+2, len(slot))], slot))
}

// Note takes a decided slot that goes into the cluster.
func (t Trims) Note(slot string) {
	if name, is := chain.Of(slot); is && len(slot) >= len(name)+2 {
		if known := t[slot[:len(name)+2]]; known != nil && slot > known.last { // the separator, and the letter of a batch
			known.last = strings.Clone(slot)
		}
	}
}

// Wanting returns a slot of each chain that no batch beyond its trim has been seen of.
func (t Trims) Wanting() (slots []string) {
	for _, known := range t {
		if known.last < known.bound {
			slots = append(slots, known.bound)
		}
	}
	return slots
}

// Overreaches reports whether a span is a trim that would leave its chain no batch.
func (t Trims) Overreaches(span stream.Span) bool {
	known := t[span.Prefix]
	return known != nil && chain.IsTrim(span.Span) && span.Bound > known.last
}

// Cut returns spans with each trim ending before the last batch of its chain, and without those of a chain that has none.
func (t Trims) Cut(spans []stream.Span) (cut []stream.Span) {
	for _, span := range spans {
		if known := t[span.Prefix]; !t.Overreaches(span) {
			cut = append(cut, span)
		} else if span.Span = seal.Before(span.Prefix, known.last); known.last != "" && !slices.Contains(cut, span) {
			cut = append(cut, span)
		}
	}
	return cut
}

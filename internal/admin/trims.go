package admin

import (
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A trim is known to every group, and the batch that it keeps only to the chain's own. So an export, a backup or the disks that remain
// may have the one without the other. A chain with no batch beyond its trim has no head, and takes no entry, for ever.
//
// So a trim goes into another cluster only as far as the last batch that goes with it. A reader whom a trim overtakes may learn only that
// one batch is retired. That marker counts as a trim too.

// Trims has the trims among some retired spans, and the last batch that was seen of each of their chains.
type Trims map[string]*trim // by the prefix of the chain's batches

type trim struct{ bound, last string }

// TrimsAmong has seen no batch.
func TrimsAmong(retired []stream.Span) Trims {
	trims := Trims{}
	for _, span := range retired {
		if batches, bound := trimOf(span); batches != "" && (trims[batches] == nil || trims[batches].bound < bound) {
			trims[batches] = &trim{bound: bound}
		}
	}
	return trims
}

// trimOf returns the prefix of the batches that a span trims, or "", and the slot from which on one of those must be left.
func trimOf(span stream.Span) (batches, bound string) {
	if chain.IsTrim(span.Span) {
		return span.Prefix, span.Bound
	} else if name, _ := chain.Of(span.Prefix); span.Kind == seal.KindSlot && IsTrimmable(span.Prefix) {
		return span.Prefix[:len(name)+2], span.Prefix + "0"
	}
	return "", ""
}

func isTrim(span stream.Span) bool {
	batches, _ := trimOf(span)
	return batches != ""
}

// WasOvertaken reports whether a page has the marker of one slot of a chain or a claim, or a trim without the batch that it has kept.
// A replica reads its markers after its records, so that batch may have been decided in between.
func WasOvertaken(layout *topology.Map, r node.Range, page node.Listing) bool {
	for _, span := range stream.SpansOf(page.Retired) {
		if span.Kind == seal.KindSlot && chain.IsSlot(span.Prefix) {
			return true
		} else if !chain.IsTrim(span.Span) || span.Bound <= r.After || page.Next != "" && page.Next < span.Bound || layout.GroupOf(span.Bound) != r.Group {
			continue
		}
		i, _ := slices.BinarySearchFunc(page.Decisions, span.Bound, func(e replica.Entry, slot string) int { return strings.Compare(e.Slot, slot) })
		if i == len(page.Decisions) || !strings.HasPrefix(page.Decisions[i].Slot, span.Prefix) {
			return true
		}
	}
	return false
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
	batches, bound := trimOf(span)
	return t[batches] != nil && bound > t[batches].last
}

// Cut returns spans with each trim ending before the last batch of its chain, and without those of a chain that has none.
func (t Trims) Cut(spans []stream.Span) (cut []stream.Span) {
	for _, span := range spans {
		if known := t[span.Prefix]; !t.Overreaches(span) {
			cut = append(cut, span)
		} else if span.Kind == seal.KindSlot {
			continue
		} else if span.Span = seal.Before(span.Prefix, known.last); known.last != "" && !slices.Contains(cut, span) {
			cut = append(cut, span)
		}
	}
	return cut
}

package retention

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Between a step's seal and its retirement or receipt, callers are told of a seal that only the groups know. Exports and backups ask them.

// sealStepsWithin bounds the wait of an export for a group that it may have to skip.
const sealStepsWithin = 2 * time.Second

// readSteps sets [Contents.Steps] and [Contents.Unheard].
func (k *Coordinator) readSteps(ctx context.Context, b *Contents) error {
	others, err := handedOver[stream.Span](ctx, k, deferredPart)
	if err != nil {
		return err
	}
	for _, pending := range b.UnderWay {
		others = append(others, pending.Span)
	}
	majority := paxos.Majority(len(k.maps.Map().Groups[topology.ControlGroup]))
	found := k.survey(ctx, surveyQuestion{Voters: true}, majority)
	for group, replicas := range found {
		if len(replicas) < majority {
			b.Unheard = append(b.Unheard, uint32(group))
		}
	}
	b.Steps = stream.SpansOf(found.unfinished(majority).Since(stream.SetOf(append(others, b.Seals()...), seal.Sealed)))
	return ctx.Err()
}

// unfinished returns, as seals, the watermarks that no group has retired on a majority. An export or a feed reads only a majority,
// and may miss a retirement that fewer have. Of a loose retirement, only the strict part is meant for every group.
func (s groupMarkers) unfinished(majority int) *seal.Markers {
	var steps []stream.Span
	for m := range s.merged().All {
		if m.Stage < seal.Retired {
			steps = append(steps, stream.Span{Span: m.Span})
		} else if !s.retiredBy(majority, m.Span.Strict()) {
			steps = append(steps, stream.Span{Span: m.Span.Strict()})
		}
	}
	return stream.SetOf(steps, seal.Sealed)
}

// retiredBy reports whether so many replicas of one group have retired a span.
func (s groupMarkers) retiredBy(replicas int, span seal.Span) bool {
	lacks := func(has *seal.Markers) bool { return has.StageOf(span) < seal.Retired }
	return slices.ContainsFunc(s, func(group []*seal.Markers) bool {
		return len(slices.DeleteFunc(slices.Clone(group), lacks)) >= replicas
	})
}

// ReadForExport is Read, but takes the steps that concern a prefix to every group, since callers may have been told of them. That includes
// those which have become orders. Steps then has the ones that every group has sealed, and Unheard also the groups that have not.
func (k *Coordinator) ReadForExport(ctx context.Context, prefix string) (Contents, error) {
	b, err := k.Read(ctx)
	if err != nil {
		return b, err
	}
	steps := b.Steps
	for _, pending := range b.UnderWay {
		if pending.Span.IsDated() && !pending.Retire {
			steps = append(steps, pending.Span)
		}
	}
	b.Steps, steps = nil, slices.DeleteFunc(steps, func(step stream.Span) bool { _, some := step.Under(prefix); return !some })
	for some := range slices.Chunk(steps, spansAtOnce) {
		advance := k.newAdvance(some[0], seal.Sealed, some[1:]...)
		advance.question.Patience = sealStepsWithin
		if left, err := advance.try(ctx, k.groupsOf(some[0])); err != nil {
			b.Unheard = slices.Compact(slices.Sorted(slices.Values(append(b.Unheard, left...))))
			return b, ctx.Err()
		}
		b.Steps = append(b.Steps, some...)
	}
	return b, nil
}

// CheckCut fails if an export of a prefix, which has some retirements, cannot state one of the seals. A watermark cannot be cut
// inside a time. To carry it whole would call the slots beyond the prefix never decided, and to drop it would let sealed ones be won.
func CheckCut(prefix string, seals, retired []stream.Span) error {
	stated := stream.SetOf(retired, seal.Sealed)
	for _, span := range seals {
		if span.Span != seal.Prefix("") && span.Includes(seal.Prefix(prefix)) {
			return nil
		}
	}
	for _, span := range seals {
		if part, some := span.Under(prefix); some && len(part.Prefix) < len(prefix) && max(stated.StageOf(span.Span), stated.StageOf(seal.Prefix(prefix))) == seal.Open && !retiredUnder(prefix, span.Span, retired) {
			return fmt.Errorf("the %v are sealed, and an export of %q cannot say so, since a watermark cannot be cut inside a time: export the prefix %q", span, prefix, span.Prefix)
		}
	}
	return nil
}

// retiredUnder reports whether an earlier watermark has retired all of a dated span's names that begin with a prefix.
func retiredUnder(prefix string, span seal.Span, retired []stream.Span) bool {
	names, _ := seal.Prefix(prefix).Range()
	meets := func(r seal.Range) bool { return names.From < r.To && (names.To == "" || r.From < names.To) }
	return slices.ContainsFunc(retired, func(step stream.Span) bool {
		earlier := span
		earlier.Watermark = step.Watermark
		return step.IsDated() && step.Includes(earlier) && !slices.ContainsFunc(span.Ranges(step.Watermark), meets)
	})
}

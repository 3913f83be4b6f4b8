package books

import (
	"context"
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

// unrecordedSteps returns the watermarks that some group has sealed, but that are neither retired, nor under way, nor within the recorded spans.
func (k *Keeper) unrecordedSteps(ctx context.Context, ledger Ledger, recorded []stream.Span) ([]stream.Span, error) {
	layout := k.maps.Map()
	if ledger.Version == 0 || layout.Level < topology.StrictLevel {
		return nil, nil
	}
	others, err := handedOver[stream.Span](ctx, k, deferredPart)
	if err != nil {
		return nil, err
	}
	for _, pending := range ledger.UnderWay {
		others = append(others, pending.Span)
	}
	sealed := k.survey(ctx, paxos.Majority(len(layout.Groups[topology.ControlGroup]))).onlySealed()
	return stream.SpansOf(sealed.Since(stream.SetOf(append(others, recorded...), seal.Sealed))), ctx.Err()
}

// SealSteps returns those of the [Contents.Steps] that it could seal in every group. The others are still under way.
func (k *Keeper) SealSteps(ctx context.Context, steps []stream.Span) (sealed []stream.Span) {
	ctx, cancel := context.WithTimeout(ctx, sealStepsWithin)
	defer cancel()
	for some := range slices.Chunk(steps, spansAtOnce) {
		advance := k.newAdvance(some[0], seal.Sealed, some[1:]...)
		advance.question.Patience = sealStepsWithin
		if _, err := advance.try(ctx, k.groupsOf(some[0])); err == nil {
			sealed = append(sealed, some...)
		}
	}
	return sealed
}

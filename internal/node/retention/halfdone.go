package retention

import (
	"context"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// An import or a restore of a half-done retention step of release 0.2.0 leaves a loose seal, under which a name without a decision
// reads as retired: see [seal.Markers.HalfRetired]. A wider seal would replace that marker, and leave only [stream.MayHaveBeenDeleted],
// which release 0.3.0 does not know.

// Hides reports whether a seal would replace that of a half-done step.
func Hides(sealed, step stream.Span) bool {
	return step.IsLoose() && !sealed.IsLoose() && sealed.Includes(step.Span)
}

// CheckSeal fails if a seal would hide a half-done step that this cluster has taken in.
func (b Contents) CheckSeal(span stream.Span) error {
	seals, retired := b.Seals(), b.Retirements()
	for _, step := range seals {
		if !Hides(span, step) {
			continue
		}
		hidden := slices.ContainsFunc(seals, func(earlier stream.Span) bool { return Hides(earlier, step) })
		if set := stream.SetOf(retired, seal.Retired); !hidden && set.StageOf(step.Strict()) == seal.Retired && set.StageOf(step.Span) != seal.Retired {
			return fmt.Errorf("a retention step of release 0.2.0 has deleted only some %v, and this seal would replace the marker that says so. Seal longer prefixes. "+
				`Or finish the step, which deletes the decisions that it kept: echo '{"retired":%s}' | verdict import --yes --undated-names=retire --wider-retirements=apply -`,
				step, encode(step))
		}
	}
	return nil
}

// checkSeal is [Contents.CheckSeal] for an order that is not yet under way.
func (k *Coordinator) checkSeal(ctx context.Context, o Order) (err error) {
	if o.Retire || o.Span.IsDated() || o.Span.Kind == seal.KindSlot || slices.ContainsFunc(k.known().UnderWay, o.is) {
		return nil
	}
	var b Contents
	if b.Receipts, err = k.Receipts(ctx); err != nil {
		return err
	} else if b.Inherited, err = k.InheritedSeals(ctx); err != nil {
		return err
	} else if err := b.CheckSeal(o.Span); err != nil {
		return Mistaken(err)
	}
	return nil
}

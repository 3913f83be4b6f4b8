package retention

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A recovery's plan can only close a span in a group that has records. Each call for an undecided slot then takes a round, and
// leaves a record. So the coordinators finish the seals of [Handover.Imposed].

// finishImposed returns once that is done.
func (k *Coordinator) finishImposed(ctx context.Context) {
	for _, filled := range []bool{false, true} {
		for done := k.maps.Map().Restore.Recovery == ""; !done && sleep.For(ctx, retryGap); {
			layout := k.maps.Map()
			_, coordinator := layout.SeatOf(topology.ControlGroup, k.mesh.ID)
			if coordinator && k.maps.CannotAsk() == nil && (!filled || !layout.Restore.NeedsName()) {
				done = k.sealImposed(ctx, filled) == nil
			}
		}
	}
}

// sealImposed ends by deciding a slot, which spares the work at every later start.
func (k *Coordinator) sealImposed(ctx context.Context, filled bool) error {
	slot := fmt.Sprint(handoverPrefix(k.maps.Map().Cluster, "finished"), filled)
	if done, err := k.slots.Decide(ctx, slot, nil); done != nil || err != nil {
		return err
	}
	imposed, err := handedOver[ImposedSeal](ctx, k, imposedPart)
	if imposed = slices.DeleteFunc(imposed, func(s ImposedSeal) bool { return s.Filled != filled }); len(imposed) == 0 || err != nil {
		return err
	}
	var wide []stream.Span
	var batches [][]stream.Span
	for _, s := range imposed {
		if s.Span.Kind == seal.KindSlot {
			batches = append(batches, []stream.Span{s.Span})
		} else {
			wide = append(wide, s.Span)
		}
	}
	for _, some := range slices.AppendSeq(batches, slices.Chunk(wide, spansAtOnce)) {
		advance := k.newAdvance(some[0], seal.Sealed, some[1:]...)
		advance.question.Patience = lastPatience / 2
		_, failure := advance.try(ctx, k.groupsOf(some[0]))
		err = cmp.Or(err, failure)
	}
	if err == nil {
		_, err = k.slots.Decide(ctx, slot, encode(true))
	}
	return err
}

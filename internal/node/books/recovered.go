package books

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Handover is what a recovery's plan tells the cluster that it begins. The plan writes it to the control group as
// decided slots, whose names hold the new id. So it never changes, and a further plan is not misled by it.
//
// The receipts cannot say what is sealed after a recovery. They may be lost while every group has the seal, and they
// may survive while a group waits, unsealed, for an import.
type Handover struct {
	// Sealed has the spans that the plan has sealed in every group.
	Sealed []stream.Span
	// Unsealed says that the seals of the earlier clusters may be missing in some groups.
	Unsealed bool
	// Logs are those of the clients' once whose gaps have yet to be bridged.
	Logs []LogEnd
}

// LogEnd is the last slot of a log of once. Size is how many of the log's records all disks held.
type LogEnd struct {
	Slot string `json:"slot"`
	Size int    `json:"size"`
}

const sealedPart, unsealedPart, logsPart = "sealed", "unsealed", "logs"

func handoverPrefix[ID topology.ClusterID | string](cluster ID, part string) string {
	return fmt.Sprintf("%srecovery/%s/%s/", topology.LedgerPrefix, cluster, part)
}

// Slots returns the values that hold the handover, by their slots.
func (h Handover) Slots(cluster topology.ClusterID) map[string][]byte {
	slots := map[string][]byte{}
	for i, span := range h.Sealed {
		slots[fmt.Sprint(handoverPrefix(cluster, sealedPart), i)] = encode(span)
	}
	for i, end := range h.Logs {
		slots[fmt.Sprint(handoverPrefix(cluster, logsPart), i)] = encode(end)
	}
	if h.Unsealed {
		slots[handoverPrefix(cluster, unsealedPart)] = encode(true)
	}
	return slots
}

// SaysUnsealed reports whether a slot is the one that holds [Handover.Unsealed] for a cluster.
func SaysUnsealed(slot, cluster string) bool {
	return strings.HasPrefix(slot, topology.LedgerPrefix) && slot == handoverPrefix(cluster, unsealedPart)
}

// MarkerShownBy returns the marker of a seal or of a single slot, if a record is its receipt. A recovery may find nothing
// else of it: an earlier one may have left the seal out, and only a slot's own group has its marker.
// A vote will do, since a receipt is proposed only once it is true.
func MarkerShownBy(entry replica.Entry) (seal.Marker, bool) {
	var r Receipt
	if !strings.HasPrefix(entry.Slot, receiptPrefix) || json.Unmarshal([]byte(entry.Record.Proposal.Value), &r) != nil {
		return seal.Marker{}, false
	}
	return r.marker(), r.Span.Kind == seal.KindSlot || !r.Retire
}

// InheritedSeals returns [Handover.Sealed].
func (k *Keeper) InheritedSeals(ctx context.Context) ([]stream.Span, error) {
	return handedOver[stream.Span](ctx, k, sealedPart)
}

// InheritedLogs returns [Handover.Logs].
func (k *Keeper) InheritedLogs(ctx context.Context) ([]LogEnd, error) {
	return handedOver[LogEnd](ctx, k, logsPart)
}

func handedOver[T any](ctx context.Context, k *Keeper, part string) (items []T, _ error) {
	layout := k.maps.Map()
	if layout.Restore.Recovery == "" {
		return nil, nil
	}
	err := eachUnder(ctx, k, handoverPrefix(layout.Cluster, part), func(_ string, item T) { items = append(items, item) })
	return items, err
}

// eachUnder decodes the control group's decisions under a prefix.
func eachUnder[T any](ctx context.Context, k *Keeper, prefix string, take func(slot string, item T)) error {
	for after, more := "", true; more; more = after != "" {
		listing, err := k.slots.List(ctx, topology.ControlGroup, prefix, after)
		if err != nil {
			return err
		}
		for _, entry := range listing.Decisions {
			var item T
			if err := json.Unmarshal([]byte(entry.Record.Decisions()[0].Value), &item); err != nil {
				return fmt.Errorf("%q cannot be read: %w", entry.Slot, err)
			}
			take(entry.Slot, item)
		}
		after = listing.Next
	}
	return nil
}

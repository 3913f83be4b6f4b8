package retention

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"path"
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
	Sealed []stream.Span `json:"sealed,omitempty"`
	// Unsealed says that the seals of the earlier clusters may be missing in some groups.
	Unsealed bool `json:"unsealed,omitempty"`
	// Deferred has those seals, which no coordinator may finish before the import.
	Deferred []stream.Span `json:"deferred,omitempty"`
	// Imposed has those of Sealed that some group had not finished on any disk.
	Imposed []ImposedSeal `json:"imposed,omitempty"`
	// Logs are those of the clients' once whose gaps have yet to be filled.
	Logs []LogEnd `json:"logs,omitempty"`
}

// ImposedSeal is a seal that a plan gave to groups which may have lost decisions under it. A further plan can take it back there.
type ImposedSeal struct {
	Span stream.Span `json:"span"`
	// Groups is a big-endian number, with a bit for each of them.
	Groups []byte `json:"groups"`
	// Filled is set if the plan has put gap fillers under it. To finish it decides those for good, so that waits until the cluster is opened.
	Filled bool `json:"bridged,omitempty"`
}

// In reports whether the seal was imposed on a group.
func (s ImposedSeal) In(group uint32) bool {
	return new(big.Int).SetBytes(s.Groups).Bit(int(group)) == 1
}

// Take reports whether a record is part of the handover to a cluster. It adds what that says of Unsealed and Imposed.
func (h *Handover) Take(entry replica.Entry, cluster string) bool {
	in := func(part string) bool { return strings.HasPrefix(entry.Slot, handoverPrefix(cluster, part)) }
	var imposed ImposedSeal
	if in(imposedPart) && json.Unmarshal([]byte(entry.Record.Proposal.Value), &imposed) == nil {
		h.Imposed = append(h.Imposed, imposed)
	}
	h.Unsealed = h.Unsealed || in(unsealedPart)
	return in(sealedPart) || in(unsealedPart) || in(imposedPart)
}

// LogEnd is the last slot of a log of once. Size is how many of the log's records all disks held.
// It is 0 if only the slot's retirement suggests a log.
type LogEnd struct {
	Slot string `json:"slot"`
	Size int    `json:"size"`
}

const sealedPart, unsealedPart, deferredPart, imposedPart, logsPart = "sealed", "unsealed", "deferred", "imposed", "logs"

func handoverPrefix[ID topology.ClusterID | string](cluster ID, part string) string {
	return fmt.Sprintf("%srecovery/%s/%s/", topology.LedgerPrefix, cluster, part)
}

// Slots returns the values that hold the handover, by their slots.
func (h Handover) Slots(cluster topology.ClusterID) map[string][]byte {
	slots := map[string][]byte{}
	addPart(slots, handoverPrefix(cluster, sealedPart), h.Sealed)
	addPart(slots, handoverPrefix(cluster, deferredPart), h.Deferred)
	addPart(slots, handoverPrefix(cluster, imposedPart), h.Imposed)
	addPart(slots, handoverPrefix(cluster, logsPart), h.Logs)
	if h.Unsealed {
		slots[handoverPrefix(cluster, unsealedPart)] = encode(true)
	}
	return slots
}

func addPart[T any](slots map[string][]byte, prefix string, items []T) {
	for i, item := range items {
		slots[fmt.Sprint(prefix, i)] = encode(item)
	}
}

// IsInheritedReceipt reports whether a record is a receipt that was decided under another id than the cluster's.
func IsInheritedReceipt(entry replica.Entry, cluster string) bool {
	r, is := receiptIn(entry)
	return is && entry.Slot != receiptSlotIn(cluster, r.Order)
}

func receiptIn(entry replica.Entry) (r Receipt, is bool) {
	is = strings.HasPrefix(entry.Slot, receiptPrefix) && json.Unmarshal([]byte(entry.Record.Proposal.Value), &r) == nil
	return r, is
}

// MarkerShownBy returns the marker of a seal or of a single slot, if a record of this package is its receipt, or one of
// [Handover.Deferred]. A recovery may find nothing else of it: an earlier one may have left the seal out,
// and only a slot's own group has its marker.
// A vote will do, since a receipt is proposed only once it is true.
func MarkerShownBy(entry replica.Entry) (seal.Marker, bool) {
	var span stream.Span
	if path.Base(path.Dir(entry.Slot)) == deferredPart && json.Unmarshal([]byte(entry.Record.Proposal.Value), &span) == nil {
		return seal.Marker{Span: span.Span, Stage: seal.Sealed}, true
	}
	r, is := receiptIn(entry)
	return r.marker(), is && (r.Span.Kind == seal.KindSlot || !r.Retire)
}

// InheritedSeals returns [Handover.Sealed].
func (k *Coordinator) InheritedSeals(ctx context.Context) ([]stream.Span, error) {
	return handedOver[stream.Span](ctx, k, sealedPart)
}

// InheritedLogs returns [Handover.Logs].
func (k *Coordinator) InheritedLogs(ctx context.Context) ([]LogEnd, error) {
	return handedOver[LogEnd](ctx, k, logsPart)
}

func handedOver[T any](ctx context.Context, k *Coordinator, part string) (items []T, _ error) {
	layout := k.maps.Map()
	if layout.Restore.Recovery == "" {
		return nil, nil
	}
	err := eachUnder(ctx, k, handoverPrefix(layout.Cluster, part), func(_ string, item T) { items = append(items, item) })
	return items, err
}

// eachUnder decodes the control group's decisions under a prefix.
func eachUnder[T any](ctx context.Context, k *Coordinator, prefix string, take func(slot string, item T)) error {
	return eachUnderSkipping(ctx, k, prefix, take, func(after string) string { return after })
}

// eachUnderSkipping goes on after the name that skip makes of a page's last item.
func eachUnderSkipping[T any](ctx context.Context, k *Coordinator, prefix string, take func(slot string, item T), skip func(after string) string) error {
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
		if after = listing.Next; after != "" && len(listing.Decisions) > 0 {
			after = max(after, skip(listing.Decisions[len(listing.Decisions)-1].Slot))
		}
	}
	return nil
}

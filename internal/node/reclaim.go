package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// The records of a seat that has been handed over are of no use to the protocol:
// the new holder copied a quorum behind its fence, and a seat that comes back
// is caught up afresh. They are still a copy of last resort, so they are kept
// until every seat of the group is seen to have a full one.

// reclaimRetry is how soon a host asks again whether it may discard records.
const reclaimRetry = 5 * time.Second

var errSpareNeeded = errors.New("a group that was handed over is not at full strength")

// spare returns the groups of which the store holds records, though the map gives this node no seat.
func (h *host) spare(layout *topology.Map) []uint32 {
	return slices.DeleteFunc(h.store.Groups(), func(id uint32) bool {
		_, seated := layout.SeatOf(id, h.node.ID)
		return seated || h.store.Group(id).Count() == 0
	})
}

// reclaim discards the spare groups that it can. The map must have been stored.
func (h *host) reclaim(ctx context.Context, layout *topology.Map) (err error) {
	spare := h.spare(layout)
	if _, member := layout.Node(h.node.ID); !member || len(spare) == 0 {
		return nil // a removed node's disk is its operator's to keep or to wipe
	}
	var holders []uint32
	for _, id := range spare {
		for _, seat := range layout.Groups[id] {
			holders = append(holders, seat.Node)
		}
	}
	slices.Sort(holders)
	full := h.node.FullCopies(ctx, layout, slices.Compact(holders))
	for _, id := range spare {
		lacking := func(seat topology.Seat) bool { return seat.Moving() || !slices.Contains(full[seat.Node], id) }
		if slices.ContainsFunc(layout.Groups[id], lacking) {
			err = errSpareNeeded
			continue
		}
		disk := h.store.Group(id)
		records := disk.Count()
		if err := disk.Discard(); err != nil {
			return err
		}
		h.node.Log.Info("discarded the records of a seat that was handed over", "group", id, "records", records)
	}
	return err
}

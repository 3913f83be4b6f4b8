package node

import (
	"context"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// salvageCheck is how often a node asks itself whether it needs its damaged files.
const salvageCheck = time.Second

// salvageIfNeeded reads what is left in the files that were set aside, if a group
// turns out to have lost so many disks that they may hold the last copy of a vote.
// As a rule it has not, and copying from the others is quicker and complete.
func (h *host) salvageIfNeeded(ctx context.Context) {
	for !slices.ContainsFunc(h.all(), (*group).needsSalvage) {
		if !sleep(ctx, salvageCheck) {
			return
		}
	}
	records := 0
	err := h.store.Salvage(func(id uint32, entries []replica.Entry) error {
		for !h.repair.mayFetch(true) && sleep(ctx, busyTick) {
		}
		if g := h.group(id); g != nil && g.withRecords(func() { g.replica.Salvage(entries) }, slotsOf(entries)...) {
			h.flusher.backlog.Add(int64(len(entries)) * writeOverhead)
			records += len(entries)
		}
		return ctx.Err()
	})
	if records > 0 || err != nil {
		h.flusher.await(ctx) // the operator waits for this line, and others copy only what is flushed
		h.node.Log.Warn("salvaged records from damaged files", "records", records, "error", err)
	}
	h.salvaged.Store(true)
}

func (g *group) needsSalvage() bool {
	if !g.enter() {
		return false
	}
	defer g.mu.Unlock()
	if g.copying.loss != nil {
		return true
	}
	if g.state() != Behind {
		return false
	}
	header, reach := g.replica.Header(), g.census()
	return len(reach[Behind])+len(reach[Blank]) >= paxos.Majority(header.Epoch.Size())
}

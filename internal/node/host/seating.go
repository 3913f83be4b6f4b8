package host

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// A node runs the replicas that its stored map calls for, by the rules of package moves. To stop one is, to the protocol,
// a crash. Its records stay on the disk until those rules let them go.

// StoredMap is the key under which the store keeps the newest map.
const StoredMap = "map"

// reseatRetry is how soon a host tries again to follow its map.
const reseatRetry = 250 * time.Millisecond

// recallMap learns and returns the map that the store holds, which may be newer than the file. It fails if
// the file has been edited: peers compare files only with each other, so the same edit on every
// node would send decided slots to groups or seats that have never heard of them.
func (n *machine) recallMap(s *store.Store) (*topology.Map, error) {
	file, err := s.Meta(StoredMap)
	if err != nil {
		return nil, err
	}
	if file == nil {
		if err := n.AwaitConfirmation(); err != nil {
			return nil, err
		}
		layout := n.Map()
		return layout, s.SetMeta(StoredMap, layout.Marshal())
	}
	return n.Recall(file, n.cfg.Store.Dir)
}

// followMap stores each new map, and starts and stops replicas to match it.
func (h *host) followMap(ctx context.Context) {
	defer func() {
		if layout := h.node.Map(); layout.Version > h.storedVersion.Load() && h.node.Ctx.Err() != nil {
			_ = h.store.SetMeta(StoredMap, layout.Marshal()) // if that fails, the stop is like a crash
		}
	}()
	for {
		layout, err := h.node.Map(), error(nil)
		if layout.Version > h.storedVersion.Load() {
			if err = h.store.SetMeta(StoredMap, layout.Marshal()); err == nil {
				h.storedVersion.Store(layout.Version)
			}
		}
		if err == nil {
			h.noteLearners(layout)
			h.reseat(layout)
			err = h.reclaim(ctx, layout)
		}
		var retry <-chan time.Time
		if errors.Is(err, errSpareNeeded) {
			retry = time.After(reclaimRetry)
		} else if errors.Is(err, store.ErrFull) {
			retry = time.After(reseatRetry)
		} else if err != nil {
			h.fail(err)
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-retry:
		case <-h.node.Changed():
		}
	}
}

func (h *host) reseat(layout *topology.Map) {
	var missing []uint32
	var surplus []*group
	for id := range uint32(len(h.groups)) {
		want, wanted := layout.Group(id).Replica(h.node.ID)
		g := h.groups[id].Load()
		continues, running := g.continues(want)
		switch {
		case g != nil && !running:
			return // the host is stopping
		case wanted && continues:
			g.follow(layout, want)
			continue
		case running:
			surplus = append(surplus, g)
		}
		if wanted {
			missing = append(missing, id)
		}
	}
	// Between flushes, or one could still change the disk under the replica that starts next.
	if len(surplus) > 0 {
		for _, g := range surplus {
			g.ingesting.Lock()
		}
		h.flusher.between(func() {
			for _, g := range surplus {
				h.stopReplica(g)
				g.ingesting.Unlock()
			}
		})
	}
	for _, id := range missing {
		h.startReplica(layout, id)
	}
	h.flusher.Wake()
	h.repair.Wake()
}

// continues reports whether the replica can serve as the one that is wanted, and whether it runs at all.
func (g *group) continues(want replica.Config) (can, running bool) {
	if !g.enter() {
		return false, false
	}
	defer g.mu.Unlock()
	return moves.Continues(g.replica, want), true
}

// follow tells a replica that goes on running what a map has changed for it.
func (g *group) follow(layout *topology.Map, want replica.Config) {
	out := g.node.Outbox.Begin()
	defer out.End()
	if !g.enter() {
		return
	}
	defer g.leave(out)
	if g.replica.Rehome(layout.HomesOf(g.id)); !want.Learner && g.view().Unclaimed() && want.Term == g.replica.Header().Term {
		g.copying.TellUnfit(time.Now()) // it may claim at once
		g.replica.Grant()
	}
}

func (h *host) stopReplica(g *group) {
	h.groups[g.id].Store(nil)
	g.close()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.copying.StopFetching()
}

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
	full := h.node.replicas.FullCopies(ctx, layout, slices.Compact(holders))
	kept := map[uint32][]uint32{} // by a holder that has a full copy
	for _, id := range spare {
		disk := h.store.Group(id)
		if saved, _ := disk.Saved(); !mayDiscard(layout.Group(id), h.node.ID, saved, func(holder uint32) bool { return slices.Contains(full[holder], id) }) {
			if i := slices.IndexFunc(holders, func(holder uint32) bool { return slices.Contains(full[holder], id) }); i >= 0 {
				kept[holders[i]] = append(kept[holders[i]], id)
			}
			err = errSpareNeeded
			continue
		}
		records := disk.Count()
		if failure := disk.Discard(); failure != nil {
			return failure
		}
		h.discardsTold.Store(false)
		h.node.Log.Info("discarded the records of a seat that was handed over", "group", id, "records", records)
	}
	return cmp.Or(h.retireSpare(ctx, kept), err)
}

// mayDiscard is [moves.Group.MayDiscard], except for the copy of a learner that was dropped. That has no vote of its own, and the move that
// the group waits for may need its room. So it goes once a majority of the holders have full copies.
func mayDiscard(seats moves.Group, node uint32, saved replica.Header, hasFullCopy func(holder uint32) bool) bool {
	if _, named := seats.SeatOf(node); named || saved.Joined || saved.Epoch[saved.Seat].Holder == node {
		return seats.MayDiscard(node, hasFullCopy)
	}
	full := 0
	for _, seat := range seats {
		if hasFullCopy(seat.Node) {
			full++
		}
	}
	return full >= paxos.Majority(len(seats))
}

// Discarded gives purge the groups that this node has discarded, whose records may linger in its files. It does so once
// after each discard and each opening of the store, and again if purge has failed.
func (rs *Replicas) Discarded(purge func(groups []uint32) error) {
	h := rs.host.Load()
	if h == nil || h.discardsTold.Swap(true) {
		return
	}
	groups := slices.DeleteFunc(h.store.Groups(), func(id uint32) bool { return h.group(id) != nil || h.store.Group(id).Count() > 0 })
	if len(groups) > 0 && purge(groups) != nil {
		h.discardsTold.Store(false)
	}
}

// ReplicaStage says how far one replica has come.
type ReplicaStage struct {
	Group, Term uint32
	Stage       moves.Stage
	Records     uint64
}

// Stages returns that of each replica that the node runs.
func (rs *Replicas) Stages() (stages []ReplicaStage) {
	for _, g := range rs.host.Load().all() {
		if s, ok := g.stage(); ok {
			stages = append(stages, s)
		}
	}
	return stages
}

func (g *group) stage() (ReplicaStage, bool) {
	if !g.enter() {
		return ReplicaStage{}, false
	}
	defer g.mu.Unlock()
	saved, evidence := g.disk.Saved()
	saved.Standing = max(saved.Standing, evidence)
	return ReplicaStage{g.id, g.replica.Header().Term, moves.StageOf(g.replica, saved), g.disk.Count()}, true
}

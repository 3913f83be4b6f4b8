package host

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// A node runs a replica wherever its map names it, as a seat's holder or as the
// one handing it over, and where it has claimed a seat that has since been sent elsewhere. To stop one is, to the protocol, a crash. Its records
// stay on the disk for the time being (seating.go).

// StoredMap is the key under which the store keeps the newest map.
const StoredMap = "map"

// reseatRetry is how soon a host tries again to follow its map.
const reseatRetry = 250 * time.Millisecond

// recallMap learns the map that the store holds, which may be newer than the file. It fails if
// the file has been edited: peers compare files only with each other, so the same edit on every
// node would send decided slots to groups or seats that have never heard of them.
func (n *machine) recallMap(s *store.Store) error {
	file, err := s.Meta(StoredMap)
	if err != nil {
		return err
	}
	if file == nil {
		if err := n.AwaitConfirmation(); err != nil {
			return err
		}
		return s.SetMeta(StoredMap, n.Map().Marshal())
	}
	return n.Recall(file, n.cfg.Store.Dir)
}

// seating returns the replica that the map gives a node in a group, if any.
func seating(layout *topology.Map, group, node uint32) (cfg replica.Config, ok bool) {
	cfg.Self, cfg.Homes = node, layout.HomesOf(group)
	seats := layout.Groups[group]
	for i, seat := range seats {
		// Name the previous holder of a seat that is being handed over. Naming the new one would fence the
		// previous one before its records were copied.
		cfg.Holders[i] = replica.Incarnation{Term: seat.Incumbent().Term, Holder: seat.Incumbent().Node}
	}
	if cfg.Seat, ok = layout.SeatOf(group, node); !ok {
		return cfg, false
	}
	if cfg.Term = seats[cfg.Seat].Term; seats[cfg.Seat].Node != node {
		cfg.Term = seats[cfg.Seat].FromTerm
	}
	return cfg, true
}

// seating adds the seats that this node had claimed when it was removed. It may have voted in them, and
// until the next holder does, only its disk can show whether it has.
func (h *host) seating(layout *topology.Map, group uint32) (cfg replica.Config, ok bool) {
	cfg, ok = seating(layout, group, h.node.ID)
	if self, _ := layout.Node(h.node.ID); ok || !self.Leaving || !slices.Contains(h.store.Groups(), group) {
		return cfg, ok
	}
	saved, _ := h.store.Group(group).Saved()
	cfg.Seat, cfg.Term = saved.Seat, saved.Term
	seat, claimed := layout.Groups[group][saved.Seat], saved.Epoch[saved.Seat].Term >= saved.Term
	return cfg, claimed && seat.Moving() && seat.FromTerm < saved.Term && saved.Term < seat.Term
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
			err = h.reseat(ctx, layout)
		}
		if err == nil {
			err = h.reclaim(ctx, layout)
		}
		var retry <-chan time.Time
		if errors.Is(err, errSpareNeeded) {
			retry = time.After(reclaimRetry)
		} else if errors.Is(err, store.ErrFull) || errors.Is(err, errVoterNeeded) {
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

var errVoterNeeded = errors.New("a replica that should start afresh is needed for its group's majority")

func (h *host) reseat(ctx context.Context, layout *topology.Map) (err error) {
	// The failure detector takes a moment to notice that a node has stopped, so ask the neighbours directly.
	answering := sync.OnceValue(func() []uint32 { return h.node.cfg.Answering(ctx, layout.Neighbours(h.node.ID)) })
	var missing []uint32
	var surplus []*group
	for id := range uint32(len(h.groups)) {
		want, wanted := h.seating(layout, id)
		g := h.groups[id].Load()
		has, running := g.status()
		switch {
		case g != nil && !running:
			return nil // the host is stopping
		case running && wanted && has.Term >= want.Term && !g.inheritsInVain(want):
			h.rehome(g, want.Homes)
			continue
		case running && wanted && has.State == Voting && !g.dispensable(answering()):
			// This node takes back a seat that it was handing over, so its replica must restart in the new term
			// and catch up. Too few others vote for that now, and the group would lose its majority.
			err = errVoterNeeded
			continue
		case running:
			surplus = append(surplus, g)
		}
		if wanted || running {
			missing = append(missing, id)
		}
	}
	// Between flushes, or one could still change the disk under the replica that starts next.
	h.flusher.between(func() {
		for _, g := range surplus {
			h.stopReplica(g)
		}
	})
	for _, id := range missing {
		if _, wanted := h.seating(layout, id); wanted { // its last flush may have held a claim
			h.startReplica(layout, id, false)
		}
	}
	h.flusher.Wake()
	h.repair.wake()
	return err
}

// inheritsInVain reports whether the replica began as an heir, under an old map, although that hand-over has ended
// and its disk has since forgotten. It must start afresh, or it would wait for a former holder that runs no replica.
func (g *group) inheritsInVain(want replica.Config) bool {
	if !g.enter() {
		return false
	}
	defer g.mu.Unlock()
	return g.replica.Inheriting() && g.replica.Header().Term == want.Holders[want.Seat].Term
}

func (h *host) rehome(g *group, homes paxos.Homes) {
	out := h.node.Outbox.Begin()
	defer out.End()
	if g.enter() {
		g.replica.Rehome(homes)
		g.leave(out)
	}
}

// dispensable reports whether the other voters, of the given nodes, are a majority.
func (g *group) dispensable(nodes []uint32) bool {
	if !g.enter() {
		return false
	}
	defer g.mu.Unlock()
	epoch, voters := g.replica.Header().Epoch, 0
	for seat, incarnation := range epoch[:epoch.Size()] {
		if incarnation.Holder != g.node.ID && slices.Contains(nodes, incarnation.Holder) && g.copying.seats[seat].voting() {
			voters++
		}
	}
	return voters >= paxos.Majority(epoch.Size())
}

func (h *host) stopReplica(g *group) {
	h.groups[g.id].Store(nil)
	g.close()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stopFetching()
}

// The protocol no longer needs the records of a seat that has been handed over: the new holder has copied from a
// majority after its claim, and if the seat comes back it catches up from scratch. They are still a copy of last
// resort, so they are kept until every seat of the group reports a full copy.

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
	for _, id := range spare {
		lacking := func(seat topology.Seat) bool { return seat.Moving() || !slices.Contains(full[seat.Node], id) }
		if slices.ContainsFunc(layout.Groups[id], lacking) {
			err = errSpareNeeded
			continue
		}
		disk := h.store.Group(id)
		records := disk.Count()
		if failure := disk.Discard(); failure != nil {
			return failure
		}
		h.node.Log.Info("discarded the records of a seat that was handed over", "group", id, "records", records)
	}
	return err
}

// HasCopied reports whether the replica needs nothing more from the heir of a seat. For a voter a majority does as
// well as the heir. One that does not vote may have forgotten, and so is no part of a majority.
func (rs *Replicas) HasCopied(group uint32, moved paxos.Seat, term uint32) bool {
	g := rs.group(group)
	if !g.enter() {
		return false
	}
	defer g.mu.Unlock()
	header := g.replica.Header()
	if moved == header.Seat || g.replica.Retired() {
		return true
	}
	g.noteHandOver(&header.Epoch, time.Now())
	recent := func(_ paxos.Seat, at time.Time) bool { return !at.IsZero() && !at.Before(g.copying.handedOver) }
	copied := recent(moved, g.syncedWith(moved)) || g.replica.Voting() && g.syncedWithMajority(recent)
	return copied && header.Epoch[moved].Term >= term
}

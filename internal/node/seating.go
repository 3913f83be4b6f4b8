package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// A node runs a replica wherever its map names it, as a seat's holder or as the
// one handing it over. To stop one is, to the protocol, a crash. Its records
// stay on the disk for the time being (reclaim.go).

// storedMap is the key under which the store keeps the newest map.
const storedMap = "map"

// reseatRetry is how soon a host tries again to follow its map.
const reseatRetry = 250 * time.Millisecond

// recallMap learns the map that the store holds, which may be newer than the file. It fails if
// the file has been edited: peers compare files only with each other, so the same edit on every
// node would send decided slots to groups or seats that have never heard of them.
func (n *hostConfig) recallMap(s *store.Store) error {
	given := n.Map()
	file, err := s.Meta(storedMap)
	if err != nil {
		return err
	}
	if file == nil {
		return s.SetMeta(storedMap, given.Marshal())
	}
	stored, err := topology.Parse(file)
	if err != nil {
		return err
	}
	if stored.Fingerprint() != given.Fingerprint() || len(stored.Groups) != len(given.Groups) ||
		stored.Version == given.Version && !slices.EqualFunc(stored.Groups, given.Groups, slices.Equal) {
		return fmt.Errorf("the cluster file places groups differently from the one with which %s was written, so slots would be decided again: "+
			"restore the file; 'verdict node' changes the members, 'verdict home' the home rules, and only export and import can change the number of groups", n.Store.Dir)
	}
	if was, is := stored.HomesOf(0), given.HomesOf(0); stored.Version == given.Version && was.ID() != is.ID() {
		return errors.New("the home rules or zones in the cluster file have been edited: restore the file, and use 'verdict home'")
	}
	return n.LearnMap(file)
}

// seating returns the replica that the map gives a node in a group, if any.
func seating(layout *topology.Map, group, node uint32) (cfg replica.Config, ok bool) {
	cfg.Self, cfg.Homes = node, layout.HomesOf(group)
	if cfg.Seat, ok = layout.SeatOf(group, node); !ok {
		return cfg, false
	}
	seats := layout.Groups[group]
	if cfg.Term = seats[cfg.Seat].Term; seats[cfg.Seat].Node != node {
		cfg.Term = seats[cfg.Seat].FromTerm
	}
	for i, seat := range seats {
		// To name a new holder here would fence the old one before the copy.
		cfg.Holders[i] = replica.Incarnation{Term: seat.Incumbent().Term, Holder: seat.Incumbent().Node}
	}
	return cfg, true
}

// followMap stores each new map, and starts and stops replicas to match it.
func (h *host) followMap(ctx context.Context) {
	for stored := uint32(0); ; {
		layout, err := h.node.Map(), error(nil)
		if layout.Version > stored {
			if err = h.store.SetMeta(storedMap, layout.Marshal()); err == nil {
				stored = layout.Version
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
		case <-h.node.NewMap:
		}
	}
}

var errVoterNeeded = errors.New("a replica that should start afresh is needed for its group's majority")

func (h *host) reseat(ctx context.Context, layout *topology.Map) (err error) {
	// The links take a moment to show that a node has stopped, so it is asked.
	answering := sync.OnceValue(func() []uint32 { return h.node.Answering(ctx, layout.Neighbours(h.node.ID)) })
	var missing []uint32
	var surplus []*group
	for id := range uint32(len(h.groups)) {
		want, wanted := seating(layout, id, h.node.ID)
		g := h.groups[id].Load()
		has, running := g.status()
		switch {
		case running && wanted && has.Term >= want.Term:
			h.rehome(g, want.Homes)
			continue
		case running && wanted && has.State == Voting && !g.dispensable(answering()):
			// It takes back a seat that it was handing over. It could not catch
			// up now, and the group would stop with it.
			err = errVoterNeeded
			continue
		case running:
			surplus = append(surplus, g)
		}
		if wanted {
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
		h.startReplica(layout, id, false)
	}
	h.flusher.Wake()
	h.repair.wake()
	return err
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
		return true
	}
	defer g.mu.Unlock()
	epoch, voters := g.replica.Header().Epoch, 0
	for seat, incarnation := range epoch[:epoch.Size()] {
		if slices.Contains(nodes, incarnation.Holder) && incarnation.Holder != g.node.ID && g.copying.seats[seat].voting() {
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

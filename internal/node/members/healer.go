package members

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// Healing. A coordinator marks a node as away once it has been down for the map's HealAfter, and the planner then moves the node's
// seats by the usual steps. So healing can do nothing that `verdict node remove` could not: it never vouches or recovers, and to be
// wrong about a node costs only copying. The node stays a member, and gets a share again when it is back.
//
// Every coordinator keeps clocks of its own, in memory. One that has just started waits the whole time again.

const (
	// A drained node may stay down for maintenancePatience, or for maintenanceFactor times HealAfter if that is longer.
	maintenancePatience = time.Hour
	maintenanceFactor   = 12
	// mostProbation bounds how long a node that is back must stay sound before it gets seats again. Below that, it is half of HealAfter.
	mostProbation = 30 * time.Second
	// lastingAfter tells a node that is down from one that is restarting.
	lastingAfter = 5 * time.Second
	// longestRound is the most that one round adds to a clock. A coordinator that was frozen has seen nothing meanwhile.
	longestRound = 3 * watchEvery
)

// healer is what a coordinator remembers of the nodes that it was told of.
type healer struct {
	wake chan struct{}

	// These belong to the goroutine of Changer.watch.
	clocks  map[uint32]clock
	last    time.Time // when the last round ended
	due     time.Time // since when the present map has called for a change, or zero
	checked time.Time // when the free spares were last asked
	told    lastNotice

	mu      sync.Mutex
	noticed map[uint32]bool
	down    map[uint32]time.Duration // as of the last round, with how long
	state   Healing
}

// clock says for how long a node has been in its present condition.
type clock struct {
	down  bool
	since time.Duration
	// counted leaves out the outages. After one, the nodes that are slow to return get the whole of HealAfter.
	// It begins again when maintenance ends, since a node that has just started may still be opening its store.
	counted     time.Duration
	maintenance bool
}

// note has the next round look at some nodes. Only a drain is urgent: in an overloaded cluster links come and go all
// the time, and a round for each would add to the load.
func (h *healer) note(urgent bool, ids []uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range ids {
		h.noticed[id] = true
	}
	if urgent {
		signal(h.wake)
	}
}

// downFor returns the nodes that had been down for at least so long at the last round.
func (h *healer) downFor(least time.Duration) map[uint32]bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	down := map[uint32]bool{}
	for id, since := range h.down {
		if since >= least {
			down[id] = true
		}
	}
	return down
}

// suspects returns the nodes that a round has to ask.
func (h *healer) suspects(layout *topology.Map) []uint32 {
	h.mu.Lock()
	defer h.mu.Unlock()
	ids := slices.AppendSeq(slices.Collect(maps.Keys(h.noticed)), maps.Keys(h.clocks))
	clear(h.noticed)
	return slices.DeleteFunc(distinct(ids), func(id uint32) bool {
		_, member := layout.Node(id)
		return !member
	})
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func distinct(ids []uint32) []uint32 { return slices.Compact(slices.Sorted(slices.Values(ids))) }

// watch does this node's part in healing until ctx ends.
func (c *Changer) watch(ctx context.Context) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	var known *topology.Map
	var unhealed map[uint32]int
	var batches regrouper
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			c.notify(false)
		case <-c.healer.wake:
			time.Sleep(coordinatorPoll) // for the other nodes of the same drain, so that one version records them all
		}
		layout := c.maps.Map()
		if !c.isCoordinator(layout) {
			c.healer.clocks = nil
			c.publish(Healing{})
			continue
		}
		if layout != known {
			known, unhealed, c.healer.due = layout, layout.Unhealed(), time.Time{}
		}
		c.healer.note(false, append(c.newlyLost(layout), c.healer.sparesToCheck(layout)...))
		c.heal(ctx, layout, unhealed)
		if !c.isFirstCoordinator(layout) {
			continue
		}
		if steps := batches.next(layout, time.Now()); steps != nil {
			c.regroup(ctx, layout, steps)
		}
	}
}

// round is what a coordinator finds in one look at the nodes.
type round struct {
	topology.Findings
	layout   *topology.Map
	heard    *nodeReports
	lost     func(id uint32) bool
	unhealed map[uint32]int
	outage   string                   // why healing holds off
	waiting  map[uint32]time.Duration // the nodes that are down and not overdue, with the time that they have left
	stuck    []uint32                 // no node can take their seats
	failure  error
	advances bool     // some seat of a node that is away can move now
	unable   []uint32 // the learners and new holders that such seats wait for
	cramped  []uint32 // the nodes that would take such seats, if they had room
}

// heal makes one round, and proposes what that calls for.
func (c *Changer) heal(ctx context.Context, layout *topology.Map, unhealed map[uint32]int) {
	h, r := &c.healer, &round{layout: layout, heard: newNodeReports(), lost: c.lost, unhealed: unhealed}
	c.ask(ctx, r.heard, append(h.suspects(layout), slices.Sorted(maps.Keys(unhealed))...))
	elapsed := min(time.Since(h.last), longestRound)
	h.last = time.Now()
	clocks := h.judge(r, elapsed)
	d, stuck := layout.Heal(r.Findings)
	if len(d.Nodes) > 0 && c.replicas.Troubled(topology.ControlGroup) {
		d.Nodes, r.failure = nil, errNoControl
	}
	if slices.ContainsFunc(d.Nodes, func(n topology.Node) bool { return n.Away || n.Covers != 0 }) {
		// Only a look at every node shows whether this is part of an outage, and which spares are up.
		var all []uint32 // by this round's map, since the node may have learned a newer one
		for _, n := range layout.Nodes {
			all = append(all, n.ID)
		}
		c.ask(ctx, r.heard, all)
		clocks = h.judge(r, elapsed)
		d, stuck = layout.Heal(r.Findings)
	}
	h.clocks, r.stuck = clocks, stuck
	if len(d.Nodes) == 0 {
		h.due = time.Time{}
	} else if h.due.IsZero() {
		h.due = h.last
	}
	if len(d.Nodes) > 0 && ctx.Err() == nil && (c.isFirstCoordinator(layout) || h.last.Sub(h.due) >= deputyPoll) {
		r.failure = c.record(ctx, r, d)
	}
	c.findObstacles(ctx, r)
	c.publish(c.describe(r))
}

// judge fills in a round's findings, and returns the clocks as they are after it.
func (h *healer) judge(r *round, elapsed time.Duration) map[uint32]clock {
	r.Findings, r.waiting = topology.Findings{Down: r.heard.away(), Full: r.heard.full(), Parked: r.heard.parked}, map[uint32]time.Duration{}
	if len(r.heard.nodes) == 0 {
		return nil
	}
	// To the nodes that hold seats, new nodes that have yet to start are no outage, and no sign that a zone is up.
	held, dead, unstarted := r.layout.Held(), map[uint32]bool{}, map[uint32]bool{}
	for id, found := range r.heard.nodes {
		dead[id] = (found == silent || found == faulty) && !r.lost(id)
		unstarted[id] = dead[id] && held[id] == 0
	}
	outages := map[bool]string{true: r.layout.Outage(dead, unstarted), false: r.layout.Outage(dead, nil)}
	clocks := map[uint32]clock{}
	for _, id := range slices.Sorted(maps.Keys(r.heard.nodes)) {
		n, _ := r.layout.Node(id)
		outage := outages[held[id] > 0]
		now := clock{down: dead[id] && !r.heard.othersReach(r.layout, id), maintenance: n.Maintenance}
		if was, timed := h.clocks[id]; timed && was.down == now.down {
			if now.since, now.counted = was.since+elapsed, was.counted; outage == "" {
				now.counted += elapsed
			}
			if was.maintenance && !now.maintenance {
				now.counted = 0
			}
		}
		switch left := patience(r.layout, n) - now.counted; {
		case n.Leaving:
			if now.down {
				clocks[id] = now
			}
		case r.lost(id) || n.Away && r.Down[id]:
			if r.layout.HealAfter != topology.HealNever && (!n.Away || r.unhealed[id] > 0) {
				r.Overdue = append(r.Overdue, id) // a spare may have come meanwhile
			}
		case n.Away:
			if clocks[id] = now; now.since >= min(r.layout.HealAfter.Duration()/2, mostProbation) {
				r.Back = append(r.Back, id)
			}
		case !now.down:
		case outage == "" && left <= 0:
			clocks[id], r.Overdue = now, append(r.Overdue, id)
		default:
			clocks[id], r.waiting[id], r.outage = now, left, max(r.outage, outage)
		}
	}
	return clocks
}

// patience returns how long a node may be down.
func patience(layout *topology.Map, n topology.Node) time.Duration {
	after := layout.HealAfter.Duration()
	if n.Maintenance && layout.HealAfter != topology.HealNever {
		return max(maintenancePatience, maintenanceFactor*after)
	}
	return after
}

// record proposes a round's changes to the nodes, with the learners that they call for.
func (c *Changer) record(ctx context.Context, r *round, d topology.Decision) (err error) {
	if !c.hasFormed(ctx, r.layout) {
		return errUnformed
	}
	movesSeats := false
	for _, n := range d.Nodes {
		was, _ := r.layout.Node(n.ID)
		movesSeats = movesSeats || n.TakesSeats() != was.TakesSeats()
		c.mesh.Log.Info("healing proposes a change of the map", "member", was.Name, "away", n.Away, "maintenance", n.Maintenance,
			"takes_seats", n.TakesSeats(), "version", r.layout.Version+1)
	}
	if movesSeats {
		if d, err = c.plan(ctx, r.layout, d, r.heard); err != nil {
			return err
		}
	}
	d, _ = d.Trimmed()
	return c.maps.Propose(ctx, r.layout, d)
}

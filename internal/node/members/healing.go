package members

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// HealingState is what healing does, or why it does nothing.
type HealingState string

// The states of healing. If several apply, the last counts.
const (
	Idle    HealingState = "idle"
	Waiting HealingState = "waiting" // a node is down, but not for long enough
	Moving  HealingState = "moving"  // the seats of a node that is away are going to others
	Held    HealingState = "held"    // a zone or many nodes are down
	Stuck   HealingState = "stuck"   // it needs an operator, or a node that is down
	Off     HealingState = "off"
)

// Healing is what a coordinator says of healing. Any other node's is zero.
type Healing struct {
	State   HealingState `json:"state"`
	Summary string       `json:"summary"`
	// Seats have yet to leave the nodes that are away.
	Seats int `json:"seats"`
}

var errNoControl = errors.New("this node reaches no majority of the control group")

var errUnformed = errors.New("not every group is known to have formed; start every node, and run 'verdict bootstrap' if the cluster is new")

// Healing returns what this node found in its last round as a coordinator.
func (c *Changer) Healing() Healing {
	c.healer.mu.Lock()
	defer c.healer.mu.Unlock()
	return c.healer.state
}

// publish gives the other goroutines the result of a round.
func (c *Changer) publish(state Healing) {
	h := &c.healer
	h.mu.Lock()
	defer h.mu.Unlock()
	was := h.down
	h.state, h.down = state, map[uint32]time.Duration{}
	for id, clock := range h.clocks {
		if clock.down {
			h.down[id] = clock.since
		}
	}
	if !maps.EqualFunc(was, h.down, func(a, b time.Duration) bool { return a >= lastingAfter == (b >= lastingAfter) }) || state.Seats > 0 {
		signal(c.replan)
	}
}

// findObstacles finds out whether the seats of the nodes that are away can move.
func (c *Changer) findObstacles(ctx context.Context, r *round) {
	if len(r.unhealed) == 0 {
		return
	}
	healing := slices.DeleteFunc(r.layout.Moves(), func(move topology.Move) bool {
		seat := r.layout.Groups[move.Group][move.Seat]
		return r.unhealed[seat.Node]+r.unhealed[seat.From] == 0
	})
	stopped := c.stoppedGroups(ctx, r.heard, r.layout, healing)
	for _, move := range healing {
		switch {
		case slices.Contains(stopped, move.Group):
		case r.heard.nodes[move.To.Node] == sound:
			r.advances = true
		default:
			r.unable = append(r.unable, move.To.Node)
		}
	}
	if !r.advances {
		r.cramped = c.cramped(ctx, r.heard, r.layout)
	}
}

func (c *Changer) describe(r *round) Healing {
	after := r.layout.HealAfter
	state := Healing{State: Idle}
	var parts []string
	say := func(s HealingState, format string, args ...any) {
		state.State, parts = s, append(parts, fmt.Sprintf(format, args...))
	}
	if waiting := slices.Sorted(maps.Keys(r.waiting)); len(waiting) > 0 && r.outage == "" && after != topology.HealNever {
		for _, drained := range []bool{true, false} {
			ids := slices.DeleteFunc(slices.Clone(waiting), func(id uint32) bool {
				n, _ := r.layout.Node(id)
				return n.Maintenance != drained
			})
			if len(ids) > 0 {
				first := slices.MinFunc(ids, func(a, b uint32) int { return int((r.waiting[a] - r.waiting[b]).Seconds()) })
				say(Waiting, "waiting %v more for %s%s", max(time.Second, r.waiting[first].Round(time.Second)), c.some(ids), map[bool]string{true: ", in maintenance"}[drained])
			}
		}
	}
	for _, seats := range r.unhealed {
		state.Seats += seats
	}
	away := slices.Sorted(maps.Keys(r.unhealed))
	if r.advances {
		say(Moving, "moving %d seats from %s", state.Seats, c.some(away))
	}
	if r.outage != "" && after != topology.HealNever {
		say(Held, "holding off, since %s; if they are gone for good, remove or replace them", r.outage)
	}
	switch {
	case r.failure != nil:
		say(Stuck, "cannot change the map: %v", r.failure)
	case len(r.stuck) > 0:
		say(Stuck, "no node is free to take the seats of %s; add one with 'verdict node add'", c.some(r.stuck))
	case len(r.unable) > 0 && !r.advances:
		say(Stuck, "%d seats of %s wait for %s; bring back, remove or replace each that is down, drained or has no working disk", state.Seats, c.some(away), c.some(distinct(r.unable)))
	case len(r.cramped) > 0:
		say(Stuck, "no node has room for %d seats of %s; make room on %s, or add a node with a larger disk", state.Seats, c.some(away), c.some(r.cramped))
	case state.Seats > 0 && !r.advances:
		say(Stuck, "%d seats of %s wait for their groups to have a majority", state.Seats, c.some(away))
	}
	if after == topology.HealNever {
		say(Off, "off; 'verdict node heal-after' turns it on")
	} else if parts == nil {
		say(Idle, "nothing to do; a node that is down for %v loses its seats", after)
	}
	slices.Reverse(parts)
	state.Summary = strings.Join(parts, "; ")
	return state
}

// some names the first few of the nodes.
func (c *Changer) some(ids []uint32) string {
	const mostNamed = 4
	text := strings.Join(c.names(ids[:min(len(ids), mostNamed)]), ", ")
	if len(ids) > mostNamed {
		text += fmt.Sprintf(" and %d more", len(ids)-mostNamed)
	}
	return text
}

func (c *Changer) names(ids []uint32) (names []string) {
	for _, id := range ids {
		names = append(names, c.maps.NameOf(id))
	}
	return names
}

// Register adds the metrics of healing.
func (c *Changer) Register(metrics prometheus.Registerer) {
	gauge := func(name, help string, labels prometheus.Labels, value func() int) {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(value()) })
	}
	for _, state := range []HealingState{Idle, Waiting, Moving, Held, Stuck, Off} {
		gauge("verdict_healing_state", "1 for what healing does, or why it waits. Only the nodes of the control group know.",
			prometheus.Labels{"state": string(state)}, func() int { return map[bool]int{true: 1}[c.Healing().State == state] })
	}
	gauge("verdict_healing_seats", "Seats that have yet to leave nodes which are away. Only the nodes of the control group know.", nil,
		func() int { return c.Healing().Seats })
	nodes := func(is func(topology.Node) bool) func() int {
		return func() (count int) {
			for _, n := range c.maps.Map().Nodes {
				if is(n) {
					count++
				}
			}
			return count
		}
	}
	gauge("verdict_nodes_away", "Members that were down for so long that healing takes or has taken their seats.", nil,
		nodes(func(n topology.Node) bool { return n.Away }))
	gauge("verdict_spares_free", "Spares that cover for no node, and are not away.", nil,
		nodes(topology.Node.FreeSpare))
}

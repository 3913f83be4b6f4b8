package members

import (
	"context"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// Regrouping: see topology/regroup.go. It is the least urgent of all moves, so the first coordinator begins a batch only once the list of nodes
// has stayed the same for the map's HealAfter, and only if every node that takes seats is sound and each learner has room.

// mostRest is the pause between two batches, in which a command that waits for all moves can end.
const mostRest = 10 * time.Second

// regrouper is what a coordinator remembers for regrouping.
type regrouper struct {
	layout *topology.Map
	nodes  time.Time // since when the map has had these nodes
	tried  time.Time // when the map last changed, or a batch was last tried
	// planned says that steps are the next batch for layout.
	planned bool
	steps   []topology.Step
}

// next returns the batch that is due, if any.
func (r *regrouper) next(layout *topology.Map, now time.Time) []topology.Step {
	if layout != r.layout {
		if r.layout == nil || !slices.Equal(layout.Nodes, r.layout.Nodes) {
			r.nodes = now
		}
		r.layout, r.tried, r.planned = layout, now, false
	}
	after := layout.HealAfter.Duration()
	if layout.Version == 0 || !layout.TakesSteps() || now.Sub(r.nodes) < after || now.Sub(r.tried) < min(after, mostRest) {
		return nil
	}
	if r.tried = now; !r.planned {
		r.planned, r.steps = true, layout.Regroup()
	}
	return r.steps
}

// regroup proposes a batch, if the nodes are fit for it.
func (c *Changer) regroup(ctx context.Context, layout *topology.Map, steps []topology.Step) {
	var takers []uint32
	for _, n := range layout.Nodes {
		if n.TakesSeats() {
			takers = append(takers, n.ID)
		}
	}
	heard := newNodeReports()
	if c.ask(ctx, heard, takers); len(heard.away()) > 0 || !heard.allVote(layout) {
		return
	}
	c.measure(ctx, heard, layout, steps)
	_, cramped := newBudget(layout, heard, regroupPercent).afford(steps)
	for id, said := range heard.disks {
		if said == nil {
			cramped = append(cramped, id)
		}
	}
	if cramped = distinct(cramped); len(cramped) > 0 {
		c.mesh.Log.Debug("regrouping waits for room on some disks, or for an upgrade", "members", c.some(cramped))
		return
	}
	now, ifNew := layout.Sets()
	c.mesh.Log.Info("regrouping proposes a change of the map", "seats", len(steps), "sets", now, "sets_if_new", ifNew, "version", layout.Version+1)
	if err := c.maps.Propose(ctx, layout, topology.Decision{Steps: steps}); err != nil && ctx.Err() == nil {
		c.mesh.Log.Warn("cannot regroup yet", "error", err)
	}
}

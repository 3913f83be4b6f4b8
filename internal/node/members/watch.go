package members

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/sleep"
)

// No node polls the whole cluster. Each has links to its neighbours anyway, and tells the coordinators which of them are down.
// It also tells them of itself when the map has it wrong: it is back, or has been drained. The coordinators then ask those
// nodes themselves. So a healthy cluster of any size sends nothing, but for a question now and then to each free spare.

const (
	topicNotice = "notice"
	// watchEvery is how often a node looks at its links, and a coordinator at the nodes that it was told of.
	watchEvery = time.Second
)

// parked reports whether this node has been drained.
func (c *Changer) parked() bool { return c.replicas.Parked() }

// lost reports whether an operator has said that a node will never return.
func (c *Changer) lost(id uint32) bool { return c.replicas.IsLost(id) }

// newlyLost returns the lost nodes that the map does not have as away. A spare has no neighbour that would miss it.
func (c *Changer) newlyLost(layout *topology.Map) []uint32 {
	return slices.DeleteFunc(slices.Clone(c.replicas.Lost()), func(id uint32) bool {
		n, member := layout.Node(id)
		return !member || n.Away
	})
}

// spareChecks is how many times in HealAfter a coordinator asks the free spares, which have no neighbour that would miss them.
const spareChecks = 10

// sparesToCheck returns the free spares, if it is time to ask them.
func (h *healer) sparesToCheck(layout *topology.Map) (ids []uint32) {
	if time.Since(h.checked) < layout.HealAfter.Duration()/spareChecks {
		return nil
	}
	h.checked = time.Now()
	for _, n := range layout.Nodes {
		if n.FreeSpare() {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// missed returns the neighbours that are down, or cannot vote.
func (c *Changer) missed() (ids []uint32) {
	for _, id := range c.maps.Neighbours() {
		if !c.mesh.Up(id) || c.replicas.Abstains(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// notify tells the coordinators which nodes to look at, if any: at once if it is urgent, and otherwise in their next rounds.
func (c *Changer) notify(urgent bool) {
	layout := c.maps.Map()
	self, member := layout.Node(c.mesh.ID)
	if !member || !layout.TakesSteps() || c.maps.CannotAsk() != nil {
		return
	}
	ids := slices.DeleteFunc(c.missed(), func(id uint32) bool {
		n, _ := layout.Node(id)
		return n.Away
	})
	if self.Away && c.condition() == sound || self.Maintenance != c.parked() {
		ids = append(ids, self.ID)
	}
	if !urgent && !c.healer.told.due(ids, len(layout.Nodes)) || len(ids) == 0 {
		return
	}
	out := c.mesh.Outbox.Begin()
	defer out.End()
	for _, seat := range layout.Groups[topology.ControlGroup] {
		if seat.Node == self.ID {
			c.healer.note(urgent, ids)
		} else {
			c.mesh.RPC.Tell(out, seat.Node, topicNotice, appendIDs(wire.AppendBool(nil, urgent), ids))
		}
	}
}

// repeatsPerSecond bounds the repeated notices that a coordinator gets. While a zone reboots, every other node misses a neighbour.
const repeatsPerSecond = 200

// lastNotice is what a node last told the coordinators in one of its looks, and how many looks ago.
type lastNotice struct {
	ids []uint32
	age int
}

// due reports whether a look's notice is to be sent, in a cluster of so many nodes.
func (last *lastNotice) due(ids []uint32, nodes int) bool {
	if last.age++; slices.Equal(ids, last.ids) && last.age*repeatsPerSecond < nodes {
		return false
	}
	*last = lastNotice{ids: ids}
	return true
}

func (c *Changer) hearNotice(notice []byte) ([]byte, error) {
	r := wire.NewReader(notice)
	c.healer.note(r.Bool() && c.isFirstCoordinator(c.maps.Map()), readIDs(&r))
	return nil, r.Finish()
}

// AwaitMaintenance returns once the map says that this node, which has been drained, is in maintenance.
func (c *Changer) AwaitMaintenance(ctx context.Context) error {
	for told := (*topology.Map)(nil); ; {
		layout := c.maps.Map()
		if self, _ := layout.Node(c.mesh.ID); self.Maintenance {
			return nil
		}
		if layout != told { // once for each version, since a whole zone may be drained at once
			c.notify(true)
			told = layout
		}
		if !sleep.For(ctx, coordinatorPoll) {
			return fmt.Errorf("the control group has not recorded the maintenance: %w", ctx.Err())
		}
	}
}

func appendIDs(b []byte, ids []uint32) []byte {
	b = wire.AppendUint(b, uint64(len(ids)))
	for _, id := range ids {
		b = wire.AppendUint(b, uint64(id))
	}
	return b
}

func readIDs(r *wire.Reader) (ids []uint32) {
	for range r.Count() {
		ids = append(ids, r.Uint32())
	}
	return ids
}

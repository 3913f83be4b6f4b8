package members

import (
	"context"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/sleep"
)

// After an upgrade, the coordinators raise the map's level by themselves: see topology/level.go. Each member must say that it
// understands the new level. A member that is down may come back with the old release, so the raise waits until that member
// answers, has been removed, or has been declared lost.

const topicLevel = "level"

func answerLevel([]byte) ([]byte, error) { return wire.AppendUint(nil, topology.Level), nil }

// allUpgraded reports whether every member that is not lost says that it understands this release's level.
func (c *Changer) allUpgraded(ctx context.Context, layout *topology.Map) bool {
	var ids []uint32
	for _, n := range layout.Nodes {
		if !c.lost(n.ID) {
			ids = append(ids, n.ID)
		}
	}
	answers := c.mesh.RPC.AskAll(ctx, ids, topicLevel, nil)
	return !slices.ContainsFunc(ids, func(id uint32) bool {
		r := wire.NewReader(answers[id])
		return r.Uint() < topology.Level
	})
}

// AwaitsUpgrade reports whether some member keeps the map from getting this release's level in the next seconds.
func (c *Changer) AwaitsUpgrade(ctx context.Context) bool { return !c.allUpgraded(ctx, c.maps.Map()) }

// raise proposes the next level, if the cluster is ready for it. The proposal can only follow the map whose members were asked.
func (c *Changer) raise(ctx context.Context, layout *topology.Map, before func(context.Context) error) error {
	upgraded := c.allUpgraded(ctx, layout)
	if !upgraded && layout.TakesSteps() || !c.hasFormed(ctx, layout) {
		return nil
	}
	var d topology.Decision // every node of this peer protocol can take steps
	if upgraded {
		if err := before(ctx); err != nil {
			return err
		}
		d.Level = topology.Level
	}
	return c.maps.Propose(ctx, layout, d)
}

// raiseLevel returns once the map has this release's level, or ctx has ended.
func (c *Changer) raiseLevel(ctx context.Context, before func(context.Context) error) {
	for c.maps.Map().Level < topology.Level || c.maps.Unconfirmed() != nil {
		if !sleep.For(ctx, raisePoll+time.Duration(len(c.maps.Map().Nodes))*raisePollPerNode) {
			return
		}
		if layout := c.maps.Map(); layout.Level < topology.Level && c.isCoordinator(layout) {
			if err := c.raise(ctx, layout, before); err != nil && ctx.Err() == nil {
				c.mesh.Log.Warn("cannot raise the format of the map yet", "error", err)
			}
		}
	}
}

// Each try asks every member, so a large cluster tries less often.
const raisePoll, raisePollPerNode = 5 * time.Second, 10 * time.Millisecond

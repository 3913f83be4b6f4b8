package topology

import "slices"

// cost says how far a target is from the planner's goals. An earlier number outweighs all later ones.
type cost [7]int

const (
	costHeld     = iota // seats that have to move, could be copied, and have no taker
	costBlocked         // the same, for those that could not be copied
	costHomeless        // home zones without a seat, over all groups
	costCrowded         // seats in a zone that has too many
	costStranded        // seats that stay with a holder that is down, in a group with a bare majority
	costSurplus         // seats over their nodes' quotas
	costUneven          // the squares of the loads
)

func (c cost) below(other cost) bool { return slices.Compare(c[:], other[:]) < 0 }

func (p *planner) cost() (c cost) {
	for group, holders := range p.target {
		c[costHomeless] += len(p.homes) - p.homeZonesSeated(move{group, 0, holders[0]})
		for seat, node := range holders {
			c[costHeld] += count(p.vacates(node) && p.canCopy(group, seat))
			c[costBlocked] += count(p.vacates(node) && !p.canCopy(group, seat))
			c[costCrowded] += max(0, p.crowd(move{group, seat, node})-p.limit)
			c[costStranded] += count(p.stranded(group, seat))
		}
	}
	for id, load := range p.load {
		c[costSurplus] += max(0, p.surplus(uint32(id)))
		c[costUneven] += load * load
	}
	return c
}

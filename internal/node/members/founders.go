package members

import (
	"context"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// A group forms only with the disks of all its founders, so none of those may leave before that.

// topicBlank is answered with the groups that a node has yet to join, and of which it knows no past.
const topicBlank = "blank"

func (c *Changer) answerBlank([]byte) ([]byte, error) {
	return appendIDs(nil, c.replicas.Founding().Blank), nil
}

// checkFormed refuses a decision that takes a founder out of a group which is seen not to have formed.
func (c *Changer) checkFormed(ctx context.Context, layout *topology.Map, d topology.Decision) error {
	leaver, holders := map[uint32]uint32{}, []uint32(nil) // by group
	for _, n := range d.Nodes {
		for _, group := range layout.GroupsOf(n.ID) {
			if seats := layout.Groups[group]; n.Leaving && !slices.ContainsFunc(seats, func(s topology.Seat) bool { return s.Term > 0 }) {
				leaver[group] = n.ID
				for _, seat := range seats {
					holders = append(holders, seat.Node)
				}
			}
		}
	}
	blank := map[uint32][]uint32{}
	for id, answer := range c.mesh.RPC.AskAll(ctx, distinct(holders), topicBlank, nil) {
		r := wire.NewReader(answer)
		blank[id] = readIDs(&r)
	}
	for group := range uint32(len(layout.Groups)) {
		if id, leaves := leaver[group]; leaves && unformed(layout, group, blank) {
			return fmt.Errorf("%w: group %d shows no sign of having formed, and cannot form without node %s. Start or reconnect that node, and run 'verdict bootstrap' again. "+
				"If it is gone for good, make a new cluster", topology.ErrMistaken, group, c.maps.NameOf(id))
		}
	}
	return nil
}

// unformed reports whether a majority of a group's holders have answered, and all of those are blank.
func unformed(layout *topology.Map, group uint32, blank map[uint32][]uint32) bool {
	count := 0
	for _, seat := range layout.Groups[group] {
		if groups, answered := blank[seat.Node]; slices.Contains(groups, group) {
			count++
		} else if answered {
			return false
		}
	}
	return count >= paxos.Majority(len(layout.Groups[group]))
}

package members

import (
	"context"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/host"
)

const topicStages = "stages"

// condition is what has been found of a node.
type condition uint8

const (
	unasked condition = iota
	silent
	faulty // its disk has hung, or its store is closed
	// A node whose disk is full is not healed. The other disks are about as full, and its seats could fill them too.
	full
	sound
)

// nodeReports holds what some nodes have said of their replicas.
type nodeReports struct {
	nodes    map[uint32]condition
	replicas map[replicaID]host.ReplicaStage
	parked   map[uint32]bool     // of each node that has answered
	missed   map[uint32][]uint32 // likewise: its neighbours that are down
	disks    map[uint32]*disk    // of each node that was asked for it; nil if it did not say
}

type replicaID struct {
	group  uint32
	tenure moves.Tenure
}

func newNodeReports() *nodeReports {
	return &nodeReports{map[uint32]condition{}, map[replicaID]host.ReplicaStage{}, map[uint32]bool{}, map[uint32][]uint32{}, map[uint32]*disk{}}
}

// replica returns how far a node has come in a term. What it says of any other term does not count.
func (s *nodeReports) replica(group uint32, t moves.Tenure) host.ReplicaStage {
	replica := s.replicas[replicaID{group, t}]
	if replica.Stage = max(replica.Stage, moves.Copying); s.nodes[t.Node] != sound {
		replica.Stage = moves.Away
	}
	return replica
}

// away returns the nodes that were asked, and are not sound.
func (s *nodeReports) away() map[uint32]bool {
	away := map[uint32]bool{}
	for id, found := range s.nodes {
		if found != sound {
			away[id] = true
		}
	}
	return away
}

// full returns those of them whose disks have no room.
func (s *nodeReports) full() map[uint32]bool {
	nodes := s.away()
	maps.DeleteFunc(nodes, func(id uint32, _ bool) bool { return s.nodes[id] != full })
	return nodes
}

// allVote reports whether the holder of every seat has said that it votes.
func (s *nodeReports) allVote(layout *topology.Map) bool {
	for group, seats := range layout.Groups {
		if slices.ContainsFunc(seats, func(seat topology.Seat) bool { return s.replica(uint32(group), seat.Holder()).Stage != moves.Voting }) {
			return false
		}
	}
	return true
}

// othersReach reports whether most of a node's neighbours have answered, and do not miss it. It is then only out of this node's reach.
func (s *nodeReports) othersReach(layout *topology.Map, id uint32) bool {
	if len(s.nodes) < len(layout.Nodes) || s.nodes[id] != silent {
		return false
	}
	neighbours, reaching := layout.Neighbours(id), 0
	for _, neighbour := range neighbours {
		if missed, answered := s.missed[neighbour]; answered && !slices.Contains(missed, id) {
			reaching++
		}
	}
	return 2*reaching > len(neighbours)
}

func (c *Changer) condition() condition {
	switch {
	case !c.replicas.Abstains(c.mesh.ID):
		return sound
	case c.replicas.Status().DiskFull:
		return full
	}
	return faulty
}

func (c *Changer) answerStages([]byte) ([]byte, error) {
	<-c.mesh.Started
	b := appendIDs(wire.AppendBool([]byte{byte(c.condition())}, c.parked()), c.missed())
	for _, s := range c.replicas.Stages() {
		for _, number := range []uint64{uint64(s.Group), uint64(s.Term), uint64(s.Stage), s.Records} {
			b = wire.AppendUint(b, number)
		}
	}
	return b, nil
}

// ask adds the reports of those nodes that have not been asked yet.
func (c *Changer) ask(ctx context.Context, s *nodeReports, nodes []uint32) {
	var asked []uint32
	for _, id := range nodes {
		if s.nodes[id] == unasked {
			s.nodes[id], asked = silent, append(asked, id)
		}
	}
	if len(asked) == 0 {
		return
	}
	c.maps.Announce(asked...) // a node that lacks the map does not know what it has to do
	for id, answer := range c.mesh.RPC.AskAll(ctx, asked, topicStages, nil) {
		r := wire.NewReader(answer)
		found, parked, missed := max(faulty, condition(r.UpTo(uint64(sound)))), r.Bool(), readIDs(&r)
		for r.Len() > 0 {
			replica := host.ReplicaStage{Group: r.Uint32(), Term: r.Uint32(), Stage: moves.Stage(r.UpTo(uint64(moves.Voting))), Records: r.Uint()}
			s.replicas[replicaID{replica.Group, moves.Tenure{Node: id, Term: replica.Term}}] = replica
		}
		if r.Finish() == nil && !c.lost(id) {
			s.nodes[id], s.parked[id], s.missed[id] = found, parked, missed
		}
	}
}

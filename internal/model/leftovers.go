package model

import (
	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// A disk may hold two things that no sound run of today's replicas writes: a floor (replica/floor.go) and a
// conflict (paxos/conflict.go). With Floor or Conflict, they are put on a bare majority of the disks before the search.

const (
	floorRound       = 8
	goalToldConflict = "a caller told of a conflict"
)

// takeLeftovers restarts the node on a disk with those. It is for the last nodes, so the first slot's home knows of neither.
func (n *node) takeLeftovers() check.Effects {
	saved := &n.disk.durable
	if n.group.Conflict {
		saved.records[0] = paxos.Record{Decided: true, Proposal: oldDecision}.Merge(paxos.Record{Decided: true, Proposal: oldLoser})
	}
	if n.group.Floor {
		header := saved.savedHeader()
		header.Floor = floorRound
		saved.header = string(header.Append(nil))
	}
	if n.group.Floor && n.id == n.group.Replicas-1 {
		saved.records[0], _ = paxos.Record{}.Accept(paxos.Ballot{Round: floorRound - 1, Boot: 1}, oldLoser)
	}
	n.restart(replica.Current)
	return check.Effects{}
}

// toldOfConflict judges an answer about a slot that a majority knows to have two decisions.
func toldOfConflict(id int, e told) error {
	if e.outcome != replica.Conflict {
		return broken(agreement, "%s %v, although that slot has two decisions", nodeName(id), e)
	}
	return nil
}

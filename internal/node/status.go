package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Status is a node's view of its own replicas.
type Status struct {
	Node string `json:"node"`
	// Copied counts the records fetched from other nodes since the start.
	Copied int64 `json:"copied"`
	// Spare counts the records that it still holds of seats that it has handed over.
	Spare    uint64          `json:"spare_records"`
	DiskFull bool            `json:"disk_full"`
	Replicas []ReplicaStatus `json:"replicas"`
	// OutOfReach names the nodes that are out of reach of replicas which cannot vote.
	OutOfReach []string `json:"out_of_reach,omitempty"`
}

// ReplicaState is what a replica is doing.
type ReplicaState string

// The states of a replica. Only a Voting one votes or answers.
const (
	Voting  ReplicaState = "voting"
	Blank   ReplicaState = "blank"   // empty, and waiting to found the group or to catch up with it
	Unknown ReplicaState = "unknown" // nothing shows whether its disk is current
	Behind  ReplicaState = "behind"  // its disk is old, damaged or new to the seat
	Retired ReplicaState = "retired" // its seat has passed to another node
)

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	Group   uint32       `json:"group"`
	Seat    uint8        `json:"seat"`
	Term    uint32       `json:"term"`
	State   ReplicaState `json:"state"`
	Records uint64       `json:"records"`
	// Conflicts counts the slots that were decided more than once, and are not settled.
	Conflicts int `json:"conflicts,omitempty"`
	// Repairing is set while a voter may lack decisions that were made without it.
	// It gives no wrong answer for that, but is not a full copy.
	Repairing bool `json:"repairing,omitempty"`
	// Heir is set until a replica claims the seat that is being handed to it.
	Heir bool `json:"heir,omitempty"`
	// Voters counts the voting replicas in reach, this one included.
	Voters int `json:"voters"`
	// Trouble says why the replica cannot decide, and is empty if it can.
	Trouble string `json:"trouble,omitempty"`

	outOfReach []string
}

// Status describes the node's replicas.
func (rs *Replicas) Status() Status {
	status := Status{Node: rs.node.Store.NodeName}
	h := rs.host.Load()
	if h != nil {
		status.Copied, status.DiskFull = h.repair.copied.Load(), h.flusher.full.Load()
		for _, id := range h.spare(rs.node.Map()) {
			status.Spare += h.store.Group(id).Count()
		}
	}
	for _, g := range h.all() {
		if s, ok := g.status(); ok {
			status.Replicas = append(status.Replicas, s)
			status.OutOfReach = append(status.OutOfReach, s.outOfReach...)
		}
	}
	slices.Sort(status.OutOfReach)
	status.OutOfReach = slices.Compact(status.OutOfReach)
	return status
}

// StatusOf describes the replica of a group, if the node runs one.
func (rs *Replicas) StatusOf(group uint32) (ReplicaStatus, bool) { return rs.group(group).status() }

// Troubled reports whether the node runs a replica of the group that reaches no majority of voters.
func (rs *Replicas) Troubled(group uint32) bool {
	g := rs.group(group)
	if !g.enter() {
		return false
	}
	defer g.mu.Unlock()
	header := g.replica.Header()
	return len(g.census()[Voting]) < paxos.Majority(header.Epoch.Size())
}

func (g *group) status() (ReplicaStatus, bool) {
	if !g.enter() {
		return ReplicaStatus{}, false
	}
	defer g.mu.Unlock()
	header, reach := g.replica.Header(), g.census()
	s := ReplicaStatus{
		Group: g.id, Seat: uint8(header.Seat), Term: header.Term,
		State: g.state(), Records: g.disk.Count(), Voters: len(reach[Voting]),
		Heir: g.heir(), Conflicts: g.disk.Conflicts(),
	}
	for seat, life := range header.Epoch[:header.Epoch.Size()] {
		if s.State != Voting && s.State != Retired && life.Holder != g.node.ID && !g.node.Up(life.Holder) {
			s.outOfReach = append(s.outOfReach, g.holderName(paxos.Seat(seat)))
		}
	}
	if majority := paxos.Majority(header.Epoch.Size()); s.Voters < majority {
		s.Trouble = g.explain(reach, g.missing())
	} else if s.State != Voting {
		s.Trouble = fmt.Sprintf("this node's replica is %s, and does not vote until it has caught up", s.State)
	}
	s.Repairing = s.State == Voting && !g.whole(time.Now())
	if g.host.flusher.full.Load() {
		s.Trouble = "this node's disk is full; it votes again once there is room"
	}
	return s, true
}

func (g *group) heir() bool {
	header := g.replica.Header()
	return header.Epoch[header.Seat].Term < header.Term
}

func (g *group) state() ReplicaState {
	if g.replica.Retired() {
		return Retired
	}
	header := g.replica.Header()
	return stateOf(header.Joined, header.Standing)
}

func stateOf(joined bool, standing replica.Standing) ReplicaState {
	switch {
	case standing == replica.Behind:
		return Behind
	case !joined:
		return Blank
	case standing == replica.Unknown:
		return Unknown
	}
	return Voting
}

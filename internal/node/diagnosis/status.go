// Package diagnosis tells an operator how a node's replicas stand, why a group cannot decide, and what to do about it.
// It only reads: nothing here changes a replica.
package diagnosis

import (
	"errors"
	"fmt"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/copying"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
)

// Node is what a node knows of itself and the others.
type Node struct {
	*mesh.Mesh
	*gossip.Keeper
	Disks
}

// Disks says why a node, which may be this one, does not vote.
type Disks interface {
	// Abstains is true for the other two reasons, and for a disk that is full, has hung or is not open.
	Abstains(node uint32) bool
	IsDrained(node uint32) bool
	IsLost(node uint32) bool
}

// Group is a view of one replica, which must be locked while the view is used.
type Group struct {
	node    Node
	id      uint32
	replica *replica.Replica
	disk    *store.Group
	copying *copying.Group
}

// View returns that of one of the node's replicas.
func (n Node) View(id uint32, running *replica.Replica, disk *store.Group, pulls *copying.Group) *Group {
	return &Group{n, id, running, disk, pulls}
}

// Status is a node's view of its own replicas.
type Status struct {
	Node string `json:"node"`
	// Copied counts the records fetched from other nodes since the start.
	Copied int64 `json:"copied"`
	// Spare counts the records that it still holds of seats that it has handed over.
	Spare    uint64          `json:"spare_records"`
	DiskFull bool            `json:"disk_full"`
	DiskHung bool            `json:"disk_hung,omitempty"`
	Replicas []ReplicaStatus `json:"replicas"`
	// FlushSeconds is how long its recent flushes took.
	FlushSeconds float64 `json:"flush_seconds,omitempty"`
	// Drained is set from the announcement of a drain until its end.
	Drained bool `json:"drained,omitempty"`
	// Lost has the ids of the members that were declared lost.
	Lost []uint32 `json:"lost,omitempty"`
	// AwaitsMap is set while the node runs no replica because its store had no map.
	AwaitsMap bool `json:"awaits_map,omitempty"`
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
	Parked  ReplicaState = "parked"  // its node is drained
	// Recovering: it is merging its group's survivors, at the first start after 'verdict recover'.
	Recovering ReplicaState = "recovering"
)

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	Group   uint32       `json:"group"`
	Seat    uint8        `json:"seat"`
	Term    uint32       `json:"term"`
	State   ReplicaState `json:"state"`
	Records uint64       `json:"records"`
	// Conflicts counts the slots that were decided more than once.
	Conflicts int `json:"conflicts,omitempty"`
	// Repairing is set while a voter may lack decisions that were made without it.
	// It gives no wrong answer for that, but is not a full copy.
	Repairing bool `json:"repairing,omitempty"`
	// Unclaimed is set for a learner, and for a new holder until it claims its seat.
	Unclaimed bool `json:"heir,omitempty"`
	// Voters counts the replicas in reach that can vote now, this one included.
	Voters int `json:"voters"`
	// Trouble says why the replica cannot decide, and is empty if it can.
	Trouble string `json:"trouble,omitempty"`
	// InDoubt is set while the group has stopped because rebooted disks cannot be compared with one that is missing.
	InDoubt bool `json:"in_doubt,omitempty"`

	Durable bool `json:"-"` // it would vote after a crash too
	// Stopped is set if it has heard from every seat in reach, and too few of them vote.
	Stopped bool `json:"-"`
}

// Troubled reports whether the replica reaches no majority of voters.
func (g *Group) Troubled() bool {
	return len(g.census()[Voting]) < paxos.Majority(g.replica.Epoch().Size())
}

// ErrDrained is the trouble of a node that is drained.
var ErrDrained = errors.New("this node is drained; it votes again after a restart, or after 'verdict node undrain'")

// Status describes the replica.
func (g *Group) Status(diskFull bool) ReplicaStatus {
	header, reach := g.replica.Header(), g.census()
	s := ReplicaStatus{
		Group: g.id, Seat: uint8(header.Seat), Term: header.Term,
		State: g.State(), Voters: len(reach[Voting]),
		Unclaimed: g.Unclaimed(), Conflicts: g.disk.Conflicts(),
	}
	saved, evidence := g.disk.Saved()
	s.Durable = saved.Term == header.Term && saved.Unmerged == "" && stateOf(saved.Joined, max(saved.Standing, evidence)) == Voting
	s.Stopped = s.Voters < paxos.Majority(header.Epoch.Size()) && g.heardAllInReach()
	if s.State == Recovering {
		s.Trouble = g.explainRecovering()
	} else if majority := paxos.Majority(header.Epoch.Size()); s.Voters < majority {
		missing := g.missing()
		s.Trouble, s.InDoubt = g.explain(reach, missing), inDoubt(reach, missing, header.Epoch.Size())
	} else if s.State == Parked {
		s.Trouble = ErrDrained.Error()
	} else if s.State != Voting {
		s.Trouble = fmt.Sprintf("this node's replica is %s, and does not vote until it has caught up", s.State)
	} else if !s.Durable {
		s.Trouble = "this node's replica has caught up, and has yet to flush that" // a crash now would undo it
	}
	s.Repairing = s.State == Voting && !g.copying.IsFullCopy(time.Now())
	s.Records = g.disk.Count() // only now, since the flush that makes the copy full may end at any moment
	if diskFull && !s.InDoubt {
		s.Trouble = "this node's disk is full; it votes again once there is room"
	}
	return s
}

// heardAllInReach is false just after a start, when a sound group may still seem to have no voters.
func (g *Group) heardAllInReach() bool {
	header := g.replica.Header()
	for seat := range paxos.Seat(header.Epoch.Size()) {
		holder := header.Epoch[seat].Holder
		answers := seat != header.Seat && g.node.Reaches(holder) && !g.node.Abstains(holder) && !g.dismissed(seat, holder)
		if answers && !header.Epoch[seat].Lost() && !g.copying.HeardFrom(seat) {
			return false
		}
	}
	return true
}

// Unclaimed is true for a learner, and for a new holder until it claims its seat.
func (g *Group) Unclaimed() bool {
	header := g.replica.Header()
	return header.Epoch[header.Seat].Term < header.Term
}

// State returns what the replica is doing.
func (g *Group) State() ReplicaState {
	if g.replica.Retired() {
		return Retired
	}
	if g.replica.Recovering() {
		return Recovering
	}
	if g.replica.Parked() {
		return Parked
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

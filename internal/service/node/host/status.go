package host

import (
	"errors"
	"fmt"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Status is a node's view of its own replicas.
type Status struct {
	Node string `json:"node"`
	// Copied counts the records fetched from other nodes since the start.
	Copied   int64           `json:"copied"`
	DiskFull bool            `json:"disk_full"`
	Replicas []ReplicaStatus `json:"replicas"`
}

// State is what a replica is doing.
type State string

// The states of a replica. Only a Voting one votes or answers.
const (
	Voting  State = "voting"
	Blank   State = "blank"   // empty, and waiting to found the group or to catch up with it
	Unknown State = "unknown" // nothing shows whether its disk is current
	Behind  State = "behind"  // its disk is old, damaged or new to the seat
	Retired State = "retired" // its seat has passed to another node
)

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	Group   uint32 `json:"group"`
	Seat    uint8  `json:"seat"`
	Term    uint32 `json:"term"`
	State   State  `json:"state"`
	Records uint64 `json:"records"`
	// Repairing is set while a voter may lack decisions that were made without it.
	// It gives no wrong answer for that, but is not a full copy.
	Repairing bool `json:"repairing,omitempty"`
	// Heir is set until a replica claims the seat that is being handed to it.
	Heir bool `json:"heir,omitempty"`
	// Voters counts the voting replicas in reach, this one included.
	Voters int `json:"voters"`
	// Trouble says why the replica cannot decide, and is empty if it can.
	Trouble string `json:"trouble,omitempty"`
}

// Status describes the node's replicas.
func (rs *Replicas) Status() Status {
	status := Status{Node: rs.node.Store.NodeName}
	h := rs.host.Load()
	if h != nil {
		status.Copied, status.DiskFull = h.repair.copied.Load(), h.flusher.full.Load()
	}
	for _, g := range h.all() {
		if s, ok := g.status(); ok {
			status.Replicas = append(status.Replicas, s)
		}
	}
	return status
}

// StatusOf describes the replica of a group, if the node runs one.
func (rs *Replicas) StatusOf(group uint32) (ReplicaStatus, bool) { return rs.group(group).status() }

// Ready returns nil if every replica of the node votes and reaches a majority,
// and otherwise says what is wrong.
func (rs *Replicas) Ready() error {
	if rs.host.Load() == nil {
		return errors.New("the store is not open")
	}
	if _, member := rs.node.Map().Node(rs.node.ID); !member {
		return errors.New("this node has been removed from the cluster; stop it for good")
	}
	for _, s := range rs.Status().Replicas {
		if s.Trouble != "" && s.State != Retired && !rs.node.standsBy(s) {
			return fmt.Errorf("group %d: %s", s.Group, s.Trouble)
		}
	}
	return nil
}

// refusal is a reason that was worked out a moment ago. In an outage clients ask
// again and again, and saying no must not take the time that catching up needs.
type refusal struct {
	reason string
	at     time.Time
}

const refusalLasts = 100 * time.Millisecond

// WhyUnavailable says why a request to a group went unanswered, and what an operator can do.
func (rs *Replicas) WhyUnavailable(group uint32) string {
	g := rs.group(group)
	if g != nil {
		if last := g.refusal.Load(); last != nil && time.Since(last.at) < refusalLasts {
			return last.reason
		}
	}
	trouble := "no majority of its voting replicas answered in time"
	if s, ok := g.status(); ok && s.Trouble != "" {
		trouble = s.Trouble
	}
	reason := fmt.Sprintf("group %d: %s", group, trouble)
	if g != nil {
		g.refusal.Store(&refusal{reason, time.Now()})
	}
	return reason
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
		Heir: header.Epoch[header.Seat].Term < header.Term,
	}
	s.Repairing = s.State == Voting && !g.whole(time.Now())
	if majority := paxos.Majority(header.Epoch.Size()); s.Voters < majority {
		s.Trouble = reach.explain(header.Epoch.Size())
	} else if s.State != Voting {
		s.Trouble = fmt.Sprintf("this node's replica is %s, and does not vote until it has caught up", s.State)
	}
	if g.host.flusher.full.Load() {
		s.Trouble = "this node's disk is full; it votes again once there is room"
	}
	return s, true
}

func (g *group) state() State {
	if g.replica.Retired() {
		return Retired
	}
	header := g.replica.Header()
	return stateOf(header.Joined, header.Standing)
}

func stateOf(joined bool, standing replica.Standing) State {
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

// census lists the addresses of a group's replicas in reach, by state.
type census map[State][]string

func (g *group) census() census {
	header, reach := g.replica.Header(), census{}
	for seat, life := range header.Epoch[:header.Epoch.Size()] {
		holder, _ := g.node.Map().Node(life.Holder)
		if s := &g.copying.seats[seat]; paxos.Seat(seat) == header.Seat {
			reach[g.state()] = append(reach[g.state()], holder.Address)
		} else if !s.heard.IsZero() && g.node.Up(life.Holder) {
			state := stateOf(s.joined, s.standing)
			reach[state] = append(reach[state], holder.Address)
		}
	}
	return reach
}

// explain says why a group of the given size has no majority of voters, and
// names the command to run where only an operator can end the wait.
func (c census) explain(size int) string {
	majority := paxos.Majority(size)
	voting, unknown, lost := len(c[Voting]), len(c[Unknown]), append(c[Behind], c[Blank]...)
	text := fmt.Sprintf("%d of %d replicas vote and are in reach, and %d are needed", voting, size, majority)
	switch {
	case len(c[Blank]) > 0 && voting+unknown+len(c[Behind]) == 0:
		return text + "; a new group forms once all its nodes have started"
	case len(lost) >= majority:
		return text + fmt.Sprintf("; %d have lost their disks, so decisions may be lost too. "+
			"If no current disk can be brought back, run: verdict node accept-loss --endpoints %s", len(lost), lost[0])
	case voting+unknown > majority:
		return text + "; the others are catching up"
	case unknown > 0 && voting+unknown == majority:
		return text + fmt.Sprintf("; the disk of %s may have been rolled back, and too few others are up to tell. "+
			"Start another node of the group or, if that disk is certainly current, run: verdict node vouch --endpoints %[1]s", c[Unknown][0])
	}
	return text + "; start or reconnect the others"
}

// reporter logs how catching up is going, until it is done.
type reporter struct {
	host    *host
	last    time.Time
	waiting bool
}

func (r *reporter) update(now time.Time) {
	if now.Sub(r.last) < reportInterval {
		return
	}
	first, log := r.last.IsZero(), r.host.node.Log
	r.last = now
	groups, waiting := r.host.all(), []*group(nil)
	for _, g := range groups {
		if g.enter() {
			if !g.replica.Voting() && !g.replica.Retired() {
				waiting = append(waiting, g)
			}
			g.mu.Unlock()
		}
	}
	copied := r.host.repair.copied.Load()
	if len(waiting) > 0 && !first {
		s, _ := waiting[0].status()
		log.Warn("catching up", "voting", len(groups)-len(waiting), "replicas", len(groups),
			"records_copied", copied, "group", s.Group, "because", s.Trouble)
	} else if len(waiting) == 0 && r.waiting {
		log.Info("every replica votes", "replicas", len(groups), "records_copied", copied)
	}
	r.waiting = len(waiting) > 0
}

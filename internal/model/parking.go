package model

import (
	"errors"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Planned reboots (replica/parking.go), and machines that an operator calls lost (replica/lost.go).

const (
	park           = "park"
	resume         = "resume without a reboot"
	plannedReboot  = "reboot as planned"
	plannedRestart = "restart as planned"

	parks        = "parkings"
	goalResumed  = "a parked replica voted again on its witnesses"
	goalHeardEnd = "a lost machine heard that it is lost"
)

func (n *node) offerParking(offer offer) {
	switch {
	case n.replica.Parked():
		offer(resume, "", func(*check.Env) { n.replica.Resume() })
		offer(plannedReboot, "", func(*check.Env) { n.restart(replica.Unknown) })
		if n.group.Sponsored {
			offer(plannedRestart, "", func(*check.Env) { n.restart(replica.Current) })
		}
	case n.group.Sponsored:
		for sponsors := range paxos.Seats(1 << n.group.Replicas) {
			if sponsors.Len() == 2 && !sponsors.Has(n.replica.Header().Seat) {
				offer(parkWith(sponsors), parks, func(*check.Env) { n.replica.ParkWith(sponsors) })
			}
		}
	case n.group.Parks+n.group.Parked > 0:
		offer(park, parks, func(*check.Env) { n.replica.Park() })
	}
	// The machine lives on, which covers its being dead. Each node is told in its own time, or never.
	for _, id := range n.group.lostNodes() {
		offer("be told that "+nodeName(id)+" is lost", "", func(*check.Env) { n.replica.Lose(nodeID(id)) })
	}
}

func parkWith(sponsors paxos.Seats) string {
	return park + ", sponsored by the seats of " + nodeSet(sponsors).String()
}

// lostNodes returns the first nodes, or the new holder from which the seat moves on.
func (s *Scenario) lostNodes() (ids []int) {
	for id := range s.Lost {
		ids = append(ids, id)
	}
	if s.Redirect && s.Lost > 0 {
		ids[0] = s.Replicas
	}
	return ids
}

// parkLastNodes takes a formed group to where a search with Parked begins. Do gives a node a step, and returns what it sent.
func (g *group) parkLastNodes(nodes []*node, do func(id int, step func(*node) check.Effects) []check.Message) {
	act := func(id int, action string) []check.Message {
		return do(id, func(n *node) check.Effects { return check.Act(n, id, action) })
	}
	parked := nodes[g.Replicas-g.Parked : g.Replicas]
	var reached nodeSet
	for _, n := range parked {
		parking, returning := park, plannedReboot
		if last := g.Replicas - 1; g.Sponsored {
			parking, returning = parkWith(paxos.Seats(0).With(0).With(paxos.Seat(last-once(n.id == last)))), plannedRestart
		}
		act(n.id, parking)
		g.parkings += once(n.replica.Parked())
		if reached |= 1 << n.id; g.Resumed && n.id == g.Replicas-1 {
			act(n.id, resume)
		} else {
			act(n.id, returning)
		}
		if g.Vouches {
			act(n.id, vouch)
		}
	}
	waits := func(n *node) bool { return !n.replica.Voting() }
	for next := 0; g.Resumed && next < g.Replicas && slices.ContainsFunc(parked, waits); next++ {
		reached |= 1 << next
		for _, n := range slices.Repeat(parked, patienceToForm) {
			if !waits(n) {
				continue
			}
			for sent := act(n.id, pull); len(sent) > 0; sent = sent[1:] {
				if m := sent[0]; reached.has(m.To) {
					sent = append(sent, do(m.To, func(n *node) check.Effects { return check.Deliver(n, m) })...)
				}
			}
		}
	}
}

// lostSeats returns the seats that the node knows to have lost their disks.
func (n *node) lostSeats() (seats paxos.Seats) {
	for seat, incarnation := range n.replica.Header().Epoch {
		if incarnation.Lost() {
			seats = seats.With(paxos.Seat(seat))
		}
	}
	return seats
}

// knownAsLost reports whether any of the nodes knows that a holder, or a former one, was declared lost.
func knownAsLost(holder replica.NodeID, nodes []*node) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool {
		h := n.replica.Header()
		return slices.ContainsFunc(append(h.Epoch[:], h.Succession.Former[:]...), func(l replica.Incarnation) bool { return l.Holder == holder && l.Lost() })
	})
}

func (s *Scenario) validateParking() error {
	switch {
	case s.Parked > s.Replicas || s.Parked > 0 && (s.Forming || s.Recovery):
		return errors.New("parked is at most the number of replicas, and cannot go with forming or recovery")
	case s.Parked > 0 && !s.Prompt || s.Resumed && s.Parked == 0:
		return errors.New("parked needs prompt, and resumed needs parked")
	case s.Sponsored && (s.Replicas < paxos.MaxSeats || s.Parks+s.Parked == 0 || s.Parked == s.Replicas || s.Progress):
		return errors.New("sponsored needs five replicas, and parks or up to four parked, and cannot go with progress")
	case s.Lost >= s.Replicas || s.Lost > 0 && (s.Forming || s.Recovery):
		return errors.New("lost is less than the number of replicas, and cannot go with forming or recovery")
	case s.Lost > 0 && s.DiskLosses > 1 && !s.Wipes:
		return errors.New("a lost machine is a disk that has forgotten, so beside it only one other may be put back")
	}
	return nil
}

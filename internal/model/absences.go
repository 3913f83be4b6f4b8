package model

import (
	"errors"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Seats that are marked absent (replica/absence.go). No timer is modelled: a seat may be marked at any moment, and its holder lives on.

const (
	absences     = "marks of an absent seat"
	goalAbsent   = "a seat became absent"
	goalReturned = "an absent seat voted again"
)

func (n *node) offerAbsences(offer offer) {
	g := n.group
	if g.Absences == 0 || !n.replica.Voting() {
		return
	}
	for seat := range paxos.Seat(g.Replicas) {
		if g.marks(n.replica.Seat(), seat) {
			offer("mark the seat of "+nodeName(int(seat))+" absent", absences, func(env *check.Env) {
				n.replica.MarkAbsent(seat)
				env.Mark(fmt.Sprint("leaving ", seat, n.replica.Epoch()[seat].Presence))
			})
		}
	}
}

// marks reports whether one seat may mark another. The others take the mark from its next message, so one marker for each seat is enough.
func (s *Scenario) marks(marker, seat paxos.Seat) bool {
	if s.Snapshots {
		return int(marker) == s.Replicas-1 && int(seat) < min(s.Absences, s.Replicas/2)
	}
	return int(marker) == (int(seat)+1)%s.Replicas
}

// marks reports whether the node has to copy, so that a seat that is leaving becomes absent.
func (n *node) marks() bool { return n.replica.Voting() && n.replica.Epoch().At(replica.Leaving) != 0 }

func (n *node) noteAbsences(env *check.Env, voted bool) {
	if n.group.Absences+n.group.Absent == 0 {
		return
	}
	epoch := n.replica.Epoch()
	if epoch.At(replica.Absent) != 0 {
		env.Reach(goalAbsent)
	}
	if !voted && n.replica.Voting() && epoch[n.replica.Seat()].Presence > 0 {
		env.Reach(goalReturned)
	}
}

// markFirstSeats takes a formed group to where a search with Absent begins. Do gives a node a step and a flush, and returns what it sent.
func (g *group) markFirstSeats(nodes []*node, do func(id int, step func(*node) check.Effects) []check.Message) {
	if g.Absent == 0 {
		return
	}
	for id, n := range nodes {
		g.unmarked[id] = n.disk.durable
	}
	others := nodes[g.Absent:g.Replicas]
	for _, n := range others {
		do(n.id, func(n *node) check.Effects {
			for seat := range paxos.Seat(g.Absent) {
				n.replica.MarkAbsent(seat)
			}
			return check.Act(n, n.id, pull)
		})
	}
	for _, n := range slices.Repeat(others, patienceToForm) {
		if !n.marks() {
			continue
		}
		for sent := do(n.id, func(n *node) check.Effects { return check.Act(n, n.id, pull) }); len(sent) > 0; sent = sent[1:] {
			if m := sent[0]; m.To >= g.Absent {
				sent = append(sent, do(m.To, func(n *node) check.Effects { return check.Deliver(n, m) })...)
			}
		}
	}
}

// latest keeps the greater Presence of each seat.
func latest(into, other *replica.Epoch) {
	for seat := range other {
		into[seat].Holder, into[seat].Presence = other[seat].Holder, max(into[seat].Presence, other[seat].Presence)
	}
}

// mayReturn reports whether a seat's witnesses are enough, of which those in present are present themselves.
func mayReturn(size int, witnesses, present paxos.Seats) bool {
	return (witnesses&present).Len() > size/2 || witnesses.Len() == size-1
}

// absentSeats returns the seats that are absent and take no part in a calm. It reports whether a node of the calm lacks the witnesses to return.
// What only a former holder knows may or may not reach the others.
func (g *group) absentSeats(connected []*node) (absent paxos.Seats, stranded bool) {
	var all, holders replica.Epoch
	var taken, witnesses paxos.Seats
	for _, n := range connected {
		if latest(&all, n.replica.Epoch()); !slices.ContainsFunc(connected, n.isSucceededIn) {
			latest(&holders, n.replica.Epoch())
		}
		taken, witnesses = taken.With(n.replica.Seat()), witnesses|n.lostSeats()&^movedSeats(connected)
		if own := n.replica.Header(); own.Epoch[own.Seat].Term == own.Term && !slices.ContainsFunc(connected, n.isSucceededIn) {
			witnesses = witnesses.With(own.Seat)
		}
	}
	away := all.Away() | holders.Away()
	for seat := range paxos.Seat(g.Replicas) {
		if (taken & away).Has(seat) && !mayReturn(g.Replicas, witnesses&^paxos.Seats(0).With(seat), ^away) {
			return 0, true
		}
	}
	return all.At(replica.Absent) & holders.At(replica.Absent) &^ taken, false
}

// returnsAreWitnessed is what lets a catch-up believe that a seat is still absent.
func (f facts) returnsAreWitnessed() error {
	for m := range f.voters {
		presence := m.incarnation().Presence
		if presence == 0 {
			continue
		}
		var witnesses, present paxos.Seats
		for w := range f.words {
			if w.seat == m.seat || w.epoch[m.seat].Presence != presence-1 {
				continue
			}
			for seat := range paxos.Seat(f.size) {
				if seat != w.seat && (seat == m.seat || !w.epoch[seat].Lost()) {
					continue
				}
				if witnesses = witnesses.With(seat); !w.epoch.Away().Has(seat) {
					present = present.With(seat)
				}
			}
		}
		if presence.Stage() != replica.Present || !mayReturn(f.size, witnesses, present) {
			return fmt.Errorf("%s votes after an absence, and only %d other seats have shown that they know", nodeName(m.node), witnesses.Len())
		}
	}
	return nil
}

// absentAreSpared: a majority of the seats that are not absent hold each decision, or know that they have to catch up.
func (f facts) absentAreSpared() error {
	var epoch replica.Epoch
	for _, each := range f.nodes {
		latest(&epoch, &each.(*member).epoch)
	}
	for w := range f.words {
		latest(&epoch, &w.epoch)
	}
	absent := epoch.At(replica.Absent)
	for w := range f.firsts(replica.Decided) {
		var holders paxos.Seats
		for _, each := range f.nodes {
			m := each.(*member)
			if r := &m.records[w.slot]; !m.votes || m.spared || r.Decided || r.Proposal == w.proposal {
				holders = holders.With(m.seat)
			}
		}
		if absent != 0 && (holders&^absent).Len() <= f.size/2 {
			return fmt.Errorf("%s is decided, and without the absent seats only those of %s hold it", proposalText(w.proposal), nodeSet(holders&^absent))
		}
	}
	return nil
}

func (s *Scenario) validateAbsences() error {
	switch {
	case s.Absences+s.Absent == 0:
	case s.Absent > s.Replicas/2 || s.Absent > 0 && (s.Forming || s.Recovery || s.Parked+s.PutBack > 0 || s.Claimed):
		return errors.New("absent is a minority of the replicas, and cannot go with forming, recovery, parked, put-back or claimed")
	case s.Lost > 0 && !s.Wipes && s.Lost+s.DiskLosses+s.Spares > s.mostUnnoticed() && s.DiskLosses > 0:
		return errors.New("beside absent seats, lost machines and disks that are put back must together be a minority")
	}
	return nil
}

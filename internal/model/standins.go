package model

import (
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// With Scenario.StandIns the first slot changes its home without a new map (replica/standin.go). No suspicion and no timer is
// modelled. Each seat that could become the home may pass a seat over, or give its slots back, at any moment.

const goalStoodIn = "a stand-in skipped phase one"

// rank returns a founder's place among the proposers. With stand-ins or LastHome they follow the first slot's order.
func (s *Scenario) rank(id int) int {
	if s.StandIns == 0 && !s.LastHome || s.Rehome || id >= s.Replicas {
		return id
	}
	order, _ := s.firstHomes().Order(slotNames[0], s.Replicas)
	return slices.Index(order[:], paxos.Seat(id))
}

// passable returns how many seats may be passed over: the first slot's home, and its stand-in too if the third seat proposes.
func (s *Scenario) passable() int { return 1 + once(s.Proposers > 2 || s.HomeAway) }

// isProposer reports whether a founder is among the Proposers.
func (s *Scenario) isProposer(id int) bool {
	rank := s.rank(id) - s.Passed - once(s.HomeAway)
	return rank >= 0 && rank < s.Proposers
}

func (s *Scenario) mayStandIn(id int) bool {
	return s.StandIns > 0 && s.rank(id) >= s.Passed && s.rank(id) <= s.Passed+s.passable()
}

// passFirstSeats begins the turns of Scenario.Passed. They are deep only if they must be, so that a search can make them so.
func (n *node) passFirstSeats() check.Effects {
	order := n.replica.Order(slotNames[0])
	for _, seat := range order[:n.group.Passed] {
		n.replica.NextTurn(seat, n.group.Passed > 2)
	}
	return check.Effects{}
}

// turnsKnown counts those since the search began.
func (n *node) turnsKnown() (known int) {
	for _, count := range n.replica.Turns()[:paxos.MaxSeats] {
		known += int(count)
	}
	return known - n.group.Passed
}

// offerTurns spends no budget, so that several nodes may begin the same turn. A node stops once it knows of enough.
func (n *node) offerTurns(offer offer) {
	if n.turnsKnown() >= n.group.StandIns || !n.group.isHome(n.id) || !n.replica.Voting() {
		return
	}
	order := n.replica.Order(slotNames[0])
	for _, seat := range order[n.group.Passed:][:n.group.passable()] {
		name := "pass over the seat of " + nodeName(int(seat))
		if n.replica.Turns().PassedOver(seat) {
			name = "give the slots back to the seat of " + nodeName(int(seat))
		}
		offer(name, "", func(*check.Env) { n.replica.NextTurn(seat, true) })
		if n.group.Passed == 2 && !n.replica.Turns().IsDeep() { // only for a third seat does the depth matter
			offer(name+", by an old map", "", func(*check.Env) { n.replica.NextTurn(seat, false) })
		}
	}
}

func noteTurn(env *check.Env, turn paxos.Turn) {
	if !turn.IsZero() {
		env.Reach(goalStoodIn)
	}
}

// outdates reads a ballot's Turn as the argument does, whatever the code does.
func outdates(promised paxos.Turns, b paxos.Ballot) bool {
	for rank, word := range b.Turn {
		switch {
		case rank == 2 && promised[paxos.MaxSeats] == 0:
			return false
		case word/8%2 == 0:
			return word/8 < promised[b.Seat]
		case word/8 < promised[word%8]:
			return true
		}
	}
	return false
}

func turnText(b paxos.Ballot) string {
	if b.Turn.IsZero() {
		return ""
	}
	text := fmt.Sprintf(" in turn %d.%d", b.Turn[0]/8, b.Turn[1]/8)
	if b.Turn[2] != 0 {
		text += fmt.Sprintf(".%d.%d", b.Turn[2]/8, b.Turn[3]/8)
	}
	return text
}

func turnsText(turns paxos.Turns) (text string) {
	for seat, count := range turns[:paxos.MaxSeats] {
		if count > 0 {
			text += fmt.Sprintf(" after turn %d of %s", count, nodeName(seat))
		}
	}
	if text != "" && !turns.IsDeep() {
		text += ", by an old map"
	}
	return text
}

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
	rank := s.rank(id) - once(s.HomeAway)
	return rank >= 0 && rank < s.Proposers
}

func (s *Scenario) mayStandIn(id int) bool { return s.StandIns > 0 && s.rank(id) <= s.passable() }

func (n *node) turnsKnown() (known int) {
	for _, count := range n.replica.Turns() {
		known += int(count)
	}
	return known
}

// offerTurns spends no budget, so that several nodes may begin the same turn. A node stops once it knows of enough.
func (n *node) offerTurns(offer offer) {
	if n.turnsKnown() >= n.group.StandIns || !n.group.isHome(n.id) || !n.replica.Voting() {
		return
	}
	order := n.replica.Order(slotNames[0])
	for _, seat := range order[:n.group.passable()] {
		name := "pass over the seat of " + nodeName(int(seat))
		if n.replica.Turns().PassedOver(seat) {
			name = "give the slots back to the seat of " + nodeName(int(seat))
		}
		offer(name, "", func(*check.Env) { n.replica.NextTurn(seat) })
	}
}

func noteTurn(env *check.Env, turn paxos.Turn) {
	if turn != 0 {
		env.Reach(goalStoodIn)
	}
}

// outdates reads a ballot's Turn as the argument does, whatever the code does.
func outdates(promised paxos.Turns, b paxos.Ballot) bool {
	first, second := uint32(b.Turn>>32), uint32(b.Turn)
	switch {
	case first/8%2 == 0:
		return first/8 < promised[b.Seat]
	case first/8 < promised[first%8]:
		return true
	case second/8%2 == 0:
		return second/8 < promised[b.Seat]
	}
	return second/8 < promised[second%8]
}

func turnText(b paxos.Ballot) string {
	if b.Turn == 0 {
		return ""
	}
	return fmt.Sprintf(" in turn %d.%d", uint32(b.Turn>>32)/8, uint32(b.Turn)/8)
}

func turnsText(turns paxos.Turns) (text string) {
	for seat, count := range turns {
		if count > 0 {
			text += fmt.Sprintf(" after turn %d of %s", count, nodeName(seat))
		}
	}
	return text
}

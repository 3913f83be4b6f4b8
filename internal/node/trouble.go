package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Why a group cannot decide, in words that tell an operator what to do.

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

// census lists the addresses of a group's replicas in reach, by state. An heir
// does not count itself: it has lost nothing, and the seat is still another's.
type census map[ReplicaState][]string

func (g *group) census() census {
	header, reach := g.replica.Header(), census{}
	for seat, incarnation := range header.Epoch[:header.Epoch.Size()] {
		holder, _ := g.node.Map().Node(incarnation.Holder)
		switch s, own := &g.copying.seats[seat], paxos.Seat(seat) == header.Seat; {
		case own && !g.heir():
			reach[g.state()] = append(reach[g.state()], holder.Address)
		case !own && !s.heard.IsZero() && g.node.Up(incarnation.Holder):
			state := stateOf(s.joined, s.standing)
			reach[state] = append(reach[state], holder.Address)
		}
	}
	return reach
}

// awaitsFounder reports whether a seat in reach was blank when last heard, and is still in the
// incarnation in which the group formed. It has lost nothing, and joins as soon as it hears of that.
func (g *group) awaitsFounder() bool {
	header := g.replica.Header()
	for seat, incarnation := range header.Epoch[:header.Epoch.Size()] {
		s := &g.copying.seats[seat]
		if incarnation == header.Founders[seat] && !s.heard.IsZero() && stateOf(s.joined, s.standing) == Blank && g.node.Up(incarnation.Holder) {
			return true
		}
	}
	return false
}

// missing names the nodes that a replica which cannot vote has yet to copy to their end.
type missing struct {
	inReach []string
	cutOff  []string // out of this node's reach, but not yet known to be out of all the others'
	gone    []string
}

func (g *group) missing() (m missing) {
	if g.replica.Voting() || g.replica.Retired() {
		return m
	}
	header := g.replica.Header()
	seats, gone := g.replica.Missing()
	for seat := range paxos.Seat(header.Epoch.Size()) {
		switch {
		case !seats.Has(seat):
		case gone.Has(seat):
			m.gone = append(m.gone, g.holderName(seat))
		case !g.node.Up(header.Epoch[seat].Holder):
			m.cutOff = append(m.cutOff, g.holderName(seat))
		case seat != header.Seat:
			m.inReach = append(m.inReach, g.holderName(seat))
		}
	}
	return m
}

// explain says why the group has no majority of voters. It names a command
// that takes a risk only where no amount of waiting would end the trouble.
func (g *group) explain(c census, m missing) string {
	epoch := g.replica.Header().Epoch
	size, majority := epoch.Size(), paxos.Majority(epoch.Size())
	voting, unknown, lost := len(c[Voting]), len(c[Unknown]), append(c[Behind], c[Blank]...)
	text := fmt.Sprintf("%d of %d replicas vote and are in reach, and %d are needed", voting, size, majority)
	list := func(names []string) string { return strings.Join(names, ", ") }
	switch {
	case len(c[Blank]) > 0 && voting+unknown+len(c[Behind]) == 0, len(c[Blank]) >= majority && voting+unknown == 0 && len(lost) < size:
		return text + "; a new group forms once all its nodes have started"
	case g.awaitsFounder():
		return text + "; the group has just formed, and the others are joining it"
	case len(m.inReach) > 0:
		return text + "; this replica is catching up, and has yet to copy all that is on " + list(m.inReach) +
			". It waits for any node in reach, so stop one whose disk has hung or is full"
	case len(m.cutOff) > 0 && (g.copying.loss != nil || voting+unknown > majority):
		return text + "; this replica cannot reach " + list(m.cutOff) + ", and waits for as long as any other can"
	case g.copying.loss != nil && !slices.ContainsFunc(m.gone, g.copying.loss.omits) && size-len(m.gone) >= majority:
		return text + "; a loss has been accepted here, and the catch-up is ending"
	case len(lost) >= majority:
		return text + fmt.Sprintf("; %d have lost their disks, so decisions may be lost too. "+
			"Check their --data. If no current disk can be brought back, run: verdict node accept-loss --endpoints %s", len(lost), lost[0])
	case voting+unknown > majority:
		return text + "; the others are catching up"
	case unknown > 0 && voting+unknown == majority:
		return text + fmt.Sprintf("; the disk of %s may have been rolled back, and too few others are up to tell. "+
			"Start another node of the group or, if that disk is certainly current, run: verdict node vouch --endpoints %[1]s", c[Unknown][0])
	}
	return text + "; start or reconnect the others"
}

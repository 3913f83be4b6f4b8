package local

import (
	"cmp"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// Every reduction rests on a network in which a message, once sent, can be delivered at
// any time and again. A graph builds the other networks on that one, as TCP does on IP:
// a sender numbers its messages, and a receiver ignores those that are out of turn. The
// counters are part of the nodes' states, so searches and verifiers need know nothing of them.
//
// Counters only grow, so a protocol that runs in a circle then has no end of states.
// Package exhaust keeps real queues instead: see [NewQueued].

// linked is a node with its ends of the links.
type linked struct {
	check.Node
	// sent has the last number that was given in each series, and received the last that was taken.
	sent, received counters
}

// series is messages that are numbered together: all those on an ordered link, or else
// the copies of one message, so that no state tells in which order others were sent.
type series struct {
	peer int
	body string
}

// counters is sorted, and never has capacity to spare, so that equal ones have equal keys.
type counters []counter

type counter struct {
	series
	last int
}

// numbered is the body of a message on its way from a linked node into the graph.
type numbered struct {
	body   any
	series string
	number int
}

func (c *counters) of(s series) *int {
	i, found := slices.BinarySearchFunc(*c, s, func(c counter, s series) int {
		return cmp.Or(cmp.Compare(c.peer, s.peer), strings.Compare(c.body, s.body))
	})
	if !found {
		*c = slices.Clip(slices.Concat((*c)[:i], counters{{series: s}}, (*c)[i:]))
	}
	return &(*c)[i].last
}

// expects reports whether it is a message's turn.
func (l *linked) expects(network check.Network, message *OutputInfo) bool {
	s, last := series{message.Message.From, message.series}, 0
	if i := slices.IndexFunc(l.received, func(c counter) bool { return c.series == s }); i >= 0 {
		last = l.received[i].last
	}
	return message.Number == last+1 || network == check.LossyFIFO && message.Number > last
}

// count uses up a message that has been delivered. One that did nothing may as well still
// be in flight, unless others wait behind it, and leaving it so spares most of the states.
func (l *linked) count(network check.Network, message *OutputInfo, effects check.Effects, unchanged func() bool) {
	idle := len(effects.Sent)+len(effects.Events)+len(effects.Goals)+len(effects.Marks) == 0 && effects.Panic == nil
	if network == check.FIFO || !idle || unchanged == nil || !unchanged() {
		*l.received.of(series{message.Message.From, message.series}) = message.Number
	}
}

func (l *linked) number(network check.Network, sent []check.Message) {
	for i, m := range sent {
		s := series{peer: m.To}
		if !network.Ordered() {
			s.body = snapshot.Text(m.Body)
		}
		last := l.sent.of(s)
		*last++
		sent[i].Body = numbered{m.Body, s.body, *last}
	}
}

// bare returns the node that System.NewNode made.
func bare(subject any) check.Node {
	if l, ok := subject.(*linked); ok {
		return l.Node
	}
	return subject.(check.Node)
}

// Next returns the place, among some pending messages, of the one that should be
// delivered instead of the ith because it is ahead of that one on their link.
func (g *Graph) Next(pending []Output, i int) int {
	if g.System.Network == check.Duplicating {
		return i
	}
	for j, o := range pending {
		a, b := g.Output(o), g.Output(pending[i])
		if a.Number < b.Number && a.series == b.series && a.Message.From == b.Message.From && a.Message.To == b.Message.To {
			i = j
		}
	}
	return i
}

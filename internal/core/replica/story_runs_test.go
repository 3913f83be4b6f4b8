package replica_test

import (
	"fmt"
	"strings"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// storyRuns is what the stories need for runs. Each has the one slot.
type storyRuns struct {
	inFlight []runMessage
	epochs   map[uint64]replica.Epoch // by stamp
}

type runMessage struct {
	from, to replica.NodeID
	bytes    []byte
}

func (g *group) proposeInRun(i int, value string) {
	var b replica.RunBuilder
	m := &g.members[i]
	g.requests++
	b.Begin(new(replica.Run), replica.RunID{Home: replica.NodeID(i + 1), Boot: m.boots, Number: uint64(g.requests)}, nil, 1, 0)
	if !m.ProposeInRun(&b, 0, replica.WithTLS, g.requests, slot, paxos.Proposal{Key: "key of " + value, Value: value}) {
		fmt.Fprintln(&g.transcript, "it cannot go in a run")
		return
	}
	if g.runs.epochs == nil {
		g.runs.epochs = map[uint64]replica.Epoch{}
	}
	run, message := b.End()
	m.run, g.runs.epochs[m.Epoch().Stamp()] = run, *m.Epoch()
	g.sendRun(i, replica.Others, "run "+value, []byte(message))
}

func (g *group) sendRun(i int, to replica.NodeID, text string, message []byte) {
	addressed, receivers := replica.Message{From: replica.NodeID(i + 1), To: to, Epoch: *g.members[i].Epoch()}, ""
	for to := range addressed.Recipients {
		g.runs.inFlight, receivers = append(g.runs.inFlight, runMessage{addressed.From, to, message}), receivers+nameOf(to)
	}
	fmt.Fprintf(&g.transcript, "%s -> %s: %s\n", nameOf(addressed.From), receivers, text)
}

func (g *group) deliverRuns(senders, receivers string) (delivered int) {
	inFlight := g.runs.inFlight
	g.runs.inFlight = nil
	for _, sent := range inFlight {
		if !strings.Contains(senders, nameOf(sent.from)) || !strings.Contains(receivers, nameOf(sent.to)) {
			g.runs.inFlight = append(g.runs.inFlight, sent)
			continue
		}
		m := &g.members[sent.to-1]
		bits, err := replica.DecodeRunBits(sent.from, sent.to, sent.bytes)
		if replica.IsRun(sent.bytes) {
			m.run, err = replica.DecodeRun(sent.from, sent.bytes)
			bits.Kind, bits.Run = replica.Accept, m.run.ID
		}
		if err != nil {
			g.t.Fatal(err)
		}
		if m.run != nil && m.run.ID == bits.Run && !m.ReceiveInRun(bits.Kind, sent.from, &m.run.Slots[0]) {
			epoch := g.runs.epochs[m.run.Slots[0].Stamp()]
			m.Receive(new(m.run.Slots[0].Single(bits.Kind, sent.from, sent.to, &epoch)))
		}
		g.collect(int(sent.to - 1))
		delivered++
	}
	return delivered
}

func (g *group) collectRuns(i int, effects *replica.RunEffects) {
	if len(effects.Left) > 0 {
		fmt.Fprintf(&g.transcript, "%c takes the slot out of its run\n", (names + newHolder)[i])
	}
	for _, bits := range effects.Gather(nil) {
		if bits.Kind == replica.Accepted {
			g.sendRun(i, bits.Run.Home, "votes of the run", bits.Append(nil))
		} else {
			g.sendRun(i, replica.Others, "marks of the run", bits.Append(nil))
		}
	}
}

package node

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// This file is a call's hop to another node's replica, and the answer's way back. The call's tag travels
// with it. At that node it is a call of its own, which is admitted like any other, and asks only that node's replica.

// forwards is what a node knows of the hops to and from it.
type forwards struct {
	askers sync.Map // the *forwarder of each node that has asked this one
}

// forward sends a call to another node. If it is sent again it has the same tag.
func (b *Burst) forward(to uint32, p *place) {
	b.node.forwarded.Inc()
	message := wire.AppendString(wire.AppendWord(b.out.Message(mesh.TagForward), p.tag), p.req.Slot)
	send(b.out, to, p.req.Proposal.Append(wire.AppendBool(message, p.req.Propose)))
}

// send has only a large message wait for its link's window.
func send(out *mesh.Batch, to uint32, message []byte) {
	if len(message) < peer.Large {
		out.SendSmall(to, message)
	} else {
		out.Send(to, peer.Urgent, message)
	}
}

func (b *Burst) receiveForward(from uint32, message []byte) error {
	r := b.out.Reader(message)
	n, tag := b.node, r.Word()
	req := host.Request{Slot: r.Text(), Propose: r.Bool(), Proposal: paxos.ReadProposal(&r)}
	if err := r.Finish(); err != nil {
		return err
	}
	layout := n.Map()
	group := layout.GroupOf(req.Slot)
	if !n.replicas.Has(group) {
		n.maps.SendVersion(b.out, from) // one of the two may have a stale map
	}
	asker, known := n.forwards.askers.Load(from)
	if !known {
		asker, _ = n.forwards.askers.LoadOrStore(from, &forwarder{n, from, rate.NewLimiter(spareBytes/4, spareBytes)})
	}
	c := call{
		node: n, req: req, caller: nobody{}, asker: mesh.Ticket{To: asker.(*forwarder), Group: group, Tag: tag},
		route: topology.Route{Group: group, Size: len(layout.Groups[group])}, gate: n.setOf(layout, group).gate(n.mesh.ID, req.Large()),
		began: b.now, admitBy: b.now + maxQueueWait, refuseFrom: b.now + mesh.Deadline, deadline: b.now + mesh.Deadline,
	}
	if n.admission.refuses(&c) {
		b.refuse(&c)
	} else {
		b.enter(&c)
	}
	return nil
}

// forwarder is the [mesh.Asker] of the calls from one other node.
type forwarder struct {
	node *Node
	from uint32
	// spare is the bytes of large decisions that go to that node though its link is jammed. One hiccup jams a link with the
	// rounds of other calls, and refusing a few answers would not clear it.
	spare *rate.Limiter
}

// spareBytes are made up again in four seconds, which no usable link notices.
const spareBytes = 128 << 10

// hasRoomFor reports whether a decision may be sent.
func (f *forwarder) hasRoomFor(value string) bool {
	return len(value) < peer.Large || !mesh.Jammed(f.node.mesh.Links.Load(f.from)) || f.spare.AllowN(time.Now(), len(value))
}

func (f *forwarder) Answered(out *mesh.Batch, answers []mesh.Answer) {
	for _, a := range answers {
		switch {
		case a.Outcome == replica.Won:
			a.Value = "" // the call has it
		case a.Outcome == replica.Refused && a.Value == "":
			a.Value = f.reason(a.Group)
		case (a.Outcome == replica.Chosen || a.Outcome == replica.Lost) && !f.hasRoomFor(a.Value):
			a.Outcome, a.Value = replica.Refused, mesh.Overloaded
		}
		message := wire.AppendUint(wire.AppendWord(out.Message(mesh.TagReply), a.Tag), uint64(a.Outcome))
		send(out, f.from, wire.AppendString(message, a.Value))
	}
}

// reason returns why this node's replica has refused a call, if the other node has no replica that could tell it.
func (f *forwarder) reason(group uint32) string {
	if _, seated := f.node.Map().SeatOf(group, f.from); seated || !f.node.replicas.Has(group) {
		return ""
	}
	return f.node.replicas.WhyUnavailable(group)
}

func (b *Burst) receiveReply(from uint32, message []byte) error {
	r := b.out.Reader(message)
	tag, outcome, value := r.Word(), replica.Outcome(r.UpTo(uint64(replica.Retired))), r.Text()
	if r.Finish() != nil || outcome == 0 {
		return wire.ErrMalformed
	}
	b.answered(from, tag, outcome, value)
	return nil
}

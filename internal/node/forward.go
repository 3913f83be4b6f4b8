package node

import (
	"math/rand/v2"
	"sync"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// forwards remembers which attempt each request sent to another node belongs to.
type forwards struct {
	mu       sync.Mutex
	last     uint64
	attempts map[uint64]*attempt
}

// init starts the ids at random, so that a late reply to an earlier process is
// not taken for the answer to another request.
func (f *forwards) init() { f.last, f.attempts = rand.Uint64()>>1, map[uint64]*attempt{} }

// send passes an attempt's request to its node. One that is sent again keeps its id.
func (f *forwards) send(out *OutputBatch, a *attempt) {
	if a.forward == 0 {
		f.mu.Lock()
		f.last++
		a.forward, f.attempts[f.last] = f.last, a
		f.mu.Unlock()
	}
	req := &a.call.req
	b := wire.AppendString(wire.AppendWord(out.Message(TagForward), a.forward), req.Slot)
	out.Send(a.node, peer.Urgent, req.Proposal.Append(wire.AppendBool(b, req.Propose)))
}

func (f *forwards) remove(attempts []attempt) {
	for i := range attempts {
		if id := attempts[i].forward; id != 0 {
			f.mu.Lock()
			delete(f.attempts, id)
			f.mu.Unlock()
		}
	}
}

// receiveForward never forwards again, so a request cannot go round in circles.
func (n *Node) receiveForward(out *OutputBatch, from uint32, r *wire.Reader) error {
	id := r.Word()
	req := replicaRequest{Slot: r.Text(), Propose: r.Bool(), Proposal: paxos.ReadProposal(r)}
	if err := r.Finish(); err != nil {
		return err
	}
	group := n.Map().Locate(req.Slot).Group
	if !n.replicas.Has(group) {
		n.sendVersion(out, from) // one of the two may have a stale map
	}
	n.replicas.Ask(out, group, &req, forwarder{from, id})
	return nil
}

// forwarder is another node that waits for an answer.
type forwarder struct {
	node uint32
	id   uint64
}

// Answered implements Asker.
func (f forwarder) Answered(out *OutputBatch, outcome replica.Outcome, value string) {
	b := wire.AppendUint(wire.AppendWord(out.Message(TagReply), f.id), uint64(outcome))
	out.Send(f.node, peer.Urgent, wire.AppendString(b, value))
}

func (f *forwards) receiveReply(out *OutputBatch, r *wire.Reader) error {
	id, outcome, value := r.Word(), replica.Outcome(r.UpTo(uint64(replica.Conflict))), r.Text()
	if r.Finish() != nil || outcome == 0 {
		return wire.ErrMalformed
	}
	f.mu.Lock()
	a := f.attempts[id]
	f.mu.Unlock()
	if a != nil {
		a.Answered(out, outcome, value)
	}
	return nil
}

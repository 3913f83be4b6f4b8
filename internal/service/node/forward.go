package node

import (
	"math/rand/v2"
	"sync"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/service/node/host"
	"github.com/verdict-project/verdict/internal/service/node/turn"
	"github.com/verdict-project/verdict/internal/service/peer"
)

// forwards remembers which call each request sent to another node belongs to.
type forwards struct {
	mu    sync.Mutex
	last  uint64
	calls map[uint64]*call
}

// init starts the ids at random, so that a late reply to an earlier process is
// not taken for the answer to another request.
func (f *forwards) init() { f.last, f.calls = rand.Uint64(), map[uint64]*call{} }

func (f *forwards) add(c *call) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.last++
	f.calls[f.last] = c
	return f.last
}

func (f *forwards) remove(ids []uint64) {
	if len(ids) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range ids {
		delete(f.calls, id)
	}
}

func sendForward(t *turn.Turn, to uint32, id uint64, req *host.Request) {
	b := wire.AppendString(wire.AppendWord(t.Message(turn.TagForward), id), req.Slot)
	t.Send(to, peer.Urgent, req.Proposal.Append(wire.AppendBool(b, req.Propose)))
}

// receiveForward never forwards again, so a request cannot go round in circles.
func (n *Node) receiveForward(t *turn.Turn, from uint32, r *wire.Reader) error {
	id := r.Word()
	req := host.Request{Slot: r.Text(), Propose: r.Bool(), Proposal: paxos.ReadProposal(r)}
	if err := r.Finish(); err != nil {
		return err
	}
	group := n.Map().Locate(req.Slot).Group
	if !n.replicas.Has(group) {
		n.sendVersion(t, from) // one of the two may have a stale map
	}
	n.replicas.Ask(t, group, &req, forwarder{from, id})
	return nil
}

// forwarder is another node that waits for an answer.
type forwarder struct {
	node uint32
	id   uint64
}

// Answered implements turn.Asker.
func (f forwarder) Answered(t *turn.Turn, outcome replica.Outcome, value string) {
	b := wire.AppendUint(wire.AppendWord(t.Message(turn.TagReply), f.id), uint64(outcome))
	t.Send(f.node, peer.Urgent, wire.AppendString(b, value))
}

func (f *forwards) receiveReply(t *turn.Turn, r *wire.Reader) error {
	id, outcome, value := r.Word(), replica.Outcome(r.UpTo(uint64(replica.Conflict))), r.Text()
	if r.Finish() != nil || outcome == 0 {
		return wire.ErrMalformed
	}
	f.mu.Lock()
	c := f.calls[id]
	f.mu.Unlock()
	if c != nil {
		c.Answered(t, outcome, value)
	}
	return nil
}

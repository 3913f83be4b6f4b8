package node

import (
	"encoding/binary"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/service/peer"
)

// What nodes say to each other. The first byte of a message is one of these
// tags, whose numbers are part of the wire format.
const (
	tagReplica = iota + 1 // group, replica.Message
	tagForward            // id, slot, whether to propose, proposal
	tagReply              // id, outcome, value
	tagWatch              // slot
	tagWake               // slot
	tagPing               // the sender's time
	tagPong               // that time
	tagVersion            // the version of the sender's map
	tagMap                // that, and the map's cluster file
	tagInquiry            // id, topic, question
	tagFinding            // id, error, answer
)

func (t *turn) sendReplica(group uint32, m *replica.Message) {
	lane := peer.Urgent
	if m.Kind == replica.Pull || m.Kind == replica.Page {
		lane = peer.Bulk
	}
	t.send(m.To, lane, m.Append(binary.LittleEndian.AppendUint16(append(t.scratch, tagReplica), uint16(group))))
}

// groupBytes is the width of a group id, which topology.MaxGroups fits.
const groupBytes = 2

func (t *turn) sendForward(to uint32, id uint64, req *Request) {
	b := wire.AppendString(wire.AppendWord(append(t.scratch, tagForward), id), req.Slot)
	t.send(to, peer.Urgent, req.Proposal.Append(wire.AppendBool(b, req.Propose)))
}

func (t *turn) sendReply(to uint32, id uint64, outcome replica.Outcome, value string) {
	b := wire.AppendUint(wire.AppendWord(append(t.scratch, tagReply), id), uint64(outcome))
	t.send(to, peer.Urgent, wire.AppendString(b, value))
}

func (t *turn) sendSlot(to uint32, tag byte, slot string) {
	t.send(to, peer.Urgent, wire.AppendString(append(t.scratch, tag), slot))
}

func (t *turn) sendTime(to uint32, tag byte, stamp uint64) {
	t.send(to, peer.Urgent, wire.AppendWord(append(t.scratch, tag), stamp))
}

// inbox is the node as its network sees it.
type inbox struct{ *Node }

// Receive implements peer.Handler.
func (n inbox) Receive(from uint32, _ peer.Lane, messages [][]byte) {
	<-n.started
	t := n.begin()
	defer t.end()
	for _, message := range messages {
		if err := n.handle(t, from, message); err != nil {
			n.metrics.malformed.Inc()
		}
	}
}

// Changed implements peer.Handler.
func (n inbox) Changed(node uint32, up bool) {
	if !up {
		return
	}
	<-n.started
	n.greet(node)
	if h := n.host.Load(); h != nil {
		h.repair.wake()
	}
}

// handle acts on a message only if it understands all of it.
func (n *Node) handle(t *turn, from uint32, message []byte) error {
	if len(message) == 0 {
		return wire.ErrMalformed
	}
	tag, r := message[0], wire.NewReader(message[1:])
	switch tag {
	case tagReplica:
		return n.handleReplica(t, from, message[1:])
	case tagForward:
		id := r.Word()
		req := Request{Slot: r.Text(), Propose: r.Bool(), Proposal: paxos.ReadProposal(&r)}
		if r.Finish() == nil {
			n.serveForward(t, forwarder{from, id}, &req)
		}
	case tagReply:
		id, outcome, value := r.Word(), replica.Outcome(r.UpTo(uint64(replica.Refused))), r.Text()
		if outcome == 0 {
			r.Fail()
		}
		if r.Finish() == nil {
			n.forwards.answered(t, id, outcome, value)
		}
	case tagWatch:
		if slot := r.Text(); r.Finish() == nil {
			n.serveWatch(from, slot)
		}
	case tagWake:
		if slot := r.Text(); r.Finish() == nil {
			n.watchers.wake(slot)
		}
	case tagPing:
		if stamp := r.Word(); r.Finish() == nil {
			t.sendTime(from, tagPong, stamp)
		}
	case tagPong:
		if stamp := r.Word(); r.Finish() == nil {
			n.health.pong(t, from, stamp)
		}
	case tagVersion, tagMap:
		return n.handleGossip(t, from, tag, &r)
	case tagInquiry, tagFinding:
		return n.handleInquiry(from, tag, &r)
	default:
		r.Fail()
	}
	return r.Finish()
}

func (n *Node) handleReplica(t *turn, from uint32, b []byte) error {
	if len(b) < groupBytes {
		return wire.ErrMalformed
	}
	m, err := replica.DecodeMessage(from, n.id, b[groupBytes:])
	if err != nil {
		return err
	}
	g := n.group(uint32(binary.LittleEndian.Uint16(b)))
	if !g.enter() {
		t.sendVersion(from) // one of the two may have a stale map
		return nil
	}
	defer g.leave(t)
	switch m.Kind {
	case replica.Prepare, replica.Accept, replica.Decided, replica.Page:
		if g.host.flusher.stalled() {
			return nil // as if it were lost; the group does without this replica
		}
		g.host.flusher.charge(len(b))
	}
	if m.Kind == replica.Page {
		g.takePage(t, &m)
	} else {
		g.replica.Receive(&m)
	}
	return nil
}

package node

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// What nodes say to each other. The first byte of a message is one of these tags,
// whose numbers are part of the wire format. The file that sends a message also reads it.
const (
	TagReplica     byte = iota + 1 // message.go: group, replica.Message
	TagForward                     // call.go: id, slot, whether to propose, proposal
	TagReply                       // call.go: id, outcome, value or the reason for a refusal
	TagWatch                       // wait.go: slot
	TagWake                        // wait.go: slot
	TagVersion                     // gossip.go: the version of the sender's map
	TagMap                         // gossip.go: that, and the map's cluster file
	TagRPCRequest                  // rpc.go: id, topic, question
	TagRPCResponse                 // rpc.go: id, error, answer
	TagAbandoned                   // retry.go: group, slot
)

// inbox is the node as its network sees it.
type inbox struct{ *Node }

// Receive implements peer.Handler.
func (n inbox) Receive(from uint32, _ peer.Lane, messages [][]byte) {
	<-n.started
	out := n.outbox.Begin()
	defer out.End()
	for _, message := range messages {
		if err := n.receive(out, from, message); err != nil {
			n.malformed.Inc()
		}
	}
}

// Changed implements peer.Handler.
func (n inbox) Changed(node uint32, up bool) {
	if up {
		<-n.started
		n.greet(node)
		n.replicas.peerUp()
	}
}

// receive passes a message on by its tag. Each receiver acts only if it understands all of it.
func (n *Node) receive(out *OutputBatch, from uint32, message []byte) error {
	if len(message) == 0 {
		return wire.ErrMalformed
	}
	switch tag, r := message[0], wire.NewReader(message[1:]); tag {
	case TagReplica:
		err := n.replicas.receive(out, from, message[1:])
		if errors.Is(err, errNoReplica) {
			n.sendVersion(out, from) // one of the two may have a stale map
			return nil
		}
		return err
	case TagAbandoned:
		return n.replicas.receiveAbandoned(from, &r)
	case TagForward:
		return n.receiveForward(out, from, &r)
	case TagReply:
		return n.forwards.receiveReply(out, &r)
	case TagWatch, TagWake:
		return n.receiveWatch(from, tag, &r)
	case TagVersion:
		return n.receiveVersion(out, from, &r)
	case TagMap:
		return n.receiveMap(&r)
	case TagRPCRequest, TagRPCResponse:
		return n.rpc.receive(from, tag, &r)
	}
	return wire.ErrMalformed
}

// groupBytes is the width of a group id, which topology.MaxGroups fits.
const groupBytes = 2

// errNoReplica says that the node runs no replica of a group.
var errNoReplica = errors.New("it runs no replica of the group")

func (g *group) send(out *OutputBatch, m *replica.Message) {
	if m.Kind == replica.Prepare && g.open[m.Slot] != nil {
		g.open[m.Slot].prepared = true
	}
	if m.Kind == replica.Reject && g.rivals.rounds[m.Slot].ballot == m.Ballot {
		delete(g.rivals.rounds, m.Slot) // such as that of a former home, which every seat rejects
	}
	if m.Kind == replica.Page && !m.Pull.Probe {
		g.host.pages.add(&blankPage{group: g, Message: *m}, false)
	} else {
		transmit(out, g.id, m)
	}
}

func transmit(out *OutputBatch, group uint32, m *replica.Message) {
	lane := peer.Urgent
	if m.Kind == replica.Pull || m.Kind == replica.Page {
		lane = peer.Bulk
	}
	out.Send(m.To, lane, m.Append(binary.LittleEndian.AppendUint16(out.Message(TagReplica), uint16(group))))
}

// receive hands another node's message, without its tag, to the replica that it is for.
func (rs *Replicas) receive(out *OutputBatch, from uint32, b []byte) error {
	if len(b) < groupBytes {
		return wire.ErrMalformed
	}
	m, err := replica.DecodeMessage(from, rs.node.id, b[groupBytes:])
	if err != nil {
		return err
	}
	g := rs.group(uint32(binary.LittleEndian.Uint16(b)))
	if !g.enter() {
		return errNoReplica
	}
	defer g.leave(out)
	empty := m.Kind == replica.Page && len(m.Page.Entries) == 0 // and so adds nothing to the backlog
	if empty && !g.host.flusher.full.Load() || g.admit(m.Kind, len(b)) {
		g.receive(out, &m)
	}
	return nil
}

// admit reports whether the disk can take what a message may lead to. If not, it
// is as if the message were lost, and the group does without this replica.
func (g *group) admit(kind replica.Kind, size int) bool {
	switch kind {
	case replica.Page:
		// A page is taken whatever the backlog. No pull goes out during one (mayFetch), and a lost page costs pullTimeout.
		if g.host.flusher.full.Load() {
			return false
		}
		g.host.flusher.charge(size)
	case replica.Prepare, replica.Accept, replica.Decided:
		if g.host.flusher.stalled() {
			if kind != replica.Prepare {
				g.copying.dropped = time.Now()
			}
			return false
		}
		g.host.flusher.charge(size)
	case replica.Query:
		// While a new epoch waits for its flush each reply is held, so on a hung disk they would pile up without end.
		return !g.replica.Gated() || g.host.flusher.flushTime() < Deadline
	case replica.Pull:
		return !g.host.pages.behind() // drop probes too, or the sender would choose this seat to fetch from
	case replica.Promise, replica.Accepted, replica.Reject, replica.NoVote, replica.HasVote:
	}
	return true
}

// receive hands a message to the replica, now or once its records are in memory.
func (g *group) receive(out *OutputBatch, m *replica.Message) {
	g.noteRival(m)
	switch {
	case m.Kind == replica.Page:
		later := *m
		g.lookUp(func(out *OutputBatch) { g.takePage(out, &later) }, slotsOf(m.Page.Entries)...).start(out, g.host.pages)
	case g.needsRecord(m.Kind) && !g.inMemory(m.Slot):
		later := *m
		l := g.lookUp(func(out *OutputBatch) { g.receive(out, &later) }, m.Slot)
		l.needed = m.Kind != replica.Decided && g.neededForMajority()
		l.start(out, g.host.records)
	default:
		g.deliver(m)
	}
}

// neededForMajority reports whether the other voters in reach are too few to decide without this replica.
func (g *group) neededForMajority() bool {
	header, others := g.replica.Header(), 0
	for seat, incarnation := range header.Epoch[:header.Epoch.Size()] {
		if holder := incarnation.Holder; holder != g.node.id && g.copying.seats[seat].voting() && g.node.up(holder) && !g.node.abstains(holder) {
			others++
		}
	}
	return others < paxos.Majority(header.Epoch.Size())
}

// needsRecord reports whether the replica reads a slot's record to handle a message of this kind. Replies need no
// look-up: they count only for a slot that is open, whose record is pinned in memory.
func (g *group) needsRecord(kind replica.Kind) bool {
	switch kind {
	case replica.Prepare, replica.Accept, replica.Query:
		return g.replica.Voting()
	case replica.Promise, replica.Accepted, replica.Reject, replica.Decided, replica.NoVote, replica.HasVote, replica.Pull, replica.Page:
	}
	return kind == replica.Decided
}

package node

import (
	"encoding/binary"
	"errors"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// groupBytes is the width of a group id, which topology.MaxGroups fits.
const groupBytes = 2

// ErrNoReplica says that the node runs no replica of a group.
var ErrNoReplica = errors.New("it runs no replica of the group")

func (g *group) send(out *OutputBatch, m *replica.Message) {
	if m.Kind == replica.Prepare && g.open[m.Slot] != nil {
		g.open[m.Slot].prepared = true
	}
	if m.Kind == replica.Page && !m.Pull.Probe {
		g.host.pages.add(&blankPage{group: g, Message: *m})
	} else {
		g.transmit(out, m)
	}
}

func (g *group) transmit(out *OutputBatch, m *replica.Message) {
	lane := peer.Urgent
	if m.Kind == replica.Pull || m.Kind == replica.Page {
		lane = peer.Bulk
	}
	out.Send(m.To, lane, m.Append(binary.LittleEndian.AppendUint16(out.Message(TagReplica), uint16(g.id))))
}

// Receive hands another node's message, without its tag, to the replica that it is for.
func (rs *Replicas) Receive(out *OutputBatch, from uint32, b []byte) error {
	if len(b) < groupBytes {
		return wire.ErrMalformed
	}
	m, err := replica.DecodeMessage(from, rs.node.ID, b[groupBytes:])
	if err != nil {
		return err
	}
	g := rs.group(uint32(binary.LittleEndian.Uint16(b)))
	if !g.enter() {
		return ErrNoReplica
	}
	defer g.leave(out)
	if g.admit(m.Kind, len(b)) {
		g.receive(out, &m)
	}
	return nil
}

// admit reports whether the disk can take what a message may lead to. If not, it
// is as if the message were lost, and the group does without this replica.
func (g *group) admit(kind replica.Kind, size int) bool {
	switch kind {
	case replica.Prepare, replica.Accept, replica.Decided, replica.Page:
		if g.host.flusher.stalled() {
			return false
		}
		g.host.flusher.charge(size)
	case replica.Query:
		// While a new epoch waits for its flush each reply is held, so on a hung disk they would pile up without end.
		return !g.replica.Gated() || g.host.flusher.flushTime() < Deadline
	case replica.Pull:
		return !g.host.pages.behind() // even a probe, or this seat would be chosen to fetch from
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
		g.lookUp(func(out *OutputBatch) { g.receive(out, &later) }, m.Slot).start(out, g.host.records)
	default:
		g.replica.Receive(m)
	}
}

// needsRecord leaves out the replies, which count only for a slot that is open, and so pinned.
func (g *group) needsRecord(kind replica.Kind) bool {
	switch kind {
	case replica.Prepare, replica.Accept, replica.Query:
		return g.replica.Voting()
	}
	return kind == replica.Decided
}

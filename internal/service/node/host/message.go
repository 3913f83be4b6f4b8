package host

import (
	"encoding/binary"
	"errors"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/service/node/turn"
	"github.com/verdict-project/verdict/internal/service/peer"
)

// groupBytes is the width of a group id, which topology.MaxGroups fits.
const groupBytes = 2

// ErrNoReplica says that the node runs no replica of a group.
var ErrNoReplica = errors.New("it runs no replica of the group")

func (g *group) send(t *turn.Turn, m *replica.Message) {
	lane := peer.Urgent
	if m.Kind == replica.Pull || m.Kind == replica.Page {
		lane = peer.Bulk
	}
	t.Send(m.To, lane, m.Append(binary.LittleEndian.AppendUint16(t.Message(turn.TagReplica), uint16(g.id))))
}

// Receive hands another node's message, without its tag, to the replica that it is for.
func (rs *Replicas) Receive(t *turn.Turn, from uint32, b []byte) error {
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

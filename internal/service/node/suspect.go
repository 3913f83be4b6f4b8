package node

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/service/node/pace"
	"github.com/verdict-project/verdict/internal/service/node/turn"
	"github.com/verdict-project/verdict/internal/service/peer"
)

// A node that has let a call down is suspected, and later calls try it last. A frozen
// node keeps its connections, and one that has just woken has a backlog to work
// through, so it is trusted again only when it answers a ping promptly. No caller
// waits for that to be found out.

// pingInterval is how often a suspected node is given the chance to clear itself.
const pingInterval = 100 * time.Millisecond

func (n *Node) suspects(id uint32) bool {
	_, ok := n.suspected.Load(id)
	return ok
}

func (n *Node) suspect(t *turn.Turn, id uint32) {
	if _, already := n.suspected.LoadOrStore(id, struct{}{}); !already {
		n.pingUntilCleared(t, id)
	}
}

func (n *Node) pingUntilCleared(t *turn.Turn, id uint32) {
	ping(t, id)
	time.AfterFunc(pingInterval, func() {
		if _, member := n.Map().Node(id); !member || n.ctx.Err() != nil {
			n.suspected.Delete(id)
		} else if n.suspects(id) {
			t := n.outbox.Begin()
			n.pingUntilCleared(t, id)
			t.End()
		}
	})
}

func ping(t *turn.Turn, id uint32) {
	t.Send(id, peer.Urgent, wire.AppendWord(t.Message(turn.TagPing), uint64(pace.Now())))
}

// receivePing acts on a ping, or on the pong that brings its time back.
func (n *Node) receivePing(t *turn.Turn, from uint32, tag byte, r *wire.Reader) error {
	sent := r.Word()
	if err := r.Finish(); err != nil {
		return err
	}
	if tag == turn.TagPing {
		t.Send(from, peer.Urgent, wire.AppendWord(t.Message(turn.TagPong), sent))
		return nil
	}
	if pace.Now()-time.Duration(sent) < n.pace.Limit() {
		n.suspected.Delete(from)
	}
	return nil
}

package node

import (
	"sync"
	"time"
)

// pingInterval is how often a suspected node is given the chance to clear itself.
const pingInterval = 100 * time.Millisecond

// health remembers which nodes have let a call down. A frozen node keeps its
// connections, and one that has just woken has a backlog to work through, so a
// node is trusted again only when it answers a ping promptly. No caller waits
// for that to be found out.
type health struct {
	suspected sync.Map // node id -> struct{}
}

var processStart = time.Now()

func (h *health) suspects(id uint32) bool {
	_, ok := h.suspected.Load(id)
	return ok
}

func (h *health) suspect(t *turn, id uint32) {
	if _, already := h.suspected.LoadOrStore(id, struct{}{}); !already {
		h.ping(t, id)
	}
}

func (h *health) ping(t *turn, id uint32) {
	n := t.node
	t.sendTime(id, tagPing, uint64(time.Since(processStart)))
	time.AfterFunc(pingInterval, func() {
		if _, member := n.Map().Node(id); !member || n.ctx.Err() != nil {
			h.suspected.Delete(id)
		} else if h.suspects(id) {
			t := n.begin()
			h.ping(t, id)
			t.end()
		}
	})
}

func (h *health) pong(t *turn, from uint32, stamp uint64) {
	if time.Since(processStart)-time.Duration(stamp) < t.node.pace.limit() {
		h.suspected.Delete(from)
	}
}

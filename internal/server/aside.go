package server

import (
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// notices tells a stream's client, ahead of its next reply, that the node has stepped aside or is back.
type notices struct {
	// node is nil for a call that came in a request of its own, which has room for one reply.
	node interface{ IsAside() bool }
	told atomic.Bool // that the node is aside
	mu   sync.Mutex  // keeps the notices in order
}

func (n *notices) update(deliver func(reply stream.Reply, held int), mapVersion uint32) {
	if n.node == nil || n.node.IsAside() == n.told.Load() {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if aside := n.node.IsAside(); n.told.Swap(aside) != aside {
		deliver(stream.Notice(aside, mapVersion), 0)
	}
}

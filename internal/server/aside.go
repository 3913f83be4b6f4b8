package server

import (
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// notices tells a stream's client, ahead of its next reply, that the node has stepped aside or is back, and which others are starved.
type notices struct {
	// node is nil for a call that came in a request of its own, which has room for one reply.
	node interface{ IsAside() bool }
	told atomic.Bool // that the node is aside
	// starved, unless nil, returns the same pointer for as long as the addresses are the same, or nil if there are none.
	starved     func() *[]string
	toldStarved atomic.Pointer[[]string]
	mu          sync.Mutex // keeps the notices in order
}

func (n *notices) update(deliver func(reply stream.Reply, held int), mapVersion uint32) {
	if n.node == nil || n.node.IsAside() == n.told.Load() && n.whoIsStarved() == n.toldStarved.Load() {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	aside, starved := n.node.IsAside(), n.whoIsStarved()
	if wasAside, were := n.told.Swap(aside), n.toldStarved.Swap(starved); aside != wasAside || starved != were {
		notice := stream.Notice(aside, mapVersion)
		if starved != nil {
			notice = notice.WithStarved(*starved)
		}
		deliver(notice, 0)
	}
}

func (n *notices) whoIsStarved() *[]string {
	if n.starved == nil {
		return nil
	}
	return n.starved()
}

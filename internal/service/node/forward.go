package node

import (
	"math/rand/v2"
	"sync"

	"github.com/verdict-project/verdict/internal/core/replica"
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

func (f *forwards) answered(t *turn, id uint64, outcome replica.Outcome, value string) {
	f.mu.Lock()
	c := f.calls[id]
	f.mu.Unlock()
	if c != nil {
		c.answered(t, outcome, value)
	}
}

// forwarder is another node that waits for an answer.
type forwarder struct {
	node uint32
	id   uint64
}

func (f forwarder) answered(t *turn, outcome replica.Outcome, value string) {
	t.sendReply(f.node, f.id, outcome, value)
}

// serveForward never forwards again, so a request cannot go round in circles.
func (n *Node) serveForward(t *turn, from forwarder, req *Request) {
	group := n.Map().Locate(req.Slot).Group
	if n.group(group) == nil {
		t.sendVersion(from.node) // one of the two may have a stale map
	}
	n.serve(t, group, req, from)
}

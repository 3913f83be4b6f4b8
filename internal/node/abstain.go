package node

import (
	"context"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// A node whose disk is full or has hung still answers probes as a voter, and one whose store is closed answers
// none, so its last answer stands. Either would be counted towards a majority that does not exist. Such a node
// therefore tells its neighbours that it abstains, for as long as it does. A healthy cluster sends nothing.
// Only the status rests on this, and no answer.

const (
	// hungDisk is longer than any flush or read that a caller still waits for.
	hungDisk = 2 * time.Second
	// abstainInterval is how often a node says that it abstains, and abstentionLasts how long that is believed.
	abstainInterval = 250 * time.Millisecond
	abstentionLasts = 4 * abstainInterval

	topicAbstains = "abstains"
)

// abstention is the latest that a node has said of that.
type abstention struct {
	at     time.Time
	closed time.Time // when it last said that its store was closed. What its replicas said before is out of date.
}

// abstentions holds them by node.
type abstentions struct {
	mu   sync.Mutex
	last map[uint32]abstention
}

func (a *abstentions) of(node uint32) abstention {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.last[node]
}

func (a *abstentions) hear(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	node, closed := r.Uint32(), r.Bool()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	said := a.last[node]
	if said.at = time.Now(); closed {
		said.closed = said.at
	}
	a.last[node] = said
	return nil, nil
}

// abstains reports whether a node, which may be this one, is known to have a disk that it cannot vote with.
func (n *Node) abstains(id uint32) bool {
	if id != n.id {
		return time.Since(n.abstentions.of(id).at) < abstentionLasts
	}
	h := n.replicas.host.Load()
	return h == nil || h.flusher.full.Load() || h.hung()
}

// hung reports whether the disk has long left a flush, or the reads of records, unanswered.
func (h *host) hung() bool {
	return max(h.flusher.running(), h.records.stuckFor()) > hungDisk && !h.flusher.full.Load()
}

// announceAbstention tells the neighbours whenever this node abstains, until ctx ends.
func (n *Node) announceAbstention(ctx context.Context) {
	for last := n.replicas.host.Load(); sleep(ctx, abstainInterval); {
		h := n.replicas.host.Load()
		closed := h == nil || h != last // perhaps only for a moment
		if last = h; !closed && !n.abstains(n.id) {
			continue
		}
		question := wire.AppendBool(wire.AppendUint(nil, uint64(n.id)), closed)
		out := n.outbox.Begin()
		for _, id := range n.neighbours() {
			if id != n.id && n.up(id) {
				out.Send(id, peer.Urgent, rpcRequest(out, 0, topicAbstains, question)) // nobody waits for the response
			}
		}
		out.End()
	}
}

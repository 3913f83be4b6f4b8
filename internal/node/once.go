package node

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/once"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/heartbeat"
)

// Heartbeats returns the node's way to clients' heartbeats.
func (n *Node) Heartbeats() *heartbeat.Keeper { return n.heartbeats }

// OnceSlots returns a way to the slots whose calls end with the context, and whose proposals belong to an identity.
func (n *Node) OnceSlots(ctx context.Context, identity string) once.Slots {
	return onceSlots{chainSlots{n, ctx}, identity}
}

type onceSlots struct {
	chainSlots
	identity string
}

func (s onceSlots) Read(slots []string) func(int) (chain.Slot, error) {
	reqs := make([]Request, len(slots))
	for i, slot := range slots {
		reqs[i].Slot = slot
	}
	return s.start(reqs)
}

// Propose gives every proposal the same key, since only their values count.
func (s onceSlots) Propose(slot, value string) (chain.Slot, error) {
	return s.start([]Request{{Slot: slot, Propose: true, Proposal: paxos.Proposal{Owner: s.identity, Key: "once", Value: value}}})(0)
}

// OnceCall returns a call for a name. A long log is read only once at this node: a later call begins near its end.
func (n *Node) OnceCall(name, digest, id string) once.Call {
	c := once.Call{Log: once.Log{Name: name}, Digest: digest, ID: id, Passed: func(l once.Log) { n.longLogs.put(name, l) }}
	if l, known := n.longLogs.get(name); known && (digest == "" || digest == l.Last.Digest) {
		c.Log = l
	}
	return c
}

// SilentSince returns when a claim was sent. If it states no time, or one that has yet to come, that is when this node first saw it.
func (n *Node) SilentSince(slot, stated string) time.Time {
	now := time.Now()
	if seen, known := n.undated.get(slot); known {
		return seen
	} else if sent, err := time.Parse(time.RFC3339, stated); err == nil && !sent.After(now) {
		return sent
	}
	n.undated.put(slot, now)
	return now
}

// maxHints bounds each kind of hints.
const maxHints = 4096

// hints holds what saves time, and may be forgotten.
type hints[T any] struct {
	mu     sync.Mutex
	byName map[string]T
}

func (h *hints[T]) get(name string) (T, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	hint, known := h.byName[name]
	return hint, known
}

func (h *hints[T]) put(name string, hint T) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byName == nil {
		h.byName = map[string]T{}
	}
	for other := range h.byName {
		if len(h.byName) < maxHints {
			break
		}
		delete(h.byName, other)
	}
	h.byName[strings.Clone(name)] = hint
}

package node

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/once"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/silence"
	"github.com/verdict-project/verdict/internal/node/heartbeat"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// keeperTimeout is how long a call of once waits for what nodes keep in memory. Without that, an owner counts as live.
const keeperTimeout = 500 * time.Millisecond

// Heartbeats returns the node's way to clients' heartbeats.
func (n *Node) Heartbeats() *heartbeat.Keeper { return n.heartbeats }

// Visitor is the caller of once or of an election, as far as only the server knows it.
type Visitor struct {
	Identity string
	// Wait carries out a read that waits for a decision.
	Wait func(Request) Result
	// Deadline returns when the call is owed its answer. After a wait, that counts from the wait's end.
	Deadline func() time.Time
	// Stored is told what the call has stored.
	Stored func(slot, value string)

	// The rest is for once.

	// Owner is what the caller's claim says of it, but for the time.
	Owner once.Owner
	// PlainID is the id that the caller's token had in a cluster without TLS, if that is another.
	PlainID string
	// MayPropose is asked before each proposal.
	MayPropose func(slot string) error
	// LastFence is [stream.OnceCall.LastFence].
	LastFence int
}

var errBeyondLastFence = errors.New("the claim would need a higher fencing number than its request allows")

// ServeOnce carries out a request for a name, by the call with an id. It also returns how many records it has passed.
// A long log is read only once at this node: a later call begins near its end.
func (n *Node) ServeOnce(ctx context.Context, v Visitor, name, digest, id string, r once.Request) (_ once.Answer, passed int, _ error) {
	c := once.Call{Log: once.Log{Name: name}, Digest: digest, ID: id, Passed: func(l once.Log) { n.longLogs.put(name, l) }}
	if r.Op != once.Begin {
		id = ""
	}
	if l, known := n.longLogs.get(name); known && l.Serves(digest, id) {
		c.Log = l
	}
	first := c.Next
	o := onceNode{chainSlots{n, ctx}, v}
	answer, err := c.Serve(o, r)
	if err == once.ErrNoRun && v.PlainID != "" { // the run may have begun without TLS, and is then of the identity that an import has named, or of any
		if author, known := o.authorOf(once.Slot(name, r.Claim)); known && (author == "" || author == v.Identity) {
			v.PlainID, id = "", v.PlainID
			return n.ServeOnce(ctx, v, name, digest, id, r)
		}
	}
	if err == errBeyondLastFence {
		answer, passed, err = n.ServeOnce(ctx, v, name, digest, c.ID, once.Request{Op: once.Look, TakeOverAfter: r.TakeOverAfter})
		if err == nil && answer.State == once.Running && answer.Record.Owner().Call == c.ID { // another copy has just won, which only a begin is told
			return n.ServeOnce(ctx, v, name, digest, c.ID, once.Request{Op: once.Begin})
		}
		return answer, passed, err
	}
	return answer, c.Next - first, err
}

// onceNode is the node as a once.Node.
type onceNode struct {
	slots   chainSlots
	visitor Visitor
}

func (o onceNode) Read(slots []string) func(int) (chain.Slot, error) {
	reqs := make([]Request, len(slots))
	for i, slot := range slots {
		reqs[i].Slot = slot
	}
	return o.slots.start(reqs)
}

// offer gives every proposal the same key, since only their values count. It names the cluster, and so tells them from imported ones.
func (o onceNode) offer(slot, value string) Request {
	key := "once-" + o.slots.Map().Cluster.String()[:16]
	return Request{Slot: slot, Propose: true, Proposal: paxos.Proposal{Owner: o.visitor.Identity, Key: key, Value: value}}
}

func (o onceNode) Propose(slot, value string) (chain.Slot, error) {
	if o.Gone() {
		return chain.Slot{}, errLate
	} else if err := o.visitor.MayPropose(slot); err != nil {
		return chain.Slot{}, err
	} else if o.isBeyondLastFence(value) {
		return chain.Slot{}, errBeyondLastFence
	}
	found, err := o.slots.start([]Request{o.offer(slot, value)})(0)
	if found.Value == value {
		o.visitor.Stored(slot, value)
	}
	return found, err
}

func (o onceNode) isBeyondLastFence(value string) bool {
	if o.visitor.LastFence == 0 {
		return false
	}
	r, isRecord := once.Decode(value, 0, once.Record{})
	return isRecord && r.Kind == once.Claim && r.Fence > o.visitor.LastFence
}

func (o onceNode) Wait(slot string, wait silence.Duration) (chain.Slot, error) {
	return SlotOf(o.visitor.Wait(Request{Slot: slot, Wait: time.Duration(wait)}))
}

func (o onceNode) Now() silence.Time    { return o.slots.heartbeats.Now() }
func (o onceNode) Gone() bool           { return o.slots.ctx.Err() != nil }
func (o onceNode) Announce(slot string) { o.slots.heartbeats.Announce(slot) }

// MadeHere repeats the claim's proposal, unless the node remembers its announcement. That changes nothing, and wins only by its key.
func (o onceNode) MadeHere(slot, claim string) bool {
	return o.slots.heartbeats.Announced(slot) || o.slots.Node.Do(o.slots.ctx, o.offer(slot, claim)).Outcome == Won
}

func (o onceNode) Owner() once.Owner {
	owner := o.visitor.Owner
	owner.Claimed = time.Now().UTC().Format("2006-01-02T15:04:05.000Z")
	return owner
}

func (o onceNode) Age(slot string, enough silence.Duration) silence.Duration {
	ctx, cancel := context.WithTimeout(o.slots.ctx, keeperTimeout)
	defer cancel()
	return o.slots.heartbeats.Age(ctx, slot, enough)
}

func (o onceNode) Judge(heartbeat string, limit silence.Duration) (silence.Finding, error) {
	id, number, ok := stream.CutHeartbeat(heartbeat)
	if !ok { // nobody can beat for it
		return silence.Finding{}, nil
	}
	ctx, cancel := context.WithTimeout(o.slots.ctx, keeperTimeout)
	defer cancel()
	return o.slots.heartbeats.Judge(ctx, id, number, limit)
}

func (o onceNode) Barred(slot string) silence.Duration {
	if o.slots.cfg.Guard == nil {
		return 0
	}
	author, _ := o.authorOf(slot)
	if author == "" {
		return 0
	}
	ctx, cancel := context.WithTimeout(o.slots.ctx, keeperTimeout)
	defer cancel()
	return o.slots.heartbeats.Barred(ctx, author, slot)
}

// authorOf returns the identity whose proposal has won a slot, if that is known.
func (o onceNode) authorOf(slot string) (_ string, known bool) {
	if author, known := o.slots.authors.get(slot); known {
		return author, true
	}
	ctx, cancel := context.WithTimeout(o.slots.ctx, keeperTimeout)
	defer cancel()
	for _, h := range o.slots.records.Inspect(ctx, slot) {
		if h.Err == nil && h.Record.Decided {
			o.slots.authors.put(slot, strings.Clone(h.Record.Proposal.Owner))
			return h.Record.Proposal.Owner, true
		}
	}
	return "", false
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

package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// An election is a chain whose entries each begin a term or resign it (journal/leaders.md). An entry is appended only directly
// after the head that it was made from, so a term has one holder. The head's number is what beats, and a silence only chooses when to append.
//
// The gate checks, charges and counts a campaign or a resignation as a proposal for the election's name, and any other call as a read.

var (
	errDeposed          = problem.Deposed.Because("this token holds no term: it has resigned, its lease has run out, or it never won. Stop leading, and campaign with a new token")
	errElectionSealed   = problem.Sealed.Because("the election is sealed, and gets no more terms; do not ask again")
	errElectionRetired  = problem.Retired.Because("the election is retired, and has no leader; do not ask again")
	errElectionConflict = problem.Conflict.Because("%v", chain.ErrDamaged)
)

// termEntry is the value of an entry. It is stored, and must never change.
type termEntry struct {
	Term     uint64 `json:"term"`
	Holder   string `json:"holder"`
	Token    string `json:"token"` // see ownedBy
	LeaseMS  int64  `json:"lease_ms"`
	Cluster  string `json:"cluster"`
	Resigned bool   `json:"resigned,omitzero"`
}

// leaderCall is a call while the gate serves it.
type leaderCall struct {
	stream.LeaderCall
	gate         *gate
	proposes     bool
	chain, token string
	won          bool

	// These are as the last read has found them.
	head     termEntry
	number   uint64
	nextSlot string
	heldFor  time.Duration // at least, unless it resigns. It is 0 for a term that is not held.
}

// callLeader is the node's [LeaderBackend].
func (g *gate) callLeader(ctx context.Context, call stream.LeaderCall) (stream.LeaderAnswer, *problem.Problem) {
	c := &leaderCall{LeaderCall: call, gate: g, chain: chain.Terms(call.Name), token: ownedBy(exchangeOf(ctx).identity(), call.Token),
		proposes: call.Op == stream.LeaderCampaign || call.Op == stream.LeaderResign}
	d := declared{kind: "elections", level: topology.ChainLevel, right: proposing, names: []string{c.Name}, proposes: c.proposes, secret: c.Token, wait: c.Wait}
	if c.Op == stream.LeaderLook {
		d.right = reading
	}
	return carry(ctx, g, d, func() (answer stream.LeaderAnswer, end ending) {
		end.Result, end.problem = c.conclude(c.serve(ctx))
		if answer.Leader = (stream.Leader{Term: c.head.Term, Held: c.heldFor > 0, Holder: c.head.Holder}); c.won && c.Op == stream.LeaderCampaign {
			answer.Token = c.Token
		}
		return answer, end
	})
}

// conclude returns the result by which the call is counted, and any problem to give in place of the usual one.
func (c *leaderCall) conclude(err error) (node.Result, *problem.Problem) {
	p, refused := errors.AsType[*problem.Problem](err)
	switch {
	case p == errElectionSealed:
		return node.Result{Outcome: node.Sealed}, p
	case errors.Is(err, chain.ErrRetired):
		return node.Result{Outcome: node.Retired}, errElectionRetired
	case errors.Is(err, chain.ErrDamaged):
		return node.Result{Outcome: node.Conflict}, errElectionConflict
	case err != nil && !refused:
		return resultOfFailure(err), nil
	case !c.proposes:
		return node.Result{Outcome: node.Decided}, p
	case c.won:
		return node.Result{Outcome: node.Won}, p
	}
	return node.Result{Outcome: node.Lost}, p
}

func (c *leaderCall) serve(ctx context.Context) error {
	if c.Op == stream.LeaderLook {
		return c.look(ctx)
	}
	ctx, cancel := withinDeadline(ctx)
	defer cancel()
	if c.Op == stream.LeaderCampaign {
		return c.campaign(ctx)
	} else if c.Op == stream.LeaderResign {
		return c.resign(ctx)
	} else if err := c.read(ctx); err != nil {
		return err
	} else if c.heldFor == 0 || c.head.Token != c.token {
		return errDeposed
	}
	return c.beat(ctx, c.number)
}

// read finds the head, and whether its term is held.
func (c *leaderCall) read(ctx context.Context) error {
	ctx, cancel := withinDeadline(ctx)
	defer cancel()
	c.head, c.heldFor = termEntry{}, 0
	err := c.gate.node.Chains().With(ctx, c.chain, func(known *chain.Chain, slots chain.Slots) error {
		err := known.Refresh(slots)
		if c.number, c.nextSlot = known.Head.Last(), known.NextSlot(); err == nil && c.number > 0 &&
			json.Unmarshal([]byte(known.Head.Entries[len(known.Head.Entries)-1].Value), &c.head) != nil {
			return chain.ErrDamaged
		}
		return err
	})
	if err != nil || c.number == 0 || c.head.Resigned {
		return err
	}
	// The nodes report at different times. Only the part of a silence before the question is common to them all.
	asked, lease := time.Now(), time.Duration(c.head.LeaseMS)*time.Millisecond
	silence, err := c.gate.node.Heartbeats().SilenceOf(ctx, c.chain, c.number, lease)
	c.heldFor = max(lease-silence.AtLeast+time.Since(asked), 0)
	return err
}

// beat has the chain's name as the heartbeat's id. So it goes to the chain's group, and no client's own heartbeat can pass for it.
func (c *leaderCall) beat(ctx context.Context, number uint64) error {
	return c.gate.node.Heartbeats().Beat(ctx, c.chain, stream.Numbers{}.With(number))
}

func (c *leaderCall) campaign(ctx context.Context) error {
	for spent := false; ; {
		switch err := c.read(ctx); {
		case err != nil:
			return err
		case c.heldFor > 0 && c.head.Token == c.token: // another copy of this request has won
			c.won = true
			return c.beat(ctx, c.number)
		case c.heldFor > 0:
			return nil
		case spent:
			return errDeposed
		}
		if err := c.beat(ctx, c.number+1); err != nil { // first, or a rival could find the new term silent
			return err
		}
		outcome, err := c.append(ctx, c.nextTerm())
		if err != nil || c.won {
			c.heldFor = c.Lease
			return err
		}
		spent = outcome != chain.NotHead // the token's key has an entry
	}
}

// nextTerm jumps to the time in microseconds if a restore, a recovery or an import may have lost later terms than the head's.
func (c *leaderCall) nextTerm() termEntry {
	layout := c.gate.node.Map()
	next := termEntry{Term: c.head.Term + 1, Holder: c.Holder, Token: c.token, LeaseMS: c.Lease.Milliseconds(), Cluster: layout.Cluster.String()}
	if c.head.Cluster != next.Cluster && (c.number > 0 || layout.Restore != topology.Restore{}) {
		next.Term = max(next.Term, uint64(time.Now().UnixMicro()))
	}
	return next
}

func (c *leaderCall) resign(ctx context.Context) error {
	for !c.won {
		if err := c.read(ctx); err != nil || c.head.Token != c.token || c.head.Resigned {
			return err
		}
		end := c.head
		end.Resigned = true
		if outcome, err := c.append(ctx, end); err != nil {
			return err
		} else if outcome == chain.Forgotten { // a restore has kept its key, and lost its entry
			return nil
		}
	}
	c.heldFor = 0
	return nil
}

// append sets won if the entry follows the head. A token has one key to begin a term, and one to resign it.
func (c *leaderCall) append(ctx context.Context, e termEntry) (chain.Outcome, error) {
	value, _ := json.Marshal(e) // strings and numbers always encode
	keys := sha256.Sum256([]byte(e.Token))
	key := keys[:chain.KeyBytes]
	if e.Resigned {
		key = keys[chain.KeyBytes:]
	}
	entry := chain.Entry{Key: string(key), Owner: exchangeOf(ctx).identity(), Value: string(value)}
	got, err := c.gate.node.Chains().Append(ctx, c.chain, chain.Append{Entry: entry, Conditional: true, After: c.number})
	if c.won = got.Outcome == chain.Appended && got.Number == c.number+1; c.won {
		c.head = e
		exchangeOf(ctx).countStored(c.chain, entry.Value)
	} else if got.Outcome == chain.Sealed {
		err = errElectionSealed
	}
	return got.Outcome, err
}

// look waits for the next entry, or until the term may be silent, while the caller knows how the election stands.
func (c *leaderCall) look(ctx context.Context) error {
	for until := time.Now().Add(c.Wait); ; {
		err := c.read(ctx)
		left := time.Until(until)
		if err != nil || left <= 0 || c.head.Term != c.Term || c.heldFor > 0 != c.Held {
			return err
		}
		waited := c.gate.wait(ctx, node.Request{Slot: c.nextSlot, Wait: min(left, cmp.Or(c.heldFor, left))}, exchangeOf(ctx).memory.Bytes())
		if next, err := node.SlotOf(waited); err != nil {
			return err
		} else if next.State == chain.Void {
			return errElectionSealed
		}
	}
}

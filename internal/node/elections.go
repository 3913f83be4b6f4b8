package node

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/election"
	"github.com/verdict-project/verdict/internal/core/silence"
)

// Election returns one request's way to an election. All but its waits end by the request's deadline, which begins again after each wait.
func (n *Node) Election(ctx context.Context, v Visitor, name string) election.Node {
	return &electionNode{node: n, ctx: ctx, visitor: v, chain: chain.Terms(name), deadline: v.Deadline()}
}

// electionNode is the node as an election.Node.
type electionNode struct {
	node    *Node
	ctx     context.Context
	visitor Visitor
	// chain is also the heartbeat's id. So beats go to the chain's group, and no client's own heartbeat can pass for them.
	chain    string
	deadline time.Time
	nextSlot string
}

func (e *electionNode) limited() (context.Context, context.CancelFunc) {
	return context.WithDeadline(e.ctx, e.deadline)
}

func (e *electionNode) Head() (head election.Entry, number uint64, _ error) {
	ctx, cancel := e.limited()
	defer cancel()
	err := e.node.chains.With(ctx, e.chain, func(known *chain.Chain, slots chain.Slots) error {
		err := known.Refresh(slots)
		if number, e.nextSlot = known.Head.Last(), known.NextSlot(); err == nil && number > 0 &&
			json.Unmarshal([]byte(known.Head.Entries[len(known.Head.Entries)-1].Value), &head) != nil {
			return chain.ErrDamaged
		}
		return err
	})
	return head, number, err
}

// Append has the token's hash as the key of an entry that begins a term. Any other key is used only once.
func (e *electionNode) Append(entry election.Entry, after uint64, begins bool) (chain.Outcome, error) {
	ctx, cancel := e.limited()
	defer cancel()
	value, _ := json.Marshal(entry) // strings and numbers always encode
	key := sha256.Sum256([]byte(entry.Token))
	if !begins {
		key = sha256.Sum256(fmt.Append(nil, entry.Attempt, " ", after))
	}
	a := chain.Append{Entry: chain.Entry{Key: string(key[:chain.KeyBytes]), Owner: e.visitor.Identity, Value: string(value)}, Conditional: true, After: after}
	got, err := e.node.chains.Append(ctx, e.chain, a)
	if got.Outcome == chain.Appended {
		e.visitor.Stored(e.chain, a.Value)
	}
	return got.Outcome, err
}

func (e *electionNode) Next(wait silence.Duration) (chain.State, error) {
	found, err := SlotOf(e.visitor.Wait(Request{Slot: e.nextSlot, Wait: time.Duration(wait)}))
	e.deadline = e.visitor.Deadline()
	return found.State, err
}

func (e *electionNode) Beat(numbers silence.Range) error {
	ctx, cancel := e.limited()
	defer cancel()
	return e.node.heartbeats.Beat(ctx, e.chain, numbers)
}

func (e *electionNode) Judge(number uint64, limit silence.Duration) (silence.Finding, error) {
	ctx, cancel := e.limited()
	defer cancel()
	return e.node.heartbeats.Judge(ctx, e.chain, number, limit)
}

func (e *electionNode) Now() silence.Time { return e.node.heartbeats.Now() }
func (e *electionNode) Gone() bool        { return e.ctx.Err() != nil }

// Campaign is [election.Call.Campaign] that begins no term once the latest has reached before, unless that is 0. It then looks instead,
// which records the end of a silent term before anybody hears of it.
func Campaign(c *election.Call, n election.Node, before uint64, bid election.Bid) error {
	for {
		if err := c.Campaign(boundedElection{n, c, before}, bid); err != errTooLateToWin {
			return err
		} else if err := c.Look(n, 0, false, 0); err != nil || c.Head.Token != c.Token {
			return err
		}
		// Another copy has just won, which only a campaign is told.
	}
}

var errTooLateToWin = errors.New("the election has reached the term that bounds the campaign")

// boundedElection judges by the head that an entry would follow, and not by the entry, whose term may leap.
type boundedElection struct {
	election.Node
	call   *election.Call
	before uint64
}

func (b boundedElection) Append(entry election.Entry, after uint64, begins bool) (none chain.Outcome, _ error) {
	if begins && b.before > 0 && b.call.Head.Term >= b.before {
		return none, errTooLateToWin
	}
	return b.Node.Append(entry, after, begins)
}

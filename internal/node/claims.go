package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/chains"
	"github.com/verdict-project/verdict/internal/node/usher"
)

// ClaimSlots returns the node's way to the slots of claims, whose calls end with the context. That needs a deadline, and the map [topology.ChainLevel].
// They call rest before they wait for a rival.
func (n *Node) ClaimSlots(ctx context.Context, rest func()) claim.Slots {
	deadline, _ := ctx.Deadline()
	return claimSlots{chainSlots{n, ctx}, deadline, time.Until(deadline), rest, n.usher.Visit(ctx, rest)}
}

// WithHolders adds [claim.MissingHolders] to a page of a group's decisions, which follows the slot after, and goes up to next.
func (n *Node) WithHolders(ctx context.Context, after string, page []replica.Entry, next string, withoutProofs bool) ([]replica.Entry, error) {
	if name, _ := chain.NameOf(next); next != name+chain.ClaimTag || len(page) > 0 && page[len(page)-1].Slot == next {
		return n.withHolders(ctx, after, page, withoutProofs)
	}
	// The page ends at a holder's slot that has no decision. The next page takes that for given, so this one needs the intent that follows.
	var beyond Listing
	for beyond.Next = next; len(beyond.Decisions) == 0 && beyond.Next != ""; {
		var err error
		if beyond, err = n.records.List(ctx, Range{Group: n.Map().GroupOf(next), Prefix: next, After: beyond.Next, Limit: 1}); err != nil {
			return nil, err
		}
	}
	whole, err := n.withHolders(ctx, after, slices.Concat(page, beyond.Decisions), withoutProofs)
	return slices.DeleteFunc(whole, func(e replica.Entry) bool { return e.Slot > next }), err
}

func (n *Node) withHolders(ctx context.Context, after string, page []replica.Entry, withoutProofs bool) ([]replica.Entry, error) {
	slots := make([]string, len(page))
	for i, e := range page {
		slots[i] = e.Slot
	}
	missing, err := claim.MissingHolders(steadySlots{n.ClaimSlots(ctx, func() {})}, after, slots, withoutProofs)
	if err != nil {
		return nil, fmt.Errorf("the holders of claimed names cannot be read: %w", err)
	} else if len(missing) == 0 {
		return page, nil
	}
	whole := make([]replica.Entry, 0, len(page)+len(missing))
	for _, e := range page {
		if op, lacks := missing[e.Slot]; lacks {
			holder := paxos.Proposal{Key: chainKey, Value: op.Value, At: e.Record.Proposal.At}
			whole = append(whole, replica.Entry{Slot: op.Slot, Record: paxos.Record{Decided: true, Proposal: holder}})
		}
		whole = append(whole, e)
	}
	return whole, nil
}

// steadySlots asks again in halves for what a node has shed. The holders of a page take several rounds of many reads, and if one
// that is shed undid them all, a listing or a seal would never end on a node with little room.
type steadySlots struct{ claim.Slots }

func (s steadySlots) Do(ops ...chain.Op) ([]chain.Slot, error) {
	found, err := s.Slots.Do(ops...)
	if len(ops) < 2 || !errors.Is(err, chains.ErrOverloaded) {
		return found, err
	}
	if found, err = s.Do(ops[:len(ops)/2]...); err != nil {
		return nil, err
	}
	rest, err := s.Do(ops[len(ops)/2:]...)
	return append(found, rest...), err
}

// firstIndex turns the slot of a name's holder into that of its first intent.
const firstIndex = "00000000"

// IsVoidedHolder reports whether a sealed slot and a value are what [Node.WithHolders] adds to an export.
func (n *Node) IsVoidedHolder(ctx context.Context, slot, value string) (bool, error) {
	firstIntent := slot + firstIndex
	missing, err := claim.MissingHolders(n.ClaimSlots(ctx, func() {}), "", []string{firstIntent}, true)
	return missing[firstIntent] == chain.Op{Slot: slot, Value: value}, err
}

type claimSlots struct {
	chainSlots
	deadline time.Time
	whole    time.Duration // the time that the call had
	rest     func()
	*usher.Visit
}

// ClaimKey is the key with which a cluster proposes for the slots of claims. It tells those from the ones that it has inherited.
func ClaimKey(cluster string) string { return "c-" + cluster[:min(len(cluster), 8)] }

func (s claimSlots) Do(ops ...chain.Op) ([]chain.Slot, error) {
	return s.doWith(ClaimKey(s.Map().Cluster.String()), ops)
}

var errRivalUnderWay = errors.New("a rival's claim is under way")

// Await gives a rival half of the call's time, which is usually 1 s, and leaves an eighth for going on. If a rival cannot have even
// a quarter, the call fails. Its retry has less to write, and so comes here sooner.
func (s claimSlots) Await(slot string) error {
	s.rest()
	patience := min(s.whole/2, time.Until(s.deadline)-s.whole/8)
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	if result := s.wait(ctx, Request{Slot: slot, Wait: s.whole}); result.Outcome == Overloaded {
		return chains.ErrOverloaded
	} else if ctx.Err() != nil && patience < s.whole/4 {
		return errRivalUnderWay
	}
	return nil
}

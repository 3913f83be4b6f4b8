package node

import (
	"context"
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/node/chains"
	"github.com/verdict-project/verdict/internal/node/usher"
)

// ClaimSlots returns the node's way to the slots of claims, whose calls end with the context. That needs a deadline, and the map [topology.ChainLevel].
// They call rest before they wait for a rival.
func (n *Node) ClaimSlots(ctx context.Context, rest func()) claim.Slots {
	deadline, _ := ctx.Deadline()
	return claimSlots{chainSlots{n, ctx}, deadline, time.Until(deadline), rest, n.usher.Visit(ctx, rest)}
}

type claimSlots struct {
	chainSlots
	deadline time.Time
	whole    time.Duration // the time that the call had
	rest     func()
	*usher.Visit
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

package node

import (
	"context"
	"time"

	"github.com/verdict-project/verdict/internal/core/claim"
)

// ClaimSlots returns the node's way to the slots of claims, whose calls end with the context. That needs a deadline, and the map [topology.ChainLevel].
func (n *Node) ClaimSlots(ctx context.Context) claim.Slots { return chainSlots{n, ctx} }

// firstPatience is what a dead claimant can cost a rival. Each of its next two attempts gets twice as much, in case it is only slow.
const firstPatience = 250 * time.Millisecond

// Await leaves half of the call's time for going on, or a caller with short timeouts would never get past a dead rival.
func (s chainSlots) Await(slot string, attempt uint32) {
	deadline, _ := s.ctx.Deadline()
	patience := min(firstPatience<<min(attempt, 2), time.Until(deadline)/2)
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.wait(ctx, Request{Slot: slot, Wait: 2 * patience})
}

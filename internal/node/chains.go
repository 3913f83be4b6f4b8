package node

import (
	"context"
	"errors"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/chains"
)

// Chains returns the node's way to chains. The map must have [topology.ChainLevel].
func (n *Node) Chains() *chains.Keeper { return n.chains }

func (n *Node) newChains() *chains.Keeper {
	slots := func(ctx context.Context) chain.Slots { return chainSlots{n, ctx} }
	return chains.New(chains.Config{Mesh: n.mesh, Map: n.Map, Slots: slots, Metrics: n.cfg.Metrics})
}

// chainSlots is the node as a chain.Slots.
type chainSlots struct {
	*Node
	ctx context.Context
}

// chainKey is the key of every proposal for a chain's slot. Only their values count.
const chainKey = "chain"

func (s chainSlots) Do(ops ...chain.Op) ([]chain.Slot, error) {
	if len(ops) == 0 {
		return nil, nil
	}
	results, ended := make([]Result, len(ops)), make(chan int, len(ops))
	b := s.Burst()
	for i, op := range ops {
		req := Request{Slot: op.Slot, Propose: op.Value != "", Proposal: paxos.Proposal{Value: op.Value}}
		if req.Propose {
			req.Proposal.Key = chainKey
		}
		b.Submit(&req, funcCaller{s.ctx, func(r Result) { results[i] = r; ended <- i }})
	}
	b.End()
	found := make([]chain.Slot, len(ops))
	for range ops {
		var i int
		select {
		case i = <-ended:
		case <-s.ctx.Done():
			return nil, errors.New("the chain's group has not answered in time")
		}
		switch r := results[i]; r.Outcome {
		case Won, Lost, Decided:
			found[i] = chain.Slot{State: chain.Decided, Value: r.Value}
		case Undecided:
		case Sealed:
			found[i].State = chain.Void
		case Retired:
			found[i].State = chain.Gone
		case Overloaded:
			return nil, chains.ErrOverloaded
		case Conflict:
			return nil, chains.ErrConflict
		case Unavailable:
			return nil, errors.New(r.Reason)
		}
	}
	return found, nil
}

func (s chainSlots) Next(prefix, after string) (string, error) {
	for r := (Range{Group: s.Map().GroupOf(prefix), Prefix: prefix, After: after, Limit: 1}); r.After != ""; {
		found, err := s.records.List(s.ctx, r)
		if err != nil {
			return "", err
		} else if len(found.Decisions) > 0 {
			return found.Decisions[0].Slot, nil
		}
		r.After, r.Limit = found.Next, 0 // a replica that has not heard of a trim may have many records to pass
	}
	return "", nil
}

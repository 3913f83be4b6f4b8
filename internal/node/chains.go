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
	return chains.New(chains.Config{Mesh: n.mesh, Map: n.Map, Slots: slots, PhaseTakes: n.replicas.PhaseTakes, Metrics: n.cfg.Metrics})
}

// chainSlots is the node as a chain.Slots.
type chainSlots struct {
	*Node
	ctx context.Context
}

var errLate = errors.New("a group has not answered in time")

// chainKey is the key of every proposal for a chain's slot. Only their values count.
const chainKey = "chain"

func (s chainSlots) Do(ops ...chain.Op) ([]chain.Slot, error) { return s.doWith(chainKey, ops) }

func (s chainSlots) doWith(key string, ops []chain.Op) (_ []chain.Slot, err error) {
	if len(ops) == 0 {
		return nil, nil
	}
	reqs, found := make([]Request, len(ops)), make([]chain.Slot, len(ops))
	for i, op := range ops {
		if reqs[i].Slot = op.Slot; op.Value != "" {
			reqs[i].Propose, reqs[i].Proposal = true, paxos.Proposal{Key: key, Value: op.Value}
		}
	}
	result := s.start(reqs)
	for i := range ops {
		if found[i], err = result(i); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// start submits requests. The function that it returns waits for the end of one.
func (s chainSlots) start(reqs []Request) func(int) (chain.Slot, error) {
	results, ended, known := make([]Result, len(reqs)), make(chan int, len(reqs)), make([]bool, len(reqs))
	b := s.Burst()
	for i := range reqs {
		b.Submit(&reqs[i], funcCaller{s.ctx, func(r Result) { results[i] = r; ended <- i }})
	}
	b.End()
	return func(i int) (chain.Slot, error) {
		for !known[i] {
			select {
			case j := <-ended:
				known[j] = true
			case <-s.ctx.Done():
				return chain.Slot{}, errLate
			}
		}
		return SlotOf(results[i])
	}
}

// SlotOf returns what a result says of its slot.
func SlotOf(r Result) (found chain.Slot, _ error) {
	switch r.Outcome {
	case Won, Lost, Decided:
		found = chain.Slot{State: chain.Decided, Value: r.Value}
	case Undecided:
	case Sealed:
		if found.State = chain.Void; r.MayHaveBeenDeleted() {
			found.State = chain.Gone
		}
	case Retired:
		found.State = chain.Gone
	case Overloaded:
		return found, chains.ErrOverloaded
	case Conflict:
		return found, chains.ErrConflict
	case Unavailable:
		return found, errors.New(r.Reason)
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

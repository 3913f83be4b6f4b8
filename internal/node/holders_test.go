package node_test

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
)

// dyingClaimant stores no holder.
type dyingClaimant struct{ claim.Slots }

var errDied = errors.New("the claimant has died")

func (s dyingClaimant) Do(ops ...chain.Op) ([]chain.Slot, error) {
	if slices.ContainsFunc(ops, func(op chain.Op) bool { return op.Slot == "day/x"+chain.ClaimTag && op.Value != "" }) {
		return nil, errDied
	}
	return s.Slots.Do(ops...)
}

func TestAVoidedHolderIsListedOnceWhereverAPageEnds(t *testing.T) {
	const holder = "day/x" + chain.ClaimTag
	c := startCluster(t, 3, 1)
	c.eventually(func() error {
		a := claim.Claim{Key: "k", Owner: "A", Names: []string{"day/x"}, Shares: true, SHA256: sha256.Sum256}
		if _, err := a.Settle(dyingClaimant{c.members[0].ClaimSlots(t.Context(), func() {})}); err != errDied {
			return errors.Join(err, errors.New("the claim has not come to its holder"))
		}
		return nil
	})
	c.stop(0, 1, 2)
	promise, _ := paxos.Record{}.Prepare(paxos.Ballot{Round: 1, Boot: 1})
	for i := range 3 {
		c.plant(i, map[string]paxos.Record{holder: promise})
	}
	c.start(0, 1, 2)
	c.carry(0, orderFor("day/", false))
	for limit := uint32(1); limit <= 3; limit++ {
		c.eventually(func() error {
			count := 0
			for r, more := (node.Range{Prefix: "day/", Limit: limit}), true; more; more = r.After != "" {
				found, err := c.members[1].Records().List(t.Context(), r)
				if err == nil {
					found.Decisions, err = c.members[1].WithHolders(t.Context(), r.After, found.Decisions, found.Next, false)
				}
				if r.After = found.Next; err != nil {
					return err
				}
				for _, e := range found.Decisions {
					if e.Slot == holder {
						count++
					}
				}
			}
			if count != 1 {
				t.Errorf("pages of %d records have the holder %d times", limit, count)
			}
			return nil
		})
	}
}

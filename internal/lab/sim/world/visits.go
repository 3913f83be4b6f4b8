package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// What the crowd of an overload asks. Each kind of call has its own way through the client and the nodes, and so its own ways to stay overloaded.

const (
	crowdChains, standingLeaders = 3, 20
	crowdLease                   = 5 * time.Second
	// largeClaim takes these nodes about as long as the largest claim takes real ones.
	largeClaim = 50
)

// callKinds go to the seeds in turn.
var callKinds = []string{"proposals", "appends", "claims", "large claims", "once", "elections", "mixed"}

// crowdRecords judge the answers of all calls but proposals.
type crowdRecords struct {
	chains    []*chaos.ChainRecord
	claims    *chaos.ClaimRecord
	runs      *chaos.OnceRecord
	elections []*chaos.LeaderRecord
	claimed   int
}

func newCrowdRecords() crowdRecords {
	r := crowdRecords{claims: chaos.NewClaimRecord(), runs: chaos.NewOnceRecord(crowdLease)}
	for range crowdChains {
		r.chains = append(r.chains, chaos.NewChainRecord())
	}
	return r
}

func (r *crowdRecords) newElection() *chaos.LeaderRecord {
	r.elections = append(r.elections, chaos.NewLeaderRecord())
	return r.elections[len(r.elections)-1]
}

func (r *crowdRecords) addFindingsTo(all history.Findings) {
	all.Add(r.claims.Findings())
	all.Add(r.runs.Findings())
	for _, chain := range r.chains {
		all.Add(chain.Findings())
	}
	for _, election := range r.elections {
		all.Add(election.Findings())
	}
}

// visit makes one call of the run's kind.
func (c *crowdRun) visit() {
	kind := c.Calls
	if kind == "mixed" {
		kind = pick(c.draw, "proposals", "appends", "claims", "once", "elections")
	}
	switch kind {
	case "proposals":
		c.proposeAmongOthers()
	case "appends":
		c.time(c.append)
	case "claims":
		c.claim(2)
	case "large claims":
		c.claim(largeClaim)
	case "once":
		c.time(c.runOnce)
	case "elections":
		c.time(c.campaignAndResign)
	}
}

// proposeAmongOthers proposes for a new slot. Meanwhile another client often reads a slot that may still be open, or is a rival for it.
func (c *crowdRun) proposeAmongOthers() {
	s := c.newSlot()
	if other := pick(c.draw, c.slots[max(0, len(c.slots)-20):]...); c.draw.IntN(2) == 0 {
		r := other.read()
		if c.draw.IntN(8) == 0 {
			r = workload.Request{Kind: workload.Rival, Slot: other.name, Key: fmt.Sprint("rival-", c.draw.Uint32()), Value: []byte("rival")}
		}
		c.call(func() { c.askOnce(r) })
	}
	c.askOnce(s.first)
}

func (c *crowdRun) askOnce(r workload.Request) {
	c.time(func(ctx context.Context, caller *client.Client) (bool, error) {
		a := c.record.AskThrough(ctx, caller, r)
		return a.Outcome == load.Won, a.Err
	})
}

// bystand makes a few plain proposals beside the calls of another kind.
func (c *crowdRun) bystand(lasting time.Duration) {
	for ; time.Since(c.began) < lasting; time.Sleep(200 * time.Millisecond) {
		c.call(func() { c.askOnce(c.newSlot().first) })
	}
}

func (c *crowdRun) append(ctx context.Context, caller *client.Client) (bool, error) {
	i := c.draw.IntN(crowdChains)
	return true, c.records.chains[i].Append(ctx, caller.Chain(fmt.Sprint("crowd/", i)))
}

func (c *crowdRun) claim(width int) {
	c.records.claimed++
	owner, names := fmt.Sprint("claim ", c.records.claimed), make([]string, width)
	for i := range names {
		names[i] = fmt.Sprint("claimed/", c.records.claimed, "/", i)
	}
	c.records.claims.Add(owner, names)
	c.time(func(ctx context.Context, caller *client.Client) (bool, error) {
		return true, c.records.claims.Claim(ctx, caller, owner)
	})
}

var errNotRecorded = errors.New("the run has no result")

func (c *crowdRun) runOnce(ctx context.Context, caller *client.Client) (bool, error) {
	if !c.records.runs.Run(ctx, caller) {
		return false, errNotRecorded
	}
	return true, nil
}

func (c *crowdRun) campaignAndResign(ctx context.Context, caller *client.Client) (bool, error) {
	election := caller.Election(fmt.Sprint("passing/", len(c.records.elections)))
	term, err := c.records.newElection().Campaign(ctx, election, crowdLease)
	if err != nil {
		return false, err
	}
	return true, term.Resign(ctx)
}

// lead holds an election's terms, one after another. Each that is lost counts as a missed call.
func (c *crowdRun) lead(name string, lasting time.Duration) {
	ctx, cancel := context.WithDeadline(context.Background(), c.began.Add(lasting))
	defer cancel()
	record, election := c.records.newElection(), pick(c.draw, c.crowd...).Election(name)
	for time.Sleep(time.Duration(c.draw.Int64N(int64(time.Second)))); ctx.Err() == nil; {
		term, err := record.Campaign(ctx, election, crowdLease)
		if err != nil {
			continue
		}
		select {
		case <-term.Context().Done():
			c.secondOf(time.Now()).missed++
		case <-ctx.Done():
			_ = term.Resign(context.Background()) // or else it falls silent
		}
	}
}

package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/stream"
	"github.com/verdict-project/verdict/internal/vfs"
)

func orderFor(prefix string, retire bool) retention.Order {
	return retention.Order{Span: stream.Span{Span: seal.Prefix(prefix)}, Retire: retire}
}

// carry gives an order at a node until it has a receipt.
func (c *cluster) carry(at int, o retention.Order) (receipt *retention.Receipt) {
	c.t.Helper()
	c.eventually(func() error {
		p, err := c.members[at].Retention().Carry(c.t.Context(), o)
		if receipt = p.Receipt; receipt == nil {
			return fmt.Errorf("%+v: %v", p, err)
		}
		return nil
	})
	return receipt
}

func (c *cluster) tallyOfListing(at int, prefix string) (tally stream.Tally) {
	for slot, won := range c.list(at, prefix) {
		tally.Add(slot, won.Value)
	}
	return tally
}

func (c *cluster) awaitRead(at int, slot string, want node.Outcome) {
	c.t.Helper()
	c.eventually(func() error {
		if got := c.do(at, read(slot)); got.Outcome != want {
			return fmt.Errorf("node %d says of %s: %+v, want %v", at, slot, got, want)
		}
		return nil
	})
}

func TestASealCountsHalfDoneVotesAsEveryLaterListingDoes(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.decide(0, "day/whole/", 20)
	c.stop(0, 1, 2)
	for i := range 3 {
		votes := map[string]paxos.Record{}
		for _, slot := range []string{"day/chosen", fmt.Sprint("day/only at ", i)} {
			votes[slot], _ = paxos.Record{}.Accept(paxos.Ballot{Round: 1, Boot: 1}, paxos.Proposal{Key: "first", Value: slot})
		}
		c.plant(i, votes)
	}
	c.start(0, 1)
	tally := *c.carry(0, orderFor("day/", false)).Tally
	if tally.Count < 21 {
		t.Errorf("the seal has only %v", tally)
	}
	c.start(2)
	c.stop(0)
	c.expect(2, read("day/only at 2"), node.Sealed, "")
	c.expect(2, propose("day/chosen", "first", "day/chosen"), node.Won, "day/chosen")
	if listed := c.tallyOfListing(2, "day/"); listed != tally {
		t.Errorf("the seal has %v, and a later listing %v", tally, listed)
	}
}

func TestASealUnderLoadCountsExactlyTheWinners(t *testing.T) {
	c := startCluster(t, 5, 8)
	won := make([]stream.Tally, 4)
	var begun, proposing sync.WaitGroup
	for i := range won {
		begun.Add(1)
		proposing.Go(func() {
			for n := 0; t.Context().Err() == nil; n++ {
				slot := fmt.Sprint("day/", i, "/", n)
				got := c.insist(i, propose(slot, "k", slot))
				if n == 0 {
					begun.Done()
				}
				if got.Outcome != node.Won {
					return
				}
				won[i].Add(slot, slot)
			}
		})
	}
	begun.Wait()
	tally := *c.carry(4, orderFor("day/", false)).Tally
	proposing.Wait()
	for _, more := range won[1:] {
		won[0].Merge(more)
	}
	if listed := c.tallyOfListing(1, "day/"); tally != won[0] || tally != listed {
		t.Errorf("the seal has %v, the winners %v, and a listing %v", tally, won[0], listed)
	}
}

// A read of a sealed slot is a round that announces no end. A proposal once gave way to such rounds until its deadline.
func TestReadersOfASealedSlotDoNotKeepAProposalFromItsAnswer(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.carry(0, orderFor("day/", false))
	for _, m := range c.members {
		c.eventually(func() error {
			if markers, err := m.Replicas().Markers(0); markers.Stage("day/late") != seal.Sealed {
				return fmt.Errorf("a replica has only %v: %v", markers.List(), err)
			}
			return nil
		})
	}
	poll, late := read("day/late"), propose("day/late", "k", "v")
	poll.Direct, late.Direct = true, true
	c.expect(0, poll, node.Sealed, "")
	answered := make(chan node.Result, 1)
	for polls := 0; len(answered) == 0; polls++ {
		if c.do(0, poll); polls == 20 {
			c.members[1].Submit(late, func(r node.Result) { answered <- r })
		}
	}
	if got := <-answered; got.Outcome != node.Sealed {
		t.Errorf("the proposal got %+v", got)
	}
}

func TestARetirementOutlivesTheNodeThatTookItAndARestartOfAll(t *testing.T) {
	c := startCluster(t, 4, 8)
	c.decide(0, "day/", 40)
	c.decide(0, "kept/", 40)
	// Two holders of the control group stay up. Some other group has no majority without the other two nodes.
	taker, other := int(c.layout.Groups[0][0].Node-1), int(c.layout.Groups[0][1].Node-1)
	var rest []int
	for _, i := range c.all() {
		if i != taker && i != other {
			rest = append(rest, i)
		}
	}
	c.stop(rest...)
	c.eventually(func() error {
		p, err := c.members[taker].Retention().Carry(t.Context(), orderFor("day/", true))
		if p.Receipt != nil {
			t.Fatal("a retirement has ended without a majority of each group")
		}
		return err
	})
	c.stop(taker, other)
	c.start(append(rest, other)...)
	c.eventually(func() error {
		receipts, _ := c.members[other].Retention().Receipts(t.Context())
		if ledger, err := c.members[other].Retention().Latest(t.Context()); err != nil || len(receipts) != 1 || len(ledger.UnderWay) > 0 {
			return fmt.Errorf("receipts %+v, ledger %+v: %v", receipts, ledger, err)
		}
		return nil
	})
	c.start(taker)
	for i := range 40 { // nobody tells the node that was away
		c.awaitRead(taker, fmt.Sprint("day/", i), node.Retired)
	}
	c.challenge(taker, "kept/", 40)
	if version := c.members[other].Map().Version; version > 1 {
		t.Errorf("the map has reached version %d", version)
	}
}

func TestOrdersAtSeveralNodesAtOnceAllEnd(t *testing.T) {
	c := startCluster(t, 3, 4)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var ordering sync.WaitGroup
	for i := range 12 {
		ordering.Go(func() {
			for p := (retention.Progress{}); p.Receipt == nil && ctx.Err() == nil; {
				p, _ = c.members[i%3].Retention().Carry(ctx, orderFor(fmt.Sprint(i/4, "/"), i%2 == 0))
			}
		})
	}
	ordering.Wait()
	c.eventually(func() error {
		if receipts, err := c.members[0].Retention().Receipts(ctx); len(receipts) != 6 {
			return fmt.Errorf("six different orders have the receipts %+v: %v", receipts, err)
		}
		return nil
	})
}

func uuidAt(at time.Time) string {
	return fmt.Sprintf("%08x-%04x-7000-8000-000000000000", at.UnixMilli()>>16, at.UnixMilli()&0xffff)
}

func TestARuleRetiresByTheTimeInTheNameAndGoesOnAfterARestart(t *testing.T) {
	c := startCluster(t, 3, 2)
	began := time.Now()
	old, young, future, misfit := "r/"+uuidAt(began.Add(-time.Hour)), "r/"+uuidAt(began), "r/"+uuidAt(began.Add(time.Hour)), "r/0000"
	paused := "paused/" + uuidAt(began.Add(-time.Hour))
	for _, slot := range []string{old, young, future, misfit, paused} {
		c.expect(0, propose(slot, "k", "v"), node.Won, "v")
	}
	if _, err := c.members[0].Retention().SetRule(t.Context(), retention.Rule{Prefix: "r/", KeepSeconds: 1, Watermark: began.Add(2 * time.Hour)}); !errors.Is(err, retention.ErrMistaken) {
		t.Fatalf("a rule from a caller whose clock is two hours ahead: %v", err)
	}
	for _, rule := range []retention.Rule{{Prefix: "paused/", KeepSeconds: 1, Paused: true}, {Prefix: "r/", KeepSeconds: 1, Watermark: began.Add(-time.Second)}} {
		c.eventually(func() error {
			_, err := c.members[0].Retention().SetRule(t.Context(), rule)
			return err
		})
	}
	c.awaitRead(1, old, node.Retired)
	c.stop(0, 1, 2)
	c.start(1, 2)
	c.awaitRead(2, young, node.Retired)
	for _, slot := range []string{future, misfit, paused} {
		c.expect(2, propose(slot, "k", "v"), node.Won, "v")
	}
}

func TestTheStatusShowsTheSpaceByPrefixThoughANodeIsSilent(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.decide(0, "large/", 30)
	c.decide(0, "small/", 5)
	c.awaitEach([]int{0, 1}, "it lacks records", func(m *member) bool {
		replicas := m.Replicas().Status().Replicas
		return replicas[0].Records+replicas[1].Records >= 35
	})
	c.eventually(func() error {
		reports := map[uint32]admin.NodeReport{}
		for i, m := range c.members[:2] {
			reports[uint32(i+1)] = admin.NodeReport{Status: m.Replicas().Status(), Books: m.Retention().Report()}
		}
		if text := admin.Assess(c.layout, "n0", reports).String(); !strings.Contains(text, `for 30 slots under "large/"`) || !strings.Contains(text, `for 5 slots under "small/"`) {
			return errors.New(text)
		}
		return nil
	})
}

func TestANodeThatWasAwayRemovesDamagedFilesThatHoldRetiredRecords(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.decide(0, "day/", 10)
	c.stop(2)
	c.loseManifests(2)
	c.carry(0, orderFor("day/", true))
	c.stop(0) // so that it cannot tell the node later
	c.start(0, 2)
	c.ready(c.all()...)
	c.awaitNoDamagedFiles(2)
}

func TestASpareThatWasAwayRemovesDamagedFilesThatMayHoldRetiredRecords(t *testing.T) {
	c := startCluster(t, 6, 1)
	spare := slices.IndexFunc(c.layout.Nodes, func(n topology.Node) bool { return len(c.layout.GroupsOf(n.ID)) == 0 })
	other := (spare + 1) % 6
	c.decide(other, "day/", 10)
	c.stop(spare)
	c.loseManifests(spare)
	c.carry(other, orderFor("day/", true))
	c.stop(other) // so that it cannot tell the spare later
	c.start(other, spare)
	c.ready(c.all()...)
	c.awaitNoDamagedFiles(spare)
}

func (c *cluster) awaitNoDamagedFiles(node int) {
	c.eventually(func() error {
		self := c.layout.Nodes[node]
		files, err := store.DamagedFiles(store.Options{Dir: "/data", Cluster: c.layout.Cluster, Node: self.ID, NodeName: self.Name, FS: c.members[node].disk})
		if len(files) > 0 {
			return fmt.Errorf("it keeps %v", files)
		}
		return err
	})
}

// atItsReserve is a disk that its store has filled as far as it will.
type atItsReserve struct {
	vfs.FS
	full *atomic.Bool
}

func (d atItsReserve) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{AvailBytes: 250 << 20, TotalBytes: 10 << 30}, nil
	}
	return d.FS.GetDiskUsage(path)
}

func TestAClusterWhoseDisksAreFullCanRetire(t *testing.T) {
	c, full := newCluster(t, 3, 2), new(atomic.Bool)
	for i := range c.members {
		c.members[i].fs = atItsReserve{c.members[i].fs, full}
	}
	c.start(c.all()...)
	c.ready(c.all()...)
	c.decide(0, "day/", 10)
	full.Store(true)
	for i, m := range c.members {
		c.eventually(func() error {
			if m.Replicas().Status().DiskFull {
				return nil
			}
			m.Submit(propose(fmt.Sprint("more/", i), "k", "v"), func(node.Result) {})
			return errors.New("the disk is not full")
		})
	}
	c.carry(0, orderFor("day/", true))
	for _, m := range c.members {
		c.eventually(func() error {
			if markers, err := m.Replicas().Markers(1); markers.Stage("day/0") != seal.Retired {
				return fmt.Errorf("a replica has stored only %v: %v", markers.List(), err)
			}
			return nil
		})
	}
}

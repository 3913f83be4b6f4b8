package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// list pages through every group at a node, trying again as an export does.
func (c *cluster) list(at int, prefix string) map[string]paxos.Proposal {
	c.t.Helper()
	found := map[string]paxos.Proposal{}
	for group := range c.layout.Groups {
		r := node.Range{Group: uint32(group), Prefix: prefix}
		for more := true; more; more = r.After != "" {
			var listing node.Listing
			c.eventually(func() (err error) {
				listing, err = c.members[at].Records().List(c.t.Context(), r)
				return err
			})
			for _, e := range listing.Decisions {
				if _, twice := found[e.Slot]; twice {
					c.t.Errorf("%s is listed twice", e.Slot)
				}
				found[e.Slot] = e.Record.Proposal
			}
			r.After = listing.Next
		}
	}
	return found
}

// plant writes records on a stopped node's disk, as if it had voted so.
func (c *cluster) plant(i int, records map[string]paxos.Record) {
	c.t.Helper()
	m := c.members[i]
	s, err := store.Open(store.Options{Dir: "/data", Cluster: c.layout.Cluster, Node: uint32(i + 1), NodeName: fmt.Sprint("n", i), FS: m.fs, CounterDir: m.counterDir})
	if err != nil {
		c.t.Fatal(err)
	}
	defer func() { _ = s.Close() }()
	update := store.Update{Group: s.Group(0)}
	for slot, record := range records {
		update.Batch.Writes = append(update.Batch.Writes, replica.Write{Slot: slot, Now: record})
	}
	slices.SortFunc(update.Batch.Writes, func(a, b replica.Write) int { return strings.Compare(a.Slot, b.Slot) })
	if err := s.Commit([]store.Update{update}); err != nil {
		c.t.Fatal(err)
	}
}

func TestAListingHasWhatWasChosenThoughNoReplicaKnowsIt(t *testing.T) {
	c := startCluster(t, 5, 1)
	c.stop(c.all()...)
	// The proposer told its client, and all crashed before any flushed the mark "decided".
	chosen, ballot := paxos.Proposal{Key: "k", Value: "v", At: 42}, paxos.Ballot{Round: 1, Boot: 1}
	for _, i := range []int{2, 3, 4} {
		c.plant(i, map[string]paxos.Record{
			"chosen":   {Promised: ballot, Voted: ballot, Proposal: chosen},
			"promised": {Promised: ballot},
			"\x00ours": paxos.Decision(chosen),
		})
	}
	c.start(0, 1, 2)
	if got := c.list(0, ""); len(got) != 1 || got["chosen"] != chosen {
		t.Errorf("listed %v", got)
	}
}

func TestAListingHasAllThatWasConfirmedWhileEachReplicaMissesSome(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 5, 2)
	const count = 2500 // more than a page in each group
	c.stop(0, 1)
	c.decide(2, "a/", count)
	c.start(0, 1)
	c.stop(3, 4)

	var busy sync.WaitGroup
	busy.Go(func() { c.decide(1, "a/later/", 300) })
	busy.Go(func() { c.decide(1, "b/", 300) })
	got := c.list(0, "a/")
	busy.Wait()
	for i := range count {
		slot := fmt.Sprint("a/", i)
		if p := got[slot]; p.Key != "first" || p.Value != slot || p.At == 0 {
			t.Fatalf("%s is listed as %+v", slot, p)
		}
	}
	for slot := range got {
		if !strings.HasPrefix(slot, "a/") {
			t.Fatalf("%s is listed", slot)
		}
	}
}

func TestShortExcerptsLeaveNothingOutThoughReplicasDiffer(t *testing.T) {
	c := startCluster(t, 5, 1)
	c.stop(c.all()...)
	var want []string
	held := [5]map[string]paxos.Record{{}, {}, {}, {}, {}}
	for i := range 40 {
		slot := fmt.Sprintf("s/%02d", i)
		want = append(want, slot)
		for j := range 3 {
			held[(i+j)%5][slot] = paxos.Decision(paxos.Proposal{Key: "k", Value: slot, At: 42})
		}
		held[i%5][slot+"/promised"] = paxos.Record{Promised: paxos.Ballot{Round: 1, Boot: 1}}
	}
	for i, records := range held {
		c.plant(i, records)
	}
	c.start(0, 1, 2)
	for _, limit := range []uint32{1, 7} {
		var got []string
		for r, more := (node.Range{Prefix: "s/", Limit: limit}), true; more; more = r.After != "" {
			var listing node.Listing
			c.eventually(func() (err error) {
				listing, err = c.members[0].Records().List(t.Context(), r)
				return err
			})
			if r.After = listing.Next; len(listing.Decisions) > 3*int(limit) { // from three replicas
				t.Fatalf("%d decisions for a limit of %d", len(listing.Decisions), limit)
			}
			for _, e := range listing.Decisions {
				got = append(got, e.Slot)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("with a limit of %d, listed %q", limit, got)
		}
	}
}

func TestAListingDoesNotCountADiskThatForgot(t *testing.T) {
	c := startCluster(t, 5, 1)
	c.stop(1, 2)
	c.decide(0, "missed/", 10)
	c.stop(0, 3, 4)
	c.setDisk(0, pebblefs.NewCrashableMem())
	c.start(0, 1, 2)
	c.eventually(func() error {
		listing, err := c.members[1].Records().List(t.Context(), node.Range{})
		if err == nil {
			t.Fatalf("three disks that know nothing listed %v", listing)
		}
		if strings.Contains(err.Error(), "node n0: its replica has not caught up") && !strings.Contains(err.Error(), "node n2") {
			return nil
		}
		return err
	})
	c.start(3)
	if got := c.list(1, ""); len(got) != 10 {
		t.Errorf("listed %v", got)
	}
}

func TestARetryWinsAgainAndKeepsTheFirstTime(t *testing.T) {
	c := startCluster(t, 3, 1)
	before := uint64(time.Now().UnixMilli())
	c.expect(0, propose("slot", "key", "value"), node.Won, "value")
	after := uint64(time.Now().UnixMilli())

	retry := propose("slot", "key", "value")
	retry.Proposal.At = after + 1000
	c.expect(1, retry, node.Won, "value")
	if at := c.list(2, "")["slot"].At; at < before || at > after {
		t.Errorf("proposed between %d and %d, and listed at %d", before, after, at)
	}
}

package node_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/node"
)

func TestEveryNodeGivesTheOneDecision(t *testing.T) {
	c := startCluster(t, 7, 3) // so that each group has nodes outside it
	for at := range c.members {
		slot := fmt.Sprint("batch/", at)
		c.expect(at, read(slot), node.Undecided, "")
		c.expect(at, propose(slot, "key", "retry"), node.Won, "retry")
		for other := range c.members {
			c.expect(other, read(slot), node.Decided, "retry")
			c.expect(other, propose(slot, "key", "retry"), node.Won, "retry")
			c.expect(other, propose(slot, "key", "void"), node.Lost, "retry")
			c.expect(other, propose(slot, "", "retry"), node.Lost, "retry")
		}
	}
}

func TestOneOfManyRivalsWins(t *testing.T) {
	c := startCluster(t, 5, 4)
	for round := range 20 {
		var next, winners atomic.Int64
		each("rival-", 40, func(key string) {
			at := int(next.Add(1)) % len(c.members)
			req := propose(fmt.Sprint("contested/", round), key, "same")
			req.Direct = round%2 == 1 // these meet nowhere, and duel
			result := c.insist(at, req)
			if result.Outcome == node.Won {
				winners.Add(1)
			}
			if result.Value != "same" {
				t.Errorf("%s got %+v", key, result)
			}
		})
		if winners.Load() != 1 {
			t.Fatalf("round %d had %d winners", round, winners.Load())
		}
	}
}

func TestAWaitingReadHearsOfTheDecisionAtEveryNode(t *testing.T) {
	c := startCluster(t, 7, 1)
	c.expect(0, node.Request{Slot: "late", Wait: 20 * time.Millisecond}, node.Undecided, "")
	results := make(chan node.Result, len(c.members))
	for _, m := range c.members {
		m.Submit(node.Request{Slot: "late", Wait: time.Hour}, func(r node.Result) { results <- r })
	}
	c.expect(0, propose("late", "key", "value"), node.Won, "value")
	for range c.members {
		if r := <-results; r.Outcome != node.Decided || r.Value != "value" {
			t.Errorf("got %+v", r)
		}
	}
}

func TestANodeHoldsOnlySoManyWaitingReads(t *testing.T) {
	const limit = 65536
	c := startCluster(t, 3, 1)
	at, last := c.members[0], make(chan node.Result, 1)
	at.AddWaiting(limit - 1)
	at.Submit(node.Request{Slot: "late", Wait: time.Hour}, func(r node.Result) { last <- r })
	c.eventually(func() error {
		if at.Waiting() < limit {
			return errors.New("the last read that has room does not wait")
		}
		return nil
	})
	if r := c.do(0, node.Request{Slot: "late", Wait: time.Millisecond}); r.Outcome != node.Overloaded {
		t.Errorf("a read beyond the limit got %+v", r)
	}

	c.expect(0, propose("late", "key", "value"), node.Won, "value")
	if r := <-last; r.Value != "value" {
		t.Errorf("the last read that had room got %+v", r)
	}
	c.expect(0, node.Request{Slot: "late", Wait: time.Hour}, node.Decided, "value")
}

func TestAWaitingReadOutlastsAnOverload(t *testing.T) {
	c := startCluster(t, 3, 1)
	empty := c.members[0].Occupy(node.MaxCalls)
	result := c.begin(0, node.Request{Slot: "late", Wait: time.Hour})
	if r := c.do(0, node.Request{Slot: "late", Wait: 100 * time.Millisecond}); r.Outcome != node.Overloaded {
		t.Errorf("a wait that ends during the overload got %+v", r)
	}
	empty()
	c.expect(1, propose("late", "key", "value"), node.Won, "value")
	if r := <-result; r.Value != "value" {
		t.Errorf("got %+v", r)
	}
}

func TestWhenAMajorityGoesOnlyThoseWhoCanAskElsewhereStopWaiting(t *testing.T) {
	c := startCluster(t, 3, 1)
	direct := c.begin(0, node.Request{Slot: "late", Wait: time.Hour, Direct: true})
	plain := c.begin(0, node.Request{Slot: "late", Wait: time.Hour})
	c.eventually(func() error {
		if c.members[0].Waiting() < 2 {
			return errors.New("the reads do not wait")
		}
		return nil
	})
	c.expect(0, read("late"), node.Undecided, "")
	c.stop(1, 2)
	if r := <-direct; r.Outcome != node.Unavailable {
		t.Errorf("the read that chose this node got %+v", r)
	}
	c.start(1, 2)
	c.expect(1, propose("late", "key", "value"), node.Won, "value")
	if r := <-plain; r.Value != "value" {
		t.Errorf("the other got %+v", r)
	}
}

func TestAMinorityRefusesAndAMajorityDecides(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.stop(3, 4)
	c.decide(0, "two-down/", 50)
	c.stop(2)
	c.refuses(0, propose("three-down", "key", "value"), "2 of 5 replicas")
	c.start(4)
	c.expect(4, propose("three-down", "key", "value"), node.Won, "value")
	c.challenge(4, "two-down/", 50)
}

func TestACallThatMakesWayIsToldOnlyWhatIsKnown(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.expect(0, propose("known", "key", "value"), node.Won, "value")
	c.eventually(func() error {
		if got := c.do(0, node.Request{Slot: "known", MakeWay: true}); got.Outcome != node.Decided {
			return fmt.Errorf("a known decision is %v", got)
		}
		return nil
	})
	fresh := propose("fresh", "key", "value")
	fresh.MakeWay = true
	c.refuses(0, fresh, "ask another")
	c.expect(0, read("fresh"), node.Undecided, "")
}

func TestAMajorityIsNewOnlyIfThereHasBeenNone(t *testing.T) {
	c := startCluster(t, 3, 1)
	becomes := func(want bool, while time.Duration) {
		c.eventually(func() error {
			if c.members[0].MajorityIsNew("slot", while) != want {
				return fmt.Errorf("within %v, the majority is new: %v", while, !want)
			}
			return nil
		})
	}
	becomes(true, time.Hour)
	c.stop(1)
	becomes(false, 100*time.Millisecond)
	c.stop(2)
	becomes(true, 0)
	time.Sleep(100 * time.Millisecond)
	away := time.Now()
	c.start(1)
	becomes(false, 0)
	if !c.members[0].MajorityIsNew("slot", time.Since(away)+50*time.Millisecond) {
		t.Error("a node that has just returned counts as if it had never left")
	}
}

func TestANodeExpectsABacklogOnlyForAWhileAfterALinkHasComeBack(t *testing.T) {
	c := startCluster(t, 3, 1)
	becomes := func(want bool) {
		c.eventually(func() error {
			if c.members[0].MayHaveBacklog() != want {
				return fmt.Errorf("a backlog is expected: %v", !want)
			}
			return nil
		})
	}
	c.stop(1)
	time.Sleep(7 * time.Second) // the start counts as such a return
	becomes(false)
	c.start(1)
	becomes(true)
}

func TestInAnOutageACrowdIsRefusedAtOnceAndServedAsSoonAsItEnds(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.expect(0, propose("known", "key", "value"), node.Won, "value")
	c.stop(2, 3, 4)
	c.eventually(func() error {
		var last <-chan node.Result
		for i := range 100 {
			last = c.begin(0, propose(fmt.Sprint("crowd/", i), "key", "value"))
		}
		if len(last) == 0 || (<-last).Outcome != node.Unavailable {
			return errors.New("the last of a crowd was not refused at once")
		}
		return nil
	})
	if result := c.do(0, propose("known", "key", "value")); result.Outcome != node.Won {
		t.Errorf("a known decision is answered with %+v", result)
	}
	c.start(4)
	c.decide(0, "crowd-after/", 200)
}

func TestAGroupFormsOnlyWithAllItsMembers(t *testing.T) {
	c := newCluster(t, 5, 2)
	c.start(0, 1, 2, 3)
	c.refuses(0, propose("early", "key", "value"), "once all its nodes have started")
	c.start(4)
	c.expect(0, propose("early", "key", "value"), node.Won, "value")
}

// refuses requires Unavailable every time, and in the end for the given reason.
func (c *cluster) refuses(at int, req node.Request, reason string) {
	c.t.Helper()
	c.eventually(func() error {
		result := c.do(at, req)
		if result.Outcome != node.Unavailable {
			c.t.Fatalf("%+v at node %d: got %+v, want a refusal", req, at, result)
		}
		if !strings.Contains(result.Reason, reason) {
			return fmt.Errorf("refused because %q, want %q", result.Reason, reason)
		}
		return nil
	})
}

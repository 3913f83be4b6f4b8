package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

func TestCallsBeyondTheLimitWaitInOrderAndAreRefusedOnlyIfNoPlaceComes(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.expect(0, propose("known", "key", "value"), node.Won, "value")
	release := c.members[0].Occupy(node.MaxCalls)
	began := time.Now()
	if r := c.do(0, propose("shed", "key", "value")); r.Outcome != node.Overloaded || time.Since(began) < 100*time.Millisecond {
		t.Errorf("a call that finds no place gets %+v after %v", r, time.Since(began))
	}
	if r := c.do(0, read("known")); r.Outcome != node.Decided {
		t.Errorf("a known decision, which needs no place, is answered with %+v", r)
	}
	release()
	c.expect(0, read("shed"), node.Undecided, "")

	defer c.members[0].Occupy(node.MaxCalls - 1)()
	tries := 0
	c.eventually(func() error {
		tries++
		release, slot := c.members[0].Occupy(1), fmt.Sprint("queued/", tries)
		var results []<-chan node.Result
		for i := range 10 {
			results = append(results, c.begin(0, propose(slot, fmt.Sprint(i), fmt.Sprint(i))))
		}
		release()
		for _, result := range results {
			if r := <-result; r.Value != "0" {
				return fmt.Errorf("one of ten rivals that queued for one place got %+v", r)
			}
		}
		return nil
	})
}

func TestTimeInASocketCountsAsWaitingForAdmission(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.expect(0, propose("known", "key", "value"), node.Won, "value")
	stale := propose("stale", "key", "value")
	stale.Unread = time.Second
	if r := c.do(0, stale); r.Outcome != node.Overloaded {
		t.Errorf("a call that has waited too long gets %+v", r)
	}
	c.expect(0, read("stale"), node.Undecided, "")
	stale.Slot = "known"
	if r := c.do(0, stale); r.Outcome != node.Won {
		t.Errorf("a known decision, which needs no place, is answered with %+v", r)
	}
}

func TestNothingIsDoneForACallerThatLeftWhileItsCallWasQueued(t *testing.T) {
	c := startCluster(t, 3, 1)
	release := c.members[0].Occupy(node.MaxCalls)
	gone, leave := context.WithCancel(t.Context())
	leave()
	c.members[0].Do(gone, propose("cancelled", "key", "value"))
	impatient := propose("expired", "key", "value")
	impatient.Deadline = time.Now()
	expired := c.begin(0, impatient)
	release()
	<-expired
	c.expect(0, propose("cancelled", "other", "other"), node.Won, "other")
	c.expect(0, propose("expired", "other", "other"), node.Won, "other")
}

func TestALostMajorityIsNotTakenForOverload(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.stop(1, 2)
	c.refuses(0, read("slot"), "1 of 3 replicas")
	defer c.members[0].Occupy(node.MaxCalls)()
	c.refuses(0, read("slot"), "1 of 3 replicas")
}

func TestGroupsWithoutAMajorityTakeNoPlacesFromThoseWithOne(t *testing.T) {
	c := newCluster(t, 5, 1)
	c.start(0)
	c.eventually(func() error {
		for i := range 2 * node.MaxCalls {
			if len(c.begin(0, read(fmt.Sprint("crowd/", i)))) == 0 {
				return errors.New("a call waits, though no majority is in reach")
			}
		}
		return nil
	})
}

// Three of seven nodes fail, so some groups keep a majority. The calls of the others would fill every place.
func TestGroupsWithoutAMajorityDoNotNarrowTheDoorForThoseWithOne(t *testing.T) {
	heavy.Skip(t)
	for _, fault := range []string{"stopped", "hung"} {
		t.Run(fault, func(t *testing.T) {
			c, failing := newCluster(t, 7, 14), []int{4, 5, 6}
			var hung atomic.Bool
			mended := make(chan struct{})
			defer close(mended)
			for _, i := range failing {
				c.beforeEachCall(i, func(op errorfs.Op) error {
					if hung.Load() && op.Kind == errorfs.OpFileSyncData {
						<-mended
					}
					return nil
				})
			}
			c.start(c.all()...)
			c.ready(c.all()...)
			if hung.Store(fault == "hung"); fault == "stopped" {
				c.stop(failing...)
			}
			slots := 0
			proposal := func(withMajority bool) node.Request {
				for {
					slots++
					slot, failed := fmt.Sprint("slot/", slots), 0
					for rank := range 5 {
						if slices.Contains(failing, int(c.seatHolder(slot, rank))-1) {
							failed++
						}
					}
					if withMajority == (failed < 3) {
						return propose(slot, "key", "value")
					}
				}
			}
			const places = 16
			defer c.members[0].Occupy(node.MaxCalls - places)()
			c.eventually(func() (err error) {
				var crowd, owed []<-chan node.Result
				for range 8 * places {
					crowd = append(crowd, c.begin(0, proposal(false)))
				}
				for range places {
					owed = append(owed, c.begin(0, proposal(true)))
				}
				for _, result := range owed {
					if r := <-result; r.Outcome != node.Won {
						err = fmt.Errorf("behind calls that have no majority, one that has gets %+v", r)
					}
				}
				for _, result := range crowd {
					if r := <-result; r.Outcome < node.Unavailable {
						t.Fatalf("a call that has no majority gets %+v", r)
					}
				}
				return err
			})
		})
	}
}

// standInsFor takes the place of every replica of a slot, in the slot's order.
func (c *cluster) standInsFor(slot string) (replicas []*standIn) {
	for rank := range 5 {
		replicas = append(replicas, c.standIn(c.seatHolder(slot, rank)))
	}
	return replicas
}

func TestACallGetsPastTwoReplicasThatTalkButDoNotAnswerAndNotAtOnce(t *testing.T) {
	c := newCluster(t, 6, 1)
	replicas, tries := c.standInsFor("slot"), 0
	c.start(outsider)
	c.eventually(func() error {
		tries++
		for _, r := range replicas {
			r.settle(c, outsider)
		}
		began := time.Now()
		result := c.begin(outsider, read("slot"))
		for rank, r := range replicas[:3] {
			id, err := r.forwarded("slot")
			if age := time.Since(began); err != nil || age < time.Duration(rank)*mesh.Patience {
				<-result
				return fmt.Errorf("replica %d was asked after %v, or not at all: %v", rank, age, err)
			} else if rank == 2 {
				time.Sleep(300 * time.Millisecond) // three round trips between continents
				r.tell(outsider, reply(id, replica.Chosen, "value"))
			}
		}
		if r := <-result; r.Outcome != node.Decided {
			return fmt.Errorf("the call got %+v", r)
		}
		return nil
	})
}

func TestACallThatHasAMajorityIsNotGivenUpBeforeTheDeadline(t *testing.T) {
	c := newCluster(t, 6, 1)
	replicas := c.standInsFor("slot")
	c.start(outsider)
	for _, homeFails := range []bool{false, true} {
		c.eventually(func() error {
			for _, r := range replicas {
				r.settle(c, outsider)
			}
			if homeFails {
				replicas[0].frozen.Lock()
				defer replicas[0].frozen.Unlock()
			}
			began := time.Now()
			if r := c.do(outsider, read("slot")); time.Since(began) < 1850*time.Millisecond {
				return fmt.Errorf("the call got %+v after %v", r, time.Since(began))
			}
			return nil
		})
	}
}

func TestACallWaitsForAPlaceWhileThereIsTimeForItsRound(t *testing.T) {
	c := startCluster(t, 3, 1)
	tries := 0
	c.eventually(func() error {
		tries++
		release, req := c.members[0].Occupy(node.MaxCalls), propose(fmt.Sprint("slot/", tries), "key", "value")
		req.Unread = 450 * time.Millisecond
		result := c.begin(0, req)
		time.Sleep(50 * time.Millisecond)
		release()
		if r := <-result; r.Outcome != node.Won {
			return fmt.Errorf("a call that found a place after half a second got %+v", r)
		}
		return nil
	})
}

func TestAFrozenHomeIsPassedOverAndIsAskedFirstAgainOnceItIsPrompt(t *testing.T) {
	c := newCluster(t, 6, 1)
	replicas := c.standInsFor("slot")
	home, next := replicas[0], replicas[1]
	c.start(outsider)
	go func() { // the next seat answers at once, so a call that goes there first never reaches the home
		for t.Context().Err() == nil {
			if id, err := next.forwarded("slot"); err == nil {
				next.tell(outsider, reply(id, replica.Chosen, "value"))
			}
		}
	}()
	askedFirst := func() bool { return c.members[outsider].Candidates("slot")[0] == c.seatHolder("slot", 0) }
	c.eventually(func() error {
		home.settle(c, outsider)
		home.frozen.Lock()
		defer home.frozen.Unlock()
		began := time.Now()
		if c.expect(outsider, read("slot"), node.Decided, "value"); time.Since(began) > mesh.Patience/2 || askedFirst() {
			return errors.New("calls wait for the frozen home")
		}
		return nil
	})
	c.eventually(func() error {
		home.settle(c, outsider)
		if c.expect(outsider, read("slot"), node.Decided, "value"); !home.wasAsked() {
			return errors.New("the home is still passed over")
		}
		return nil
	})
}

func TestACallThatHasQueuedOutsideTheNodeIsGivenUpSooner(t *testing.T) {
	for queued, want := range map[time.Duration]time.Duration{0: mesh.Deadline, mesh.Patience: mesh.Deadline - mesh.Patience, time.Minute: mesh.Patience} {
		req := read("slot")
		now := time.Now()
		req.Arrived = now.Add(-queued)
		if got := req.DeadlineFrom(now).Sub(now); got != want {
			t.Errorf("after queueing for %v, a call is given %v, want %v", queued, got, want)
		}
	}
}

func TestCallsThatWaitWithoutComputingAreGivenEveryPlace(t *testing.T) {
	c := startCluster(t, 3, 1)
	defer c.members[0].Occupy(node.MaxCalls - 1)()
	c.expect(0, propose("last place", "key", "value"), node.Won, "value")
}

func TestRepeatsOfDecidedProposalsDoNotStallAnIdleDisk(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		again := values(largest)(0)
		w.expect(0, again, node.Won, again.Proposal.Value)
		time.Sleep(time.Second)
		for i := range 1100 { // which is more than a disk's backlog may hold
			for _, at := range w.all() {
				w.do(at, again)
			}
			if r := w.do(0, read(fmt.Sprint("new/", i))); r.Outcome != node.Undecided {
				t.Fatalf("after %d repeats, a read gets %+v", i+1, r)
			}
		}
	})
}

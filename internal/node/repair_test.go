package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
)

func TestAVoterIsCalledAFullCopyOnlyOnceItIsOne(t *testing.T) {
	c := startCluster(t, 5, 1)
	c.stop(0)
	c.decide(1, "s", 2000)
	c.start(0)
	var s diagnosis.ReplicaStatus
	c.eventually(func() error {
		if s, _ = c.members[0].Replicas().StatusOf(0); s.State != diagnosis.Voting || s.Repairing {
			return fmt.Errorf("%+v", s)
		}
		return nil
	})
	if s.Records != 2000 {
		t.Errorf("a full copy has %d records of 2000", s.Records)
	}
}

func TestRecordsThatWereHandedOverAreKeptUntilEverySeatHasACopy(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 5, 12)
	c.decide(0, "s", 300)
	c.stop(4)
	change := topology.Change{Add: c.newNode()}
	c.changeUntil(0, change, begun)
	c.join(5, 0)
	c.changeUntil(0, change, done)
	c.settle(0, 1, 2, 3, 5)
	c.challenge(0, "s", 300)
	if c.members[0].Replicas().Status().Spare == 0 {
		t.Fatal("they are gone, though a node of their groups is down")
	}

	c.start(4)
	c.eventually(func() error {
		if spare := c.members[0].Replicas().Status().Spare; spare > 0 {
			return fmt.Errorf("%d are still there", spare)
		}
		return nil
	})

	// The seats come back, and are copied anew.
	c.stop(0)
	c.start(0)
	c.changeUntil(1, topology.Change{Remove: "n5"}, done)
	c.settle(0, 1, 2, 3, 4)
	c.stop(3, 4, 5)
	c.challenge(0, "s", 300)
}

func TestNoCopyFromBeforeANodeAskedLetsItDeleteRecords(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.decide(0, "s", 10)
		time.Sleep(10 * time.Second)
		if s, _ := w.members[1].Replicas().StatusOf(0); s.Repairing {
			t.Fatalf("%+v", s)
		}
		other := w.layout.Nodes[1].ID
		if len(w.members[0].FullCopies(other)[other]) > 0 {
			t.Error("a copy counts that was made before the question")
		}
		time.Sleep(10 * time.Second)
		if len(w.members[0].FullCopies(other)[other]) == 0 {
			t.Error("no copy counts that was made after it")
		}
	})
}

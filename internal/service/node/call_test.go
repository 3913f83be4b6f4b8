package node

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// quickNode is a node whose decisions have been taking a millisecond.
func quickNode(now time.Time) *Node {
	n := &Node{pace: pace.New(func() time.Duration { return 0 })}
	for range 100 {
		n.pace.End(n.pace.Wait(true, now.Add(-time.Millisecond)), replica.Won, now)
	}
	return n
}

func TestACallBacksOffOnceEveryReplicaHasLetItDown(t *testing.T) {
	now := time.Now()
	n := quickNode(now)
	c := &call{node: n, began: now, asked: now, expiries: 10}
	if look := c.nextLook(now); look != n.pace.Forbearance() {
		t.Errorf("while replicas are left to ask, a late call waits %v for one, want %v", look, n.pace.Forbearance())
	}

	if !c.passOver(now) { // with no target, as all have been tried
		t.Fatal("the call does not begin again")
	}
	if look := c.nextLook(now); look < 10*n.pace.Forbearance() {
		t.Errorf("on its second lap the call asks another replica after only %v", look)
	}
}

func TestACallThatBacksOffStillMeetsEachDeadline(t *testing.T) {
	began := time.Now()
	c := &call{node: quickNode(began), began: began, expiries: 10, lapped: true}
	looks := map[time.Duration]bool{}
	for age := time.Duration(0); age < slowDiskDeadline; age += c.nextLook(began.Add(age)) {
		looks[age+c.nextLook(began.Add(age))] = true
	}
	for _, deadline := range []time.Duration{minorityDeadline, 2 * minorityDeadline, pace.Deadline, slowDiskDeadline} {
		if !looks[deadline] {
			t.Errorf("the call sleeps through its age of %v", deadline)
		}
	}
}

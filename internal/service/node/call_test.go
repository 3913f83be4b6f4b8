package node

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// quickNode is a node whose decisions have been taking a millisecond.
func quickNode(now time.Time) *Node { return nodeThatTakes(time.Millisecond, now) }

func nodeThatTakes(each time.Duration, now time.Time) *Node {
	n := &Node{pace: pace.New(func() time.Duration { return 0 })}
	for range 100 {
		n.pace.End(n.pace.Wait(true, now.Add(-each)), replica.Won, now)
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

// askedAt returns the ages at which a call turns to another replica, if each talks and none answers.
func askedAt(n *Node, began time.Time) (ages []time.Duration) {
	n.id = 1 // its own replica stands for all, since that is never silent
	c := &call{node: n, began: began, asked: began, wait: n.pace.Wait(true, began), target: n.id, tried: paxos.Seats(0).With(0)}
	for now := began.Add(c.nextLook(began)); now.Sub(began) < pace.Deadline; now = now.Add(c.nextLook(now)) {
		if c.expiries++; c.letDown(now) {
			ages = append(ages, now.Sub(began))
			c.asked, c.tried = now, c.tried.With(paxos.Seat(len(ages)))
		}
	}
	return ages
}

func TestACallGetsPastTwoSlowReplicasWithTimeForTwoPhases(t *testing.T) {
	const farthest = 100 * time.Millisecond // round trip
	for _, usual := range []time.Duration{40 * time.Millisecond, farthest, 3 * farthest} {
		now := time.Now()
		ages := askedAt(nodeThatTakes(usual, now), now)
		if len(ages) != 2 || ages[1]+4*farthest > pace.Deadline {
			t.Errorf("where a decision takes %v, a call asks further replicas after %v", usual, ages)
		}
	}
}

func TestACallAsksNoOtherReplicaWhileAllDecisionsAreSlow(t *testing.T) {
	now := time.Now()
	if ages := askedAt(nodeThatTakes(900*time.Millisecond, now), now); len(ages) > 0 {
		t.Errorf("a call starts rivals after %v", ages)
	}
}

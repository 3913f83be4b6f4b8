package admission

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// queueing is a cluster as admission sees it: calls travel for a fixed time, and
// are served in order at a fixed rate. Its clock is simulated.
type queueing struct {
	door     *Door
	now      time.Time
	perMilli int // calls served
	distance time.Duration
	disk     time.Duration // a call waits for it, and a ping does not
	majority bool
	queue    []queued
}

type queued struct {
	since  time.Time
	pinged bool
}

// quickDisk leaves the door to find out by itself that other disks are slow.
func quickDisk() time.Duration { return 0 }

type tally struct {
	answered, shed int
	longest        time.Duration
}

func newQueueing(perMilli int, distance time.Duration) *queueing {
	return &queueing{door: NewDoor(quickDisk), now: time.Unix(0, 0), perMilli: perMilli, distance: distance, majority: true}
}

func (q *queueing) offer(perMilli int, length time.Duration) (t tally) {
	for range length.Milliseconds() {
		for range perMilli {
			if q.door.Admit(32, q.now) {
				q.queue = append(q.queue, queued{q.now, q.door.PingDue(q.now)})
			} else {
				t.shed++
			}
		}
		q.now = q.now.Add(time.Millisecond)
		for served := 0; len(q.queue) > 0; q.queue = q.queue[1:] {
			took := q.now.Sub(q.queue[0].since)
			if served < q.perMilli && took >= q.distance+q.disk {
				if q.door.Release(32, took); q.queue[0].pinged {
					q.door.Echo(took - q.disk)
				}
				served, t.answered, t.longest = served+1, t.answered+1, max(t.longest, took)
			} else if took >= pace.Deadline {
				q.door.TimedOut(q.majority)
				q.door.Release(32, 0)
			} else {
				break
			}
		}
	}
	return t
}

func TestAtTwiceCapacityHalfIsShedAndTheRestIsPrompt(t *testing.T) {
	for _, distance := range []time.Duration{time.Millisecond, 150 * time.Millisecond} {
		q := newQueueing(20, distance)
		if got := q.offer(19, 2*time.Second); got.shed > 0 {
			t.Errorf("%v away, below capacity: %+v", distance, got)
		}
		q.offer(40, 2*time.Second)
		if got := q.offer(40, 10*time.Second); got.answered < 190_000 || got.longest > 2*(distance+maxQueueing) {
			t.Errorf("%v away, at twice capacity: %+v", distance, got)
		}
		q.offer(10, time.Second)
		if got := q.offer(10, time.Second); got.shed > 0 || got.longest > distance {
			t.Errorf("%v away, a second after the overload: %+v", distance, got)
		}
	}
}

func TestASlowClusterShedsNoClosedLoopButIsPromptOnceItSheds(t *testing.T) {
	q := newQueueing(2, time.Millisecond)
	q.offer(1, time.Second)
	q.offer(1000, time.Millisecond)
	if got := q.offer(2, 5*time.Second); got.shed > 0 {
		t.Errorf("with 1,000 calls always in flight: %+v", got)
	}
	q.offer(4, 2*time.Second)
	if got := q.offer(4, 5*time.Second); got.answered < 9_500 || got.longest > 2*maxQueueing {
		t.Errorf("at twice capacity: %+v", got)
	}
}

func TestBurstsAreAbsorbed(t *testing.T) {
	q := newQueueing(20, time.Millisecond)
	q.offer(1, time.Second)
	for range 3 {
		if got := q.offer(10_000, time.Millisecond); got.shed > 0 {
			t.Errorf("of 10,000 calls at once: %+v", got)
		}
		q.offer(0, time.Second)
	}
}

func TestALostMajorityIsNotTakenForOverload(t *testing.T) {
	q := newQueueing(20, time.Millisecond)
	q.offer(10, time.Second)
	q.perMilli, q.majority = 0, false
	if got := q.offer(10, 10*time.Second); got.shed > 0 {
		t.Errorf("while nothing is answered: %+v", got)
	}
}

func TestAMajorityThatAnswersNobodyIsGivenRoomToRecover(t *testing.T) {
	q := newQueueing(0, time.Millisecond)
	q.offer(10, 4*time.Second)
	for range 50 {
		if q.offer(10, 100*time.Millisecond); len(q.queue) > minChoked {
			t.Fatalf("%d calls are in flight", len(q.queue))
		}
	}
	q.perMilli = 20
	q.offer(10, time.Second)
	if got := q.offer(10, time.Second); got.shed > 0 {
		t.Errorf("a second after it answers again: %+v", got)
	}
}

func TestOnSlowDisksTheDoorOpensSoonAfterAStall(t *testing.T) {
	q := newQueueing(20, 96*time.Millisecond)
	q.offer(2, time.Second)
	q.perMilli = 0
	q.offer(2, 4*time.Second)
	q.perMilli = 20
	q.offer(2, 700*time.Millisecond)
	if got := q.offer(2, 2*time.Second); got.shed > 0 {
		t.Errorf("at a tenth of capacity: %+v", got)
	}
}

// Between distant replicas many calls are always in flight, and a group that is
// changing hands can let a few of them down while all the others are well.
func TestAFewTimeOutsAmongManyAnswersAreNoReasonToShed(t *testing.T) {
	q := newQueueing(20, 96*time.Millisecond)
	q.offer(2, time.Second)
	q.door.TimedOut(true)
	q.offer(2, 200*time.Millisecond)
	if got := q.offer(40, time.Millisecond); got.shed > 0 {
		t.Errorf("of forty racers: %+v", got)
	}
}

func TestLinksThatGrewSlowerAreNotTakenForOverload(t *testing.T) {
	for _, distance := range []time.Duration{120, 200, 300} {
		q := newQueueing(20, time.Millisecond)
		q.offer(3, time.Second)
		q.distance = distance * time.Millisecond
		q.offer(3, time.Second)
		q.offer(50, time.Second) // the backlog of an outage
		q.offer(3, 3*time.Second)
		if got := q.offer(3, 5*time.Second); got.shed > 0 {
			t.Errorf("%v away, at a seventh of capacity: %+v", q.distance, got)
		}
	}
}

func TestSlowDisksAreNotTakenForOverload(t *testing.T) {
	for _, disk := range []time.Duration{300, 700, 1400} {
		q := newQueueing(20, time.Millisecond)
		q.offer(3, time.Second)
		q.disk = disk * time.Millisecond
		if got := q.offer(3, 5*time.Second); got.shed > 0 {
			t.Errorf("with %v spent on flushes, at a seventh of capacity: %+v", q.disk, got)
		}
	}
}

func TestOnSlowDisksAnOverloadStillKeepsTheProcessorsBusy(t *testing.T) {
	q := newQueueing(5, time.Millisecond)
	q.disk = 400 * time.Millisecond
	q.offer(1, time.Second)
	q.offer(10, 4*time.Second)
	if got := q.offer(10, 10*time.Second); got.answered < 45_000 || got.longest > 2*(q.disk+maxQueueing) {
		t.Errorf("at twice capacity: %+v", got)
	}
}

func TestAQueueIsNotBlamedForTheWaitOfTheNodesOwnSlowDisk(t *testing.T) {
	q := newQueueing(20, time.Millisecond)
	q.door = NewDoor(func() time.Duration { return q.disk / 2 })
	q.offer(10, time.Second)
	q.disk = 700 * time.Millisecond
	q.offer(2000, time.Millisecond)
	if got := q.offer(19, 3*time.Second); got.shed > 0 {
		t.Errorf("with a tenth of a second's work waiting: %+v", got)
	}
}

func TestAPassingQueueIsNoReasonToShed(t *testing.T) {
	q := newQueueing(20, time.Millisecond)
	q.offer(10, time.Second)
	for _, perMilli := range []int{40, 20, 20, 20, 10} {
		if got := q.offer(perMilli, 200*time.Millisecond); got.shed > 0 {
			t.Errorf("at %d a millisecond, with a fifth of a second's work waiting: %+v", perMilli, got)
		}
	}
}

func TestMemoryIsBoundedWhileNothingIsAnswered(t *testing.T) {
	for size, want := range map[int]int{0: maxAdmitted, 64 << 10: maxAdmittedBytes / (64 << 10)} {
		door, admitted := NewDoor(quickDisk), 0
		for door.Admit(size, time.Unix(0, 0)) {
			admitted++
		}
		if admitted != want {
			t.Errorf("%d calls of %d bytes were admitted, want %d", admitted, size, want)
		}
	}
}

func TestQueueingIsToldApartFromDistance(t *testing.T) {
	q := newQueueing(20, 150*time.Millisecond)
	if q.offer(19, 2*time.Second); q.door.Queueing() != 0 {
		t.Errorf("below capacity, calls are said to queue for %v", q.door.Queueing())
	}
	if q.offer(40, 2*time.Second); q.door.Queueing() < maxQueueing/2 {
		t.Errorf("at twice capacity, calls are said to queue for %v", q.door.Queueing())
	}
	if q.offer(10, 2*time.Second); q.door.Queueing() != 0 {
		t.Errorf("after the overload, calls are said to queue for %v", q.door.Queueing())
	}
}

package admission

import (
	"sort"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// In a lasting overload a call may take twice its usual time, and twice prompt on top.
const prompt = 100 * time.Millisecond

// queueing is a cluster as admission sees it: calls travel and wait for disks for a fixed
// time, and are then served in order at a fixed rate. Its clock is simulated.
type queueing struct {
	door     *Door
	now      time.Time
	perMilli int // calls served
	distance time.Duration
	disk     time.Duration
	majority bool
	backlog  int           // calls that a patient caller keeps, and offers again
	stall    time.Duration // strain that is none of the calls' doing
	queue    []queued
}

type queued struct {
	Call
	since time.Time
}

type tally struct {
	answered, shed int
	longest        time.Duration
}

func always(s Stance) func() Stance { return func() Stance { return s } }

func newQueueing(perMilli int, distance time.Duration) *queueing {
	q := &queueing{now: time.Unix(0, 0), perMilli: perMilli, distance: distance, majority: true}
	q.door = NewDoor(q.strain, always(Plain))
	return q
}

// strain is one stage's share of the work that waits for the processor alone.
func (q *queueing) strain() time.Duration {
	if q.perMilli == 0 {
		return 0
	}
	waiting := sort.Search(len(q.queue), func(i int) bool { return q.now.Sub(q.queue[i].since) < q.distance+q.disk })
	return q.stall + time.Duration(waiting)*time.Millisecond/time.Duration(q.perMilli*stages)
}

func (q *queueing) admit(c Call) bool {
	admitted := q.door.Admit(c, q.now)
	if admitted {
		q.queue = append(q.queue, queued{c, q.now})
	}
	return admitted
}

func (q *queueing) offer(perMilli int, length time.Duration) (t tally) {
	for range length.Milliseconds() {
		for window := 2 * q.perMilli; window > 0 && q.backlog > 0 && q.admit(Call{Patient: true}); window-- {
			q.backlog--
		}
		for range perMilli {
			if !q.admit(Call{Size: 32}) {
				t.shed++
			}
		}
		q.now = q.now.Add(time.Millisecond)
		q.serve(&t)
	}
	return t
}

func (q *queueing) serve(t *tally) {
	for served := 0; len(q.queue) > 0; q.queue = q.queue[1:] {
		switch c, took := q.queue[0].Call, q.now.Sub(q.queue[0].since); {
		case served < q.perMilli && took >= q.distance+q.disk:
			q.door.Release(c, took)
			served, t.answered, t.longest = served+1, t.answered+1, max(t.longest, took)
		case took >= pace.Deadline:
			q.door.TimedOut(q.majority)
			q.door.Release(c, 0)
		default:
			return
		}
	}
}

func TestAtTwiceCapacityHalfIsShedAndTheRestIsPrompt(t *testing.T) {
	for _, distance := range []time.Duration{time.Millisecond, 150 * time.Millisecond} {
		q := newQueueing(20, distance)
		if got := q.offer(19, 2*time.Second); got.shed > 0 {
			t.Errorf("%v away, below capacity: %+v", distance, got)
		}
		q.offer(40, 2*time.Second)
		if got := q.offer(40, 10*time.Second); got.answered < 190_000 || got.longest > 2*(distance+prompt) {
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
	if got := q.offer(4, 5*time.Second); got.answered < 9_500 || got.longest > 2*prompt {
		t.Errorf("at twice capacity: %+v", got)
	}
}

// Callers that give up after a second hang up and connect again, which costs more than their calls did.
func TestNoCallWaitsLongEvenAsAnOverloadBegins(t *testing.T) {
	for _, perMilli := range []int{2, 20} {
		q := newQueueing(perMilli, time.Millisecond)
		if got := q.offer(2*perMilli, 6*time.Second); got.longest > 2*maxWait || got.answered < 5900*perMilli {
			t.Errorf("at twice a capacity of %d a millisecond: %+v", perMilli, got)
		}
	}
}

func TestABacklogIsClearedAtFullSpeedAndNobodyElseIsRefusedForIt(t *testing.T) {
	for _, distance := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		q := newQueueing(5, distance)
		q.backlog = 20_000
		got := q.offer(2, 5*time.Second)
		if busy := 5*time.Second - distance; got.shed > 0 || got.answered < int(busy.Milliseconds())*5*95/100 {
			t.Errorf("%v away: %+v", distance, got)
		}
		if got.longest > distance+2*maxWait {
			t.Errorf("%v away, calls wait %v behind the backlog", distance, got.longest)
		}
	}
}

func TestAnOverloadLeavesPatientCallersAShare(t *testing.T) {
	q := newQueueing(20, time.Millisecond)
	q.offer(40, 2*time.Second)
	q.backlog = 2000
	if q.offer(40, 5*time.Second); q.backlog > 0 {
		t.Errorf("%d of 2,000 calls were never let in", q.backlog)
	}
}

func TestAStalledProcessorIsNoReasonToRefuseCallsThatAreAnsweredInTime(t *testing.T) {
	q := newQueueing(20, 100*time.Millisecond)
	q.offer(10, time.Second)
	q.stall = time.Second
	if got := q.offer(10, time.Second); got.shed > 0 {
		t.Errorf("with 1,000 calls in flight for a tenth of a second each: %+v", got)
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

func TestOnSlowDisksOneHiccupIsNotTakenForOverload(t *testing.T) {
	for _, stance := range []Stance{Plain, Secure, Recovering} {
		q := newQueueing(20, time.Millisecond)
		q.door, q.disk = NewDoor(q.strain, always(stance)), 700*time.Millisecond
		for range 10 {
			q.offer(3, 990*time.Millisecond)
			q.stall = 150 * time.Millisecond
			if got := q.offer(3, period); got.shed > 0 {
				t.Fatalf("%+v: %+v", stance, got)
			}
			q.stall = 0
		}
	}
}

func TestOnSlowDisksAnOverloadStillKeepsTheProcessorsBusy(t *testing.T) {
	q := newQueueing(5, time.Millisecond)
	q.disk = 400 * time.Millisecond
	q.offer(1, time.Second)
	q.offer(10, 4*time.Second)
	if got := q.offer(10, 10*time.Second); got.answered < 45_000 || got.longest > 2*(q.disk+prompt) {
		t.Errorf("at twice capacity: %+v", got)
	}
}

func TestAQueueIsNotBlamedForTheWaitOfSlowDisks(t *testing.T) {
	q := newQueueing(20, time.Millisecond)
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
		door, admitted := NewDoor(func() time.Duration { return 0 }, always(Plain)), 0
		for door.Admit(Call{Size: size}, time.Unix(0, 0)) {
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
	if q.offer(40, 2*time.Second); q.door.Queueing() < 50*time.Millisecond {
		t.Errorf("at twice capacity, calls are said to queue for %v", q.door.Queueing())
	}
	if q.offer(10, 2*time.Second); q.door.Queueing() != 0 {
		t.Errorf("after the overload, calls are said to queue for %v", q.door.Queueing())
	}
}

// Each call that waits holds a connection, so the wait must grow no faster than pools can, and then end.
func TestADoorThatEasesInKeepsTheFirstWaitsShortAndIsSoonWideOpen(t *testing.T) {
	q := newQueueing(5, time.Millisecond)
	q.backlog = 10_000
	q.door.EaseIn(q.now)
	if got := q.offer(2, time.Second/2); got.longest > maxWait/3 || got.answered < 2400 {
		t.Errorf("in the first half second: %+v", got)
	}
	if got := q.offer(2, 3500*time.Millisecond); got.shed > 0 || q.backlog > 0 {
		t.Errorf("after four seconds %d of the backlog are left, and of the others: %+v", q.backlog, got)
	}
}

func TestEasingInIsOverInTimeEvenOnVerySlowDisks(t *testing.T) {
	q := newQueueing(20, time.Millisecond)
	q.disk = 900 * time.Millisecond
	q.door.EaseIn(q.now)
	q.offer(2, 3*time.Second)
	if got := q.offer(2, 3*time.Second); got.shed > 0 {
		t.Errorf("after three seconds: %+v", got)
	}
}

func TestAnOverloadThatOutlastsEasingInIsPromptToo(t *testing.T) {
	q := newQueueing(20, time.Millisecond)
	q.door.EaseIn(q.now)
	q.offer(40, 6*time.Second)
	if got := q.offer(40, 5*time.Second); got.answered < 95_000 || got.longest > 2*prompt {
		t.Errorf("at twice capacity: %+v", got)
	}
}

func TestAnOverloadThatCreepsUpIsShedToo(t *testing.T) {
	q := newQueueing(20, time.Millisecond)
	if got := q.offer(21, 20*time.Second); got.longest > 2*maxWait || got.answered < 395_000 {
		t.Errorf("at a twentieth over capacity: %+v", got)
	}
}

// Handshakes and refusals keep the processor behind here, so a call takes as long however few are let in.
func TestWithTLSAStrainThatRefusalsCannotCureDoesNotKeepTheDoorNarrow(t *testing.T) {
	q := newQueueing(20, 400*time.Millisecond)
	q.door, q.stall = NewDoor(q.strain, always(Recovering)), 200*time.Millisecond
	q.offer(6, 3*time.Second) // a surge, in which each caller tries three times
	if got := q.offer(6, time.Second); got.shed == 0 || got.answered < 2000 {
		t.Errorf("during the surge: %+v", got)
	}
	q.offer(2, time.Second)
	if got := q.offer(2, 5*time.Second); got.shed > 0 {
		t.Errorf("a second after it: %+v", got)
	}
}

// The calls that wait for a handshake are out of the door's sight, so the line does not grow.
func TestWithTLSALongLineIsShortenedThoughItDoesNotGrow(t *testing.T) {
	q := newQueueing(2, time.Millisecond)
	q.door = NewDoor(q.strain, always(Secure))
	q.offer(1, time.Second)
	q.offer(700, time.Millisecond)
	q.offer(2, 2*time.Second)
	if got := q.offer(2, time.Second); got.answered < 1900 || got.longest > 2*prompt {
		t.Errorf("two seconds after it had 700 calls: %+v", got)
	}
}

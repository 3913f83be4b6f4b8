package peer

import (
	"testing"
	"time"
)

// watched is a detector on a simulated clock, and the link that it watches.
type watched struct {
	detector
	now instant
}

// exchange has a frame echoed after a round trip, and after the other end has held it for a while.
func (w *watched) exchange(roundTrip, held time.Duration) {
	w.now++
	sent := w.now
	w.await(sent)
	w.now += instant(roundTrip + held)
	w.echoed(stamps{Echo: sent, Held: held}, w.now, false)
}

// silence asks about the node every millisecond, and returns how long it took to be suspected, if it was.
func (w *watched) silence(lasts time.Duration) (after time.Duration, suspected bool) {
	w.await(w.now)
	for ; after < lasts; after += time.Millisecond {
		w.now += instant(time.Millisecond)
		late, probe := w.judge(w.now)
		if probe {
			w.probed.Store(int64(w.now))
		}
		if late > 0 {
			return after, true
		}
	}
	return after, false
}

func (w *watched) answerProbe() { w.echoed(stamps{Echo: instant(w.probed.Load())}, w.now, false) }

func settledAt(roundTrip time.Duration) *watched {
	w := new(watched)
	for range 1000 {
		w.exchange(roundTrip, time.Millisecond)
	}
	return w
}

func TestAtAnyDistanceASilentNodeIsSuspectedWithinAFewRoundTripsAndNoSooner(t *testing.T) {
	for _, roundTrip := range []time.Duration{100 * time.Microsecond, 30 * time.Millisecond, 80 * time.Millisecond} {
		after, suspected := settledAt(roundTrip).silence(time.Second)
		if !suspected || after < 2*roundTrip || after > 3*roundTrip+2*schedulingSlack {
			t.Errorf("at %v, suspected is %t after %v", roundTrip, suspected, after)
		}
	}
}

func TestTheTimeForWhichAnEchoWasHeldIsNoDistance(t *testing.T) {
	w := new(watched)
	for range 10 {
		w.exchange(time.Millisecond, Beat)
	}
	if least, smoothed := time.Duration(w.least.Load()), time.Duration(w.smoothed.Load()); least != time.Millisecond || smoothed != least {
		t.Errorf("an idle link of 1 ms measures %v at least and %v on average", least, smoothed)
	}
}

func TestANodeThatWakesIsTrustedOnlyOnceItIsPromptAndItsPauseHidesNoLaterOne(t *testing.T) {
	w := settledAt(time.Millisecond)
	w.silence(time.Second)
	w.now += instant(time.Second)
	stale := stamps{Echo: instant(w.probed.Load())}
	for range 1000 {
		w.echoed(stale, w.now, true)
	}
	if late, probe := w.judge(w.now); late < time.Second/2 || !probe {
		t.Errorf("while its echoes are a second late, it counts as %v late and probe is %t", late, probe)
	}
	w.exchange(time.Millisecond, 0)
	if late, _ := w.judge(w.now); late > 0 {
		t.Error("it is still suspected after a prompt echo")
	}
	if after, _ := w.silence(time.Second); after > 3*schedulingSlack {
		t.Errorf("its next pause is noticed only after %v", after)
	}
}

func TestALinkThatHasGrownLongerIsSoonTrustedAgain(t *testing.T) {
	const longer = 100 * time.Millisecond
	w, probes := settledAt(time.Millisecond), 0
	for late := longer; late > 0; late, _ = w.judge(w.now) {
		if probes++; probes > 10 {
			t.Fatalf("still suspected, with a timeout of %v", w.timeout())
		}
		w.probed.Store(int64(w.now))
		w.now += instant(longer)
		w.answerProbe()
	}
	for end := w.now + instant(leastLasts); w.now < end; {
		w.exchange(longer, 0)
	}
	if least := time.Duration(w.least.Load()); least != longer {
		t.Errorf("the least round trip is still %v", least)
	}
}

func TestTheCurrentRoundTripForgetsABusySpellWithinAFewEchoes(t *testing.T) {
	w := settledAt(20 * time.Millisecond)
	for range 5 {
		w.exchange(200*time.Microsecond, 0)
	}
	if got := w.current(); got >= time.Millisecond {
		t.Errorf("after five prompt echoes the round trip counts as %v", got)
	}
}

func TestOneOddEchoHardlyMovesTheCurrentRoundTrip(t *testing.T) {
	const short, long = 200 * time.Microsecond, 4 * time.Millisecond
	idle, busy := settledAt(short), settledAt(long)
	if idle.exchange(long, sampleGap); idle.current() >= time.Millisecond {
		t.Errorf("one slow echo took an idle link to %v", idle.current())
	}
	if busy.exchange(short, sampleGap); busy.current() < long/2 {
		t.Errorf("one prompt echo took a busy link to %v", busy.current())
	}
}

func TestALinkFaltersOnlyAfterTwoStallsInAShortTime(t *testing.T) {
	w := settledAt(time.Millisecond)
	lossyAfter := func(length time.Duration) bool {
		w.silence(time.Second)
		w.now += instant(length)
		w.answerProbe()
		w.exchange(time.Millisecond, 0)
		return w.lossyAt.Load() != 0
	}
	if lossyAfter(leastStall/3) || lossyAfter(leastStall/2) || lossyAfter(time.Minute) {
		t.Fatal("hiccups or one freeze make it falter")
	}
	if w.now += instant(stallsApart); lossyAfter(2 * leastStall) {
		t.Fatal("two stalls that are far apart make it falter")
	}
	if !lossyAfter(2 * leastStall) {
		t.Error("two lost packets in a row do not")
	}
}

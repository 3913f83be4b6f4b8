package socket

import (
	"testing"
	"time"
)

func TestRoundsBeginATickApartUntilTheyTakeHalfOfIt(t *testing.T) {
	for round, want := range map[time.Duration]time.Duration{0: Tick, Tick / 4: Tick * 3 / 4, Tick / 2: Tick / 2, Tick * 3 / 4: Tick * 3 / 4, 9 * Tick: Tick} {
		if got := pauseAfter(round); got != want {
			t.Errorf("a round of %v is followed by a pause of %v, want %v", round, got, want)
		}
	}
}

func TestAnAlarmSleepsAgainAndAgainUntilItIsClosed(t *testing.T) {
	alarm, err := NewAlarm()
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	for _, d := range []time.Duration{0, -1, 10 * Tick, 10 * Tick, 10 * Tick} {
		if err := alarm.Sleep(d); err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took < 20*Tick { // one may end early
		t.Errorf("three sleeps of %v took %v", 10*Tick, took)
	}
	time.AfterFunc(Tick, alarm.Close)
	for alarm.Sleep(time.Hour) == nil {
	}
}

package host

import (
	"testing"
	"time"
)

func TestStrainShowsWhileAFlushComputesAndFadesAsItCame(t *testing.T) {
	const ms = time.Millisecond
	var s strain
	expect := func(when string, work, now, want time.Duration) {
		t.Helper()
		if got := s.at(work, now, false); got != want {
			t.Errorf("%s: strain is %v, want %v", when, got, want)
		}
	}
	s.begin(0)
	expect("while computing", 80*ms, 80*ms, 80*ms)
	if got := s.at(80*ms, 580*ms, true); got != 0 {
		t.Errorf("while waiting for the disk: strain is %v", got)
	}
	s.end(100*ms, 600*ms)

	s.begin(100 * ms)
	s.end(101*ms, 601*ms)
	expect("after a short flush has followed", 110*ms, 610*ms, 90*ms)
	expect("as long after as it took", 200*ms, 700*ms, 0)

	s.begin(time.Second)
	s.end(time.Minute, time.Minute)
	expect("soon after a long pause", time.Minute+maxStrain, time.Minute+maxStrain, 0)
}

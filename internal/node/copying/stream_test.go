package copying

import (
	"testing"
	"time"
)

func TestAStreamsCreditFollowsHowPromptItsPagesAre(t *testing.T) {
	s, now := loneReplica(t).repair.stream(2), time.Now()
	// round spends all the credit, has each page take so long, and returns how many there were.
	round := func(voting bool, took time.Duration) int {
		var out []*fetch
		for s.hasCredit(voting) {
			out = append(out, s.spend(now))
		}
		now = now.Add(took)
		for _, f := range out {
			f.measure(now, true)
			f.release()
		}
		return len(out)
	}
	for i, step := range []struct {
		voting bool
		took   time.Duration
		pages  int
		slow   bool
	}{
		{false, time.Millisecond, firstCredit, false},
		{false, time.Millisecond, 2 * firstCredit, false},
		{true, time.Millisecond, maxCredit / 2, false},
		{false, slowAfter / 2, maxCredit, false},
		{false, slowAfter / 2, 1, true},
		{true, time.Millisecond, 1, false},
	} {
		if pages := round(step.voting, step.took); pages != step.pages || s.pace(now).slow != step.slow {
			t.Errorf("step %d: %d pages, and then %+v; want %+v", i, pages, s.pace(now), step)
		}
	}
}

func TestACopyLeavesAStreamOnlyForOneThatMayBeFarQuicker(t *testing.T) {
	untried, quick, stuck := pace{}, pace{quick: true}, pace{slow: true}
	slow := func(rate float64) pace { return pace{slow: true, rate: rate} }
	for _, c := range []struct {
		from, to            pace
		severalSlow, leaves bool
	}{
		{untried, quick, false, false},
		{slow(1e5), untried, false, true},
		{slow(1e5), untried, true, false},
		{slow(1e5), quick, true, true},
		{slow(1e5), slow(4e5), true, false},
		{slow(1e4), slow(4e5), true, true},
		{stuck, untried, true, true},
		{stuck, slow(100), true, false},
	} {
		if c.to.outpaces(c.from, c.severalSlow) != c.leaves {
			t.Errorf("%+v: got the opposite", c)
		}
	}
}

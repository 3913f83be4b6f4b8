package pace_test

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

var start = time.Now()

func win(p *pace.Pace, at time.Time, took time.Duration) {
	p.End(p.Wait(true, at), replica.Won, at.Add(took))
}

func after(decisions int, each time.Duration) *pace.Pace {
	p := pace.New(func() time.Duration { return 0 })
	for range decisions {
		win(p, start, each)
	}
	return p
}

func TestTheSameTimersSuitARackAndThreeContinents(t *testing.T) {
	for _, usual := range []time.Duration{3 * time.Millisecond, 30 * time.Millisecond, 150 * time.Millisecond} {
		if limit := after(200, usual).Limit(); limit <= usual || limit > 3*usual {
			t.Errorf("where a decision takes %v, a call is late after %v", usual, limit)
		}
	}
}

func TestOneStallDoesNotHideTheNextFailure(t *testing.T) {
	p := after(200, 3*time.Millisecond)
	before := p.Limit()
	if win(p, start, time.Second); p.Limit() > 2*before {
		t.Errorf("one wait of a second moved the limit from %v to %v", before, p.Limit())
	}
}

func TestHoweverSlowDecisionsAreACallHasTimeToTryAgain(t *testing.T) {
	p := after(200, time.Minute)
	if wait := p.Hedge(1000); 3*wait > pace.Deadline {
		t.Errorf("a silent replica gets %v of %v", wait, pace.Deadline)
	}
	if wait := p.Forbearance(); 2*wait > pace.Deadline {
		t.Errorf("a slow replica gets %v of %v", wait, pace.Deadline)
	}
}

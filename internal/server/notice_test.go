package server

import (
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/node/upkeep"
	"github.com/verdict-project/verdict/internal/server/edge"
)

func TestANodeGivesNoticeOnlyToThoseWhoCheckItRegularly(t *testing.T) {
	for name, c := range map[string]struct {
		agoMs []int
		want  time.Duration
	}{
		"nobody":                       {nil, 0},
		"a script that asked twice":    {[]int{2000, 1000}, 0},
		"a script that asks at will":   {[]int{9000, 2500, 2000, 100}, 0},
		"a balancer":                   {[]int{2400, 1400, 400}, 3500 * time.Millisecond},
		"a balancer and a script":      {[]int{2400, 2300, 1400, 1350, 400}, 3325 * time.Millisecond},
		"two balancers on one machine": {[]int{2100, 2000, 1100, 1000, 100, 0}, 3500 * time.Millisecond},
		"a slow balancer":              {[]int{11000, 6000, 1000}, longestNotice},
		"a balancer that has gone":     {[]int{5000, 4000, 3000}, 0},
		"a monitor":                    {[]int{31000, 16000, 1000}, 0},
	} {
		var n notice
		now := time.Now()
		for _, ms := range c.agoMs {
			n.note("checker", now.Add(-time.Duration(ms)*time.Millisecond))
		}
		if got := n.needed(now); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestANoticeAndADrainLeaveTheStoreASecondToClose(t *testing.T) {
	n, now := notice{drainAtStop: func() (drain, rebooting bool) { return true, false }}, time.Now()
	for _, ago := range []time.Duration{5, 3, 1} {
		n.note("checker", now.Add(-ago*time.Second))
	}
	if given := n.needed(now); given < 5*time.Second || given+edge.StopGrace+upkeep.LongestSelfDrain > StopLimit-time.Second {
		t.Errorf("the notice lasts %v", given)
	}
}

func TestAStoppingNodeFailsThreeChecksWhileItStillServes(t *testing.T) {
	for cause, want := range map[error]int{nil: 3, errFailed: 0} {
		synctest.Test(t, func(t *testing.T) {
			var n notice
			ctx, stop := context.WithCancelCause(t.Context())
			defer stop(nil)
			serving, failed := n.after(ctx), 0
			for i := 1; serving.Err() == nil; i++ {
				if n.check(httptest.NewRequest("GET", "/readyz", nil), nil) != nil {
					failed++
				}
				if i == 2*keptChecks {
					stop(cause)
				}
				time.Sleep(time.Second)
			}
			if failed != want {
				t.Errorf("with the cause %v, %d checks failed before the port closed", cause, failed)
			}
		})
	}
}

package conformance

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// openRuns begins runs of "job 0", "job 1" and so on.
func (d *driver) openRuns(t *testing.T, job string, count int, lease time.Duration) (runs []*call) {
	for i := range count {
		runs = append(runs, d.leasing(fmt.Sprint(job, " ", i), lease, time.Hour).running(t, 1))
	}
	return runs
}

func returnLargeResults(t *testing.T, runs []*call, want string) {
	for _, run := range runs {
		run.end("return", strings.Repeat("x", 64_000))
	}
	got := map[string]int{}
	for _, run := range slices.Backward(runs) { // so that the driver's patience bounds them all
		if got[run.result().kind()]++; got["the driver is silent"] > 0 {
			break
		}
	}
	if got[want] != len(runs) {
		t.Fatalf("the runs ended as %v, want all %s", got, want)
	}
}

// Each large result counts as 16 calls, so these take 24 s at the rate of one node. The last waits for over twice its lease.
func TestABurstOfLargeResultsIsRecordedAndKeepsItsClaimsMeanwhile(t *testing.T) {
	const lease = 9 * time.Second
	c := startLimited(t, 100)
	rival := c.driver(t, "go")
	forEach(t, clients, func(t *testing.T, job string) {
		owner := c.driver(t, job, c.credential("client-"+job+".pem"), endpoints(c.Endpoints()[0]))
		runs := append(owner.openRuns(t, job, 150, time.Hour), owner.leasing(job, lease, time.Hour).running(t, 1))
		follower := rival.leasing(job, lease, time.Hour)
		returnLargeResults(t, runs, "ran")
		if got := follower.result().kind(); got != "replayed" {
			t.Errorf("the rival got %s", got)
		}
	})
}

// One after another, their timeouts would take minutes.
func TestABurstOfResultsEndsInAnOutage(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, job string) {
		f := c.startFront(t)
		runs := c.driver(t, job, f.environment...).openRuns(t, job, 60, time.Hour)
		f.meddle(refuse(503, "unavailable"))
		returnLargeResults(t, runs, "NotRecorded")
	})
}

// The rate limit refuses every result for longer than its timeout.
func TestResultsOutlastARateLimit(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, job string) {
		f := c.startFront(t)
		owner := c.driver(t, job, f.environment...)
		runs := append(owner.openRuns(t, job, 40, time.Hour), owner.leasing(job, 900*time.Millisecond, time.Hour).running(t, 1))
		var results atomic.Int64
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			return r.Method == http.MethodPut && results.Add(1) > 0 && refuse(429, "overloaded")(node, w, r)
		})
		for _, run := range runs {
			run.end("return", "small")
		}
		eventually(t, "the results are refused", func() bool { return results.Load() >= 32 })
		c.awaitBeat(t, job, 13*time.Second)
		f.meddle(nil)
		for _, run := range runs {
			run.result().is(t, "ran", "small", "1")
		}
	})
}

// Out of turn, a burst of results would flood a slow link. These fill the window of 128 KiB, since each weighs 512 bytes more than it has.
func TestAResultWaitsItsTurn(t *testing.T) {
	const room = 32
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, job string) {
		f := c.startFront(t)
		owner, result := c.driver(t, job, f.environment...), strings.Repeat("x", 128<<10/room-512)
		runs, last := owner.openRuns(t, job, room, time.Hour), owner.leasing(job+"-last", 900*time.Millisecond, time.Hour).running(t, 1)
		var held atomic.Int64
		var names sync.Map // a hedge repeats its call
		holding, release := context.WithTimeout(t.Context(), 3*time.Second)
		defer release()
		f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut && holding.Err() == nil {
				if _, seen := names.LoadOrStore(r.URL.Path, true); !seen {
					held.Add(1)
				}
				if strings.HasSuffix(r.URL.Path, "last") {
					t.Error("the last result went out of turn")
				}
				<-holding.Done()
			}
			return false
		})
		for _, run := range runs {
			run.end("return", result)
		}
		eventually(t, "the queue is full", func() bool { return held.Load() >= room || holding.Err() != nil })
		last.end("return", "last").result().is(t, "ran", "last", "1")
		for _, run := range runs {
			run.result().is(t, "ran", result, "1")
		}
	})
}

// A renewal for each run would take three times the rate.
func TestTheClaimsOfManyOpenRunsLeaveTheRateToTheirResults(t *testing.T) {
	const count, lease = 300, 3 * time.Second
	c := startLimited(t, 100)
	forEach(t, packages, func(t *testing.T, job string) {
		runs := c.driver(t, job, c.credential("client-"+job+".pem"), endpoints(c.Endpoints()[0])).openRuns(t, job, count, lease)
		c.awaitBeat(t, job+" 0", lease)
		began := time.Now()
		for _, run := range runs {
			run.end("return", strings.Repeat("x", 5000))
		}
		for _, run := range runs {
			run.result().is(t, "ran")
		}
		if took := time.Since(began); took > patience { // at this rate they take 6 s
			t.Errorf("the results took %v", took)
		}
	})
}

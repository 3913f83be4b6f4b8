package conformance

import (
	"bytes"
	"context"
	"fmt"
	"io"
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
		settings, count := []string{c.credential("client-" + job + ".pem"), endpoints(c.Endpoints()[0])}, 150
		if job == "go" { // which finds the other nodes
			count *= len(c.Nodes)
		}
		owner := c.driver(t, job, settings...)
		runs := append(owner.openRuns(t, job, count, time.Hour), owner.leasing(job, lease, time.Hour).running(t, 1))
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

// The rate limit refuses every result for longer than its timeout. The last finds no room in the queue.
func TestSmallResultsReplaceTheirRenewalsAndOutlastARateLimit(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	limit := answerWith(429, "application/problem+json", strings.Replace(problemOf(429, "overloaded"), "as planned", "over its rate limit", 1))
	forEach(t, packages, func(t *testing.T, job string) {
		f := c.startFront(t)
		owner := c.driver(t, job, f.environment...)
		runs := owner.openRuns(t, job, 40, time.Hour)
		var results, renewals atomic.Int64
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			if bytes.HasPrefix(body, []byte("once/2 claim")) {
				renewals.Add(1)
			}
			return bytes.HasPrefix(body, []byte("once/2 result")) && results.Add(1) > 0 && limit(node, w, r)
		})
		for _, run := range runs {
			run.end("return", "small")
		}
		eventually(t, "the queue is full", func() bool { return results.Load() >= 32 })
		last := owner.leasing(job, 900*time.Millisecond, time.Hour).running(t, 1).end("return", "small")
		renewals.Store(0)
		time.Sleep(13 * time.Second)
		f.meddle(nil)
		if got := renewals.Load(); got > 10 {
			t.Errorf("a run sent %d renewals after it had ended", got)
		}
		for _, run := range append(runs, last) {
			run.result().is(t, "ran", "small", "1")
		}
	})
}

// Out of turn, a burst of such results would flood a slow link. A place is kept for 6 s, and a renewal is due each 0.3 s.
func TestAResultThatIsMuchLargerThanARenewalWaitsItsTurn(t *testing.T) {
	const room = 32
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, job string) {
		f := c.startFront(t)
		owner, result := c.driver(t, job, f.environment...), strings.Repeat("x", 500)
		runs, last := owner.openRuns(t, job, room, time.Hour), owner.leasing(job, 900*time.Millisecond, time.Hour).running(t, 1)
		var held atomic.Int64
		var slots sync.Map // a hedge repeats its call
		holding, release := context.WithTimeout(t.Context(), 3*time.Second)
		defer release()
		f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			if bytes.HasPrefix(body, []byte("once/2 result")) && holding.Err() == nil {
				if _, seen := slots.LoadOrStore(r.URL.Path, true); !seen {
					held.Add(1)
				}
				if bytes.HasSuffix(body, []byte("last")) {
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
		last.end("return", result+"last").result().is(t, "ran", result+"last", "1")
		for _, run := range runs {
			run.result().is(t, "ran", result, "1")
		}
	})
}

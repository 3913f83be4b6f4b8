package conformance

import (
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestAFirstRunTakesTwoRequestsAndAReplayOne(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		d.leasing(name+" warms up", time.Hour, patience).running(t, 1)
		var mu sync.Mutex
		var seen, methods []string
		f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			mu.Lock()
			defer mu.Unlock()
			if url := r.URL.String(); !strings.Contains(url, "warms") && !slices.Contains(seen, url) { // a hedge repeats its call
				seen, methods = append(seen, url), append(methods, r.Method)
			}
			return false
		})
		d.leasing(name, time.Hour, patience).running(t, 1).end("return", "v").result().is(t, "ran", "v", "1")
		d.leasing(name, time.Hour, patience).result().is(t, "replayed", "v", "1")
		mu.Lock()
		defer mu.Unlock()
		if !slices.Equal(methods, []string{"POST", "PUT", "POST"}) {
			t.Errorf("the requests were %q for %q", methods, seen)
		}
	})
}

// A call with an hour to spare returns only if it does not wait.
func TestACallerCanAskNotToWait(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, job string) {
		d := c.driver(t, job)
		now := func(lease ...string) *call {
			return d.begin("onceNow", time.Hour, append([]string{job, "pay 10", "0"}, lease...)...)
		}
		first := now().running(t, 1)
		now().result().is(t, "InProgress", "1")
		now("3600000").result().is(t, "InProgress", "1")
		time.Sleep(200 * time.Millisecond)
		second := now("100").running(t, 2)
		first.end("return", "stale").result().is(t, "InProgress", "2")
		second.end("return", "v").result().is(t, "ran", "v", "2")
		now().result().is(t, "replayed", "v", "2")
	})
}

func TestOncePassesOverNodesThatHaveYetToBeUpgraded(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, job string) {
		f := c.startFront(t)
		d := c.driver(t, job, f.environment...)
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			return node > 0 && refuse(404, "no-such-route")(node, w, r)
		})
		for i := range 5 {
			run := d.leasing(fmt.Sprint(job, i), 300*time.Millisecond, patience).running(t, 1)
			c.awaitBeat(t, fmt.Sprint(job, i), 0)
			run.end("return", "v").result().is(t, "ran", "v", "1")
		}
		f.meddle(refuse(404, "no-such-route"))
		eventually(t, "the error says what to do", func() bool {
			r := d.once(job, 0, brief).result()
			return r.kind() != "OutcomeUnknown" && strings.Contains(r.is(t, "Unavailable")[1], "upgrade") // a try may be under way at the deadline
		})
	})
}

// The package of 0.3.0 reads and writes the records itself, and renews its claims with more records.
func TestAPackageOfTheLastReleaseAndANewOneNeverBothRunAName(t *testing.T) {
	const lease = 3 * time.Second
	c, released := startCluster(t, local.Config{Nodes: 3}), t.TempDir()
	if exec.Command("git", "cat-file", "-e", "b3510931").Run() != nil {
		t.Skip("needs the repository's history")
	}
	must(t, exec.Command("sh", "-c", `git -C ../.. archive b3510931:sdk/python/src | tar -xC "$0"`, released).Run())
	forEach(t, clients, func(t *testing.T, name string) {
		both := []*driver{c.driver(t, "asyncio", "PYTHONPATH="+released), c.driver(t, name)}
		both[0].begin("onceNow", patience, name, "", "0").result().is(t, "TypeError") // so it is the old one
		for i := range 40 {
			job := fmt.Sprint(name, " races ", i)
			calls := []*call{both[i%2].once(job, 0, patience), both[1-i%2].once(job, 0, patience)}
			select {
			case got := <-calls[0].results:
				got[0].is(t, "running", "1")
			case got := <-calls[1].results:
				got[0].is(t, "running", "1")
				slices.Reverse(calls)
			}
			calls[0].end("return", job).result().is(t, "ran", job, "1")
			calls[1].result().is(t, "replayed", job, "1")
		}

		var owners, rivals []*call
		for i, d := range both {
			job := fmt.Sprint(name, " lives ", i)
			owners = append(owners, d.leasing(job, lease, patience).running(t, 1))
			rivals = append(rivals, both[1-i].leasing(job, lease, patience))
		}
		c.awaitBeat(t, name+" lives 1", 2*lease)
		for i, d := range both {
			owners[i].end("return", "first").result().is(t, "ran", "first", "1")
			rivals[i].result().is(t, "replayed", "first", "1")

			job := fmt.Sprint(name, " is taken over ", i)
			slow, successor := d.once(job, 0, patience).running(t, 1), both[1-i].once(job, 1, patience).running(t, 2)
			slow.end("return", "stale")
			successor.end("return", "fresh").result().is(t, "ran", "fresh", "2")
			slow.result().is(t, "replayed", "fresh", "2")
		}
		both[0].leasing(name+" dies", lease, patience).running(t, 1)
		both[0].kill()
		both[1].leasing(name+" dies", lease, patience).running(t, 2)
	})
}

func TestTheShippedProxiesCarryRunsAndTheirHeartbeats(t *testing.T) {
	const lease = 3 * time.Second
	c := startCluster(t, local.Config{Nodes: 3})
	nginx, _ := c.startProxy(t, "nginx.conf")
	haproxy, _ := c.startProxy(t, "haproxy.cfg")
	forEach(t, clients, func(t *testing.T, job string) {
		drivers := []*driver{c.behind(t, job, nginx, token), c.behind(t, job, haproxy, token)}
		for i, owner := range drivers {
			for _, result := range []string{"", strings.Repeat("x", 65_000)} {
				name := fmt.Sprint(job, "//", i, "/", len(result))
				run := owner.leasing(name, lease, patience).running(t, 1)
				follower := drivers[1-i].leasing(name, lease, patience)
				c.awaitBeat(t, name, 0)
				run.end("return", result).result().is(t, "ran", result, "1")
				follower.result().is(t, "replayed", result, "1")
			}
		}
	})
}

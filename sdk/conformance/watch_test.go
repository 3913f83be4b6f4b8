package conformance

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// watch follows a prefix until it has had the slot last, and is complete up to that slot's time. Without a last slot it ends
// with its first update. Its results are the cursor, and then the events.
func (d *driver) watch(prefix, cursor, from, last string) *call {
	return d.begin("watch", patience, prefix, cursor, from, last)
}

func TestAWatchKeepsToOneNodeAndTakesItsCursorToTheNext(t *testing.T) {
	const pages = 40
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		var mu sync.Mutex
		var served []int // the node of each page
		// The node that gives the first page cuts short every page of the second half.
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/v1/watch" {
				return false
			}
			cursor, _ := io.ReadAll(r.Body)
			n, _ := strconv.Atoi(string(cursor))
			mu.Lock()
			defer mu.Unlock()
			if n >= pages/2 && node == served[0] {
				answerWith(200, "application/json", `{"events":[],"cursor":"99"}`)(node, w, r)
				w.(http.Flusher).Flush()
				panic(http.ErrAbortHandler)
			}
			served = append(served, node)
			return answerWith(200, "application/json", fmt.Sprintf(`{"events":[{"slot":"%d","value_base64":"/w==","at":"2027-01-01T00:00:00Z"},`+
				`{"retired":{"prefix":"old"}},{"novel":[1]},{"conflict":"twice"}],"cursor":"%d","complete":"2027-01-01T00:00:01.5Z"}`, n, n+1))(node, w, r)
		})
		want := []result{{"cursor", fmt.Sprint(pages)}}
		for n := range pages {
			want = append(want, result{"listed", fmt.Sprint(n), "\xff", "", "", "1798761600000"}, result{"retired", "old"}, result{"conflict", "twice"})
		}
		if got := d.watch("", "", "", fmt.Sprint(pages-1)).all(); !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("got %q", got)
		}
		mu.Lock()
		if len(slices.Compact(slices.Clone(served))) != 2 {
			t.Errorf("the pages came from the nodes %v", served)
		}
		mu.Unlock()

		f.meddle(answerWith(200, "application/json", "{}"))
		d.watch("", "", "", "").result().is(t, "Invalid")
		f.meddle(refuse(503, "unavailable"))
		d.begin("watch", time.Millisecond, "", "", "", "").result().is(t, "Unavailable")
	})
}

// Each watcher knows three nodes of five, and two of those fail.
func TestAWatchMissesNothingWhileNodesFail(t *testing.T) {
	const prefix, each = "allowed/ä +&%2F#", 300
	c := startCluster(t, local.Config{})
	writer, decided := c.driver(t, "go"), 0
	decide := func() (last string) {
		pairs := []string{fmt.Sprint("allowed/other", decided), "v"}
		for range each {
			last, decided = fmt.Sprint(prefix, decided), decided+1
			pairs = append(pairs, last, "\xff"+last)
		}
		for _, r := range writer.begin("proposeMany", patience, pairs...).all() {
			r.is(t, "won")
		}
		time.Sleep(2 * time.Millisecond) // times are in milliseconds, and this slot's must come after those answers
		writer.propose(last+" end", "\xff"+last+" end").is(t, "won")
		return last + " end"
	}
	// check expects every slot from a number on, and returns the cursor.
	check := func(t *testing.T, results []result, from int) string {
		t.Helper()
		cursor, seen := results[0].is(t, "cursor")[1], map[string]bool{}
		for _, r := range results[1:] {
			seen[r.is(t, "listed", prefix+strings.TrimPrefix(r[1], prefix), "\xff"+r[1], "app")[1]] = true
		}
		for n := from; n < decided; n++ {
			if !seen[fmt.Sprint(prefix, n)] {
				t.Fatalf("slot %d is missing", n)
			}
		}
		return cursor
	}
	decide()
	drivers, watching, cursors := map[string]*driver{}, map[string]*call{}, map[string]string{}
	for _, name := range packages {
		drivers[name] = c.driver(t, name, c.credential(confined), endpoints(c.Endpoints()[:3]...))
		watching[name] = drivers[name].watch(prefix, "", "", fmt.Sprint(prefix, 3*each-1, " end"))
		cursors[name] = drivers[name].watch(prefix, "", "now", "").result().is(t, "cursor")[1]
	}
	decide()
	localtest.Apply(t, c.Cluster, "kill", 0)
	localtest.Apply(t, c.Cluster, "pause", 1)
	last := decide()

	forEach(t, packages, func(t *testing.T, name string) {
		d, other := drivers[name], packages[(slices.Index(packages, name)+2)%len(packages)]
		cursor := check(t, watching[name].all(), 0)
		check(t, d.watch(prefix, cursors[other], "now", last).all(), each)
		d.watch("allowed/", cursor, "", "").result().is(t, "Invalid")
		d.watch(prefix, "no cursor", "", "").result().is(t, "Invalid")
		d.watch("", "", "", "").result().is(t, "Denied")

		endless := d.watch(prefix, cursor, "", "never")
		d.begin("close", 0).result().is(t, "closed")
		endless.result().is(t, "Unavailable")
	})
}

func TestWatchesAndWaitsOutlastABalancerWithoutARoute(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		f, slot := c.startFront(t), name+"/last"
		d := c.driver(t, name, f.environment...)
		var watches, waits, status atomic.Int64
		status.Store(http.StatusNotFound)
		var hasNoRoute atomic.Bool
		f.meddle(func(_ int, w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/v1/watch" {
				waits.Add(1)
			} else if cursor, _ := io.ReadAll(r.Body); len(cursor) > 0 { // so the watch has been served
				r.Body = io.NopCloser(bytes.NewReader(cursor))
				watches.Add(1)
			}
			if !hasNoRoute.Load() {
				return false
			}
			http.Error(w, "the balancer's own page", int(status.Load()))
			return true
		})
		watch := d.watch(name+"/", "", "", slot)
		eventually(t, "the watch is served", func() bool {
			if name == "go" { // which keeps one feed open
				time.Sleep(brief)
				for _, server := range f.servers {
					server.CloseClientConnections()
				}
			}
			return watches.Load() > 0
		})
		hasNoRoute.Store(true)
		enough := watches.Load() + 2*int64(len(c.Nodes))
		if name == "go" { // whose waits use no route of a balancer's
			for _, server := range f.servers {
				server.CloseClientConnections()
			}
			d = c.driver(t, name)
			waits.Store(enough)
		}
		wait := d.begin("wait", patience, slot)
		eventually(t, "each endpoint has said 404 twice", func() bool {
			return min(watches.Load(), waits.Load()) >= enough || len(watch.results)+len(wait.results) > 0
		})
		for _, other := range []int64{http.StatusForbidden, http.StatusMisdirectedRequest} {
			status.Store(other)
			more := watches.Load() + int64(len(c.Nodes))
			eventually(t, "each endpoint has said something else", func() bool {
				return watches.Load() > more || len(watch.results)+len(wait.results) > 0
			})
		}
		hasNoRoute.Store(false)
		_, err := c.direct.Propose(t.Context(), slot, []byte("v"))
		must(t, err)
		wait.result().is(t, "value", "v")
		watch.result().is(t, "cursor")
	})
}

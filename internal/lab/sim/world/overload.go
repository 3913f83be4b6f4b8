package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
)

// An overload must end with its cause. Such a run has nodes that are some twenty times slower than real ones (cores.go), and a
// crowd of Go clients that offers a share of what the nodes have just been seen to decide. Then a majority freezes, or
// the load surges. The first load goes on, and must soon be served as well as before.

// overload is what a seed draws for that.
type overload struct {
	Calls    string // one of callKinds
	Prices   prices
	Clients  int
	Remote   int     // of every ten clients, so many reach only one node, which passes their calls on
	Share    float64 // of the capacity, which is offered throughout
	Timeout  time.Duration
	Lasts    time.Duration // the cause
	Surge    float64       // times the capacity, or 0 for a freeze
	Recovery time.Duration // after the cause
	Prompt   time.Duration // a p99 that counts as recovered, whatever it was before
}

func drawOverload(s *setup) overload {
	const us, ms = time.Microsecond, time.Millisecond
	r := hook.Random("overload")
	*s = setup{
		Nodes: 5, Groups: pick(r, 5, 20), Latency: pick(r, 250*us, ms), Window: 4 << 20, Sync: pick(r, ms, ms, 5*ms, 20*ms),
		Counter: counterInMemory, Interrupts: 1000, ValueBytes: 40,
	}
	o := overload{
		Prices:  prices{Branch: pick(r, us/2, us), Packet: pick(r, 100*us, 200*us)},
		Clients: pick(r, 20, 200, 200), Remote: pick(r, 0, 0, 3), Share: pick(r, 0.3, 0.4),
		Timeout: 5 * time.Second, Lasts: pick(r, 4*time.Second, 4*time.Second, 8*time.Second), Recovery: history.Settling + history.Patience,
	}
	o.Calls = callKinds[hook.Ordered.Seed%uint64(len(callKinds))]
	if r.IntN(3) == 0 {
		o.Timeout, o.Lasts, o.Surge, o.Recovery = 2*time.Second, 3*time.Second, pick(r, 3.0, 5), 4*time.Second
	}
	// TestKnownIssueACrowdOfOnceIsSlowToRecoverFromALongFreeze plays what this leaves out.
	if o.Calls == "once" && o.Prices.Branch == us && o.Clients > 20 {
		o.Lasts = min(o.Lasts, 4*time.Second)
	}
	// The other kinds have more than their backlog to clear, such as the withdrawals of runs. And they make too few calls for a steady p99.
	if o.Calls != "proposals" {
		o.Recovery, o.Prompt = o.Recovery+4*time.Second, history.Patience*3/4
	}
	return o
}

// crowdRun is the callers of an overload, and how they have fared.
type crowdRun struct {
	*world
	overload
	draw    *rand.Rand
	crowd   []*client.Client
	records crowdRecords
	began   time.Time
	seconds []crowdSecond
}

// crowdSecond has the calls that began in one second, and what the nodes did in it.
type crowdSecond struct {
	waits   []time.Duration
	missed  int
	decided int
	nodes   load.Counts
}

func (w *world) playOverload(o overload, endpoints []string) {
	c := &crowdRun{world: w, overload: o, draw: hook.Random("crowd"), records: newCrowdRecords()}
	w.result.Setup += fmt.Sprintf(" %+v", o)
	for i := range o.Clients {
		w.call(func() { c.connect(endpoints, i%10 < o.Remote) })
	}
	c.awaitCallers()
	w.prices = o.Prices
	capacity := c.capacity()
	if !w.judge(history.Subsides, capacity > 0, "", "callers that each wait for their answer get none") {
		return
	}
	time.Sleep(2 * time.Second)

	const calm, judged = 3 * time.Second, 3 * time.Second
	length := calm + o.Lasts + o.Recovery + judged
	c.began, c.seconds = time.Now(), make([]crowdSecond, (length+o.Timeout)/time.Second+1)
	w.call(func() { c.offer(o.Share*capacity, length) })
	if o.Calls != "proposals" {
		w.call(func() { c.bystand(length) })
	}
	for i := 0; i < standingLeaders && (o.Calls == "elections" || o.Calls == "mixed"); i++ {
		w.call(func() { c.lead(fmt.Sprint("standing/", i), length) })
	}
	for _, m := range w.members() {
		w.call(func() { c.follow(m.process, length) })
	}
	if time.Sleep(calm); o.Surge > 0 {
		w.result.Faults["surge"]++
		c.offer((o.Surge-o.Share)*capacity, o.Lasts)
	} else {
		w.result.Ingredients = append(w.result.Ingredients, hook.Ingredient{Name: "freeze"})
		action{w, c.draw, w.members()[:w.tolerance()+1], "freeze"}.pause()
		time.Sleep(o.Lasts)
		w.restoreService(w.members())
	}
	c.awaitCallers()
	w.prices = prices{}

	w.result.Course = fmt.Sprintf("The nodes could serve %.0f visits a second.\n%s", capacity, c.table(length))
	healthy, _ := c.p99(0, calm-time.Second)
	after, missed := c.p99(length-judged, length)
	w.judge(history.Subsides, missed == 0 && after <= max(2*healthy+100*time.Millisecond, o.Prompt), "",
		"%v after the cause had passed, the p99 was %v and %d calls were missed; before, the p99 was %v", o.Recovery, after, missed, healthy)
	c.records.addFindingsTo(w.findings)
	for _, caller := range c.crowd {
		check(caller.Close())
	}
	w.converge()
}

func (c *crowdRun) awaitCallers() {
	for c.busy > 0 {
		time.Sleep(100 * time.Millisecond)
	}
}

// connect adds a client to the crowd, and opens its connections.
func (c *crowdRun) connect(endpoints []string, remote bool) {
	options := []client.Option{client.WithCluster(c.founding.Cluster.String())}
	if remote {
		endpoints, options = []string{pick(c.draw, endpoints...)}, append(options, client.WithMaxConnections(0))
	}
	caller, err := client.New(endpoints, options...)
	check(err)
	c.crowd = append(c.crowd, caller)
	for range 3 {
		_, _ = caller.Read(context.Background(), "first call") // which only has to be made
		time.Sleep(time.Second)
	}
}

// saturating is how many callers fill the nodes without overloading them, for the dearer kinds of call.
var saturating = map[string]int{"large claims": 5, "once": 30, "elections": 30, "claims": 50, "mixed": 50}

// capacity returns how many visits a second are served for callers that each wait for their last answer.
func (c *crowdRun) capacity() float64 {
	const lasting = 2 * time.Second
	callers := cmp.Or(saturating[c.Calls], 100)
	decided, end := 0, time.Now().Add(lasting)
	for range callers {
		c.call(func() {
			for time.Now().Before(end) {
				if c.visit(); time.Now().Before(end) {
					decided++
				}
			}
		})
	}
	c.awaitCallers()
	return float64(decided) / lasting.Seconds()
}

// offer begins so many visits a second, whatever becomes of them.
func (c *crowdRun) offer(perSecond float64, lasting time.Duration) {
	for end := time.Now().Add(lasting); time.Now().Before(end); {
		c.call(c.visit)
		time.Sleep(time.Duration(c.draw.ExpFloat64() / perSecond * float64(time.Second)))
	}
}

// time makes one call through some client, and counts it in the second in which it began.
func (c *crowdRun) time(call func(context.Context, *client.Client) (won bool, _ error)) {
	ctx, cancel := context.WithTimeout(context.Background(), c.Timeout)
	defer cancel()
	began := time.Now()
	won, err := call(ctx, pick(c.draw, c.crowd...))
	if c.seconds == nil {
		return
	}
	second := c.secondOf(began)
	if second.waits = append(second.waits, time.Since(began)); err != nil {
		second.missed++
	} else if won {
		c.secondOf(time.Now()).decided++
	}
}

func (c *crowdRun) secondOf(at time.Time) *crowdSecond {
	return &c.seconds[min(int(at.Sub(c.began)/time.Second), len(c.seconds)-1)]
}

// follow reads a node's counters at the end of each second. Its port would also tell of the real process, which differs between runs.
func (c *crowdRun) follow(p *process, lasting time.Duration) {
	read := func() load.Counts {
		page := httptest.NewRecorder()
		promhttp.HandlerFor(p.metrics, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/", nil))
		counts, err := load.ParseCounts(page.Body)
		check(err)
		return counts
	}
	for last := read(); time.Since(c.began) < lasting; {
		time.Sleep(time.Second - time.Since(c.began)%time.Second)
		now := read()
		c.seconds[min(time.Since(c.began), lasting)/time.Second-1].nodes.Add(last, now)
		last = now
	}
}

// p99 returns that of the calls which began in some seconds, and how many of them had no answer.
func (c *crowdRun) p99(from, to time.Duration) (_ time.Duration, missed int) {
	waits := []time.Duration{0}
	for _, second := range c.seconds[from/time.Second : to/time.Second] {
		waits, missed = append(waits, second.waits...), missed+second.missed
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100].Round(time.Millisecond), missed
}

func (c *crowdRun) table(length time.Duration) string {
	var out strings.Builder
	out.WriteString("second     p99  missed decided   calls refused ballots retries  hedges messages dropped\n")
	for at := time.Duration(0); at < length; at += time.Second {
		p99, missed := c.p99(at, at+time.Second)
		s := c.seconds[at/time.Second]
		n := s.nodes
		fmt.Fprintf(&out, "%6d %7v %7d %7d %7.0f %7.0f %7.0f %7.0f %7.0f %8.0f %7.0f\n",
			at/time.Second, p99, missed, s.decided, n.Calls, n.Refused, n.Ballots, n.Retries, n.Hedges, n.Messages, n.Dropped)
	}
	return out.String()
}

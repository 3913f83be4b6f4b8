package load

import (
	"bufio"
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/sleep"
)

// Counts is what nodes have done, by their own metrics.
type Counts struct {
	Calls     float64 `json:"calls"` // of clients, however they ended
	Won       float64 `json:"won"`
	Refused   float64 `json:"refused"` // as overloaded or unavailable
	Ballots   float64 `json:"ballots"`
	Retries   float64 `json:"retries"`
	Hedges    float64 `json:"hedges"`
	Messages  float64 `json:"messages"` // urgent ones, to other nodes
	Dropped   float64 `json:"dropped"`
	Processor float64 `json:"processor_s"`
	// Collections are of garbage, and count when their marking ends.
	Collections float64 `json:"collections"`
}

// NodesSecond is what all the nodes did in one second.
type NodesSecond struct {
	Counts
	// SlowestSync bounds the longest time that a node took to make a batch durable. It is up to twice that, since the nodes
	// count those times in buckets that double. For one beyond the last bucket, it is twice that bucket's bound.
	SlowestSync Millis `json:"slowest_sync_ms"`
}

// syncs is a histogram of a node's flushes: how many took no more than each bound.
type syncs struct {
	bounds []Millis
	counts []float64
}

// slowestSince returns the bound of the slowest flush since an earlier reading, which may be empty.
func (s syncs) slowestSince(earlier syncs) (slowest Millis) {
	quicker := 0.0
	for i, count := range s.counts {
		if i < len(earlier.counts) {
			count -= earlier.counts[i]
		}
		if count > quicker {
			slowest, quicker = s.bounds[i], count
		}
	}
	return slowest
}

func (s *syncs) addBucket(labels string, count float64) {
	_, text, _ := strings.Cut(labels, `le="`)
	seconds, _ := strconv.ParseFloat(strings.TrimRight(text, `"}`), 64)
	bound := Millis(1000 * seconds)
	if math.IsInf(seconds, 1) && len(s.bounds) > 0 {
		bound = 2 * s.bounds[len(s.bounds)-1]
	}
	s.bounds, s.counts = append(s.bounds, bound), append(s.counts, count)
}

// reading is a node's page of metrics.
type reading struct {
	Counts
	syncs syncs
}

// metric says where a count comes from: it is the sum of the series whose name and labels match.
type metric struct {
	count  *float64
	name   string
	labels []string // any one of them, or none for all series
}

func (c *Counts) metrics() []metric {
	const requests = "verdict_requests_total"
	return []metric{
		{&c.Calls, requests, nil}, {&c.Won, requests, []string{`"won"`}}, {&c.Refused, requests, []string{`"overloaded"`, `"unavailable"`}},
		{&c.Ballots, "verdict_ballots_total", nil}, {&c.Retries, "verdict_retries_total", nil}, {&c.Hedges, "verdict_hedges_total", nil},
		{&c.Messages, "verdict_peer_sent_messages_total", []string{`"urgent"`}},
		{&c.Dropped, "verdict_peer_dropped_messages_total", []string{`"urgent"`}},
		{&c.Processor, "process_cpu_seconds_total", nil}, {&c.Collections, "go_gc_duration_seconds_count", nil},
	}
}

// Add adds what has been counted between two readings.
func (c *Counts) Add(from, to Counts) {
	before, after := from.metrics(), to.metrics()
	for i, m := range c.metrics() {
		*m.count += *after[i].count - *before[i].count
	}
}

// readCounts returns what the process of the node at an address has counted since it started, and whether it told.
func readCounts(ctx context.Context, client access.Client, addr string) (c reading, ok bool) {
	resp, err := client.Do(ctx, http.MethodGet, addr, "/metrics", nil)
	if err != nil {
		return c, false
	}
	defer resp.Body.Close()
	c, err = parseReading(resp.Body)
	return c, err == nil && resp.StatusCode == http.StatusOK
}

// ParseCounts reads a node's page of metrics.
func ParseCounts(page io.Reader) (Counts, error) {
	c, err := parseReading(page)
	return c.Counts, err
}

func parseReading(page io.Reader) (c reading, _ error) {
	lines, metrics := bufio.NewScanner(page), c.metrics()
	for lines.Scan() {
		series, text, _ := strings.Cut(lines.Text(), " ")
		name, labels, _ := strings.Cut(series, "{")
		value, _ := strconv.ParseFloat(text, 64)
		if name == "verdict_flush_seconds_bucket" {
			c.syncs.addBucket(labels, value)
		}
		for _, m := range metrics {
			if m.name == name && (m.labels == nil || slices.ContainsFunc(m.labels, func(l string) bool { return strings.Contains(labels, l) })) {
				*m.count += value
			}
		}
	}
	return c, lines.Err()
}

// lethal are the faults that end a process, and with it its counters.
var lethal = []string{"kill", "stop", "reboot", "power-loss"}

// counters counts the work of a cluster's nodes. Their metrics cost a node time, so unless follow runs they are read only
// at the ends of a run and just before a node dies.
type counters []counter

type counter struct {
	client  access.Client
	addr    string
	total   Counts
	base    Counts // from which the present process counts
	dead    bool   // as far as the faults say
	lost    bool   // a reading failed, so total is too low
	seconds []NodesSecond
}

// startCounting takes the first reading of the nodes at the given addresses.
func startCounting(addresses []string, client access.Client) counters {
	all := make(counters, len(addresses))
	for i, addr := range addresses {
		all[i].client, all[i].addr = client, addr
	}
	all.each(func(c *counter) { c.base = c.read() })
	return all
}

// before must be called before each fault is applied.
func (all counters) before(f workload.Fault) {
	for _, node := range f.Nodes.Numbers {
		switch {
		case node < 0 || node >= len(all):
		case f.Do == "start":
			all[node].dead = false
		case slices.Contains(lethal, f.Do):
			all[node].close()
		}
	}
}

// follow reads every node at the end of each second, until ctx ends. A late reading is spread over the seconds that it covers.
func (all counters) follow(ctx context.Context) {
	began := time.Now()
	all.each(func(c *counter) {
		last, _ := readCounts(ctx, c.client, c.addr)
		for sleep.For(ctx, time.Second-time.Since(began)%time.Second) {
			now, ok := readCounts(ctx, c.client, c.addr)
			seconds := int(time.Since(began)/time.Second) - len(c.seconds)
			if !ok || seconds == 0 {
				continue
			}
			if now.Processor < last.Processor {
				last = reading{} // another process
			}
			each := NodesSecond{SlowestSync: now.syncs.slowestSince(last.syncs)}
			each.Add(last.Counts, now.Counts)
			for _, m := range each.metrics() {
				*m.count /= float64(seconds)
			}
			c.seconds, last = append(c.seconds, slices.Repeat([]NodesSecond{each}, seconds)...), now
		}
	})
}

// finish puts the counts in a report: those of each second, and the totals if they are whole.
func (all counters) finish(r *Report) {
	all.each((*counter).close)
	for _, c := range all {
		for i, second := range c.seconds {
			if i == len(r.Nodes) {
				r.Nodes = append(r.Nodes, NodesSecond{})
			}
			r.Nodes[i].Add(Counts{}, second.Counts)
			r.Nodes[i].SlowestSync = max(r.Nodes[i].SlowestSync, second.SlowestSync)
		}
	}
	if r.Decisions == 0 || slices.ContainsFunc(all, func(c counter) bool { return c.lost }) {
		return
	}
	for _, c := range all {
		r.BallotsPerSlot += c.total.Ballots / float64(r.Decisions)
		r.CPUPerThousand += 1000 * c.total.Processor / float64(r.Decisions)
	}
}

func (all counters) each(do func(*counter)) {
	var wg sync.WaitGroup
	for i := range all {
		wg.Go(func() { do(&all[i]) })
	}
	wg.Wait()
}

// close adds what the node's present process has counted.
func (c *counter) close() {
	if c.dead {
		return
	}
	now := c.read()
	c.total.Add(c.base, now)
	c.base, c.dead, c.lost = Counts{}, true, c.lost || now.Ballots < c.base.Ballots
}

func (c *counter) read() Counts {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	counts, ok := readCounts(ctx, c.client, c.addr)
	c.lost = c.lost || !ok
	return counts.Counts
}

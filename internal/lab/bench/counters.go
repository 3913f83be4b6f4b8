package bench

import (
	"bufio"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

const (
	ballotsMetric = "verdict_ballots_total"
	cpuMetric     = "process_cpu_seconds_total"
)

// lethal are the faults that end a process, and with it its counters.
var lethal = []string{"kill", "stop", "reboot", "power-loss"}

// Counters counts the ballots that a cluster's nodes begin and the processor time
// that they use, from their metrics. Those cost a node time, so they are read only
// at the ends of a run and just before a node dies.
type Counters []counter

type counter struct {
	client access.Client
	addr   string
	total  reading
	base   reading // from which the present process counts
	dead   bool    // as far as the faults say
	lost   bool    // a reading failed, so total is too low
}

type reading struct{ ballots, cpu float64 }

// StartCounting takes the first reading of the nodes at the given addresses.
func StartCounting(addresses []string, client access.Client) Counters {
	all := make(Counters, len(addresses))
	for i, addr := range addresses {
		all[i].client, all[i].addr = client, addr
	}
	all.each(func(c *counter) { c.base = c.read() })
	return all
}

// Before must be called before each fault is applied.
func (all Counters) Before(f workload.Fault) {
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

// Finish puts the counts in a report, if they are whole.
func (all Counters) Finish(r *load.Report) {
	all.each((*counter).close)
	if r.Decisions == 0 || slices.ContainsFunc(all, func(c counter) bool { return c.lost }) {
		return
	}
	for _, c := range all {
		r.BallotsPerSlot += c.total.ballots / float64(r.Decisions)
		r.CPUPerThousand += 1000 * c.total.cpu / float64(r.Decisions)
	}
}

func (all Counters) each(do func(*counter)) {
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
	c.total.ballots += now.ballots - c.base.ballots
	c.total.cpu += now.cpu - c.base.cpu
	c.base, c.dead, c.lost = reading{}, true, c.lost || now.ballots < c.base.ballots
}

func (c *counter) read() (r reading) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	resp, err := c.client.Do(ctx, http.MethodGet, c.addr, "/metrics", nil)
	if err != nil {
		c.lost = true
		return r
	}
	defer resp.Body.Close()
	lines := bufio.NewScanner(resp.Body)
	for lines.Scan() {
		switch name, value, _ := strings.Cut(lines.Text(), " "); name {
		case ballotsMetric:
			r.ballots, _ = strconv.ParseFloat(value, 64)
		case cpuMetric:
			r.cpu, _ = strconv.ParseFloat(value, 64)
		}
	}
	c.lost = c.lost || lines.Err() != nil || resp.StatusCode != http.StatusOK
	return r
}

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

	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/topology"
)

const ballotsMetric = "verdict_ballots_total"

// lethal are the faults that end a process, and with it its counters.
var lethal = []string{"kill", "stop", "reboot", "power-loss"}

// ballots counts the ballots that a cluster's nodes begin, from their metrics.
// Those cost a node time, so they are read only at the ends of a run and just
// before a node dies.
type ballots []counter

type counter struct {
	client access.Client
	addr   string
	total  float64
	base   float64 // the reading from which the present process counts
	dead   bool    // as far as the faults say
	lost   bool    // a reading failed, so total is too low
}

func startCounting(layout *topology.Map, client access.Client) ballots {
	b := make(ballots, len(layout.Nodes))
	for i, node := range layout.Nodes {
		b[i].client, b[i].addr = client, node.Address
	}
	b.each(func(c *counter) { c.base = c.read() })
	return b
}

func (b ballots) before(f workload.Fault) {
	for _, node := range f.Nodes.Numbers {
		switch {
		case node < 0 || node >= len(b):
		case f.Do == "start":
			b[node].dead = false
		case slices.Contains(lethal, f.Do):
			b[node].close()
		}
	}
}

// finish returns the count, and whether it is whole.
func (b ballots) finish() (total float64, whole bool) {
	b.each((*counter).close)
	for _, c := range b {
		total += c.total
	}
	return total, !slices.ContainsFunc(b, func(c counter) bool { return c.lost })
}

func (b ballots) each(do func(*counter)) {
	var wg sync.WaitGroup
	for i := range b {
		wg.Go(func() { do(&b[i]) })
	}
	wg.Wait()
}

// close adds what the node's present process has counted.
func (c *counter) close() {
	if !c.dead {
		gained := c.read() - c.base
		c.total, c.base, c.dead, c.lost = c.total+gained, 0, true, c.lost || gained < 0
	}
}

func (c *counter) read() float64 {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	if resp, err := c.client.Do(ctx, http.MethodGet, c.addr, "/metrics", nil); err == nil {
		defer resp.Body.Close()
		for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
			text, found := strings.CutPrefix(lines.Text(), ballotsMetric+" ")
			if value, err := strconv.ParseFloat(text, 64); found && err == nil {
				return value
			}
		}
	}
	c.lost = true
	return 0
}

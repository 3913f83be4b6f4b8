package bench

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/topology"
)

const ballotsMetric = "verdict_ballots_total"

// countBallots starts counting the ballots that all nodes begin. The function
// that it returns stops, and says whether every node's metrics could be read.
//
// A counter dies with its process, so it is read every few seconds and not only
// at the ends. What a killed node did since its last reading is not counted.
func countBallots(ctx context.Context, layout *topology.Map) (stop func() (total float64, known bool)) {
	interval := max(2*time.Second, time.Duration(len(layout.Nodes))*50*time.Millisecond)
	ctx, cancel := context.WithCancel(ctx)
	counters := make([]counter, len(layout.Nodes))
	var started, ended sync.WaitGroup
	started.Add(len(counters))
	for i, node := range layout.Nodes {
		ended.Go(func() {
			counters[i].read(node.Address)
			started.Done()
			// Each node has its own moment, so that the readings make no spike.
			pause := interval * time.Duration(i+1) / time.Duration(len(counters))
			for ; ctx.Err() == nil; pause = interval {
				select {
				case <-ctx.Done():
				case <-time.After(pause):
				}
				counters[i].read(node.Address)
			}
		})
	}
	started.Wait()
	return func() (total float64, known bool) {
		cancel()
		ended.Wait()
		for _, c := range counters {
			if !c.seen {
				return 0, false
			}
			total += c.gained
		}
		return total, true
	}
}

// counter follows one node's counter across its restarts.
type counter struct {
	seen         bool
	last, gained float64
}

var scraper = &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

func (c *counter) read(addr string) {
	resp, err := scraper.Get("http://" + addr + "/metrics")
	if err != nil {
		return
	}
	defer resp.Body.Close()
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		if text, found := strings.CutPrefix(lines.Text(), ballotsMetric+" "); found {
			if value, err := strconv.ParseFloat(text, 64); err == nil {
				c.observe(value)
			}
		}
	}
}

func (c *counter) observe(value float64) {
	if c.seen && value >= c.last {
		c.gained += value - c.last
	} else if c.seen {
		c.gained += value
	}
	c.seen, c.last = true, value
}

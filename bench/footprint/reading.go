package footprint

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/verdict-project/verdict/internal/lab/local"
)

const (
	connections   = "verdict_peer_connections"
	frames        = "verdict_peer_sent_frames_total"
	cpuSeconds    = "process_cpu_seconds_total"
	residentBytes = "process_resident_memory_bytes"
)

// reading is the mean of each metric over a cluster's nodes, with its labels summed.
type reading struct {
	at   time.Time
	mean map[string]float64
}

func readAfter(ctx context.Context, delay time.Duration, cluster *local.Cluster) (reading, error) {
	select {
	case <-ctx.Done():
		return reading{}, ctx.Err()
	case <-time.After(delay):
	}
	r := reading{time.Now(), map[string]float64{}}
	for _, n := range cluster.Nodes {
		if err := r.add(n.Addr, 1/float64(len(cluster.Nodes))); err != nil {
			return r, fmt.Errorf("read the metrics of node %s: %w%s", n.Name, err, n.LogTail())
		}
	}
	return r, nil
}

var scraper = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

func (r reading) add(addr string, weight float64) error {
	resp, err := scraper.Get("http://" + addr + "/metrics")
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	if err != nil {
		return err
	}
	for _, name := range []string{connections, frames, cpuSeconds, residentBytes} {
		if families[name] == nil {
			return fmt.Errorf("it does not report %s", name)
		}
		for _, m := range families[name].GetMetric() {
			r.mean[name] += weight * (m.GetCounter().GetValue() + m.GetGauge().GetValue())
		}
	}
	return nil
}

package host

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/store/runs"
)

// tableCollector reports the store's tables when it is scraped. While the store is closed, it reports zeros.
type tableCollector struct{ replicas *Replicas }

func (c tableCollector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c tableCollector) Collect(out chan<- prometheus.Metric) {
	var stats runs.Stats
	var erasing int64
	if h := c.replicas.host.Load(); h != nil {
		if stats = h.store.TableStats(); h.store.Erasing() {
			erasing = 1
		}
	}
	report := func(kind prometheus.ValueType, name string, value int64, help string) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), kind, float64(value))
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	report(gauge, "verdict_store_table_bytes", stats.Bytes, "The size of the store's tables.")
	report(gauge, "verdict_store_runs", int64(stats.Runs), "Runs of tables that a look-up asks.")
	report(gauge, "verdict_store_filter_bytes", stats.MemoryBytes, "Memory that the tables' filters and indexes take.")
	report(gauge, "verdict_store_filter_wanted_bytes", stats.WantedBytes, "Memory that the tables' filters and indexes would take without a limit.")
	report(gauge, "verdict_store_filter_limit_bytes", stats.LimitBytes, "Memory that the tables' filters and indexes may take.")
	report(gauge, "verdict_store_erasing", erasing, "1 while the store's files may still hold records that are retired.")
	report(counter, "verdict_store_reads_total", stats.Reads, "Blocks of tables that look-ups have read.")
	report(counter, "verdict_store_table_written_bytes_total", stats.WrittenBytes, "Bytes of tables written by checkpoints, merges and shipments.")
}

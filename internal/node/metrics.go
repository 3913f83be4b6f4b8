package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

type metrics struct {
	ballots, retries          prometheus.Counter
	turnedAway                prometheus.Counter
	flushSeconds, flushWrites prometheus.Histogram
}

func newMetrics(rs *Replicas, registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	histogram := func(name, help string, buckets []float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	registry.MustRegister(statusCollector{rs})
	return &metrics{
		ballots:    counter("verdict_ballots_total", "Rounds begun by this node's replicas."),
		retries:    counter("verdict_retries_total", "Times that a slot stayed open until its retry timer."),
		turnedAway: counter("verdict_disk_reads_refused_total", "Requests and messages left to other replicas because reads of the disk were far behind."),
		flushSeconds: histogram("verdict_flush_seconds", "Time to make one batch durable.",
			prometheus.ExponentialBuckets(50e-6, 2, 16)),
		flushWrites: histogram("verdict_flush_writes", "Records in one batch.",
			prometheus.ExponentialBuckets(1, 4, 9)),
	}
}

// statusCollector reports Status when it is scraped.
type statusCollector struct{ replicas *Replicas }

var (
	replicasDesc  = prometheus.NewDesc("verdict_replicas", "This node's replicas, by state.", []string{"state"}, nil)
	troubledDesc  = prometheus.NewDesc("verdict_replicas_troubled", "Replicas that do not vote or reach no majority.", nil, nil)
	repairingDesc = prometheus.NewDesc("verdict_replicas_repairing", "Replicas that vote, but may lack decisions that were made without them.", nil, nil)
	recordsDesc   = prometheus.NewDesc("verdict_records", "Slots of which this node holds a record.", nil, nil)
	conflictsDesc = prometheus.NewDesc("verdict_conflicting_slots", "Slots for which this node holds several decisions, and that no operator has settled.", nil, nil)
	shortDesc     = prometheus.NewDesc("verdict_groups_short", "This node's groups in which it reaches fewer voters than there are seats.", nil, nil)
	spareDesc     = prometheus.NewDesc("verdict_spare_voters", "How many more voters the weakest of this node's groups can lose; negative once it has stopped.", nil, nil)
	fullDesc      = prometheus.NewDesc("verdict_disk_full", "1 while this node does not vote for lack of room.", nil, nil)
	copiedDesc    = prometheus.NewDesc("verdict_copied_records_total", "Records fetched to repair or catch up.", nil, nil)
)

func (statusCollector) Describe(out chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{replicasDesc, troubledDesc, repairingDesc, recordsDesc, conflictsDesc, shortDesc, spareDesc, fullDesc, copiedDesc} {
		out <- desc
	}
}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	status := c.replicas.Status()
	states := map[ReplicaState]float64{Voting: 0, Blank: 0, Unknown: 0, Behind: 0, Retired: 0}
	var troubled, repairing, records, conflicts float64
	for _, s := range status.Replicas {
		states[s.State]++
		records += float64(s.Records)
		conflicts += float64(s.Conflicts)
		if s.Trouble != "" && s.State != Retired {
			troubled++
		}
		if s.Repairing {
			repairing++
		}
	}
	for state, count := range states {
		out <- prometheus.MustNewConstMetric(replicasDesc, prometheus.GaugeValue, count, string(state))
	}
	out <- prometheus.MustNewConstMetric(troubledDesc, prometheus.GaugeValue, troubled)
	out <- prometheus.MustNewConstMetric(repairingDesc, prometheus.GaugeValue, repairing)
	out <- prometheus.MustNewConstMetric(recordsDesc, prometheus.GaugeValue, records)
	out <- prometheus.MustNewConstMetric(conflictsDesc, prometheus.GaugeValue, conflicts)
	out <- prometheus.MustNewConstMetric(copiedDesc, prometheus.CounterValue, float64(status.Copied))
	c.collectMargins(status, out)
}

func (c statusCollector) collectMargins(status Status, out chan<- prometheus.Metric) {
	size := len(c.replicas.node.Map().Groups[0])
	fewest, short, full := size, 0.0, 0.0
	for _, s := range status.Replicas {
		if s.State != Retired && s.Voters < size {
			fewest = min(fewest, s.Voters)
			short++
		}
	}
	if status.DiskFull {
		full = 1
	}
	out <- prometheus.MustNewConstMetric(shortDesc, prometheus.GaugeValue, short)
	out <- prometheus.MustNewConstMetric(spareDesc, prometheus.GaugeValue, float64(fewest-paxos.Majority(size)))
	out <- prometheus.MustNewConstMetric(fullDesc, prometheus.GaugeValue, full)
}

package host

import (
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
	"github.com/verdict-project/verdict/internal/store/runs"
)

type metrics struct {
	ballots, retries, turns          prometheus.Counter
	readsRefused, runSlots, runReads prometheus.Counter
	flushSeconds, flushWrites        prometheus.Histogram
}

func newMetrics(rs *Replicas, registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	histogram := func(name, help string, buckets []float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	registry.MustRegister(statusCollector{rs}, tableCollector{rs})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "verdict_open_runs", Help: "Runs of slots that this node has sent or received, and that are not yet decided."},
		func() float64 { return float64(rs.OpenRuns()) })
	return &metrics{
		ballots:      counter("verdict_ballots_total", "Rounds begun by this node's replicas."),
		runSlots:     counter("verdict_run_slots_total", "Those of the rounds that went out in runs, which is the cheapest way."),
		runReads:     counter("verdict_run_reads_total", "Reads of undecided slots that went out in runs."),
		turns:        counter("verdict_turns_total", "Times that one of this node's replicas has passed a seat over, or taken its own slots back."),
		retries:      counter("verdict_retries_total", "Times that a slot stayed open until its retry timer."),
		readsRefused: counter("verdict_disk_reads_refused_total", "Requests and messages left to other replicas because reads of the disk were far behind."),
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
	conflictsDesc = prometheus.NewDesc("verdict_conflicting_slots", "Slots for which this node holds several decisions.", nil, nil)
	shortDesc     = prometheus.NewDesc("verdict_groups_short", "This node's groups in which it reaches fewer voters than there are seats.", nil, nil)
	spareDesc     = prometheus.NewDesc("verdict_spare_voters", "How many more voters the weakest of this node's groups can lose; negative once it has stopped.", nil, nil)
	groupsDesc    = prometheus.NewDesc("verdict_groups", "The groups of the cluster.", nil, nil)
	votersDesc    = prometheus.NewDesc("verdict_group_voters", "The voters that this node reaches in each group in which it holds a seat.", []string{"group"}, nil)
	fullDesc      = prometheus.NewDesc("verdict_disk_full", "1 while this node does not vote for lack of room.", nil, nil)
	hungDesc      = prometheus.NewDesc("verdict_disk_hung", "1 while this node does not vote because its disk has not answered for 2 s.", nil, nil)
	inDoubtDesc   = prometheus.NewDesc("verdict_groups_in_doubt", "This node's groups that have stopped because rebooted disks cannot be compared with one that is missing.", nil, nil)
	copiedDesc    = prometheus.NewDesc("verdict_copied_records_total", "Records fetched to repair or catch up.", nil, nil)
)

func (statusCollector) Describe(out chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{replicasDesc, troubledDesc, repairingDesc, recordsDesc, conflictsDesc, shortDesc, spareDesc, groupsDesc, votersDesc, fullDesc, hungDesc, inDoubtDesc, copiedDesc} {
		out <- desc
	}
}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	status := c.replicas.Status()
	states := map[diagnosis.ReplicaState]float64{diagnosis.Voting: 0, diagnosis.Blank: 0, diagnosis.Unknown: 0, diagnosis.Behind: 0, diagnosis.Retired: 0, diagnosis.Recovering: 0, diagnosis.Parked: 0}
	var troubled, repairing, records, conflicts float64
	for _, s := range status.Replicas {
		states[s.State]++
		records += float64(s.Records)
		conflicts += float64(s.Conflicts)
		if s.Trouble != "" && s.State != diagnosis.Retired {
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

func (c statusCollector) collectMargins(status diagnosis.Status, out chan<- prometheus.Metric) {
	n := c.replicas.node
	layout := n.Map()
	size := len(layout.Groups[0])
	fewest, short, inDoubt := size, 0.0, 0.0
	count := func(group uint32, voters int) {
		out <- prometheus.MustNewConstMetric(votersDesc, prometheus.GaugeValue, float64(voters), strconv.Itoa(int(group)))
		if voters < size {
			fewest = min(fewest, voters)
			short++
		}
	}
	for _, s := range status.Replicas {
		// A retired replica hears from no other, and a learner does not hear whether the holder of its seat votes.
		if s.State == diagnosis.Retired || s.Unclaimed {
			continue
		}
		count(s.Group, s.Voters)
		if s.InDoubt {
			inDoubt++
		}
	}
	if len(status.Replicas) == 0 { // the store is closed, so only the links show who may vote
		for _, id := range layout.GroupsOf(n.ID) {
			count(id, len(slices.DeleteFunc(slices.Clone(layout.Groups[id]), func(seat topology.Seat) bool {
				holder := seat.Incumbent().Node
				return holder == n.ID || !n.Up(holder) || n.replicas.Abstains(holder)
			})))
		}
	}
	oneIf := map[bool]float64{true: 1}
	out <- prometheus.MustNewConstMetric(groupsDesc, prometheus.GaugeValue, float64(len(layout.Groups)))
	out <- prometheus.MustNewConstMetric(shortDesc, prometheus.GaugeValue, short)
	out <- prometheus.MustNewConstMetric(spareDesc, prometheus.GaugeValue, float64(fewest-paxos.Majority(size)))
	out <- prometheus.MustNewConstMetric(inDoubtDesc, prometheus.GaugeValue, inDoubt)
	out <- prometheus.MustNewConstMetric(fullDesc, prometheus.GaugeValue, oneIf[status.DiskFull])
	out <- prometheus.MustNewConstMetric(hungDesc, prometheus.GaugeValue, oneIf[status.DiskHung])
}

// tableCollector reports the store's tables when it is scraped. While the store is closed, it reports zeros.
type tableCollector struct{ replicas *Replicas }

func (c tableCollector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c tableCollector) Collect(out chan<- prometheus.Metric) {
	var stats runs.Stats
	var erasing int64
	if h := c.replicas.host.Load(); h != nil {
		if stats = h.store.TableStats(); h.store.Erasing() || h.retiredAside.Load() {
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

package host

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Status is a node's view of its own replicas.
type Status struct {
	Node string `json:"node"`
	// Copied counts the records fetched from other nodes since the start.
	Copied int64 `json:"copied"`
	// Spare counts the records that it still holds of seats that it has handed over.
	Spare    uint64          `json:"spare_records"`
	DiskFull bool            `json:"disk_full"`
	DiskHung bool            `json:"disk_hung,omitempty"`
	Replicas []ReplicaStatus `json:"replicas"`
	// FlushSeconds is how long its recent flushes took.
	FlushSeconds float64 `json:"flush_seconds,omitempty"`
	// Drained is set from the announcement of a drain until its end.
	Drained bool `json:"drained,omitempty"`
	// Lost has the ids of the members that were declared lost.
	Lost []uint32 `json:"lost,omitempty"`
	// AwaitsMap is set while the node runs no replica because its store had no map.
	AwaitsMap bool `json:"awaits_map,omitempty"`
}

// ReplicaState is what a replica is doing.
type ReplicaState string

// The states of a replica. Only a Voting one votes or answers.
const (
	Voting  ReplicaState = "voting"
	Blank   ReplicaState = "blank"   // empty, and waiting to found the group or to catch up with it
	Unknown ReplicaState = "unknown" // nothing shows whether its disk is current
	Behind  ReplicaState = "behind"  // its disk is old, damaged or new to the seat
	Retired ReplicaState = "retired" // its seat has passed to another node
	Parked  ReplicaState = "parked"  // its node is drained
	// Recovering: it is merging its group's survivors, at the first start after 'verdict recover'.
	Recovering ReplicaState = "recovering"
)

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	Group   uint32       `json:"group"`
	Seat    uint8        `json:"seat"`
	Term    uint32       `json:"term"`
	State   ReplicaState `json:"state"`
	Records uint64       `json:"records"`
	// Conflicts counts the slots that were decided more than once.
	Conflicts int `json:"conflicts,omitempty"`
	// Repairing is set while a voter may lack decisions that were made without it.
	// It gives no wrong answer for that, but is not a full copy.
	Repairing bool `json:"repairing,omitempty"`
	// Unclaimed is set for a learner, and for a new holder until it claims its seat.
	Unclaimed bool `json:"heir,omitempty"`
	// Voters counts the replicas in reach that can vote now, this one included.
	Voters int `json:"voters"`
	// Trouble says why the replica cannot decide, and is empty if it can.
	Trouble string `json:"trouble,omitempty"`
	// InDoubt is set while the group has stopped because rebooted disks cannot be compared with one that is missing.
	InDoubt bool `json:"in_doubt,omitempty"`

	Durable bool `json:"-"` // it would vote after a crash too
}

// Status describes the node's replicas.
func (rs *Replicas) Status() Status {
	status := Status{Node: rs.node.Name, Replicas: []ReplicaStatus{}, DiskFull: rs.noRoom.Load()}
	h := rs.host.Load()
	if h != nil {
		status.Copied, status.DiskFull, status.DiskHung = h.repair.copied.Load(), h.full(), h.hung()
		status.FlushSeconds = time.Duration(h.flusher.usual.Load()).Seconds()
		for _, id := range h.spare(rs.node.Map()) {
			status.Spare += h.store.Group(id).Count()
		}
	}
	for _, g := range h.all() {
		if s, ok := g.status(); ok {
			status.Replicas = append(status.Replicas, s)
		}
	}
	status.Drained = rs.Parked()
	status.Lost = slices.DeleteFunc(slices.Clone(rs.Lost()), func(id uint32) bool { _, member := rs.node.Map().Node(id); return !member })
	status.AwaitsMap = h == nil && rs.node.AwaitsMap()
	return status
}

// StatusOf describes the replica of a group, if the node runs one.
func (rs *Replicas) StatusOf(group uint32) (ReplicaStatus, bool) { return rs.group(group).status() }

// Troubled reports whether the node runs a replica of the group that reaches no majority of voters.
func (rs *Replicas) Troubled(group uint32) bool {
	g := rs.group(group)
	if !g.enter() {
		return false
	}
	defer g.mu.Unlock()
	header := g.replica.Header()
	return len(g.census()[Voting]) < paxos.Majority(header.Epoch.Size())
}

func (g *group) status() (ReplicaStatus, bool) {
	if !g.enter() {
		return ReplicaStatus{}, false
	}
	defer g.mu.Unlock()
	header, reach := g.replica.Header(), g.census()
	s := ReplicaStatus{
		Group: g.id, Seat: uint8(header.Seat), Term: header.Term,
		State: g.state(), Voters: len(reach[Voting]),
		Unclaimed: g.unclaimed(), Conflicts: g.disk.Conflicts(),
	}
	saved, evidence := g.disk.Saved()
	s.Durable = saved.Term == header.Term && saved.Unmerged == "" && stateOf(saved.Joined, max(saved.Standing, evidence)) == Voting
	if s.State == Recovering {
		s.Trouble = g.explainRecovering()
	} else if majority := paxos.Majority(header.Epoch.Size()); s.Voters < majority {
		missing := g.missing()
		s.Trouble, s.InDoubt = g.explain(reach, missing), inDoubt(reach, missing, header.Epoch.Size())
	} else if s.State == Parked {
		s.Trouble = errDrained.Error()
	} else if s.State != Voting {
		s.Trouble = fmt.Sprintf("this node's replica is %s, and does not vote until it has caught up", s.State)
	} else if !s.Durable {
		s.Trouble = "this node's replica has caught up, and has yet to flush that" // a crash now would undo it
	}
	s.Repairing = s.State == Voting && !g.isFullCopy(time.Now())
	s.Records = g.disk.Count() // only now, since the flush that makes the copy full may end at any moment
	if g.host.full() && !s.InDoubt {
		s.Trouble = "this node's disk is full; it votes again once there is room"
	}
	return s, true
}

func (g *group) unclaimed() bool {
	header := g.replica.Header()
	return header.Epoch[header.Seat].Term < header.Term
}

func (g *group) state() ReplicaState {
	if g.replica.Retired() {
		return Retired
	}
	if g.replica.Recovering() {
		return Recovering
	}
	if g.replica.Parked() {
		return Parked
	}
	header := g.replica.Header()
	return stateOf(header.Joined, header.Standing)
}

func stateOf(joined bool, standing replica.Standing) ReplicaState {
	switch {
	case standing == replica.Behind:
		return Behind
	case !joined:
		return Blank
	case standing == replica.Unknown:
		return Unknown
	}
	return Voting
}

type metrics struct {
	ballots, retries          prometheus.Counter
	readsRefused              prometheus.Counter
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
	registry.MustRegister(statusCollector{rs}, tableCollector{rs})
	return &metrics{
		ballots:      counter("verdict_ballots_total", "Rounds begun by this node's replicas."),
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
	fullDesc      = prometheus.NewDesc("verdict_disk_full", "1 while this node does not vote for lack of room.", nil, nil)
	hungDesc      = prometheus.NewDesc("verdict_disk_hung", "1 while this node does not vote because its disk has not answered for 2 s.", nil, nil)
	inDoubtDesc   = prometheus.NewDesc("verdict_groups_in_doubt", "This node's groups that have stopped because rebooted disks cannot be compared with one that is missing.", nil, nil)
	copiedDesc    = prometheus.NewDesc("verdict_copied_records_total", "Records fetched to repair or catch up.", nil, nil)
)

func (statusCollector) Describe(out chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{replicasDesc, troubledDesc, repairingDesc, recordsDesc, conflictsDesc, shortDesc, spareDesc, fullDesc, hungDesc, inDoubtDesc, copiedDesc} {
		out <- desc
	}
}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	status := c.replicas.Status()
	states := map[ReplicaState]float64{Voting: 0, Blank: 0, Unknown: 0, Behind: 0, Retired: 0, Recovering: 0, Parked: 0}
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
	n := c.replicas.node
	layout := n.Map()
	size := len(layout.Groups[0])
	fewest, short, inDoubt := size, 0.0, 0.0
	count := func(voters int) {
		if voters < size {
			fewest = min(fewest, voters)
			short++
		}
	}
	for _, s := range status.Replicas {
		if s.State != Retired {
			count(s.Voters)
		}
		if s.InDoubt {
			inDoubt++
		}
	}
	if len(status.Replicas) == 0 { // the store is closed, so only the links show who may vote
		for _, id := range layout.GroupsOf(n.ID) {
			count(len(slices.DeleteFunc(slices.Clone(layout.Groups[id]), func(seat topology.Seat) bool {
				holder := seat.Incumbent().Node
				return holder == n.ID || !n.Up(holder) || n.replicas.Abstains(holder)
			})))
		}
	}
	oneIf := map[bool]float64{true: 1}
	out <- prometheus.MustNewConstMetric(shortDesc, prometheus.GaugeValue, short)
	out <- prometheus.MustNewConstMetric(spareDesc, prometheus.GaugeValue, float64(fewest-paxos.Majority(size)))
	out <- prometheus.MustNewConstMetric(inDoubtDesc, prometheus.GaugeValue, inDoubt)
	out <- prometheus.MustNewConstMetric(fullDesc, prometheus.GaugeValue, oneIf[status.DiskFull])
	out <- prometheus.MustNewConstMetric(hungDesc, prometheus.GaugeValue, oneIf[status.DiskHung])
}

package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
	"github.com/verdict-project/verdict/internal/node/members"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/sleep"
)

// The overview shows the state of each node and group, and which nodes can safely be stopped.
//
// Nothing is collected ahead of time. The node that is asked puts one question to
// every other, so a cluster that nobody is looking at pays nothing for its size.

const (
	topicReport = "report"
	// sampleInterval is the time over which rates and waits are measured.
	sampleInterval = time.Second
)

// NodeReport is what a node says of itself.
type NodeReport struct {
	diagnosis.Status
	Release string           `json:"release"`
	Uptime  float64          `json:"uptime_seconds"`
	Rates   Tally            `json:"rates"`
	Books   retention.Report `json:"books"`

	Healing members.Healing `json:"healing,omitzero"`
	// RoundTrips are to its neighbours, by id.
	RoundTrips map[uint32]time.Duration `json:"round_trips,omitempty"`
	// Lag is how late its timers have fired lately.
	Lag time.Duration `json:"lag,omitempty"`
}

// Report makes n answer other nodes' surveys, and measures its traffic until ctx ends.
func Report(ctx context.Context, n *node.Node, tally func() Tally) {
	started, version := time.Now(), process.Version()
	var rates atomic.Pointer[Tally]
	rates.Store(&Tally{})
	var lag atomic.Int64
	lags := make([]time.Duration, lagSamples)
	n.RPC().Handle(topicReport, func([]byte) ([]byte, error) {
		return json.Marshal(NodeReport{
			Status: n.Replicas().Status(), Release: version, Uptime: time.Since(started).Seconds(), Rates: *rates.Load(), Books: n.Retention().Report(),
			Healing: n.Members().Healing(), RoundTrips: n.RoundTrips(), Lag: time.Duration(lag.Load()),
		})
	})
	for before, then := tally(), started; ; {
		if !sleep.For(ctx, sampleInterval) {
			return
		}
		after, now := tally(), time.Now()
		rates.Store(new(after.since(before, now.Sub(then))))
		lags = append(lags[1:], now.Sub(then)-sampleInterval)
		lag.Store(int64(median(lags)))
		before, then = after, now
	}
}

// Survey asks every node for its report. Nothing is cached: an operator who has just stopped one node, and asks
// whether the next can be stopped, needs the present state.
//
// This node's map may be old. That matters for a node that is silent, or runs a replica which the map does not give it,
// so such a node can be stopped only if the control group confirms the map.
func Survey(ctx context.Context, n *node.Node) Overview {
	layout, self := n.Map(), n.Replicas().Status().Node
	reports := askForReports(ctx, n, layout)
	unaccounted := func(member topology.Node) bool {
		report, answered := reports[member.ID]
		return !answered || slices.ContainsFunc(report.Replicas, func(s diagnosis.ReplicaStatus) bool {
			return !slices.Contains(layout.Groups[s.Group][s.Seat].Replicas(), moves.Tenure{Node: member.ID, Term: s.Term})
		})
	}
	view := Assess(layout, self, reports)
	if !slices.ContainsFunc(layout.Nodes, unaccounted) {
		return view
	}
	brief, cancel := context.WithTimeout(ctx, mesh.RPCTimeout/2)
	defer cancel()
	latest, err := n.Maps().LatestMap(brief)
	if latest.Version != layout.Version {
		layout, reports = latest, askForReports(ctx, n, latest)
		view = Assess(layout, self, reports)
	}
	for i, member := range layout.Nodes {
		if described := &view.Nodes[i]; err != nil && unaccounted(member) && described.State != NodeLost {
			described.CanStop, described.SeatsUnknown = false, true
		}
	}
	return view
}

func askForReports(ctx context.Context, n *node.Node, layout *topology.Map) map[uint32]NodeReport {
	var ids []uint32
	for _, other := range layout.Nodes {
		ids = append(ids, other.ID)
	}
	reports := map[uint32]NodeReport{}
	for id, answer := range n.RPC().AskAll(ctx, ids, topicReport, nil) {
		var report NodeReport
		if json.Unmarshal(answer, &report) == nil {
			reports[id] = report
		}
	}
	return reports
}

// Overview is a cluster at one moment, as one of its nodes found it.
type Overview struct {
	Cluster    string `json:"cluster"`
	MapVersion uint32 `json:"map_version"`
	SeenFrom   string `json:"seen_from"`
	// Refresh is how many seconds a watcher should let pass before it asks again.
	Refresh int    `json:"refresh_seconds"`
	Health  Health `json:"health"`  // of the weakest group, or Conflicted
	Summary string `json:"summary"` // the same in a sentence
	// Conflicts counts the slots that were decided more than once.
	Conflicts int `json:"conflicts"`
	// Counts says how many groups have each Health.
	Counts  map[Health]int  `json:"counts"`
	Control Control         `json:"control"`
	Healing members.Healing `json:"healing"`
	Traffic Traffic         `json:"traffic"`
	Books   BooksStatus     `json:"books"`
	// Restore is left out unless the cluster was made for one.
	Restore topology.Restore `json:"restore,omitzero"`
	// Homes are the home rules, sorted by prefix.
	Homes  []paxos.HomeRule `json:"homes,omitempty"`
	Nodes  []Node           `json:"nodes"`
	Groups []Group          `json:"groups"` // by number
}

// Control describes the group that decides changes of the map.
type Control struct {
	Group  int      `json:"group"`
	Health Health   `json:"health"`
	Nodes  []string `json:"nodes"` // its holders
	// Cure is set while it has stopped, and says what an operator can do.
	Cure string `json:"cure,omitempty"`
}

func (a assessment) control(layout *topology.Map, g Group) Control {
	c := Control{Group: topology.ControlGroup, Health: g.Health, Cure: g.Trouble}
	for _, seat := range layout.Groups[topology.ControlGroup] {
		c.Nodes = append(c.Nodes, a.nodes[seat.Node].Name)
	}
	return c
}

// Health says how many of a group's seats vote.
type Health string

// The health of a group.
const (
	Full    Health = "full"    // all
	Short   Health = "short"   // not all, but more than a majority
	Fragile Health = "fragile" // a bare majority: one more failure stops it
	Stopped Health = "stopped" // fewer
)

// Conflicted is the health of a cluster that has Conflicts, however many of its seats vote.
const Conflicted Health = "conflicted"

var worstFirst = []Health{Stopped, Fragile, Short, Full}

// The states that a replica has here, besides those that its node reports.
const (
	Down     diagnosis.ReplicaState = "down"      // its node does not answer
	DiskFull diagnosis.ReplicaState = "disk-full" // it votes again once there is room
	DiskHung diagnosis.ReplicaState = "disk-hung" // it votes again once its disk answers
	Absent   diagnosis.ReplicaState = "absent"    // its node answers, but does not run it yet
)

// Group is one group of replicas.
type Group struct {
	Health Health `json:"health"`
	Voters int    `json:"voters"`
	// Conflicts is the most that any of its replicas holds.
	Conflicts int `json:"conflicts,omitempty"`
	// Replicas are in order of seat. A seat that is being handed over has two or more.
	Replicas []Replica `json:"replicas"`
	// Trouble says what an operator can do about a stopped group.
	Trouble string `json:"trouble,omitempty"`
}

func (g Group) repairing() bool {
	return slices.ContainsFunc(g.Replicas, func(r Replica) bool { return r.Repairing })
}

// Replica is one node's part in a group.
type Replica struct {
	Node    string                 `json:"node"`
	Seat    int                    `json:"seat"`
	State   diagnosis.ReplicaState `json:"state"`
	Records uint64                 `json:"records"`
	// Repairing is set if it votes, but may lack decisions that were made without it.
	Repairing bool `json:"repairing,omitempty"`
	// Reaches counts the voters in its reach, if it votes itself.
	Reaches int `json:"voters_in_reach,omitempty"`
}

// NodeState sums up a node's replicas.
type NodeState string

// The states of a node.
const (
	Up          NodeState = "up"
	CatchingUp  NodeState = "catching-up"
	NodeDown    NodeState = NodeState(Down)
	NodeFull    NodeState = NodeState(DiskFull)
	NodeHung    NodeState = NodeState(DiskHung)
	NodeDrained NodeState = "drained"
	NodeLost    NodeState = "lost"
)

// Node is one node of the cluster.
type Node struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	Leaving bool   `json:"leaving,omitempty"`
	// Spare, Away and Maintenance are as in the map.
	Spare       bool `json:"spare,omitempty"`
	Away        bool `json:"away,omitempty"`
	Maintenance bool `json:"maintenance,omitempty"`
	// Slow says in what the node is far slower than most, if it is.
	Slow string `json:"slow,omitempty"`

	State    NodeState `json:"state"`
	Release  string    `json:"release,omitempty"`
	Uptime   float64   `json:"uptime_seconds"`
	Replicas int       `json:"replicas"`
	Voting   int       `json:"voting"`
	// Records counts those that the node holds. Missing estimates how many its replicas that are catching up have
	// yet to copy, by comparing each with the largest replica of its group.
	Records uint64  `json:"records"`
	Missing uint64  `json:"missing_records"`
	Traffic Traffic `json:"traffic"`
	// CanStop says that each of its groups has a majority without it. Of those
	// groups, WouldStop would have none, and WouldBeFragile a bare one.
	CanStop        bool `json:"can_stop"`
	WouldStop      int  `json:"groups_stopped_without_it"`
	WouldBeFragile int  `json:"groups_fragile_without_it"`
	// SeatsUnknown says that it may hold seats by a newer map than this overview's. CanStop is false then.
	SeatsUnknown bool `json:"seats_unknown,omitempty"`
}

// Node returns the node of the given name.
func (o *Overview) Node(name string) (Node, bool) {
	i := slices.IndexFunc(o.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return Node{}, false
	}
	return o.Nodes[i], true
}

// Well reports whether every seat votes and is a full copy, and every node is up or has been healed.
func (o *Overview) Well() bool {
	return o.Health == Full && !slices.ContainsFunc(o.Nodes, func(n Node) bool { return n.State != Up && !n.healed() })
}

func (n Node) healed() bool { return n.Away && n.Replicas == 0 }

// nodesPerSecond sets Overview.Refresh. Each overview asks every node, so a larger cluster is refreshed less
// often, and one watcher causes at most this many questions a second.
const nodesPerSecond = 200

// Assess makes an overview of the reports of those nodes that answered, by id.
func Assess(layout *topology.Map, seenFrom string, reports map[uint32]NodeReport) Overview {
	o := Overview{
		Cluster: layout.Cluster.String(), MapVersion: layout.Version, SeenFrom: seenFrom, Homes: layout.HomeRules, Restore: layout.Restore,
		Refresh: 1 + len(layout.Nodes)/nodesPerSecond,
		Counts:  map[Health]int{Full: 0, Short: 0, Fragile: 0, Stopped: 0},
		Nodes:   make([]Node, len(layout.Nodes)),
	}
	a := assessment{reports: reports, size: len(layout.Groups[0]), nodes: map[uint32]*Node{}}
	var total Tally
	for i, n := range layout.Nodes {
		o.Nodes[i] = a.describe(n)
		a.nodes[n.ID] = &o.Nodes[i]
		total.add(reports[n.ID].Rates, 1)
	}
	for _, report := range reports {
		for _, id := range report.Lost {
			if n := a.nodes[id]; n != nil {
				n.State = NodeLost
			}
		}
	}
	for id := range layout.Groups {
		g := a.group(layout, uint32(id))
		o.Groups = append(o.Groups, g)
		o.Counts[g.Health]++
		o.Conflicts += g.Conflicts
	}
	o.Control = a.control(layout, o.Groups[topology.ControlGroup])
	o.Healing = a.healing(layout, o.Control)
	a.nameTheSlow()
	o.Books = assessBooks(layout, reports)
	o.Health = worstFirst[slices.IndexFunc(worstFirst, func(h Health) bool { return o.Counts[h] > 0 })]
	o.Traffic, o.Summary = total.traffic(), o.summarise()+o.nameTheDown()
	if o.Conflicts > 0 {
		conflicts := fmt.Sprintf("CONFLICT: %d slots were decided more than once, and are refused. See 'verdict conflicts'.", o.Conflicts)
		if o.Health != Full {
			conflicts += " " + o.Summary
		}
		o.Health, o.Summary = Conflicted, conflicts
	}
	if o.Restore.Closed() || o.Restore.NeedsName() {
		o.Summary = o.Restore.String() + " " + o.Summary
	}
	return o
}

type assessment struct {
	reports map[uint32]NodeReport
	size    int // of a group
	nodes   map[uint32]*Node
}

func (a assessment) describe(n topology.Node) Node {
	report, answered := a.reports[n.ID]
	described := Node{
		Name: n.Name, Address: n.Address, Zone: n.Zone, Leaving: n.Leaving, State: Up,
		Spare: n.Spare, Away: n.Away, Maintenance: n.Maintenance,
		Release: report.Release, Uptime: report.Uptime, Traffic: report.Rates.traffic(), CanStop: true,
	}
	if !answered {
		described.State = NodeDown
	} else if report.DiskFull {
		described.State = NodeFull
	} else if report.DiskHung {
		described.State = NodeHung
	} else if report.Drained {
		described.State = NodeDrained
	}
	return described
}

// group assesses one group, and adds its replicas to their nodes' figures.
func (a assessment) group(layout *topology.Map, id uint32) Group {
	var g Group
	var holders []uint32
	var voting paxos.Seats
	mostInReach, bestInsight := 0, 0
	for i, seat := range layout.Groups[id] {
		for _, holder := range seat.Replicas() {
			status, reaches := a.status(id, holder), 0
			if status.State == diagnosis.Voting {
				voting, reaches, mostInReach = voting.With(paxos.Seat(i)), status.Voters, max(mostInReach, status.Voters)
			}
			if insight := a.insight(status); insight > bestInsight {
				g.Trouble, bestInsight = status.Trouble, insight
			}
			g.Conflicts = max(g.Conflicts, status.Conflicts)
			g.Replicas = append(g.Replicas, Replica{a.nodes[holder.Node].Name, i, status.State, status.Records, status.Repairing, reaches})
			holders = append(holders, holder.Node)
		}
	}
	// Voters that answer a survey may still be cut off from each other.
	g.Voters = min(voting.Len(), mostInReach)
	if g.Health = healthOf(g.Voters, a.size); g.Health != Stopped {
		g.Trouble = ""
	} else if g.Trouble == "" {
		g.Trouble = cure(g)
	}
	for i, holder := range holders {
		a.credit(a.nodes[holder], &g, g.Replicas[i])
	}
	return g
}

// insight ranks a replica's trouble as the reason why its group has stopped. At 0 it is no such reason.
func (a assessment) insight(s diagnosis.ReplicaStatus) int {
	switch {
	case s.Trouble == "" || s.State == diagnosis.Retired: // a retired replica hears from no other
		return 0
	case s.Unclaimed: // a learner does not hear from the holder of its seat
		return 1
	case s.InDoubt:
		return 4
	case s.Voters >= paxos.Majority(a.size): // it speaks only of itself
		return 2
	}
	return 3
}

// status returns what a seat's holder reports of its replica.
func (a assessment) status(group uint32, holder moves.Tenure) diagnosis.ReplicaStatus {
	report, answered := a.reports[holder.Node]
	i, found := slices.BinarySearchFunc(report.Replicas, group, func(s diagnosis.ReplicaStatus, id uint32) int { return cmp.Compare(s.Group, id) })
	switch {
	case !answered:
		return diagnosis.ReplicaStatus{State: Down}
	case !found || report.Replicas[i].Term != holder.Term:
		return diagnosis.ReplicaStatus{State: Absent}
	}
	status := report.Replicas[i]
	if report.DiskFull {
		status.State = DiskFull
	} else if report.DiskHung {
		status.State = DiskHung
	} else if report.Drained && status.State == diagnosis.Voting {
		status.State = diagnosis.Parked // in a moment
	}
	return status
}

func healthOf(voters, size int) Health {
	switch majority := paxos.Majority(size); {
	case voters < majority:
		return Stopped
	case voters == majority:
		return Fragile
	case voters < size:
		return Short
	}
	return Full
}

// credit adds a replica to its node's figures.
func (a assessment) credit(n *Node, g *Group, r Replica) {
	n.weigh(g.without(func(other Replica) bool { return other.Node == r.Node }))
	if r.State == diagnosis.Retired {
		return
	}
	n.Replicas++
	n.Records += r.Records
	if r.State == diagnosis.Voting {
		n.Voting++
	}
	// In a stopped group no voter can tell whether it is a full copy.
	copying := r.State != diagnosis.Voting || r.Repairing && g.Health != Stopped
	if copying && (n.State == Up || n.State == CatchingUp) {
		fullest := slices.MaxFunc(g.Replicas, func(a, b Replica) int { return cmp.Compare(a.Records, b.Records) })
		n.State, n.Missing = CatchingUp, n.Missing+fullest.Records-r.Records
	}
}

// weigh adds the health that one of its groups would have without the node.
func (n *Node) weigh(without Health) {
	switch without {
	case Stopped:
		n.CanStop = false
		n.WouldStop++
	case Fragile:
		n.WouldBeFragile++
	case Full, Short, Conflicted:
	}
}

func (o *Overview) summarise() string {
	share := fmt.Sprintf("%d of %d groups", o.Counts[o.Health], len(o.Groups))
	switch {
	case o.Health == Stopped:
		return "Stopped: " + share + " cannot decide."
	case o.Health == Fragile:
		return "Deciding, but one more failure would stop " + share + "."
	case o.Health == Short:
		return "Deciding, with a replica missing in " + share + "."
	case slices.ContainsFunc(o.Groups, Group.repairing):
		return "Every seat votes, but some are still copying what they missed."
	case !o.Well():
		return "Every seat votes, but not every node is ready."
	}
	return "All is well: every replica votes."
}

// nameTheDown returns a sentence to follow the summary, or nothing if no node is down, drained or lost.
func (o *Overview) nameTheDown() (text string) {
	for _, state := range []NodeState{NodeDown, NodeDrained, NodeLost} {
		var names []string
		for _, n := range o.Nodes {
			if n.State == state {
				names = append(names, n.Name)
			}
		}
		if len(names) == 1 {
			text += fmt.Sprintf(" Node %s is %s.", names[0], state)
		} else if len(names) > 1 {
			text += fmt.Sprintf(" Nodes %s are %s.", someOf(names), state)
		}
	}
	return text
}

// Tally counts clients' requests, either in all or for each second.
type Tally struct {
	Decisions float64  `json:"decisions"`
	Requests  float64  `json:"requests"`
	Refusals  float64  `json:"refusals"`
	Waits     []Bucket `json:"waits"` // of proposals; shortest first
}

// Bucket counts the waits that ended within some seconds.
type Bucket struct {
	Within float64 `json:"within"`
	Count  float64 `json:"count"`
}

// since returns the rates between an earlier tally and t.
func (t Tally) since(before Tally, elapsed time.Duration) Tally {
	var rates Tally
	rates.add(t, 1/elapsed.Seconds())
	rates.add(before, -1/elapsed.Seconds())
	if rates.Requests == 0 {
		rates.Waits = nil // they would be half of an idle node's report
	}
	return rates
}

func (t *Tally) add(other Tally, weight float64) {
	// The float64 conversions stop the compiler from using a fused multiply-add, whose rounding would keep
	// equal counts from cancelling.
	t.Decisions += float64(weight * other.Decisions)
	t.Requests += float64(weight * other.Requests)
	t.Refusals += float64(weight * other.Refusals)
	for i, b := range other.Waits {
		if i == len(t.Waits) {
			t.Waits = append(t.Waits, Bucket{Within: b.Within})
		}
		t.Waits[i].Count += float64(weight * b.Count)
	}
}

// quantile estimates a wait in seconds, as Prometheus would. It is 0 without waits.
func (t Tally) quantile(q float64) float64 {
	var below Bucket
	for _, b := range t.Waits {
		if rank := q * t.Waits[len(t.Waits)-1].Count; b.Count >= rank && rank > 0 {
			return below.Within + (b.Within-below.Within)*(rank-below.Count)/(b.Count-below.Count)
		}
		below = b
	}
	return 0
}

// Traffic is what clients asked for in the last second, and how long proposals waited.
type Traffic struct {
	Decisions float64 `json:"decisions_per_second"`
	Requests  float64 `json:"requests_per_second"`
	Refusals  float64 `json:"refusals_per_second"`
	P50       float64 `json:"p50_seconds"`
	P99       float64 `json:"p99_seconds"`
}

func (t Tally) traffic() Traffic {
	return Traffic{t.Decisions, t.Requests, t.Refusals, t.quantile(0.5), t.quantile(0.99)}
}

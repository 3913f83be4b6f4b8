package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
)

// nodesPerSecond bounds how many nodes one watcher has asked, on average.
const nodesPerSecond = 200

// Assess makes an overview of the reports of those nodes that answered, by id.
func Assess(layout *topology.Map, seenFrom string, reports map[uint32]NodeReport) Overview {
	o := Overview{
		Cluster: layout.Cluster.String(), MapVersion: layout.Version, SeenFrom: seenFrom, Homes: layout.HomeRules,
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
	for id, seats := range layout.Groups {
		g := a.group(uint32(id), seats)
		o.Groups = append(o.Groups, g)
		o.Counts[g.Health]++
		o.Conflicts += g.Conflicts
	}
	o.Health = worstFirst[slices.IndexFunc(worstFirst, func(h Health) bool { return o.Counts[h] > 0 })]
	o.Traffic, o.Summary = total.traffic(), o.summarise()+o.nameTheDown()
	if o.Conflicts > 0 {
		conflicts := fmt.Sprintf("CONFLICT: %d slots were decided more than once, and are refused. See 'verdict conflicts'.", o.Conflicts)
		if o.Health != Full {
			conflicts += " " + o.Summary
		}
		o.Health, o.Summary = Conflicted, conflicts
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
		Release: report.Release, Uptime: report.Uptime, Traffic: report.Rates.traffic(), CanStop: true,
	}
	if !answered {
		described.State = NodeDown
	} else if report.DiskFull {
		described.State = NodeFull
	}
	return described
}

// group assesses one group, and adds its replicas to their nodes' figures.
func (a assessment) group(id uint32, seats []topology.Seat) Group {
	var g Group
	var holders []uint32
	var voting paxos.Seats
	var inReach int
	for i, seat := range seats {
		for _, holder := range slices.Compact([]topology.Seat{seat.Incumbent(), {Node: seat.Node, Term: seat.Term}}) {
			status := a.status(id, holder)
			if status.State == node.Voting {
				voting, inReach = voting.With(paxos.Seat(i)), max(inReach, status.Voters)
			}
			g.Trouble, g.Conflicts = cmp.Or(g.Trouble, status.Trouble), max(g.Conflicts, status.Conflicts)
			g.Replicas = append(g.Replicas, Replica{a.nodes[holder.Node].Name, i, status.State, status.Records, status.Repairing})
			holders = append(holders, holder.Node)
		}
	}
	// Voters that answer a survey may still be cut off from each other.
	g.Voters = min(voting.Len(), inReach)
	if g.Health = a.health(g.Voters); g.Health != Stopped {
		g.Trouble = ""
	}
	for i, holder := range holders {
		a.credit(a.nodes[holder], &g, g.Replicas[i])
	}
	return g
}

// status returns what a seat's holder reports of its replica.
func (a assessment) status(group uint32, holder topology.Seat) node.ReplicaStatus {
	report, answered := a.reports[holder.Node]
	i, found := slices.BinarySearchFunc(report.Replicas, group, func(s node.ReplicaStatus, id uint32) int { return cmp.Compare(s.Group, id) })
	switch {
	case !answered:
		return node.ReplicaStatus{State: Down}
	case !found || report.Replicas[i].Term != holder.Term:
		return node.ReplicaStatus{State: Absent}
	}
	status := report.Replicas[i]
	if report.DiskFull {
		status.State = DiskFull
	}
	return status
}

func (a assessment) health(voters int) Health {
	switch majority := paxos.Majority(a.size); {
	case voters < majority:
		return Stopped
	case voters == majority:
		return Fragile
	case voters < a.size:
		return Short
	}
	return Full
}

func (a assessment) credit(n *Node, g *Group, r Replica) {
	if r.State == node.Retired {
		return
	}
	n.Replicas++
	n.Records += r.Records
	without := g.Voters
	if r.State == node.Voting {
		n.Voting++
		without--
	}
	// In a stopped group no voter can tell whether it is a full copy.
	copying := r.State != node.Voting || r.Repairing && g.Health != Stopped
	if copying && (n.State == Up || n.State == CatchingUp) {
		fullest := slices.MaxFunc(g.Replicas, func(a, b Replica) int { return cmp.Compare(a.Records, b.Records) })
		n.State, n.Missing = CatchingUp, n.Missing+fullest.Records-r.Records
	}
	switch a.health(without) {
	case Stopped:
		n.CanStop = false
		n.WouldStop++
	case Fragile:
		n.WouldBeFragile++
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

// nameTheDown returns a sentence to follow the summary, or nothing if every node answers.
func (o *Overview) nameTheDown() string {
	const mostNamed = 5
	var down []string
	for _, n := range o.Nodes {
		if n.State == NodeDown {
			down = append(down, n.Name)
		}
	}
	if len(down) > mostNamed {
		down = append(down[:mostNamed-1], fmt.Sprint(len(down)-mostNamed+1, " more"))
	}
	switch last := len(down) - 1; last {
	case -1:
		return ""
	case 0:
		return " Node " + down[0] + " is down."
	default:
		return " Nodes " + strings.Join(down[:last], ", ") + " and " + down[last] + " are down."
	}
}

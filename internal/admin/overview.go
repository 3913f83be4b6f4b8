package admin

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
)

// Overview is a cluster at one moment, as one of its nodes found it.
type Overview struct {
	Cluster    string `json:"cluster"`
	MapVersion uint32 `json:"map_version"`
	SeenFrom   string `json:"seen_from"`
	// Refresh is how many seconds a watcher should let pass before it asks again.
	Refresh int    `json:"refresh_seconds"`
	Health  Health `json:"health"`  // of the weakest group, or Conflicted
	Summary string `json:"summary"` // the same in a sentence
	// Conflicts counts the slots that were decided more than once, and are not settled.
	Conflicts int `json:"conflicts"`
	// Counts says how many groups have each Health.
	Counts  map[Health]int `json:"counts"`
	Traffic Traffic        `json:"traffic"`
	// Homes are the home rules, sorted by prefix.
	Homes  []paxos.HomeRule `json:"homes,omitempty"`
	Nodes  []Node           `json:"nodes"`
	Groups []Group          `json:"groups"` // by number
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
	Down     node.ReplicaState = "down"      // its node does not answer
	DiskFull node.ReplicaState = "disk-full" // it votes again once there is room
	Absent   node.ReplicaState = "absent"    // its node answers, but does not run it yet
)

// Group is one group of replicas.
type Group struct {
	Health Health `json:"health"`
	Voters int    `json:"voters"`
	// Conflicts is the most that any of its replicas holds.
	Conflicts int `json:"conflicts,omitempty"`
	// Replicas are in order of seat. A seat that is being handed over has two.
	Replicas []Replica `json:"replicas"`
	// Trouble is what a replica of a stopped group says an operator can do.
	Trouble string `json:"trouble,omitempty"`
}

func (g Group) repairing() bool {
	return slices.ContainsFunc(g.Replicas, func(r Replica) bool { return r.Repairing })
}

// Replica is one node's part in a group.
type Replica struct {
	Node    string            `json:"node"`
	Seat    int               `json:"seat"`
	State   node.ReplicaState `json:"state"`
	Records uint64            `json:"records"`
	// Repairing is set if it votes, but may lack decisions that were made without it.
	Repairing bool `json:"repairing,omitempty"`
}

// NodeState sums up a node's replicas.
type NodeState string

// The states of a node.
const (
	Up         NodeState = "up"
	CatchingUp NodeState = "catching-up"
	NodeDown   NodeState = NodeState(Down)
	NodeFull   NodeState = NodeState(DiskFull)
)

// Node is one node of the cluster.
type Node struct {
	Name     string    `json:"name"`
	Address  string    `json:"address"`
	Zone     string    `json:"zone,omitempty"`
	Leaving  bool      `json:"leaving,omitempty"`
	State    NodeState `json:"state"`
	Release  string    `json:"release,omitempty"`
	Uptime   float64   `json:"uptime_seconds"`
	Replicas int       `json:"replicas"`
	Voting   int       `json:"voting"`
	// Records are held here, and Missing are those by which its replicas that are
	// catching up fall short of the fullest in their groups.
	Records uint64  `json:"records"`
	Missing uint64  `json:"missing_records"`
	Traffic Traffic `json:"traffic"`
	// CanStop says that each of its groups has a majority without it. Of those
	// groups, WouldStop would have none, and WouldBeFragile a bare one.
	CanStop        bool `json:"can_stop"`
	WouldStop      int  `json:"groups_stopped_without_it"`
	WouldBeFragile int  `json:"groups_fragile_without_it"`
}

// Node returns the node of the given name.
func (o *Overview) Node(name string) (Node, bool) {
	i := slices.IndexFunc(o.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return Node{}, false
	}
	return o.Nodes[i], true
}

// Well reports whether every node is up, and every seat votes and is a full copy.
func (o *Overview) Well() bool {
	return o.Health == Full && !slices.ContainsFunc(o.Nodes, func(n Node) bool { return n.State != Up })
}

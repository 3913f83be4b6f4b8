// Package admintest makes up the reports of clusters too large for a test to start.
package admintest

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
)

// Records is how many each healthy replica holds.
const Records = 250_000

// Cluster is a map with its nodes' reports, which a test may change or delete.
type Cluster struct {
	Map     *topology.Map
	Reports map[uint32]admin.NodeReport
}

// New returns a healthy cluster in five zones, whose nodes are n1, n2... after their ids.
func New(t testing.TB, size, groups int) *Cluster {
	var nodes []topology.Node
	for i := range size {
		nodes = append(nodes, topology.Node{Name: fmt.Sprint("n", i+1), Address: fmt.Sprintf("10.0.%d.%d:7400", i/250, i%250+1), Zone: fmt.Sprint("zone-", i%5)})
	}
	layout, _, err := topology.New(nodes, groups)
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{layout, map[uint32]admin.NodeReport{}}
	for _, n := range layout.Nodes {
		report := admin.NodeReport{Release: "v1.0.0", Uptime: 1e6, Rates: admin.Tally{Decisions: 3, Requests: 5}}
		for _, group := range layout.GroupsOf(n.ID) {
			report.Replicas = append(report.Replicas, diagnosis.ReplicaStatus{Group: group, State: diagnosis.Voting, Records: Records, Voters: len(layout.Groups[group])})
		}
		c.Reports[n.ID] = report
	}
	return c
}

// Edit changes what a node reports of each of its replicas.
func (c *Cluster) Edit(id uint32, edit func(*diagnosis.ReplicaStatus)) {
	for i := range c.Reports[id].Replicas {
		edit(&c.Reports[id].Replicas[i])
	}
}

// Overview assesses the reports.
func (c *Cluster) Overview() admin.Overview { return admin.Assess(c.Map, "n1", c.Reports) }

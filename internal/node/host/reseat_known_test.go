//go:build known

package host

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/known"
)

// One lock stands for the ingests of all groups.
func TestKnownIssueAnyIngestDelaysAMapThatStopsAReplica(t *testing.T) {
	g := loneReplica(t, vfs.NewMem())
	layout := *g.node.Map()
	layout.Groups = [][]topology.Seat{slices.Clone(layout.Groups[0])}
	layout.Groups[0][g.replica.Header().Seat] = topology.Seat{Node: g.node.ID, Term: 2, From: 99}
	var broken error
	if !g.host.reseatsDuringIngest(&layout, time.Second) {
		broken = errors.New("the map was followed only after the ingest")
	}
	if g.host.group(0) == g {
		t.Error("the replica was not replaced")
	}
	known.Issue(t, broken)
}

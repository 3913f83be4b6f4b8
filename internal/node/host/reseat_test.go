package host

import (
	"slices"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// reseatsDuringIngest reports whether the host follows a map while an ingest lasts for some time.
func (h *host) reseatsDuringIngest(layout *topology.Map, lasting time.Duration) (did bool) {
	h.flusher.ingesting.Lock()
	reseated := make(chan struct{})
	go func() { h.reseat(layout); close(reseated) }()
	select {
	case <-reseated:
		did = true
	case <-time.After(lasting):
	}
	h.flusher.ingesting.Unlock()
	<-reseated
	return did
}

func TestAMapThatStopsNoReplicaDoesNotWaitForAnIngest(t *testing.T) {
	if g := loneReplica(t, pebblefs.NewMem()); !g.host.reseatsDuringIngest(g.node.Map().Raised(), time.Minute) {
		t.Error("the map was followed only after the ingest")
	}
}

func TestAMapThatStopsAReplicaDoesNotWaitForAnotherGroupsIngest(t *testing.T) {
	g := loneReplica(t, pebblefs.NewMem())
	layout := *g.node.Map()
	layout.Groups = [][]topology.Seat{slices.Clone(layout.Groups[0])}
	layout.Groups[0][g.replica.Header().Seat] = topology.Seat{Node: g.node.ID, Term: 2, From: 99}
	if !g.host.reseatsDuringIngest(&layout, time.Minute) {
		t.Error("the map was followed only after the ingest")
	}
	if g.host.group(0) == g {
		t.Error("the replica was not replaced")
	}
}

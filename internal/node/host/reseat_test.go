package host

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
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
	if g := loneReplica(t, vfs.NewMem()); !g.host.reseatsDuringIngest(g.node.Map().Raised(), time.Minute) {
		t.Error("the map was followed only after the ingest")
	}
}

package host

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// The next replica starts from the header on the disk, and reads its records there.
// A flush of the last one that ended later would change both behind its back.
func TestAReplicaIsNotReplacedInTheMiddleOfItsFlush(t *testing.T) {
	var hang atomic.Bool
	hanging, mend := make(chan struct{}), make(chan struct{})
	g := loneReplica(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpGetDiskUsage && hang.Swap(false) { // as each commit begins
			close(hanging)
			<-mend
		}
		return nil
	})))
	h, claimed := g.host, g.replica.Header().Epoch
	hang.Store(true)
	h.tasks.Go(func() { _ = h.flusher.flush(t.Context()) })
	<-hanging

	layout := *g.node.Map()
	layout.Groups = slices.Clone(layout.Groups)
	layout.Groups[0] = slices.Clone(layout.Groups[0])
	seat := g.replica.Header().Seat
	layout.Groups[0][seat] = topology.Seat{Node: g.node.ID, Term: 2, From: 99} // handed back to it
	reseated := make(chan struct{})
	go func() { h.reseat(&layout); close(reseated) }()
	time.Sleep(100 * time.Millisecond) // for it to go wrong in
	close(mend)
	h.tasks.Wait()
	<-reseated

	next := h.group(0)
	if got := next.replica.Header().Epoch[seat]; next == g || got != claimed[seat] {
		t.Errorf("the next replica knows of incarnation %+v, and the disk of %+v", got, claimed[seat])
	}
}

// A node that stops closes its replicas. One that was started afresh in such a replica's
// place could reach the disk, and after the restart its group would lack a voter.
func TestANodeThatIsStoppingStartsNoReplicaAfresh(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	layout := *g.node.Map()
	layout.Groups = [][]topology.Seat{slices.Clone(layout.Groups[0])}
	layout.Groups[0][g.replica.Header().Seat] = topology.Seat{Node: g.node.ID, Term: 2, From: g.node.ID}
	g.close()
	if g.host.reseat(&layout); g.host.group(0) != g {
		t.Error("a replica that was closed has been started afresh")
	}
}

package host

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// The next replica starts from the header on the disk, and reads its records there.
// A flush of the last one that ended later would change both behind its back.
func TestAReplicaIsNotReplacedInTheMiddleOfItsFlush(t *testing.T) {
	var hang atomic.Bool
	hanging, mend := make(chan struct{}), make(chan struct{})
	g := loneReplica(t, pebblefs.Inject(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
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

	next := h.group(0) // it has claimed the new term, and remembers which incarnation that replaced
	if got := next.replica.Header().Succession.Former[seat]; next == g || got != claimed[seat] {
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

// A crash could otherwise leave a learner's header beside a map that calls the node a holder. It would then claim
// a seat that was never granted to it.
func TestAMapThatArrivesWhileTheStoreOpensIsNotFollowedUntilItIsStored(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	n, later := g.node, g.node.Map().Raised().Raised()
	later.Nodes = append(later.Nodes, topology.Node{ID: 4, Name: "d", Address: "d:7400"})
	later.Groups[0] = slices.Clone(later.Groups[0])
	later.Groups[0][g.replica.Header().Seat] = topology.Seat{Node: 4, Term: 1, Learner: moves.Tenure{Node: n.ID, Term: 2}}
	message := wire.NewReader(wire.AppendString(wire.AppendUint(nil, 2), string(later.Marshal())))
	g.close()
	if err := errors.Join(g.host.store.Close(), n.ReceiveMap(&message), n.replicas.open()); err != nil {
		t.Fatal(err)
	}

	h := n.replicas.host.Load()
	if err := h.flusher.flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	file, err := h.store.Meta(StoredMap)
	if err != nil {
		t.Fatal(err)
	}
	stored, err := topology.Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	if header, _ := h.store.Group(0).Saved(); header.Term > stored.Version {
		t.Errorf("the disk has a header of term %d, and version %d of the map", header.Term, stored.Version)
	}
}

// Package gossip keeps the cluster's map at one node.
//
//   - decide.go: each version of the map is decided in a slot of the control group
//   - gossip.go: how a version spreads
//   - clusterfile.go: when a cluster file, or a stored map, is believed
//
// A neighbour is a node that shares a group with this one.
package gossip

import (
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// Keeper holds the newest map that a node knows.
type Keeper struct {
	mesh   *mesh.Mesh
	file   *topology.Map // the cluster file that the node was started with
	decide Decider

	layout        atomic.Pointer[topology.Map]
	neighbourhood atomic.Pointer[neighbourhood]

	// spread, reseat and steer signal a new map: to Run, to the replicas, and to package members.
	spread, reseat, steer chan struct{}
	// confirmed is closed once the node believes its map, and asking once it waits for that. refuted says why it never will.
	confirmed, asking chan struct{}
	refuted           chan error
	// awaited is set from when it asks until that opening of the store has ended.
	awaited atomic.Bool

	mu      sync.Mutex
	message []byte   // the present map as it is sent; made on first use
	recent  []string // the decisions that led to it, the latest last
	sent    map[delivery]time.Time
}

// delivery is the sending of the whole map to a node, or of the decisions that it lacks.
type delivery struct {
	to    uint32
	whole bool
}

// New returns a Keeper that begins with a cluster file.
func New(m *mesh.Mesh, file *topology.Map, decide Decider) *Keeper {
	k := &Keeper{
		mesh: m, file: file, decide: decide, sent: map[delivery]time.Time{},
		spread: make(chan struct{}, 1), reseat: make(chan struct{}, 1), steer: make(chan struct{}, 1),
		confirmed: make(chan struct{}), asking: make(chan struct{}), refuted: make(chan error, 1),
	}
	if k.layout.Store(file); file.Version == 0 && file.HasChecksum() {
		close(k.confirmed)
	}
	return k
}

// Map returns the newest cluster map that the node knows.
func (k *Keeper) Map() *topology.Map { return k.layout.Load() }

// Changed tells its one receiver that there is a newer Map.
func (k *Keeper) Changed() <-chan struct{} { return k.reseat }

// Moved is Changed for a second receiver.
func (k *Keeper) Moved() <-chan struct{} { return k.steer }

// NameOf returns a node's name, or its id if this node's map does not name it.
func (k *Keeper) NameOf(id uint32) string {
	if holder, known := k.Map().Node(id); known {
		return holder.Name
	}
	return "#" + strconv.Itoa(int(id))
}

// Reaches is false for a node that has been removed. An epoch may still name it, but this node may never have had a link to it that could be down.
func (k *Keeper) Reaches(id uint32) bool {
	return id == k.mesh.ID || k.mesh.Up(id) && !k.Map().HasLeft(id)
}

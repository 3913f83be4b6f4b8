package gossip

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// How far a node believes its cluster file. An edited map sends decided slots to groups or seats that have never
// heard of them, and one with a raised version would spread to every node.
//
// An edit of a founding placement changes the fingerprint, so the other nodes refuse this one. Nothing in a later file can
// show that the cluster decided it, so it only says whom to ask: until the node has a map from its own store or from
// another node, it starts no replica, takes no request, stores no map, and gives its version as 0. If every disk is
// lost nobody can be asked, and the node waits for an offline recovery.
//
// The founding file of an earlier release has no checksum, and its fingerprint does not cover the zones or the healing. So it too
// waits for another node's stored map, or else for every neighbour to have the same file, as before a bootstrap.

var errUnconfirmed = errors.New("this node's store has no map, and no other node has yet sent the one that the cluster decided; " +
	"start or reconnect the others. Only if all of them have lost their disks, stop every node and run 'verdict recover'")

// Unconfirmed returns an error for as long as [Node.Map] is only what a file says that may have been edited.
func (k *Keeper) Unconfirmed() error {
	select {
	case <-k.confirmed:
		return nil
	default:
		return errUnconfirmed
	}
}

// checkFile says why the cluster file cannot be a version of a map that the cluster decided.
func (k *Keeper) checkFile(decided *topology.Map, source string) error {
	given := k.file
	if !given.SameCluster(decided) || given.Version == decided.Version && !given.SamePlacement(decided) {
		return fmt.Errorf("the cluster file places groups differently from %s, so slots would be decided again: "+
			"restore the file; 'verdict node' changes the members, 'verdict home' the home rules, and only export and import can change the number of groups", source)
	}
	if was, is := decided.HomesOf(0), given.HomesOf(0); given.Version == decided.Version && was.ID() != is.ID() {
		return errors.New("the home rules or zones in the cluster file have been edited: restore the file, and use 'verdict home'")
	}
	// A later file gives way to the decided map. A founding file is the map, and that of an earlier release has no checksum.
	if given.Version == 0 && decided.Version == 0 && given.ChecksumLine() != decided.ChecksumLine() {
		return fmt.Errorf("the cluster file differs in more than its addresses from %s: restore the file; 'verdict node' changes the members and their healing", source)
	}
	return nil
}

// confirm reports whether a decided map can take the place of the file, even one that claims to be
// newer. A map from before this node joined cannot.
func (k *Keeper) confirm(decided *topology.Map) (bool, error) {
	if err := k.checkFile(decided, "the map that the cluster decided"); err != nil {
		return false, err
	}
	if self, ok := decided.Node(k.mesh.ID); ok && self.Name != k.mesh.Name {
		return false, fmt.Errorf("the cluster file gives node %s the id of node %s: restore the file", k.mesh.Name, self.Name)
	} else if ok || decided.HasRemoved(k.mesh.Name) {
		return true, nil
	}
	if decided.Version >= k.file.Version {
		return false, fmt.Errorf("the cluster file has a node %s with id %d, and the cluster has not: restore the file; 'verdict node add' adds a node", k.mesh.Name, k.mesh.ID)
	}
	return false, nil
}

// AwaitsMap reports whether the node has found no map in its store, and has yet to start its replicas.
func (k *Keeper) AwaitsMap() bool { return k.awaited.Load() }

// askForMapEvery paces the questions of a node to which gossip has brought no map.
const askForMapEvery = time.Second

// AwaitConfirmation returns once the node has a map that it believes, or is stopping.
func (k *Keeper) AwaitConfirmation() error {
	if k.Unconfirmed() == nil {
		return nil
	}
	k.mesh.Log.Info("the store has no map, so this node waits for another to send it")
	k.awaited.Store(true)
	close(k.asking)
	for {
		select {
		case <-time.After(askForMapEvery):
			// The version that names this node may be decided, and known to no node that is up.
			<-k.mesh.Started
			if !k.file.HasChecksum() {
				k.compareFoundingFiles()
			}
			if up := slices.DeleteFunc(slices.Clone(k.Neighbours()), func(id uint32) bool { return !k.mesh.Up(id) }); len(up) > 0 && k.Unconfirmed() != nil {
				k.askForMap(up[rand.N(len(up))])
			}
		case <-k.confirmed:
			return nil
		case err := <-k.refuted:
			return err
		case <-k.mesh.Ctx.Done():
			return k.mesh.Ctx.Err()
		}
	}
}

const TopicMap = "map"

// AnswerMap tells whether this node's map is more than a file, whether a majority knew of no later version, and the map.
func (k *Keeper) AnswerMap(storeIsOpen bool) ([]byte, error) {
	if k.version() == 0 && !k.AwaitsMap() && !storeIsOpen {
		return nil, errors.New("its store is not open")
	}
	ctx, cancel := context.WithTimeout(k.mesh.Ctx, mesh.RPCTimeout/2)
	defer cancel()
	decided := k.Unconfirmed() == nil
	layout, err := k.LatestMap(ctx)
	return wire.AppendString(wire.AppendBool(wire.AppendBool(nil, decided), decided && err == nil), string(layout.Marshal())), nil
}

// askForMap learns from another node what gossip would not bring.
func (k *Keeper) askForMap(id uint32) {
	r := wire.NewReader(k.mesh.RPC.AskAll(k.mesh.Ctx, []uint32{id}, TopicMap, nil)[id])
	decided, latest, file := r.Bool(), r.Bool(), []byte(r.Text())
	if layout, err := topology.Parse(file); r.Finish() == nil && err == nil && (latest || decided && layout.Version > 0) {
		_ = k.learn(file) // a map that refutes the file stops the node
	}
}

// compareFoundingFiles confirms or refutes a founding file without a checksum, if the neighbours' answers allow that.
func (k *Keeper) compareFoundingFiles() {
	var refuting *topology.Map
	neighbours := k.Neighbours()
	answers, agreeing := k.mesh.RPC.AskAll(k.mesh.Ctx, neighbours, TopicMap, nil), 0
	for _, id := range neighbours {
		r := wire.NewReader(answers[id])
		believed, _, file := r.Bool(), r.Bool(), []byte(r.Text())
		theirs, err := k.file.ParseVersion(file)
		switch same := err == nil && theirs.ChecksumLine() == k.file.ChecksumLine(); {
		case same && believed:
			agreeing = len(neighbours)
		case same:
			agreeing++
		case err == nil && believed:
			refuting = theirs // or a later version
		}
	}
	if agreeing >= len(neighbours) && (refuting == nil || refuting.Version == 0) {
		_ = k.learnMap(k.file) // which cannot contradict itself
	} else if refuting != nil {
		_ = k.learnMap(refuting) // a map that refutes the file stops the node
	}
}

// Recall takes in and returns the map that was stored in a data directory. It fails if the cluster file contradicts that.
func (k *Keeper) Recall(file []byte, dir string) (*topology.Map, error) {
	stored, err := k.file.ParseVersion(file)
	if err != nil {
		return nil, err
	}
	if err := k.checkFile(stored, "the one with which "+dir+" was written"); err != nil {
		return nil, err
	}
	return stored, k.learnMap(stored)
}

// Asking is closed once AwaitConfirmation waits for the network.
func (k *Keeper) Asking() <-chan struct{} { return k.asking }

// EndWait ends AwaitsMap, once the store that waited has opened or failed.
func (k *Keeper) EndWait() { k.awaited.Store(false) }

package host

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
)

// A running node never reads the damaged files that its store has set aside. They stay on the disk, since they may hold
// the last copy of a decision, which 'verdict recover' would then find.

// fullDiskCheck is how often a node with damaged files looks whether its disk is full.
const fullDiskCheck = time.Second

// makeRoomIfFull gives up the damaged files if they leave no room for the copy that replaces them, or may hold
// records that are to be erased.
func (h *host) makeRoomIfFull(ctx context.Context) {
	for h.damaged && sleep.For(ctx, fullDiskCheck) {
		retired := h.purged.Load() || h.store.DamagePredatesRetirement()
		if retired || h.flusher.full.Load() || h.node.isSpare() {
			h.node.removeDamagedFiles(ctx)
		}
		h.retiredAside.Store(retired && len(h.node.damage.paths) > 0)
	}
}

// isSpare reports whether the node is a member without a seat. It then gets no marker, and cannot know what is retired.
func (n *machine) isSpare() bool {
	layout := n.Map()
	_, member := layout.Node(n.ID)
	return member && len(layout.GroupsOf(n.ID)) == 0
}

// damage is the damaged files that removeDamagedFiles last found, and a random name for that set.
type damage struct {
	paths []string
	id    atomic.Uint64
	// badSince is when a bad sector first kept the store from opening. It is zero once that has opened.
	badSince time.Time
}

// removeDamagedFiles removes the files that were set aside, if they hold the last copy of nothing: in every group,
// the other nodes that vote and have a full copy are a majority. That includes the groups in which this node has no
// seat, since it may have had one.
func (n *machine) removeDamagedFiles(ctx context.Context) {
	paths, err := store.DamagedFiles(n.cfg.Store)
	if found := slices.Sorted(slices.Values(paths)); err == nil && !slices.Equal(found, n.damage.paths) {
		n.damage.paths = found
		n.damage.id.Store(rand.Uint64())
	}
	if err != nil || len(paths) == 0 || !n.othersHoldAll(ctx) {
		return
	}
	n.damage.paths = nil // later files may get the same names
	for _, path := range paths {
		err = errors.Join(err, cmp.Or(n.cfg.Store.FS, vfs.Default).Remove(path))
	}
	n.Log.Warn("removed the damaged files to make room or to erase retired records, since a majority of each group has a full copy", "files", len(paths), "error", err)
}

// othersHoldAll reports whether, in every group, the other nodes that vote and have a full copy are a majority.
func (n *machine) othersHoldAll(ctx context.Context) bool {
	layout := n.Map()
	full := n.replicas.FullCopies(ctx, layout, n.OtherMembers())
	for id, seats := range layout.Groups {
		copies := 0
		for _, seat := range seats {
			if slices.Contains(full[seat.Node], uint32(id)) {
				copies++
			}
		}
		if copies < paxos.Majority(len(seats)) {
			return false
		}
	}
	return true
}

// badSectorPatience is how long a store that is needed waits for a sector. It ends, since rebooted nodes wait for that store.
const badSectorPatience = 2 * time.Minute

// awaitBadSector is [store.Options.AwaitBadSector]. One fault of shared storage can look like a bad sector to every node,
// and no group outlasts the loss of a majority's stores.
func (n *machine) awaitBadSector() bool {
	if n.damage.badSince.IsZero() {
		n.damage.badSince = time.Now()
		return true // the node's links may not be running yet
	}
	return time.Since(n.damage.badSince) < badSectorPatience && !n.othersHoldAll(n.Ctx)
}

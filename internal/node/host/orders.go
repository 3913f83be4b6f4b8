package host

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
)

// orders are an operator's commands that hold for all of a node's replicas, including those that start later. Package
// upkeep brings them, and replica/parking.go and replica/lost.go have their rules.
type orders struct {
	drained atomic.Bool
	// stopsWith is set if the node is stopping, and its rollback counter may outlast that. It has the neighbours that drain too: see stopping.go.
	stopsWith atomic.Pointer[[]uint32]
	// drainsBy is set while a drain has been announced, and lapses by itself if its command has died.
	drainsBy atomic.Pointer[time.Time]
	lost     atomic.Pointer[[]uint32] // sorted
	losing   sync.Mutex
}

// obey passes the orders on to the replica. The group must be entered.
func (g *group) obey() {
	switch n := g.node; {
	case !n.orders.drained.Load():
		g.replica.Resume()
	case n.cfg.Store.SyncCounter || n.cfg.TrustDisk:
		g.replica.Pause()
	case n.orders.stopsWith.Load() != nil:
		g.stopForRestart()
	default:
		g.replica.Park()
	}
	if g.node.orders.lost.Load() == nil {
		return
	}
	header := g.replica.Header()
	for _, incarnation := range append(slices.Concat(header.Epoch[:], header.Succession.Granted[:]), header.Succession.Former[header.Seat]) {
		if !incarnation.Lost() && g.node.replicas.IsLost(incarnation.Holder) {
			g.replica.Lose(incarnation.Holder)
		}
	}
}

// passOrdersOn has every replica obey, and returns how many have yet to flush what came of that.
func (rs *Replicas) passOrdersOn() (unflushed int) {
	defer rs.WakeRepair()
	return rs.eachGroup(func(g *group) bool { g.obey(); return g.replica.Gated() })
}

// AnnounceDrain has the node count as Parked for a while, though it still votes. Zero takes that back.
func (rs *Replicas) AnnounceDrain(while time.Duration) {
	rs.node.orders.drainsBy.Store(new(time.Now().Add(while)))
}

// Parked reports whether the node is drained, or is about to be.
func (rs *Replicas) Parked() bool {
	by := rs.node.orders.drainsBy.Load()
	return rs.node.orders.drained.Load() || by != nil && time.Now().Before(*by)
}

var errNoStore = errors.New("the store is not open")

// Drain parks each replica that votes, and any other as soon as it does, until Undrain or the end of the process. It
// returns nil once that is durable.
func (rs *Replicas) Drain(ctx context.Context) error {
	rs.node.orders.drained.Store(true)
	for rs.passOrdersOn() > 0 {
		if !sleep.For(ctx, flushPoll) {
			return errors.New("the disk has not flushed in time")
		}
	}
	if !rs.HasStore() {
		return errNoStore
	}
	return nil
}

// Undrain ends a drain without a restart.
func (rs *Replicas) Undrain() {
	rs.node.orders.drained.Store(false)
	rs.AnnounceDrain(0)
	rs.passOrdersOn()
	rs.node.tellAbstention(false) // at once, since the next node's drain may follow
}

// IsDrained reports whether a node, which may be this one, is known to be drained. A restart ends a drain, so what a node
// has said counts only until its connection breaks.
func (rs *Replicas) IsDrained(id uint32) bool {
	n := rs.node
	if id == n.ID {
		return n.orders.drained.Load()
	}
	said := n.abstentions.of(id)
	return said.drained && time.Since(said.at) < abstentionLasts && !n.Links.BrokeWithin(id, time.Since(said.at))
}

// Lost returns the ids of the nodes that this one knows to have been declared lost. The caller must not change them.
func (rs *Replicas) Lost() []uint32 {
	if ids := rs.node.orders.lost.Load(); ids != nil {
		return *ids
	}
	return nil
}

// IsLost reports whether a node is one of those.
func (rs *Replicas) IsLost(id uint32) bool {
	_, found := slices.BinarySearch(rs.Lost(), id)
	return found
}

// Lose takes an operator's command that the disks of some nodes never count again, and stores it. Even after an error the
// command holds in this process, and is stored when the store next opens.
func (rs *Replicas) Lose(ids []uint32) error {
	rs.addLost(ids)
	rs.passOrdersOn()
	if h := rs.host.Load(); h != nil {
		return rs.storeLost(h.store)
	}
	return errNoStore
}

func (rs *Replicas) addLost(ids []uint32) {
	for lost := &rs.node.orders.lost; len(ids) > 0; {
		was := lost.Load()
		all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(ids, rs.Lost()))))
		if lost.CompareAndSwap(was, &all) {
			return
		}
	}
}

// storeLost gives both the store and the process all the lost nodes that either knows of. The key names the cluster, since
// after a recovery new machines take the lost ones' names.
func (rs *Replicas) storeLost(s *store.Store) error {
	rs.node.orders.losing.Lock()
	defer rs.node.orders.losing.Unlock()
	key, stored := "lost/"+rs.node.Map().Cluster.String(), []uint32(nil)
	text, err := s.Meta(key)
	if text != nil {
		err = json.Unmarshal(text, &stored)
	}
	if rs.addLost(stored); err != nil || len(stored) == len(rs.Lost()) {
		return err
	}
	text, _ = json.Marshal(rs.Lost()) // numbers always encode
	return s.SetMeta(key, text)
}

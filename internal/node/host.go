package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

const (
	// The first scrub comes soon, since nobody watched the disk while the node was down.
	firstScrubPause     = 3 * time.Second
	scrubPause          = time.Minute
	scrubBytesPerSecond = 1 << 20
)

// host is one opening of the store, with the replicas that live on it. When the
// store turns out damaged the node drops the host and opens another, which to
// the protocol is a crash and a restart; the node goes on forwarding meanwhile.
type host struct {
	node    *hostConfig
	metrics *metrics
	store   *store.Store
	began   time.Time               // when the store began to open
	groups  []atomic.Pointer[group] // by group id
	flusher *flusher
	repair  *repair
	// Records are read for callers and pages for copying, so neither queues behind the other.
	records, pages *reader
	tasks          sync.WaitGroup
	// salvaged is set once nothing more is to be had from damaged files.
	salvaged atomic.Bool
	// fault takes the first error that this opening cannot survive.
	fault chan error
}

func openHost(n *hostConfig, m *metrics) (*host, error) {
	began := time.Now()
	s, err := n.openStore()
	if errors.Is(err, store.ErrDamaged) {
		s, err = n.openStore() // which sets the damaged files aside
	}
	if err != nil {
		return nil, err
	}
	layout := n.Map()
	h := &host{node: n, metrics: m, store: s, began: began, groups: make([]atomic.Pointer[group], len(layout.Groups)), fault: make(chan error, 1)}
	h.flusher, h.repair = newFlusher(h), newRepair(h)
	h.records, h.pages = newReader(h, recordReaders, recordPatience), newReader(h, pageReaders, pullTimeout)
	for _, id := range layout.GroupsOf(n.ID) {
		h.startReplica(layout, id, true)
	}
	return h, nil
}

func (n *hostConfig) openStore() (*store.Store, error) {
	s, err := store.Open(n.Store)
	if err != nil {
		return nil, err
	}
	if err := n.recallMap(s); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// startReplica starts the node's replica of a group. Resuming says that the store
// has just been opened, rather than the map changed.
func (h *host) startReplica(layout *topology.Map, id uint32, resuming bool) {
	disk := h.store.Group(id)
	cfg, _ := seating(layout, id, h.node.ID)
	cfg.Boot = rand.Uint64() | 1
	saved, evidence := disk.Saved()
	if seat := layout.Groups[id][cfg.Seat]; resuming && seat.From == cfg.Self && saved.Joined && saved.Seat == cfg.Seat {
		cfg.Term = seat.FromTerm // if it takes the seat back, reseat chooses the moment
	}
	memory := newMemory(disk)
	r := replica.Start(cfg, memory, saved, evidence)
	if h.node.TrustDisk {
		r.Vouch()
	}
	g := newGroup(h, id, memory, r)
	g.mu.Lock()
	defer g.mu.Unlock()
	h.flusher.enqueue(g)
	h.groups[id].Store(g)
}

// group returns the replica of a group, or nil. A nil host has none.
func (h *host) group(id uint32) *group {
	if h == nil || int(id) >= len(h.groups) {
		return nil
	}
	return h.groups[id].Load()
}

func (h *host) all() []*group {
	if h == nil {
		return nil
	}
	var groups []*group
	for i := range h.groups {
		if g := h.groups[i].Load(); g != nil {
			groups = append(groups, g)
		}
	}
	return groups
}

func (h *host) fail(err error) {
	select {
	case h.fault <- err:
	default:
	}
}

// run keeps the replicas going until ctx ends or the store fails, and then stops them.
func (h *host) run(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.tasks.Go(func() { h.flusher.run(ctx) })
	h.tasks.Go(func() { h.repair.run(ctx) })
	h.tasks.Go(func() { h.scrub(ctx) })
	h.tasks.Go(func() { h.salvageIfNeeded(ctx) })
	h.tasks.Go(func() { h.followMap(ctx) })
	select {
	case <-ctx.Done():
	case err = <-h.fault:
	case err = <-h.store.Failed():
	}
	for _, g := range h.all() {
		g.close()
	}
	return err
}

// close follows run. It waits for whatever is using the disk, which may take long.
func (h *host) close() {
	h.tasks.Wait()
	if err := h.store.Close(); err != nil {
		h.node.Log.Warn("closing the store", "error", err)
	}
}

// scrub fills the filter, and then reads the whole store over and over, slowly, to find rot
// while the other replicas still have what it destroyed.
func (h *host) scrub(ctx context.Context) {
	if err := h.store.FillFilter(ctx); err != nil {
		h.fail(err)
		return
	}
	for pause := firstScrubPause; sleep(ctx, pause); pause = scrubPause {
		if err := h.store.Scrub(ctx, scrubBytesPerSecond); err != nil && ctx.Err() == nil {
			h.fail(err)
			return
		}
	}
}

// sleep reports whether ctx outlasted the delay.
func sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

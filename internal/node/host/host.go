package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/copying"
	"github.com/verdict-project/verdict/internal/node/reading"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
)

// A node's replicas run against its store, its peers and the clock. The code here carries out what
// package replica decides, and decides nothing about safety itself.
//
// There is no central loop. Whichever goroutine has an event, be it a client's, a
// peer's or a timer's, locks the group and runs the replica itself, because each
// hand-over between goroutines would add to every caller's wait.
//
// So nothing may wait for the disk on such a goroutine, or under a group's lock. A replica reads only from memory,
// and other goroutines load the records that it lacks (lookup.go).

// Replicas are all the replicas of one node.
type Replicas struct {
	node    *machine
	metrics *metrics
	// host is nil while the store is closed: damaged, unreadable, on a full disk, or slow to open.
	host    atomic.Pointer[host]
	opened  chan struct{} // closed when the first opening has ended
	openErr error         // of that opening
	noRoom  atomic.Bool   // the latest opening failed for a full disk
}

// openPatience is how long a starting node waits for its store. After that it starts without, and forwards
// requests: the other nodes may form a majority, and its clients are then owed answers.
const openPatience = 2 * time.Second

// Open opens the store and starts the replicas, which send nothing until Run or an
// event. A disk that is full, slow or fails a read is no error: Run waits for it.
func (rs *Replicas) Open() error {
	go func() {
		defer close(rs.opened)
		rs.openErr = rs.open()
	}()
	select {
	case <-rs.opened:
		if rs.openErr != nil && !errors.Is(rs.openErr, store.ErrFull) && !errors.Is(rs.openErr, store.ErrUnreadable) {
			return rs.openErr
		}
	case <-rs.node.Asking(): // the store waits for a map, which only the network can bring
	case <-time.After(openPatience):
		rs.node.Log.Warn("the store is slow to open; this node only passes requests on until it has")
	}
	return nil
}

func (rs *Replicas) open() error {
	rs.node.heedProof()
	h, err := openHost(rs.node, rs.metrics)
	rs.host.Store(h)
	rs.node.EndWait()
	rs.noRoom.Store(errors.Is(err, store.ErrFull))
	return err
}

// Run keeps the replicas going until ctx ends, and then closes the store. It opens the
// store again after damage, a disproof, a failed read, a full disk or a detached volume. Any other failure goes to the node, and ends it.
func (rs *Replicas) Run(ctx context.Context) {
	<-rs.opened
	for err := rs.openErr; ; err = rs.open() {
		h := rs.host.Load()
		if err == nil {
			err = h.run(ctx)
			rs.host.Store(nil)
			rs.node.heedProof()
		}
		if h != nil && errors.Is(err, store.ErrDisplaced) {
			h.close() // which saves what it holds, however long that takes
		}
		// Any other failure is told first, since closing may take as long as the disk hangs.
		again := ctx.Err() == nil && rs.report(err)
		if h != nil {
			h.close()
		}
		if again && errors.Is(err, store.ErrFull) {
			rs.node.removeDamagedFiles(ctx)
		}
		if !again || ctx.Err() != nil || !errors.Is(err, store.ErrDamaged) && !errors.Is(err, errDisproved) && !sleep.For(ctx, 4*fullRetry) {
			return
		}
	}
}

// report tells of a failure of the store, and returns whether to open it again.
func (rs *Replicas) report(err error) (again bool) {
	switch {
	case errors.Is(err, errDisproved): // which heedProof has told
	case errors.Is(err, store.ErrDamaged):
		rs.node.Log.Error("the store is damaged; setting it aside and catching up from the other nodes", "error", err)
	case errors.Is(err, store.ErrFull):
		rs.node.Log.Error("the disk is full; this node only passes requests on until there is room", "error", err)
	case errors.Is(err, store.ErrUnreadable):
		rs.node.Log.Error("a read failed; check the disk. This node only passes requests on until its store has opened again", "error", err)
	case errors.Is(err, store.ErrAbsent):
		// If the node ended, its supervisor would start it on the empty mount point, and the volume would then count as old.
		rs.node.Log.Error("the data directory has gone; this node only passes requests on until it is back", "error", err)
	default:
		rs.Fail(fmt.Errorf("the store failed: %w", err))
		return false
	}
	return true
}

// Has reports whether the node runs a replica of the group.
func (rs *Replicas) Has(group uint32) bool { return rs.group(group) != nil }

// WakeRepair says that there may be something to copy.
func (rs *Replicas) WakeRepair() {
	if h := rs.host.Load(); h != nil {
		h.repair.Wake()
	}
}

// CompareWithPeer says that a node has come into reach. That node may have callers, so the copying begins at their pace.
func (rs *Replicas) CompareWithPeer() {
	if h := rs.host.Load(); h != nil {
		h.repair.NoteCaller()
		h.repair.Wake()
	}
}

// group returns the replica of a group, or nil.
func (rs *Replicas) group(id uint32) *group { return rs.host.Load().group(id) }

const (
	// The first scrub comes soon, since nobody watched the disk while the node was down.
	firstScrubPause     = 3 * time.Second
	scrubPause          = time.Minute
	scrubBytesPerSecond = 1 << 20
)

// host is the open store, with the replicas that run on it. When the store turns out to be damaged, the node drops
// the host and opens a new one. To the protocol that is a crash and a restart; the node goes on forwarding
// requests meanwhile.
type host struct {
	node    *machine
	metrics *metrics
	store   *store.Store
	diskID  replica.DiskID
	stamps  *stampBook
	// disproved is what another node has proved of the disk, if that is why the store was opened again.
	disproved      string
	began          time.Time               // when the store began to open
	groups         []atomic.Pointer[group] // by group id
	flusher        *flusher
	runs           openRuns
	phases         phaseTimer
	aside          atomic.Bool // see aside.go
	starved        atomic.Bool // see starved.go
	acutelyStarved atomic.Bool
	deferred       deferred
	repair         *copying.Repair
	probe          diskProbe
	// records reads the disk for callers, and pages for copying. They are separate so that neither queues behind
	// the other.
	records, pages *reading.Pool
	tasks          sync.WaitGroup
	// storedVersion is that of the last map which this host has stored.
	storedVersion atomic.Uint32
	// damaged is set if there were damaged files when the store opened.
	damaged bool
	// purged is set once an operator has retired something, which those files may hold.
	purged atomic.Bool
	// retiredAside is set while those files may hold retired records, and cannot be removed yet.
	retiredAside atomic.Bool
	// discardsTold is set while Replicas.Discarded has nothing new to tell.
	discardsTold atomic.Bool
	space        space
	learning     learning
	// fault receives the first error that requires the store to be closed.
	fault chan error
}

func openHost(n *machine, m *metrics) (*host, error) {
	began, kept := time.Now(), n.showKeptProof()
	s, layout, err := n.openStore()
	if errors.Is(err, store.ErrDamaged) {
		s, layout, err = n.openStore() // which sets the damaged files aside
	}
	if err != nil {
		return nil, err
	}
	diskID, err := diskIDOf(s)
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	h := &host{node: n, metrics: m, store: s, diskID: diskID, began: began, groups: make([]atomic.Pointer[group], len(layout.Groups)), fault: make(chan error, 1)}
	if h.stamps, err = newStampBook(h, kept); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	n.gate.use(h.stamps)
	h.disproved, n.gate.proof = n.gate.proof, ""
	h.damaged = s.HasDamagedFiles()
	h.flusher, h.runs.byID = newFlusher(h), map[replica.RunID]*openRun{}
	h.runs.sweep.Expired, h.deferred.timer.Expired = h.sweepRuns, h.askDeferred
	h.repair = copying.New(n.Mesh, h, h.flusher)
	h.records = reading.NewPool(h.node.Outbox, h.metrics.readsRefused, recordReaders, recordPatience)
	h.pages = reading.NewPool(h.node.Outbox, h.metrics.readsRefused, pageReaders, copying.PullTimeout)
	h.noteLearners(layout)
	for _, id := range layout.GroupsOf(n.ID) {
		h.startReplica(layout, id)
	}
	return h, nil
}

// openStore also returns the stored map. The node may have heard of a newer one, which followMap stores before it follows it.
func (n *machine) openStore() (*store.Store, *topology.Map, error) {
	opts := n.cfg.Store
	opts.WasFull, opts.Reopening, opts.AwaitBadSector = n.wasFull.Load(), n.wasOpen.Load(), n.awaitBadSector
	opts.Disproved, opts.OnlyOwnClock = n.gate.proof, func() bool { return n.Map().Level < topology.ClocksLevel }
	s, err := store.Open(opts)
	if n.wasFull.Store(errors.Is(err, store.ErrFull)); err != nil {
		return nil, nil, err
	}
	n.wasOpen.Store(true)
	n.damage.badSince = time.Time{}
	layout, err := n.recallMap(s)
	if err == nil {
		err = errors.Join(n.recallPlainText(s), n.replicas.storeLost(s))
	}
	if err != nil {
		return nil, nil, errors.Join(err, s.Close())
	}
	return s, layout, nil
}

// startReplica starts the node's replica of a group.
func (h *host) startReplica(layout *topology.Map, id uint32) {
	disk := h.store.Group(id)
	cfg, _ := layout.Group(id).Replica(h.node.ID)
	cfg.Homes = layout.HomesOf(id)
	cfg.Boot = rand.Uint64() | 1
	cfg.Trusted = h.node.cfg.TrustDisk
	cfg.Disk = h.diskID
	cfg.Markers = disk.Markers()
	saved, evidence := disk.Saved()
	memory := newMemory(disk)
	cfg.Reticent, cfg.Stamped, cfg.PlainText = true, !h.node.cfg.Unstamped, h.node.ranWithoutTLS.Load()
	r := replica.Start(cfg, memory, saved, evidence)
	g := newGroup(h, id, memory, r)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.obey()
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

// lastWritesPatience is how long a stopping node waits to store the stamps and the map that it has just learned. If that
// map removes it, there may be nobody to tell it again.
const lastWritesPatience = 2 * time.Second

// run keeps the replicas going until ctx ends or the store fails, and then stops them.
func (h *host) run(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	flushed, followed := make(chan struct{}), make(chan struct{})
	h.tasks.Go(func() { h.flusher.run(ctx); close(flushed) })
	h.tasks.Go(func() { h.repair.Run(ctx, (&catchUpReporter{host: h}).update) })
	h.tasks.Go(func() { h.watchCondition(ctx) })
	h.tasks.Go(func() { h.witnessWithoutDisk(ctx) })
	h.tasks.Go(func() { h.scrub(ctx) })
	h.tasks.Go(func() { h.probeDisk(ctx) })
	h.tasks.Go(func() { h.mergeSurvivors(ctx) })
	h.tasks.Go(func() { h.followMap(ctx); close(followed) })
	h.tasks.Go(func() { h.makeRoomIfFull(ctx) })
	select {
	case <-ctx.Done():
		impatient, stop := context.WithTimeout(context.Background(), lastWritesPatience)
		defer stop()
		for _, written := range []chan struct{}{followed, flushed} {
			select {
			case <-written:
			case <-impatient.Done():
			}
		}
	case err = <-h.fault:
	case err = <-h.store.Failed():
	}
	for _, g := range h.all() {
		g.close()
	}
	return cmp.Or(h.store.Displaced(), err)
}

// close follows run. It waits for whatever is using the disk, which may take long.
func (h *host) close() {
	// The store is closed first, because that ends a commit's wait for a checkpoint or for room.
	if err := h.store.Close(); err != nil {
		h.node.Log.Warn("closing the store", "error", err)
	}
	h.tasks.Wait()
}

// scrub reads the whole store over and over, slowly, to find rot
// while the other replicas still have what it destroyed.
func (h *host) scrub(ctx context.Context) {
	for pause := firstScrubPause; sleep.For(ctx, pause); pause = scrubPause {
		if err := h.store.Scrub(ctx, scrubBytesPerSecond); err != nil && ctx.Err() == nil {
			h.fail(err)
			return
		}
	}
}

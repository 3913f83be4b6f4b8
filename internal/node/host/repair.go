package host

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/store"
)

const (
	// busyTick paces the repair loop while any replica is catching up, and
	// idleTick while none differs from its peers.
	busyTick = 20 * time.Millisecond
	idleTick = time.Second
	// maxFetches is how many groups may fetch records at once. Each gets one page for each round trip, so this
	// bounds how fast a distant node catches up.
	maxFetches = 48
	// maxVotingFetches leaves most of that to the replicas that cannot vote.
	maxVotingFetches = 8
	// fetchBacklog is the backlog of writes at which fetching pauses, so that
	// the votes that share a flush with copied records do not wait long.
	fetchBacklog = 1 << 20
	// wastePerSecond and wasteBurst are a token bucket for records that background repair fetches and turns out to
	// hold already. That happens when two replicas differ by more than a sketch can decode. The burst lets a
	// replica work through a change log from a new cursor to the part that it missed.
	wastePerSecond = 2000
	wasteBurst     = 200_000
	// floodBurst replaces wasteBurst while more than floodPerSecond messages cause writes. Replicas then differ by
	// the messages in transit, which are pointless to fetch, and the slowest node differs most and has the least
	// time to spare.
	floodBurst     = 5000
	floodPerSecond = 20_000
	// scanSpeedUp divides the waste that is charged for a scan of a whole group, on a node that is not busy. A
	// scan is finite, and until it ends the replica lacks decisions, so it is worth hurrying.
	scanSpeedUp = 20
)

// repair drives the copying of all groups (copying.go), and keeps it from
// crowding out decisions.
type repair struct {
	host        *host
	wakeUp      chan struct{}
	fetches     atomic.Int64
	fetchDenied atomic.Bool  // some group found no place to fetch in
	waste       atomic.Int64 // in records; drains at wastePerSecond
	copied      atomic.Int64 // records fetched since the start
	flooded     atomic.Bool
	late        sync.Map    // when a page was last overdue, by node
	backlogged  atomic.Bool // callers need the processor: see noteBacklog
	heldSince   time.Time
	calm        bool // no replica was catching up at the last tick
}

// A probe brings its group's set hash up to date, at both ends. For all groups at once that takes a core for
// 5 to 15 ms, so a calm tick pauses after every few.
const (
	groupsAtOnce = 4
	groupsPause  = 5 * time.Millisecond
)

// slow reports whether a node's pages have been late.
func (r *repair) slow(node uint32, now time.Time) bool {
	last, ok := r.late.Load(node)
	return ok && now.Sub(last.(time.Time)) < slowLasts
}

func newRepair(h *host) *repair { return &repair{host: h, wakeUp: make(chan struct{}, 1)} }

func (r *repair) wake() {
	select {
	case r.wakeUp <- struct{}{}:
	default:
	}
}

func (r *repair) run(ctx context.Context) {
	last, report := time.Now(), catchUpReporter{host: r.host}
	gauged := last
	for {
		now := time.Now()
		r.waste.Store(max(0, r.waste.Load()-int64(now.Sub(last).Seconds()*wastePerSecond)))
		last = now
		if period := now.Sub(gauged); period >= idleTick/2 {
			r.flooded.Store(float64(r.host.flusher.charges.Swap(0)) > period.Seconds()*floodPerSecond)
			gauged = now
		}

		r.noteBacklog(now, r.host.node.cfg.Calls.BusyWithin(idleTick) && r.host.node.cfg.Store.Backlogged())
		delay := r.tick(now)
		r.calm = delay > busyTick
		report.update(now)
		select {
		case <-ctx.Done():
			return
		case <-r.wakeUp:
		case <-time.After(delay):
		}
	}
}

// noteBacklog has background repair make way while the node clears the backlog of an outage. Like compactions it does
// so for half of the time at most, so a link that keeps breaking cannot stop it.
func (r *repair) noteBacklog(now time.Time, clearing bool) {
	if clearing && now.Sub(r.heldSince) >= 2*BacklogDue {
		r.heldSince = now
	}
	r.backlogged.Store(clearing && now.Sub(r.heldSince) < BacklogDue)
}

func (r *repair) tick(now time.Time) (next time.Duration) {
	next = idleTick
	out := r.host.node.Outbox.Begin()
	defer func() { out.End() }()
	for i, g := range r.host.all() {
		if r.calm && i%groupsAtOnce == groupsAtOnce-1 && len(r.wakeUp) == 0 {
			out.End()
			time.Sleep(groupsPause)
			out, now = r.host.node.Outbox.Begin(), time.Now()
		}
		if g.enter() {
			next = min(next, g.tick(now))
			g.leave(out)
		}
	}
	return next
}

// beginFetch takes one of the places to fetch in, if one is free.
func (r *repair) beginFetch(voting bool) bool {
	if taken := r.fetches.Add(1); taken > maxFetches || voting && taken > maxVotingFetches {
		r.fetchDenied.Store(true)
		r.fetches.Add(-1)
		return false
	}
	return true
}

func (r *repair) endFetch() {
	r.fetches.Add(-1)
	if r.fetchDenied.Swap(false) {
		r.wake()
	}
}

// charge counts records that were fetched only to be found here already.
func (r *repair) charge(wasted int64, scanning bool) {
	if scanning && !r.flooded.Load() && !r.host.node.cfg.Calls.Busy() {
		wasted /= scanSpeedUp
	}
	r.waste.Add(wasted)
}

// mayFetch reports whether there is room for another page now.
func (r *repair) mayFetch(urgent bool) bool {
	flusher := r.host.flusher
	if flusher.backlog.Load() > fetchBacklog || flusher.stalled() {
		flusher.Wake()
		return false
	}
	if r.flooded.Load() {
		return urgent || r.waste.Load() < floodBurst
	}
	return urgent || r.waste.Load() < wasteBurst
}

// reportInterval is how often the progress of catching up is logged.
const reportInterval = 2 * time.Second

// remindInterval is how often a node logs that it waits for "verdict bootstrap".
const remindInterval = time.Minute

// catchUpReporter logs how catching up is going, until it is done.
type catchUpReporter struct {
	host     *host
	last     time.Time
	reminded time.Time
	waiting  bool
}

func (r *catchUpReporter) update(now time.Time) {
	if now.Sub(r.last) < reportInterval {
		return
	}
	first, log := r.last.IsZero(), r.host.node.Log
	r.last = now
	groups, waiting := r.host.all(), []*group(nil)
	for _, g := range groups {
		if g.enter() {
			if !g.replica.Voting() && !g.replica.Retired() {
				waiting = append(waiting, g)
			}
			g.mu.Unlock()
		}
	}
	copied := r.host.repair.copied.Load()
	if len(waiting) > 0 && !first {
		s, _ := waiting[0].status()
		if !strings.HasSuffix(s.Trouble, awaitsBootstrap) {
			log.Warn("catching up", "voting", len(groups)-len(waiting), "replicas", len(groups),
				"records_copied", copied, "group", s.Group, "because", s.Trouble)
		} else if now.Sub(r.reminded) >= remindInterval {
			log.Warn("waiting to be founded", "because", awaitsBootstrap)
			r.reminded = now
		}
	} else if len(waiting) == 0 && r.waiting {
		log.Info("every replica votes", "replicas", len(groups), "records_copied", copied)
	}
	r.waiting = len(waiting) > 0
}

// A running node never reads the damaged files that its store has set aside. They stay on the disk, since they may hold
// the last copy of a decision, which 'verdict recover' would then find.

// fullDiskCheck is how often a node with damaged files looks whether its disk is full.
const fullDiskCheck = time.Second

// makeRoomIfFull gives up the damaged files if they leave no room for the copy that replaces them.
func (h *host) makeRoomIfFull(ctx context.Context) {
	for h.damaged && sleep(ctx, fullDiskCheck) {
		if h.flusher.full.Load() {
			h.node.removeDamagedFiles(ctx)
		}
	}
}

// damage is the damaged files that removeDamagedFiles last found, and a random name for that set.
type damage struct {
	paths []string
	id    atomic.Uint64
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
	if err != nil || len(paths) == 0 {
		return
	}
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
			return
		}
	}
	n.damage.paths = nil // later files may get the same names
	for _, path := range paths {
		err = errors.Join(err, cmp.Or(n.cfg.Store.FS, vfs.Default).Remove(path))
	}
	n.Log.Warn("removed the damaged files to make room, since a majority of each group has a full copy", "files", len(paths), "error", err)
}

// BacklogDue is how long after an outage promise 4 wants the last of the waiting callers answered.
const BacklogDue = 7 * time.Second

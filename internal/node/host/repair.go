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
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
)

const (
	// busyTick paces the repair loop while any replica is catching up or fetching, and
	// idleTick while none differs from its peers.
	busyTick = 20 * time.Millisecond
	idleTick = time.Second
	// fetchBacklog is the backlog of writes at which fetching pauses, so that
	// the votes that share a flush with copied records do not wait long.
	fetchBacklog = 1 << 20
)

// repair drives the copying of all groups (copying.go), and keeps it from
// crowding out decisions.
type repair struct {
	// discardsTold is set while Replicas.Discarded has nothing new to tell.
	discardsTold atomic.Bool

	host       *host
	wakeUp     chan struct{}
	streams    sync.Map     // *stream, by node
	copied     atomic.Int64 // records fetched since the start
	shipments  atomic.Int64 // in progress
	reading    atomic.Int64 // pieces for the shipments of other nodes
	writing    sync.Mutex   // held by the shipment that is writing a piece
	backlogged atomic.Bool  // callers need the processor: see noteBacklog
	calm       atomic.Bool  // no replica was copying at the last tick
	hurried    atomic.Bool  // since the last tick began

	ration    ration
	news      news
	heldSince time.Time
}

// A probe brings its group's set hash up to date, at both ends. For all groups at once that takes a core for
// 5 to 15 ms, so a calm tick pauses after every few.
const (
	groupsAtOnce = 4
	groupsPause  = 5 * time.Millisecond
)

func newRepair(h *host) *repair {
	return &repair{host: h, wakeUp: make(chan struct{}, 1), ration: ration{spareCores: mesh.Cores() - 1, freed: make(chan struct{}, 1)}}
}

func (r *repair) wake() {
	select {
	case r.wakeUp <- struct{}{}:
	default:
	}
}

// hurry asks for a tick within busyTick. Unlike wake, it may be called for every page.
func (r *repair) hurry() {
	if r.hurried.Store(true); r.calm.Load() {
		r.wake()
	}
}

func (r *repair) run(ctx context.Context) {
	report := catchUpReporter{host: r.host}
	for {
		now := time.Now()
		r.noteBacklog(now, r.host.node.cfg.Calls.BusyWithin(idleTick) && r.host.node.cfg.Store.Backlogged())
		r.hurried.Store(false)
		delay := r.tick(now)
		if r.calm.Store(delay > busyTick); r.hurried.Load() {
			delay = busyTick
		}
		report.update(now)
		if !r.awaitTick(ctx, delay) {
			return
		}
	}
}

// awaitTick serves the ration's line until the next tick is due. It returns false if ctx has ended.
func (r *repair) awaitTick(ctx context.Context, delay time.Duration) bool {
	for due := time.After(delay); ; {
		rested := r.ration.rest()
		r.serveLine()
		select {
		case <-ctx.Done():
			return false
		case <-r.ration.freed:
		case <-rested:
		case <-r.wakeUp:
			r.calm.Store(false)
			return true
		case <-due:
			return true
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
		if r.calm.Load() && i%groupsAtOnce == groupsAtOnce-1 && len(r.wakeUp) == 0 {
			out.End()
			time.Sleep(groupsPause)
			out, now = r.host.node.Outbox.Begin(), time.Now()
		}
		if g.enter() {
			next = min(next, g.tick(now))
			g.leave(out)
		}
	}
	r.news.send(out, r.host.node.RPC)
	return next
}

// hasRoom reports whether the disk has room for another page now.
func (r *repair) hasRoom() bool {
	flusher := r.host.flusher
	if flusher.backlog.Load() > fetchBacklog || flusher.stalled() {
		flusher.Wake()
		return false
	}
	return true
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
			if !g.replica.Voting() && !g.replica.Retired() && !g.replica.Parked() {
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

// makeRoomIfFull gives up the damaged files if they leave no room for the copy that replaces them, or may hold
// records that are to be erased.
func (h *host) makeRoomIfFull(ctx context.Context) {
	for h.damaged && sleep(ctx, fullDiskCheck) {
		if h.flusher.full.Load() || h.purged.Load() || h.store.DamagePredatesRetirement() {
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
	n.Log.Warn("removed the damaged files to make room or to erase retired records, since a majority of each group has a full copy", "files", len(paths), "error", err)
}

// BacklogDue is how long after an outage promise 4 wants the last of the waiting callers answered.
const BacklogDue = 7 * time.Second

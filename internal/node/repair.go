package node

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// busyTick paces the repair loop while any replica is catching up, and
	// idleTick while none differs from its peers.
	busyTick = 20 * time.Millisecond
	idleTick = time.Second
	// maxFetches is how many groups may fetch records at once. Each gets a page a
	// round trip, so this is the window that a distant node catches up through.
	maxFetches = 48
	// maxVotingFetches leaves most of that to the replicas that cannot vote.
	maxVotingFetches = 8
	// fetchBacklog is the backlog of writes at which fetching pauses, so that
	// the votes that share a flush with copied records do not wait long.
	fetchBacklog = 1 << 20
	// wastePerSecond bounds the records that background repair fetches only to
	// find them already here, as happens when it differs by more than a sketch
	// tells. wasteBurst lets it get from a fresh cursor to what it missed.
	wastePerSecond = 2000
	wasteBurst     = 200_000
	// floodBurst replaces it while more than floodPerSecond messages call for writes.
	// Replicas then differ by what is on its way, which is no use to fetch, and the
	// slowest node, which differs most, has the least time for it.
	floodBurst     = 5000
	floodPerSecond = 20_000
	// scanSpeedUp is how many times more a scan of a whole group may fetch, on a node
	// with room for it. Unlike writes it has an end, and until then copies are missing.
	scanSpeedUp = 20
)

// repair drives the copying of all groups (copying.go), and keeps it from
// crowding out decisions.
type repair struct {
	host    *host
	wakeUp  chan struct{}
	fetches atomic.Int64
	crowded atomic.Bool  // some group found no place to fetch in
	waste   atomic.Int64 // in records; drains at wastePerSecond
	copied  atomic.Int64 // records fetched since the start
	flooded atomic.Bool
}

func newRepair(h *host) *repair { return &repair{host: h, wakeUp: make(chan struct{}, 1)} }

func (r *repair) wake() {
	select {
	case r.wakeUp <- struct{}{}:
	default:
	}
}

func (r *repair) run(ctx context.Context) {
	last, report := time.Now(), reporter{host: r.host}
	gauged := last
	for {
		now := time.Now()
		r.waste.Store(max(0, r.waste.Load()-int64(now.Sub(last).Seconds()*wastePerSecond)))
		last = now
		if period := now.Sub(gauged); period >= idleTick/2 {
			r.flooded.Store(float64(r.host.flusher.charges.Swap(0)) > period.Seconds()*floodPerSecond)
			gauged = now
		}

		delay := r.tick(now)
		report.update(now)
		select {
		case <-ctx.Done():
			return
		case <-r.wakeUp:
		case <-time.After(delay):
		}
	}
}

func (r *repair) tick(now time.Time) (next time.Duration) {
	next = idleTick
	out := r.host.node.Outbox.Begin()
	defer out.End()
	for _, g := range r.host.all() {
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
		r.crowded.Store(true)
		r.fetches.Add(-1)
		return false
	}
	return true
}

func (r *repair) endFetch() {
	r.fetches.Add(-1)
	if r.crowded.Swap(false) {
		r.wake()
	}
}

// charge counts records that were fetched only to be found here already.
func (r *repair) charge(wasted int64, scanning bool) {
	if scanning && !r.flooded.Load() && !r.host.node.Busy() {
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

package host

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/usage"
)

// One replica's part in sealing and retiring a span. The rules are in replica/sealing.go and replica/retiring.go, and
// the store erases what is retired by itself.

const (
	// Advance waits for a flush or a page with a pause that doubles between these bounds.
	shortestSealPause, longestSealPause = 2 * time.Millisecond, 250 * time.Millisecond
	// sweptAtOnce is how many unfinished slots one sweep reads at a time.
	sweptAtOnce = 64
	// spaceLasts is how long the space by prefix is remembered.
	spaceLasts = 10 * time.Second
)

// Advance brings spans to the stage Sealed or Retired at this node's replica of a group, and attests the least stage that
// they have then, which may be higher. They share their flushes and pages. What it has done when ctx ends is kept. It cannot be undone.
func (rs *Replicas) Advance(ctx context.Context, group uint32, goals ...seal.Marker) (replica.Attestation, seal.Stage, error) {
	g := rs.group(group)
	if g == nil {
		return replica.Attestation{}, seal.Open, ErrNoReplica
	}
	roll := rs.CallRoll(false)
	defer roll.End()
	for pause := shortestSealPause; ; pause = min(2*pause, longestSealPause) {
		var sweeps []*replica.Sweep
		if !g.event(func() { sweeps = g.approach(goals) }) {
			return replica.Attestation{}, seal.Open, ErrNoReplica
		}
		if sweeps != nil {
			if err := g.sweep(ctx, sweeps); err != nil {
				return replica.Attestation{}, seal.Open, err
			}
			attestation, stage := replica.Attestation{}, seal.Open
			if g.event(func() { attestation, stage = g.endSweeps(sweeps) }); stage != seal.Open {
				return attestation, stage, roll.Back(attestation)
			} else if !slices.ContainsFunc(sweeps, func(s *replica.Sweep) bool { return len(s.Unfinished()) > 0 }) {
				pause = shortestSealPause
			}
		}
		if !sleep.For(ctx, pause) {
			return replica.Attestation{}, seal.Open, ctx.Err()
		}
	}
}

// Retire gives the replica of a group, if there is one, markers that another replica of that group has retired.
func (rs *Replicas) Retire(group uint32, retired []seal.Marker) {
	g := rs.group(group)
	g.event(func() { g.approach(retired) })
}

// Full reports whether the node's disk has no room for votes.
func (rs *Replicas) Full() bool {
	h := rs.host.Load()
	return h != nil && h.full()
}

// endSweeps returns the least stage that the sweeps attest, which is Open if one attests nothing.
func (g *group) endSweeps(sweeps []*replica.Sweep) (attestation replica.Attestation, least seal.Stage) {
	least = seal.Retired
	for _, sweep := range sweeps {
		attested, stage, _ := g.replica.EndSweep(sweep)
		attestation, least = attested, min(least, stage) // they began in one event, and so in one epoch
	}
	return attestation, least
}

// event runs f with the group entered, and reports whether it could.
func (g *group) event(f func()) bool {
	if !g.enter() {
		return false
	}
	out := g.node.Outbox.Begin()
	defer out.End()
	defer g.leave(out)
	f()
	return true
}

// approach sets the markers and begins a sweep for each. If it is too early for one, it returns nil, and probes the other
// seats without waiting for the repair loop.
func (g *group) approach(goals []seal.Marker) (sweeps []*replica.Sweep) {
	for _, goal := range goals {
		if goal.Stage == seal.Retired {
			g.replica.Retire(goal.Span)
		} else {
			g.replica.Close(goal.Span)
		}
	}
	for _, goal := range goals {
		sweep, begun := g.replica.BeginSweep(goal.Span)
		if !begun {
			if !g.replica.Gated() && g.replica.Voting() {
				g.copying.CompareNow()
			}
			return nil
		}
		sweeps = append(sweeps, sweep)
	}
	return sweeps
}

// outcomes collects the answers to a sweep's reads. It has room for them all.
type outcomes chan mesh.Answer

// Answered implements mesh.Asker.
func (o outcomes) Answered(_ *mesh.Batch, answers []mesh.Answer) {
	for _, a := range answers {
		o <- a
	}
}

// sweep shows the sweeps the disk's undecided records, and tries to finish them.
func (g *group) sweep(ctx context.Context, sweeps []*replica.Sweep) error {
	err := g.disk.ScanUndecided("", func(e replica.Entry) bool {
		for _, sweep := range sweeps {
			sweep.Found(e)
		}
		return true
	})
	for _, sweep := range sweeps {
		if err == nil {
			err = g.finishVotes(ctx, sweep)
		}
	}
	return err
}

// finishVotes reads each of a sweep's unfinished slots once.
func (g *group) finishVotes(ctx context.Context, sweep *replica.Sweep) error {
	for slots := range slices.Chunk(sweep.Unfinished(), sweptAtOnce) {
		answers, out := make(outcomes, len(slots)), g.node.Outbox.Begin()
		for i, slot := range slots {
			if g.enter() {
				g.take(out, &Request{Slot: slot}, mesh.Ticket{To: answers, Group: g.id, Tag: uint64(i)})
				g.leave(out)
			}
		}
		out.End()
		late := time.After(mesh.Deadline)
		for range slots {
			select {
			case a := <-answers:
				sweep.Answered(slots[a.Tag], a.Outcome)
			case <-late:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// Markers returns the markers that the replica of a group has flushed. After a Scan, they cover all that it left out.
func (rs *Replicas) Markers(group uint32) (*seal.Markers, error) {
	g := rs.group(group)
	if g == nil {
		return nil, ErrNoReplica
	}
	return g.disk.Markers(), nil
}

// AttestedMarkers is Markers, but fails unless the replica has caught up.
func (rs *Replicas) AttestedMarkers(id uint32) (markers *seal.Markers, err error) {
	_, err = rs.attested(id, func(g *group) error { markers = g.disk.Markers(); return nil })
	return markers, err
}

// Estimate is [usage.Estimate] for the replica of a group.
func (rs *Replicas) Estimate(group uint32, span seal.Span) (usage.Size, error) {
	g := rs.group(group)
	if g == nil {
		return usage.Size{}, ErrNoReplica
	}
	return usage.Estimate(g.disk, span)
}

var errStoreClosed = errors.New("its store is not open")

// space is the last result of Space.
type space struct {
	measuring sync.Mutex
	last      atomic.Pointer[measuredSpace]
}

type measuredSpace struct {
	prefixes []usage.Prefix
	at       time.Time
}

// Space is [usage.ByPrefix] for the node's store, as of a few seconds ago. While one call reads the disk, the others
// return the last result. The caller must not change it.
func (rs *Replicas) Space() ([]usage.Prefix, error) {
	h := rs.host.Load()
	if h == nil {
		return nil, errStoreClosed
	}
	last := cmp.Or(h.space.last.Load(), &measuredSpace{})
	if time.Since(last.at) < spaceLasts || h.hung() || !h.space.measuring.TryLock() {
		return last.prefixes, nil
	}
	defer h.space.measuring.Unlock()
	prefixes, err := usage.ByPrefix(h.store)
	if err == nil {
		h.space.last.Store(&measuredSpace{prefixes, time.Now()})
	}
	return prefixes, err
}

// Purge is [store.Store.Purge] for a span that has been retired.
func (rs *Replicas) Purge(span seal.Span) error {
	h := rs.host.Load()
	if h == nil {
		return errStoreClosed
	}
	h.purged.Store(true)
	return h.store.Purge(span)
}

// Lend is [store.Store.Lend], if the store is open.
func (rs *Replicas) Lend(loan store.Loan) {
	if h := rs.host.Load(); h != nil {
		h.store.Lend(loan)
	}
}

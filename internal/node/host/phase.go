package host

import (
	"sync/atomic"
	"time"
)

// phaseTimer times one home round after another, over all of a node's groups. Such a round is a single phase, so it shows
// how long a majority takes to flush, which this node's own disk may not.
type phaseTimer struct {
	began atomic.Int64 // of the round that is being timed, since host.began, or 0
	took  atomic.Int64 // the round before it
	ended atomic.Int64
}

// timeRound times the round that a proposal has just begun, if it is a home round and no other is being timed. A round that
// has outlasted RoundLasts is stuck, and says nothing of the disks.
func (g *group) timeRound(s *openSlot, now time.Duration) {
	if g.host.phases.isTiming(now) {
		return
	}
	if record, _ := g.replica.Record(s.slot); record.Promised.IsHome() {
		s.timed = g.host.phases.begin(now)
	}
}

func (p *phaseTimer) isTiming(now time.Duration) bool {
	began := time.Duration(p.began.Load())
	return began != 0 && now-began <= RoundLasts
}

// begin returns now if it times the round that begins then, and otherwise 0.
func (p *phaseTimer) begin(now time.Duration) time.Duration {
	if p.isTiming(now) {
		return 0
	}
	p.began.Store(int64(now))
	return now
}

func (p *phaseTimer) end(began, now time.Duration) {
	if p.began.CompareAndSwap(int64(began), 0) && now-began <= RoundLasts {
		p.took.Store(int64(now - began))
		p.ended.Store(int64(now))
	}
}

// lately returns how long the last phase took, or 0 if that was long ago.
func (p *phaseTimer) lately(now time.Duration) time.Duration {
	if now-time.Duration(p.ended.Load()) >= 2*RoundLasts {
		return 0
	}
	return time.Duration(p.took.Load())
}

// takes returns how long a phase now takes, or 0 if no round has shown that lately.
func (p *phaseTimer) takes(now time.Duration) time.Duration {
	took := p.lately(now)
	if began := time.Duration(p.began.Load()); began != 0 && now-began <= RoundLasts {
		took = max(took, now-began)
	}
	return took
}

// PhaseTakes returns about how long a phase takes, with its round trip.
func (rs *Replicas) PhaseTakes() time.Duration {
	return rs.ballotCost() + rs.node.Links.LongestTimeout()/2
}

// ballotCost returns how long a new ballot would wait for a flush, here or at a majority. Besides its round trip, a
// phase waits for two flushes at most.
func (rs *Replicas) ballotCost() time.Duration {
	h := rs.host.Load()
	if h == nil {
		return 0
	}
	return max(h.flusher.flushTime(), (h.phases.takes(time.Since(h.began))-rs.node.Links.LongestTimeout())/2)
}

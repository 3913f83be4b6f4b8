package client

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// minSpan is how long a backlog keeps calls waiting at a node, unless they take longer anyway.
	minSpan = 80 * time.Millisecond
	// spanRounds leaves room for the two phases of a call that misses its home, and then some.
	spanRounds = 3

	// maxRound is the most of a probe's time that is put down to distance.
	maxRound = 150 * time.Millisecond

	soundingGap = 20 * time.Millisecond
	// soundingsKept are enough for the least of them to have met no queue.
	soundingsKept = 8
)

// sounding finds out, while calls queue for a node, how long they would take there if they did not.
//
// Their own times cannot tell. They are as long when distance or disks are the cause, and more at
// once would do no harm, as when processors are, and more would only wait longer. But a probe
// takes a round of messages and no flush, and its answer says how long the node's disk takes.
type sounding struct {
	at            time.Time
	rounds, syncs []time.Duration // the latest
	round         time.Duration   // the least of those
	sync          atomic.Int64    // and of these, for the other links to see
}

func (s *sounding) reset() {
	s.rounds, s.syncs, s.round = nil, nil, 0
	s.sync.Store(0)
}

func (l *link) soundIfDue(slot string, now time.Time) {
	if now.Sub(l.sounding.at) >= soundingGap && !l.health.suspect.Load() {
		l.sounding.at = now
		l.probe(slot)
	}
}

// record takes the answer to a probe. A node that is short of processor time is slow
// to answer, and is as slow to notice that a sync has ended, so that much is taken off.
func (s *sounding) record(round, sync time.Duration) {
	s.rounds, s.syncs = latest(s.rounds, min(round, maxRound)), latest(s.syncs, max(sync-round, 0))
	s.round = slices.Min(s.rounds)
	s.sync.Store(int64(slices.Min(s.syncs)))
}

// span returns the window's span for the slot's group, whose decisions may need any of its disks.
func (l *link) span(slot string) time.Duration {
	sync := l.sounding.sync.Load()
	for other := range l.alternatives(slot) {
		sync = max(sync, other.sounding.sync.Load())
	}
	return max(minSpan, spanRounds*(l.sounding.round+time.Duration(sync)))
}

func latest(samples []time.Duration, next time.Duration) []time.Duration {
	return append(samples[max(0, len(samples)+1-soundingsKept):], next)
}

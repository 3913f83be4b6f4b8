package feed

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/sleep"
)

// A proposer that dies, or loses its majority, leaves votes behind. They may be a decision that its caller was told, and
// that no disk holds as one. The name of each such slot also stays in memory and in the manifest. The sweeper reads
// them, as a client might, which finishes their rounds.

const (
	// voteAge is how long a vote is left alone once it has been seen. Every call that led to it has ended by then.
	voteAge = 5 * time.Second
	// maxSwept bounds the votes of one pass.
	maxSwept = 8192
	// The sweeper has sweepReads in flight. Beside callers it has gentleSweepReads, and rests sweepRest times as long as
	// those took. Their values may have about sweepBytes, since each crosses every link several times.
	sweepReads, gentleSweepReads, sweepRest, sweepBytes = 64, 2, 3, 32 << 10
	// longestRest bounds the pause after a pass that has failed. A round that is too large for its links would otherwise
	// be tried by every replica again and again, and keep those links full for ever.
	longestRest = 2 * time.Minute
)

// Sweep finishes this node's old votes until ctx ends.
func (f *Feed) Sweep(ctx context.Context) {
	for votes, rest := []host.Vote(nil), voteAge; sleep.For(ctx, rest+rand.N(rest/2)); votes = f.source.replicas.Votes(maxSwept) {
		if rest = min(4*rest, longestRest); f.finish(ctx, votes) {
			rest = voteAge
		}
	}
}

// finish reads the votes that are still unfinished, a few at a time. It gives up if most of those reads fail.
func (f *Feed) finish(ctx context.Context, votes []host.Vote) bool {
	for len(votes) > 0 && ctx.Err() == nil {
		slots, most, began := []string(nil), sweepReads, time.Now()
		if f.cluster.HasCallers() {
			most = gentleSweepReads
		}
		for size := 0; len(votes) > 0 && len(slots) < most && size < sweepBytes; votes = votes[1:] {
			if record, unfinished := f.source.replicas.Unfinished(votes[0]); unfinished && (prefixes{""}).cover(votes[0].Slot) {
				slots, size = append(slots, votes[0].Slot), size+len(record.Proposal.Value)
			}
		}
		var failed atomic.Int64
		each(slots, most, func(slot string) {
			if f.cluster.ReadHere(ctx, slot) {
				f.swept.Inc()
			} else {
				failed.Add(1)
			}
		})
		if 2*int(failed.Load()) > len(slots) {
			return false
		}
		if most == gentleSweepReads {
			sleep.For(ctx, sweepRest*time.Since(began))
		}
	}
	return true
}

package feed

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/verdict-project/verdict/internal/node/host"
)

// A proposer that dies, or loses its majority, leaves votes behind. They may be a decision that its caller was told, and
// that no disk holds as one. The name of each such slot also stays in memory and in the manifest. The sweeper reads
// them, as a client might, which finishes their rounds.

const (
	// voteAge is how long a vote is left alone once it has been seen. Every call that led to it has ended by then.
	voteAge = 5 * time.Second
	// maxSwept bounds the votes of one pass.
	maxSwept = 8192
	// The sweeper has sweepReads in flight, or busySweepReads while callers keep the node busy.
	sweepReads, busySweepReads = 64, 4
)

// Sweep finishes this node's old votes until ctx ends.
func (f *Feed) Sweep(ctx context.Context) {
	replicas := f.source.replicas
	for votes := []host.Vote(nil); sleep(ctx, voteAge+rand.N(voteAge/2)); votes = replicas.Votes(maxSwept) {
		for len(votes) > 0 && ctx.Err() == nil {
			count := min(len(votes), sweepReads)
			if f.cluster.Busy() {
				count = min(count, busySweepReads)
			}
			each(votes[:count], count, func(v host.Vote) {
				if (prefixes{""}).cover(v.Slot) && replicas.Unfinished(v) {
					f.cluster.ReadHere(ctx, v.Slot)
					f.swept.Inc()
				}
			})
			votes = votes[count:]
		}
	}
}

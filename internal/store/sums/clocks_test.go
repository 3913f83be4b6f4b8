package sums_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// skewed is a replica whose clock is wrong.
type skewed struct {
	skew   time.Duration
	clocks sums.Clocks
	sums   sums.Sums
	count  uint64
}

func (r *skewed) take(slot string, proposed, now time.Time) {
	record := paxos.Decision(paxos.Proposal{Value: "v", At: uint64(proposed.UnixMilli())})
	r.clocks.Note(record.Proposal.At, now.Add(r.skew))
	present := r.clocks.Present(now.Add(r.skew))
	r.sums.Ripen(&present)
	r.sums.AddRecent(slot, record.Append(nil), codec.TraitsOf(&record), iblt.Digest{}, iblt.Hash(slot, record.Append(nil)), changelog.Point{}, &present)
	r.count++
}

// isLevelWith reports whether a source finds no difference in the replica's ripe records.
func (r *skewed) isLevelWith(source *skewed, now time.Time) bool {
	cut := r.clocks.Ripe(now.Add(r.skew))
	ours := r.sums.Part(cut, 0, r.count, changelog.Point{})
	summary := sums.DecodeSummary(replica.Summary(ours.AppendSummary(nil, cut, 0)))[0]
	theirs := source.sums.Part(summary.Cut, 0, source.count, changelog.Point{})
	_, same := theirs.Against(&summary)
	return same
}

// Both replicas propose, and one gets each decision 200 ms after the other. In the end it misses one.
func TestReplicasWhoseClocksDifferSeeOnlyWhatIsMissing(t *testing.T) {
	const step, settled, missed, end = 200 * time.Millisecond, 40 * time.Second, 50 * time.Second, 80 * time.Second
	for _, seconds := range []time.Duration{0, 1, -2, 3, -7, 11, -15, 20, -21, 30, -600, 7200} {
		a, b := &skewed{sums: sums.New()}, &skewed{sums: sums.New(), skew: seconds * time.Second}
		for i, start := 0, time.Unix(1_800_000_000, 0); time.Duration(i)*step <= end; i++ {
			passed := time.Duration(i) * step
			now := start.Add(passed)
			for _, proposer := range []*skewed{a, b} {
				a.take(fmt.Sprint(proposer == a, i), now.Add(proposer.skew), now)
				if i > 0 && (passed != missed || proposer == a) {
					b.take(fmt.Sprint(proposer == a, i-1), now.Add(proposer.skew-step), now)
				}
			}
			if level := b.isLevelWith(a, now); passed >= settled && passed < missed && !(level && a.isLevelWith(b, now)) || passed == end && level {
				t.Errorf("with clocks %v apart, after %v: level is %t", b.skew, passed, level)
				break
			}
		}
	}
}

func TestABacklogOfOldVotesIsTakenForNoClock(t *testing.T) {
	var clocks sums.Clocks
	start := time.Unix(1_800_000_000, 0)
	for passed := time.Duration(0); passed < 10*time.Second; passed += 20 * time.Millisecond {
		now := start.Add(passed)
		clocks.Note(uint64(start.Add(2*passed-15*time.Second).UnixMilli()), now)
		clocks.Note(uint64(start.Add(-time.Minute).UnixMilli()), now)
		if cut := clocks.Ripe(now); cut.Windows != nil {
			t.Fatalf("after %v it leaves out %v", passed, cut.Windows)
		}
	}
}

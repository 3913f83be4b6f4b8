//go:build known

package node_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// In a lasting overload a call may take twice its usual time, and 200 ms on top.
func TestKnownIssueAtTwiceCapacityTheCallsThatAreServedAreNotPrompt(t *testing.T) {
	var slow error
	onWires(t, 5, 7, func(t *testing.T, w *wired) {
		const speed, size = 20 * mbit, 4 << 10
		most := capacity(speed, size)
		w.limit(speed)
		usual := w.offer(10, time.Second, w.all(), values(size))().longestAnswer
		if got := w.offer(2*most, 4*time.Second, w.all(), values(size))(); got.longestAnswer > 2*usual+200*time.Millisecond {
			slow = fmt.Errorf("a call takes up to %v as a rule, but at twice capacity: %v", usual, got)
		}
	})
	known.Issue(t, slow)
}

// Callers that give up after a second hang up and connect again, which costs more than their calls did.
func TestKnownIssueCallsWaitLongAsAnOverloadBegins(t *testing.T) {
	var slow error
	onWires(t, 5, 7, func(t *testing.T, w *wired) {
		const speed, size = 20 * mbit, 16 << 10
		most := capacity(speed, size)
		w.limit(speed)
		if got := w.offer(2*most, 6*time.Second, w.all(), values(size))(); max(got.longestAnswer, got.longestRefusal) > 600*time.Millisecond || got.answered < most*59/10 {
			slow = fmt.Errorf("at twice a capacity of %d a second: %v", most, got)
		}
	})
	known.Issue(t, slow)
}

// Four copies of the value take most of a call's time to leave its home, and each try queues behind the last.
func TestKnownIssueOneLargeValueFillsAVerySlowLink(t *testing.T) {
	var stuck error
	var longest time.Duration
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		const seconds = 20
		w.limit(3 * mbit / 2)
		again := values(largest)(0)
		small := w.offer(5, seconds*time.Second, w.all(), values(1))
		large := w.offer(1, seconds*time.Second, []int{0}, func(int) node.Request { return again })()
		for _, got := range []*tally{large, small()} {
			longest = max(longest, got.longestAnswer, got.longestRefusal)
		}
		if small := small(); large.answered == 0 || small.failed > 0 || w.dropouts.Load() > 0 {
			stuck = fmt.Errorf("of the tries of one proposal, %v; of the small calls, %v; %d links taken for dead", large, small, w.dropouts.Load())
		}
	})
	known.Race(t, stuck, known.AtMost("the longest wait for an answer or a refusal", longest, history.Patience))
}

// Each start changes the epoch, and the others' messages then wait for up to two more flushes.
func TestKnownIssueARestartBesideSlowDisksCostsAnAnswer(t *testing.T) {
	const rate, seconds = 150, 21
	c, majority := &wired{cluster: startCluster(t, 5, 1)}, []int{0, 1, 2}
	var slow atomic.Bool
	defer slow.Store(false)
	c.stop(0, 1, 2)
	for _, i := range majority {
		c.members[i].fs = pebblefs.Inject(c.members[i].fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && slow.Load() {
				time.Sleep(250 * time.Millisecond)
			}
			return nil
		}))
	}
	c.cluster.start(majority...)
	c.ready(c.all()...)
	c.stop(3)
	slow.Store(true)
	time.Sleep(history.Settling)
	calls := c.offer(rate, seconds*time.Second, majority, values(8))
	for range seconds / 3 {
		time.Sleep(3 * time.Second)
		c.stop(4)
		c.cluster.start(4)
	}
	var refused error
	got := calls()
	if got.answered < rate*seconds {
		refused = fmt.Errorf("a majority is up all along: %v", got)
	}
	known.Race(t, refused, known.AtMost("calls without a decision", rate*seconds-got.answered, rate*seconds/20))
}

func TestKnownIssueLossyNodesAreNotPassedOverWhileLargeValuesFillSlowLinks(t *testing.T) {
	onWires(t, 5, 7, func(t *testing.T, w *wired) {
		w.limit(30 * mbit)
		missed, err := w.raceALossyMinority(8, 10)
		known.Race(t, err, known.AtMost("calls without a decision, of a period's 400", missed, 200))
	})
}

// A stall is known only once it has ended. So if a node's first lasts over a second on most of its links, the calls behind it get 429.
func TestKnownIssueLinksThatAllStallPassForAnOverload(t *testing.T) {
	var shed error
	var got *tally
	onWires(t, 5, 12, func(t *testing.T, w *wired) { got = w.offerOnStallingLinks() })
	if got.shed > 0 {
		shed = fmt.Errorf("of %d calls, %v", stallingCalls, got)
	}
	known.Race(t, shed, known.AtMost("calls that were shed", got.shed, stallingCalls/10))
}

// A node that is starved reads its links only now and then. Each then carries one least window of large values in every such turn, and
// that cannot be told from a slow link.
func TestKnownIssueNodesThatAreAllStarvedShedLargeValues(t *testing.T) {
	const rate, seconds, turn = 2000, 4, 300 * time.Millisecond
	var got *tally
	onWires(t, 5, 7, func(t *testing.T, w *wired) {
		calls := w.offer(rate, seconds*time.Second, w.all(), values(1<<10))
		for i := range int(5 * seconds * time.Second / turn) {
			w.silence(w.all(), []int{i % 5}, turn*9/10)
			time.Sleep(turn / 5)
		}
		got = calls()
	})
	var shed error
	if got.shed > 0 {
		shed = fmt.Errorf("of %d calls, %v", rate*seconds, got)
	}
	known.Race(t, shed, known.AtMost("calls without a decision", rate*seconds-got.answered, rate*seconds*2/3))
}

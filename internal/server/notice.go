package server

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/upkeep"
	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// A balancer sends calls to a node until its checks have failed a few times. So before a planned stop the node fails those
// checks, and goes on serving for as long as the balancer needs to notice. It learns how long that is from the rhythm of the
// checks, and a node that nobody checks stops at once.

const (
	// noticePeriods covers three failed checks, which HAProxy and Kubernetes wait for by default, and half a period for them to act.
	noticePeriods = 3.5
	// StopLimit is how long a node outlasts SIGTERM at most, unless its store has deleted files to save.
	StopLimit = 14 * time.Second
	// longestNotice covers a balancer that checks every 2 s.
	longestNotice = 6 * time.Second
	// noticeBeforeDrain leaves time for the requests under way, the drain, and the store's last checkpoint.
	noticeBeforeDrain = StopLimit - edge.StopGrace - upkeep.LongestSelfDrain - 1500*time.Millisecond
	// keptChecks is enough to find the rhythm of a machine that runs several balancers.
	keptChecks = 16
	// mostCheckers bounds the memory that checks from many addresses can take.
	mostCheckers = 1024
)

var (
	// errStopping has the words that deploy/haproxy.cfg looks for.
	errStopping = errors.New("this node is stopping")
	// errFailed ends the context of a server whose node has failed, and can give no notice.
	errFailed = errors.New("the node has failed")
)

// notice knows who checks this node's readiness, and how often.
type notice struct {
	given       atomic.Bool
	drainAtStop func() (drain, rebooting bool) // as in Config

	mu     sync.Mutex
	passed map[string][]time.Time // the latest checks that passed, by the checker's address
}

// check returns why the node is not ready, or notes that one more of the caller's checks has passed.
func (n *notice) check(r *http.Request, trouble error) error {
	if n.given.Load() {
		return errStopping
	} else if trouble == nil {
		address, _, _ := net.SplitHostPort(r.RemoteAddr)
		n.note(address, time.Now())
	}
	return trouble
}

func (n *notice) note(checker string, now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.passed == nil || len(n.passed) > mostCheckers {
		n.passed = map[string][]time.Time{}
	}
	times := n.passed[checker]
	n.passed[checker] = append(slices.Delete(times, 0, max(len(times)+1-keptChecks, 0)), now)
}

// needed returns how long the slowest of the present checkers needs.
func (n *notice) needed(now time.Time) (longest time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, times := range n.passed {
		// A checker that asks more seldom than longestNotice would not hear of it, and is more likely a monitor.
		if period := periodOf(times); period <= longestNotice && now.Sub(times[len(times)-1]) < 2*period {
			longest = max(longest, time.Duration(noticePeriods*float64(period)))
		}
	}
	if n.drainAtStop != nil {
		if drain, _ := n.drainAtStop(); drain {
			longest = min(longest, noticeBeforeDrain)
		}
	}
	return min(longest, longestNotice)
}

// periodOf returns the least interval at which the last of the times is the third of a series, or 0 if it is of none.
func periodOf(times []time.Time) time.Duration {
	last := times[len(times)-1]
	for i, second := range slices.Backward(times[:len(times)-1]) {
		period := last.Sub(second)
		if slices.ContainsFunc(times[:i], func(first time.Time) bool { return (second.Sub(first) - period).Abs() < period/4 }) {
			return period
		}
	}
	return 0
}

// after returns a context that ends once ctx has ended and the notice has run out.
func (n *notice) after(ctx context.Context) context.Context {
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		if n.given.Store(true); context.Cause(ctx) != errFailed {
			time.Sleep(n.needed(time.Now()))
		}
	})
	return serving
}

func (a *api) serveProbe(trouble func(*host.Replicas) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := a.notice.check(r, trouble(a.node.Replicas())); err != nil {
			problem.NotReady.Because("%v", err).ServeHTTP(w, r)
			return
		}
		io.WriteString(w, "ready\n")
	}
}

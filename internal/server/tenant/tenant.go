// Package tenant keeps each identity's rate limit and metrics.
package tenant

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/sleep"
)

// An identity's rate limit delays a call that is over the rate. One that
// would wait too long is refused, but only after a delay. A refusal costs the node nearly as much as an answer,
// and callers that were refused at once would retry at once. A caller with thousands of requests in flight is not
// slowed enough by that, so a connection in HTTP/2 is read no faster than its identity's intake: the
// rate, and a few refusals. That is decided before each request begins.
const (
	// maxRateWait is the longest that the rate limit delays a call. It also sets the burst: an idle identity saves
	// up this much of its rate.
	maxRateWait = 250 * time.Millisecond
	// A refusal is held for a random time up to maxRefusalHold, so that refused callers do not return in waves.
	maxRefusalHold = 1800 * time.Millisecond

	// beatsPerSecond is how many beats of heartbeats an identity may send to a node, besides as many as its rate.
	beatsPerSecond = 1000

	// refusalsPerSecond is how many of an identity's requests a node reads only to refuse them.
	refusalsPerSecond = 250

	// A proposal counts as one call more for each bytesPerCall of its value, so the limit also bounds how fast
	// the disks fill. A listing counts as one more for each recordsPerCall that it reads.
	bytesPerCall   = 4 << 10
	recordsPerCall = 64
	maxCost        = 17 // of the largest value, or of an excerpt

	// For the intake a batch counts as one request more for each CallsPerRequest, which cost about as much to refuse.
	CallsPerRequest = 16
)

// ErrRateLimited refuses a call that would wait too long for its identity's rate.
var ErrRateLimited = problem.Overloaded.Because(
	"this identity is over its rate limit in %s; slow down and ask again. A proposal may still win, so use the same key", access.AccessFile)

// DurationBuckets are those of every histogram of calls, in seconds. One ends at 20 ms, which is the target for the p99.
var DurationBuckets = slices.Insert(prometheus.ExponentialBuckets(0.000125, 2, 16), 8, 0.020)

// Tenant is what a node keeps for one identity: its rate limit and its metrics. It outlasts
// a reload of the access file. The nil Tenant is everybody on a node without TLS.
type Tenant struct {
	limiter  *rate.Limiter
	refusals *rate.Limiter
	intake   *rate.Limiter
	registry *prometheus.Registry

	ahead, beats, looks *rate.Limiter // see ReserveAhead, ReserveBeat and ReserveLook
	// dear is held to reserve more than maxCost, so that each such call sees the debt of those that came with it.
	dear sync.Mutex

	batchTurn    chan struct{} // full while a batch has its turn; see pacing.go
	pacedBatches atomic.Int32

	outcomes           [node.OutcomeCount]prometheus.Counter
	limited, forbidden prometheus.Counter
	decidedBytes       prometheus.Counter
	duration           prometheus.Observer
}

// Set holds the *Tenant of each identity that has called, by its name.
type Set struct{ byName sync.Map }

// Of returns the identity's Tenant.
func (ts *Set) Of(id *access.Identity) *Tenant {
	if id == nil {
		return nil
	}
	t, known := ts.byName.Load(id.Name)
	if !known {
		t, _ = ts.byName.LoadOrStore(id.Name, newTenant(id.Name))
	}
	return t.(*Tenant)
}

// MetricsFor returns the metrics of the identities that a caller may know of.
func (ts *Set) MetricsFor(caller *access.Identity) (visible prometheus.Gatherers) {
	for name, t := range ts.byName.Range {
		if caller.MayObserve() || name == caller.Name {
			visible = append(visible, t.(*Tenant).registry)
		}
	}
	return visible
}

func newTenant(name string) *Tenant {
	t := &Tenant{limiter: rate.NewLimiter(rate.Inf, maxCost), refusals: rate.NewLimiter(refusalsPerSecond, refusalsPerSecond/10), registry: prometheus.NewRegistry()}
	t.batchTurn = make(chan struct{}, 1)
	t.intake = rate.NewLimiter(rate.Inf, 2*maxCost+refusalsPerSecond/10)
	t.ahead, t.beats = rate.NewLimiter(rate.Inf, maxCost), rate.NewLimiter(rate.Inf, maxCost)
	t.looks = rate.NewLimiter(rate.Inf, maxCost)
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"identity": name}, t.registry))
	requests := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "verdict_identity_requests_total",
		Help: "Proposals and reads that an identity sent to this node, by outcome.",
	}, []string{"outcome"})
	for outcome := node.Won; outcome < node.OutcomeCount; outcome++ {
		t.outcomes[outcome] = requests.WithLabelValues(outcome.String())
	}
	t.limited, t.forbidden = requests.WithLabelValues("limited"), requests.WithLabelValues("forbidden")
	t.decidedBytes = factory.NewCounter(prometheus.CounterOpts{
		Name: "verdict_identity_decided_bytes_total",
		Help: "Bytes of name, key and value in the slots that an identity has won through this node, those of chains, claims, once and elections included.",
	})
	t.duration = factory.NewHistogram(prometheus.HistogramOpts{
		Name:    "verdict_identity_request_duration_seconds",
		Help:    "How long an identity waited for this node, its rate limit included. Reads that wait, and requests shed or rejected, are left out.",
		Buckets: DurationBuckets,
	})
	return t
}

// Reserve returns how long to hold a call of the given cost, and the problem to refuse it with after that, if any.
func (t *Tenant) Reserve(id *access.Identity, cost int) (time.Duration, *problem.Problem) {
	if t == nil || id.Rate == 0 {
		return 0, nil
	}
	return t.reserveIn(t.limiter, id, cost)
}

// ReserveAhead is Reserve for a call that waits only for others of its kind. It still counts against the rate, so the identity's other calls pay for it.
func (t *Tenant) ReserveAhead(id *access.Identity, cost int) (time.Duration, *problem.Problem) {
	if t == nil || id.Rate == 0 {
		return 0, nil
	}
	hold, refusal := t.reserveIn(t.ahead, id, cost)
	if now := time.Now(); refusal == nil {
		setRate(t.limiter, id, now)
		t.limiter.ReserveN(now, min(cost, maxCost))
	}
	return hold, refusal
}

// ReserveBeat is Reserve for a beat with so many ranges of numbers. Beats have a rate of their own, so that nothing else can silence an owner.
func (t *Tenant) ReserveBeat(id *access.Identity, ranges int) (time.Duration, *problem.Problem) {
	if t == nil || id.Rate == 0 {
		return 0, nil
	}
	return t.reserveIn(t.beats, &access.Identity{Rights: access.Rights{Rate: id.Rate + beatsPerSecond}}, 1+16*ranges/bytesPerCall)
}

func (t *Tenant) reserveIn(limiter *rate.Limiter, id *access.Identity, cost int) (time.Duration, *problem.Problem) {
	if cost > maxCost {
		t.dear.Lock()
		defer t.dear.Unlock()
	}
	now := time.Now()
	setRate(limiter, id, now)
	owed := -limiter.TokensAt(now)
	if timeToRepay(id, owed) > maxRateWait {
		t.limited.Inc()
		return maxRefusalHold/2 + rand.N(maxRefusalHold/2), ErrRateLimited
	}
	// A call waits for the debt of earlier calls, and its own cost delays the next one. So even the most expensive
	// call gets through at any rate.
	for ; cost > 0; cost -= maxCost { // a limiter takes no more than its burst at a time
		limiter.ReserveN(now, min(cost, maxCost))
	}
	return timeToRepay(id, owed), nil
}

// ChargeRead counts records that a listing or a feed has read from the disks, whatever the identity owes already. It
// returns how long the reader should wait before it reads more.
func (t *Tenant) ChargeRead(id *access.Identity, records int) time.Duration {
	if t == nil || id.Rate == 0 {
		return 0
	}
	now := time.Now()
	return t.limiter.ReserveN(now, min(1+records/recordsPerCall, maxCost)).DelayFrom(now)
}

// ReserveLook returns how soon a call that waits may look again, which is no later than the end of its wait. Looks have a rate of their own,
// so that they keep out no call.
func (t *Tenant) ReserveLook(id *access.Identity, left time.Duration) time.Duration {
	if t == nil || id.Rate == 0 {
		return 0
	}
	now := time.Now()
	if setRate(t.looks, id, now); timeToRepay(id, -t.looks.TokensAt(now)) >= left {
		return left
	}
	return min(t.looks.ReserveN(now, 1).DelayFrom(now), left)
}

// CostOf returns how many calls a request counts as.
func CostOf(req *node.Request) int { return 1 + len(req.Proposal.Value)/bytesPerCall }

// debt returns how many calls the identity is ahead of its rate. It is negative if the identity has saved some up.
func (t *Tenant) debt(id *access.Identity, now time.Time) float64 {
	setRate(t.limiter, id, now)
	return -t.limiter.TokensAt(now)
}

func setRate(limiter *rate.Limiter, id *access.Identity, now time.Time) {
	if limit := rate.Limit(id.Rate); limiter.Limit() != limit {
		limiter.SetBurstAt(now, max(int(float64(id.Rate)*maxRateWait.Seconds()), maxCost))
		limiter.SetLimitAt(now, limit)
	}
}

func timeToRepay(id *access.Identity, debt float64) time.Duration {
	return time.Duration(max(debt, 0) / float64(id.Rate) * float64(time.Second))
}

// RefusalDelay returns how long to hold the identity's next request back, for one more refusal. The debt is bounded,
// or a flood would be paid for long after its end.
func (t *Tenant) RefusalDelay() time.Duration {
	if -t.refusals.Tokens() >= refusalsPerSecond*edge.RequestTimeout.Seconds() {
		return edge.RequestTimeout
	}
	return t.refusals.Reserve().Delay()
}

// IntakeDelay returns how long to wait before going on with so many requests. Its debt is bounded in the same way.
func (t *Tenant) IntakeDelay(id *access.Identity, requests int) time.Duration {
	if t == nil || id.Rate == 0 || requests == 0 {
		return 0
	}
	intake, now, limit := t.intake, time.Now(), rate.Limit(id.Rate+refusalsPerSecond)
	if intake.Limit() != limit {
		// The burst is what Reserve lets in at once: the calls that were saved up, and those that may wait.
		intake.SetBurstAt(now, 2*max(int(float64(id.Rate)*maxRateWait.Seconds()), maxCost)+refusalsPerSecond/10)
		intake.SetLimitAt(now, limit)
	}
	if -intake.TokensAt(now) >= float64(limit)*edge.RequestTimeout.Seconds() {
		return edge.RequestTimeout
	}
	return intake.ReserveN(now, min(requests, intake.Burst())).DelayFrom(now)
}

func (t *Tenant) Observe(req node.Request, outcome node.Outcome, took time.Duration) {
	if t == nil {
		return
	}
	t.outcomes[outcome].Inc()
	if req.Wait == 0 && outcome != node.Overloaded {
		t.duration.Observe(took.Seconds())
	}
}

// CountStored counts the bytes of a slot that the identity has won.
func (t *Tenant) CountStored(bytes int) {
	if t != nil {
		t.decidedBytes.Add(float64(bytes))
	}
}

// Pace counts requests that are about to begin in HTTP/2, and pauses the connection if its identity has had too many.
func (ts *Set) Pace(c *edge.Conn, requests int) {
	if id := c.SoleCaller(); id != nil && id.Rate > 0 {
		c.Pause(ts.Of(id).IntakeDelay(id, requests))
	}
}

// CountLimited counts a call that the rate limit has kept out.
func (t *Tenant) CountLimited() { t.limited.Inc() }

// CountForbidden counts a call for which the identity has no right.
func (t *Tenant) CountForbidden() { t.forbidden.Inc() }

// Sleep returns after the delay, or sooner if ctx ends.
func Sleep(ctx context.Context, delay time.Duration) {
	if delay > 0 {
		sleep.For(ctx, delay)
	}
}

package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/history"
)

// OnceRecord makes calls of once from any number of callers, and judges each run and each answer by all the earlier ones.
type OnceRecord struct {
	Closings
	origin time.Time
	// pace is about how long an action takes.
	pace time.Duration

	mu       sync.Mutex
	findings history.Findings
	names    []*onceName
}

type onceName struct {
	name  string
	calls int
	runs  map[int]onceRun // by fencing number
	told  string
	final int // the fencing number that came with that
	// harmless is set once a caller was told that the name is sealed, and that no run has taken effect.
	harmless bool
}

type onceRun struct{ takeOver, released bool }

// NewOnceRecord begins a record of names under runs/, whose actions take about so long.
func NewOnceRecord(pace time.Duration) *OnceRecord {
	return &OnceRecord{origin: time.Now(), pace: pace, findings: history.NewFindings()}
}

func (r *OnceRecord) judge(p history.Promise, kept bool, n *onceName, format string, args ...any) {
	if kept {
		r.findings.Kept(p)
	} else {
		r.findings.Broke(p, history.Breach{At: time.Since(r.origin), What: "in once, for " + n.name + ", " + fmt.Sprintf(format, args...)})
	}
}

// Names returns how many names have been used.
func (r *OnceRecord) Names() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.names)
}

// Latest returns the prefix of the slots of the latest name, or "".
func (r *OnceRecord) Latest() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.names) == 0 {
		return ""
	}
	return r.names[len(r.names)-1].name + "/"
}

// Call makes one call at random, mostly for a name that others are calling for.
func (r *OnceRecord) Call(ctx context.Context, c *client.Client, random *rand.Rand) {
	r.mu.Lock()
	if len(r.names) == 0 || r.names[len(r.names)-1].calls >= 5 {
		r.names = append(r.names, &onceName{name: fmt.Sprint("runs/", len(r.names)), runs: map[int]onceRun{}})
	}
	n := r.names[len(r.names)-1]
	if random.IntN(5) == 0 {
		n = r.names[random.IntN(len(r.names))]
	}
	n.calls++
	r.mu.Unlock()
	ends := []error{nil, nil, client.FinalFailure(errors.New("declined")), client.NothingHappened(nil), client.NothingHappened(nil), client.ErrAbandoned}
	end := random.IntN(len(ends))
	r.call(ctx, c, n, onceRun{random.IntN(3) == 0, end == 3 || end == 4}, time.Duration(random.ExpFloat64()*float64(r.pace)), ends[end])
}

// Run runs an action under a new name, and reports whether its result was recorded.
func (r *OnceRecord) Run(ctx context.Context, c *client.Client) bool {
	r.mu.Lock()
	n := &onceName{name: fmt.Sprint("runs/", len(r.names)), runs: map[int]onceRun{}}
	r.names = append(r.names, n)
	r.mu.Unlock()
	return r.call(ctx, c, n, onceRun{}, 0, nil)
}

func (r *OnceRecord) call(ctx context.Context, c *client.Client, n *onceName, run onceRun, lasting time.Duration, end error) (final bool) {
	lease := client.WithLease
	if run.takeOver {
		lease = client.TakeOverAfter
	}
	closed := r.haveClosed(n.name + "/")
	result, err := c.Once(ctx, n.name, nil, func(_ context.Context, fence int) ([]byte, error) {
		r.mu.Lock()
		_, given := n.runs[fence]
		r.judge(history.OneWinner, !given, n, "two runs have the fencing number %d", fence)
		r.judge(history.Final, !closed, n, "run %d is of a call that began after the name was closed", fence)
		n.runs[fence] = run
		r.judgeRuns(n)
		r.mu.Unlock()
		time.Sleep(lasting)
		return fmt.Append(nil, "run ", fence), end
	}, lease(max(r.pace, 100*time.Millisecond)), client.WithOwner("a caller"))

	r.mu.Lock()
	defer r.mu.Unlock()
	told := string(result.Value)
	if failed, ok := errors.AsType[*client.FailedError](err); ok {
		told, result.Fence = failed.Message, failed.Fence
	} else if r.isClosed(n, err) {
		return true
	} else if err != nil {
		expected := errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrAbandoned) || errors.As(err, new(*client.InProgressError)) ||
			errors.As(err, new(*client.ReleasedError)) || errors.As(err, new(*client.NotRecordedError))
		r.judge(history.WellFormed, expected, n, "a call fails: %v", err)
		return false
	}
	_, ran := n.runs[result.Fence]
	r.judge(history.WellFormed, ran && (err != nil || told == fmt.Sprint("run ", result.Fence)), n, "run %d is said to have given %q", result.Fence, told)
	r.judge(history.OneDecision, cmp.Or(n.told, told) == told && cmp.Or(n.final, result.Fence) == result.Fence, n, "callers are told %q and %q", n.told, told)
	r.judge(history.Final, !n.harmless, n, "callers are told both that it is sealed, and %q", told)
	n.told, n.final = told, result.Fence
	r.judgeRuns(n)
	return true
}

// isClosed judges an error that tells of a seal or a retirement, and reports whether it is one. The lock is held.
func (r *OnceRecord) isClosed(n *onceName, err error) bool {
	switch prefix := n.name + "/"; {
	case errors.As(err, new(*client.NotRecordedError)), errors.As(err, new(*client.ReleasedError)):
		return false
	case errors.Is(err, client.ErrRetired):
		r.judge(history.Final, r.mayBeRetired(prefix), n, "it is called retired, and is not")
	case errors.As(err, new(*client.UnfinishedError)), errors.Is(err, client.ErrSealed):
		r.judge(history.Final, r.mayBeSealed(prefix) && n.told == "", n, "it is not sealed, or has the result %q, and a call is told: %v", n.told, err)
		n.harmless = n.harmless || errors.Is(err, client.ErrSealed)
		r.judgeRuns(n)
	default:
		return false
	}
	return true
}

func (r *OnceRecord) judgeRuns(n *onceName) {
	doubted := 0 // the last run, if it may have taken effect
	for _, fence := range slices.Sorted(maps.Keys(n.runs)) {
		r.judge(history.OneWinner, doubted == 0 || n.runs[fence].takeOver, n, "run %d repeats run %d, and is no takeover", fence, doubted)
		r.judge(history.OneWinner, n.final == 0 || fence <= n.final, n, "run %d follows the end of run %d", fence, n.final)
		r.judge(history.Final, !n.harmless || n.runs[fence].released, n, "it is called sealed, and run %d may have taken effect", fence)
		if doubted = fence; n.runs[fence].released {
			doubted = 0
		}
	}
}

// Judge brings every name to its end, by a takeover if need be, and returns all that the record has found. The callers must have ended.
func (r *OnceRecord) Judge(ctx context.Context, c *client.Client) history.Findings {
	for _, n := range r.names {
		final := r.call(ctx, c, n, onceRun{takeOver: true}, 0, nil)
		r.judge(history.Durable, final, n, "no result can be had in the end")
	}
	return r.findings
}

// Findings returns what the record has found so far. The callers must have ended.
func (r *OnceRecord) Findings() history.Findings { return r.findings }

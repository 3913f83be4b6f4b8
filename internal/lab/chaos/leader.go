package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/history"
)

// LeaderRecord has any number of callers compete in one election, and judges each win by all the earlier ones. They share a clock.
type LeaderRecord struct {
	// Closings covers the election if it has any order.
	Closings
	origin time.Time

	mu       sync.Mutex
	findings history.Findings
	calls    int
	holders  map[uint64]string
	latest   uint64 // the highest term that any caller was told
	terms    []*client.Term
}

// NewLeaderRecord begins the record of a new election.
func NewLeaderRecord() *LeaderRecord {
	return &LeaderRecord{origin: time.Now(), findings: history.NewFindings(), holders: map[uint64]string{0: ""}}
}

func (r *LeaderRecord) judge(p history.Promise, kept bool, format string, args ...any) {
	if kept {
		r.findings.Kept(p)
	} else {
		r.findings.Broke(p, history.Breach{At: time.Since(r.origin), What: "in an election, " + fmt.Sprintf(format, args...)})
	}
}

// Call asks for the leader, or campaigns if it has a lease. It keeps a term for as long as ctx lasts, and then resigns or falls silent.
func (r *LeaderRecord) Call(ctx context.Context, election client.Election, lease time.Duration, resign bool) {
	if lease == 0 {
		floor, _ := r.begin()
		leader, err := election.Leader(ctx)
		r.told(leader, floor, nil, err)
	} else if term, err := r.Campaign(ctx, election, lease); err == nil {
		if <-ctx.Done(); resign {
			_ = term.Resign(context.WithoutCancel(ctx)) // or else it falls silent
		}
	}
}

// Campaign campaigns as a new holder.
func (r *LeaderRecord) Campaign(ctx context.Context, election client.Election, lease time.Duration) (*client.Term, error) {
	floor, me := r.begin()
	closed := r.haveClosed("")
	term, err := election.Campaign(ctx, me, lease)
	if err != nil {
		r.told(client.Leader{}, 0, nil, err)
		return nil, err
	}
	r.mu.Lock()
	r.judge(history.Final, !closed, "term %d is of a campaign that began after the election was closed", term.Number)
	r.mu.Unlock()
	r.told(client.Leader{Term: term.Number, Holder: me}, floor+1, term, nil)
	return term, nil
}

func (r *LeaderRecord) begin() (floor uint64, me string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls++
	return r.latest, fmt.Sprint("caller ", r.calls)
}

func (r *LeaderRecord) told(l client.Leader, floor uint64, won *client.Term, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		closed := errors.Is(err, client.ErrSealed) && r.mayBeSealed("") || errors.Is(err, client.ErrRetired) && r.mayBeRetired("")
		r.judge(history.WellFormed, errors.Is(err, client.ErrUnavailable) || closed, "a call fails: %v", err)
		return
	}
	holder, known := r.holders[l.Term]
	r.judge(history.OneWinner, !known || holder == l.Holder, "term %d is held by both %q and %q", l.Term, holder, l.Holder)
	r.judge(history.Linearizable, l.Term >= floor, "term %d is given where %d or more is due", l.Term, floor)
	if r.holders[l.Term], r.latest = l.Holder, max(r.latest, l.Term); won != nil {
		r.terms = append(r.terms, won)
	}
	for _, t := range r.terms {
		r.judge(history.OneWinner, t.Number == r.latest || !t.Held(), "term %d has begun, and the holder of %d has not been told", r.latest, t.Number)
	}
}

// Findings returns all that the record has found. The callers must have ended.
func (r *LeaderRecord) Findings() history.Findings { return r.findings }

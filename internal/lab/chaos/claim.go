package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/lab/history"
)

// ClaimRecord has any number of callers make claims that overlap, and judges each answer by all the earlier ones. A claim's owner is its key.
type ClaimRecord struct {
	Closings
	origin time.Time

	mu       sync.Mutex
	findings history.Findings
	owners   []string
	names    map[string][]string // by owner
	answers  map[string]client.ClaimResult
	holders  map[string]string // by name, as far as any caller was told
	begun    map[string]bool   // by owner: it was first made before any of its names was closed
}

// nobody holds a name that is called sealed, and sealedOut is the answer to a claim with such a name.
const nobody = "nobody"

var sealedOut = client.ClaimResult{Owner: nobody}

// NewClaimRecord begins the record of names that are all free.
func NewClaimRecord() *ClaimRecord {
	return &ClaimRecord{origin: time.Now(), findings: history.NewFindings(), names: map[string][]string{}, answers: map[string]client.ClaimResult{}, holders: map[string]string{}, begun: map[string]bool{}}
}

func (r *ClaimRecord) judge(p history.Promise, kept bool, format string, args ...any) {
	if kept {
		r.findings.Kept(p)
	} else {
		r.findings.Broke(p, history.Breach{At: time.Since(r.origin), What: "among claims, " + fmt.Sprintf(format, args...)})
	}
}

// Call makes a new claim, repeats a recent one, or asks who holds a name.
func (r *ClaimRecord) Call(ctx context.Context, c *client.Client, random *rand.Rand) {
	r.mu.Lock()
	kind, count := random.IntN(4), len(r.owners)
	owner := fmt.Sprint("claim ", count-min(count, 1+random.IntN(4)))
	if kind < 2 || count == 0 {
		owner = fmt.Sprint("claim ", count)
		for r.owners = append(r.owners, owner); len(r.names[owner]) == 0 || random.IntN(3) > 0; {
			r.names[owner] = append(r.names[owner], fmt.Sprint("claimed/", count/4, "/", random.IntN(6)))
		}
	}
	name := r.names[owner][0]
	if r.mu.Unlock(); kind == 3 {
		_ = r.ask(ctx, c, name) // which is judged
	} else {
		_ = r.Claim(ctx, c, owner)
	}
}

// Latest returns the names of the latest claim.
func (r *ClaimRecord) Latest() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.owners) == 0 {
		return nil
	}
	return r.names[r.owners[len(r.owners)-1]]
}

// Add defines a claim, for [ClaimRecord.Claim].
func (r *ClaimRecord) Add(owner string, names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owners, r.names[owner] = append(r.owners, owner), names
}

// Claim makes a claim, or repeats it.
func (r *ClaimRecord) Claim(ctx context.Context, c *client.Client, owner string) error {
	r.mu.Lock()
	names := r.names[owner]
	r.begun[owner] = r.begun[owner] || !r.haveClosed(names...)
	r.mu.Unlock()
	got, err := c.Claim(ctx, owner, names, client.WithKey(owner))
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case errors.Is(err, client.ErrRetired):
		r.judge(history.Final, r.mayBeRetired(names...), "%s is called retired, and none of its names is: %v", owner, err)
		return nil
	case errors.Is(err, client.ErrSealed):
		r.judge(history.Final, r.mayBeSealed(names...), "%s is called sealed, and none of its names is: %v", owner, err)
		got = sealedOut
	case err != nil:
		_, unknown := errors.AsType[*client.UnknownOutcomeError](err)
		r.judge(history.WellFormed, unknown || errors.Is(err, client.ErrUnavailable), "%s fails: %v", owner, err)
		return err
	}
	r.judge(history.OneDecision, cmp.Or(r.answers[owner], got) == got, "%s is told both %v and %v", owner, r.answers[owner], got)
	if r.answers[owner] = got; got.Won {
		r.told(names[0], owner)
		return nil
	}
	r.judge(history.OneWinner, !slices.ContainsFunc(names, func(name string) bool { return r.holders[name] == owner }), "%s has lost, and holds a name", owner)
	if got != sealedOut {
		r.judge(history.WellFormed, slices.Contains(names, got.Name) && got.Owner != owner, "%s loses to no rival: %v", owner, got)
		r.told(got.Name, got.Owner)
	}
	return nil
}

// told notes that a claim holds a name, and so all its names. The lock is held.
func (r *ClaimRecord) told(name, owner string) {
	answer, answered := r.answers[owner]
	r.judge(history.Final, r.begun[owner], "%s has won, and began after one of its names was closed", owner)
	r.judge(history.OneWinner, slices.Contains(r.names[owner], name) && answer.Won == answered, "%s is held by %q, which has lost or never asked for it", name, owner)
	for _, name := range r.names[owner] {
		r.judge(history.OneWinner, cmp.Or(r.holders[name], owner) == owner, "%s is held by both %s and %s", name, r.holders[name], owner)
		r.holders[name] = owner
	}
}

func (r *ClaimRecord) ask(ctx context.Context, c *client.Client, name string) error {
	r.mu.Lock()
	known, closed := r.holders[name], r.haveClosed(name)
	r.mu.Unlock()
	owner, err := c.Holder(ctx, name)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err == nil:
		r.told(name, owner)
	case errors.Is(err, client.ErrUndecided):
		r.judge(history.Linearizable, known == "" && !closed, "%s is called free, and was closed, or held by %q", name, known)
		return nil
	case errors.Is(err, client.ErrSealed):
		r.judge(history.Final, r.mayBeSealed(name) && cmp.Or(r.holders[name], nobody) == nobody, "%s is called sealed, and is not, or is held by %q", name, r.holders[name])
		r.holders[name] = nobody
		return nil
	case errors.Is(err, client.ErrRetired):
		r.judge(history.Final, r.mayBeRetired(name), "%s is called retired, and is not", name)
		return nil
	default:
		r.judge(history.WellFormed, errors.Is(err, client.ErrUnavailable), "the question for %s fails: %v", name, err)
	}
	return err
}

// Judge repeats every claim, asks for every name, and returns all that the record has found. The callers must have ended.
// Each loser has then named a winner among its rivals, so two rivals have not both lost.
func (r *ClaimRecord) Judge(ctx context.Context, c *client.Client) history.Findings {
	var all []string
	for _, owner := range r.owners {
		err := r.Claim(ctx, c, owner)
		r.judge(history.Progress, err == nil, "%s gets no answer in the end: %v", owner, err)
		all = append(all, r.names[owner]...)
	}
	slices.Sort(all)
	for _, name := range slices.Compact(all) {
		err := r.ask(ctx, c, name)
		r.judge(history.Progress, err == nil, "the question for %s gets no answer in the end: %v", name, err)
	}
	return r.findings
}

// JudgeListing follows Judge. It takes the slots that a listing or a feed has shown of a prefix, which must have just the holders.
func (r *ClaimRecord) JudgeListing(what, prefix string, slots []string) history.Findings {
	r.findings = history.NewFindings()
	for _, name := range slices.Sorted(maps.Keys(r.holders)) {
		if strings.HasPrefix(name, prefix) && !r.mayBeRetired(name) {
			shown := slices.Contains(slots, name+chain.ClaimTag)
			r.judge(history.Final, shown == (r.holders[name] != nobody), "%s is held by %s, and %s has a holder: %t", name, r.holders[name], what, shown)
		}
	}
	return r.findings
}

// JudgeCopy follows Judge, in a cluster that was restored from a backup of any time. Each claim must hold all its names there, or none.
func (r *ClaimRecord) JudgeCopy(ctx context.Context, c *client.Client, mayBeRetired func(prefix string) bool) history.Findings {
	r.findings = history.NewFindings()
	for _, owner := range r.owners {
		names, held := r.names[owner], 0
		if !r.answers[owner].Won || mayBeRetired(path.Dir(names[0])+"/") {
			continue
		}
		for _, name := range names {
			holder, err := c.Holder(ctx, name)
			r.judge(history.Recovers, err == nil || errors.Is(err, client.ErrUndecided) || errors.Is(err, client.ErrSealed), "after a restore, the question for %s fails: %v", name, err)
			if holder == owner {
				held++
			}
		}
		r.judge(history.OneWinner, held == 0 || held == len(names), "after a restore, %s holds %d of %q", owner, held, names)
	}
	return r.findings
}

// Won reports whether a claim has been told that it has won. The callers must have ended.
func (r *ClaimRecord) Won(owner string) bool { return r.answers[owner].Won }

// Findings returns what the record has found so far. The callers must have ended.
func (r *ClaimRecord) Findings() history.Findings { return r.findings }

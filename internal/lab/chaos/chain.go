package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/history"
)

// ChainRecord makes calls to one chain from any number of callers, and judges each answer by all the earlier ones.
// An append's value is its key, so an entry shows which append it came from.
type ChainRecord struct {
	origin time.Time

	mu       sync.Mutex
	findings history.Findings
	appends  []chainAppend
	numberOf map[string]uint64
	keyOf    map[uint64]string
	refused  map[string]bool
	head     uint64 // the highest number that any caller was told
	trimmed  uint64 // the highest before which a trim was ordered
}

type chainAppend struct {
	key   string
	floor uint64 // the head before its first attempt
	after *uint64
}

// NewChainRecord begins the record of an empty chain.
func NewChainRecord() *ChainRecord {
	return &ChainRecord{origin: time.Now(), findings: history.NewFindings(), numberOf: map[string]uint64{}, keyOf: map[uint64]string{}, refused: map[string]bool{}}
}

func (r *ChainRecord) judge(p history.Promise, kept bool, format string, args ...any) {
	if kept {
		r.findings.Kept(p)
	} else {
		r.findings.Broke(p, history.Breach{At: time.Since(r.origin), What: "in a chain, " + fmt.Sprintf(format, args...)})
	}
}

// told notes an entry that a caller was given. The lock is held.
func (r *ChainRecord) told(number uint64, key string) {
	r.judge(history.OneDecision, cmp.Or(r.keyOf[number], key) == key, "entry %d is both %q and %q", number, r.keyOf[number], key)
	r.judge(history.OneWinner, cmp.Or(r.numberOf[key], number) == number, "the key %q has the numbers %d and %d", key, r.numberOf[key], number)
	r.judge(history.OneWinner, !r.refused[key], "the key %q was refused, and has the number %d", key, number)
	r.keyOf[number], r.numberOf[key], r.head = key, number, max(r.head, number)
}

// failed judges an error, which may say "retired" of the entries from some number only after a trim of those.
func (r *ChainRecord) failed(err error, from uint64) {
	_, unknown := errors.AsType[*client.UnknownOutcomeError](err)
	expected := unknown || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrRetired) && from < r.trimmed
	r.judge(history.WellFormed, expected, "a call about entries from %d fails, with the trim at %d: %v", from, r.trimmed, err)
}

// Head returns the highest number that any caller was told.
func (r *ChainRecord) Head() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.head
}

// Call makes one call at random. A retry is often of an append that another caller still waits for.
func (r *ChainRecord) Call(ctx context.Context, chain client.Chain, random *rand.Rand) {
	r.mu.Lock()
	a, kind := chainAppend{key: fmt.Sprint("k", len(r.appends)), floor: r.head}, random.IntN(10)
	switch count := len(r.appends); {
	case kind < 2:
	case kind < 5 && count > 0:
		a = r.appends[count-1-random.IntN(min(count, []int{2, 10, count}[kind-2]))]
	case kind == 5:
		a.after = new(r.head + random.Uint64N(4)/3)
		fallthrough
	default:
		r.appends = append(r.appends, a)
	}
	r.mu.Unlock()
	switch kind {
	case 0:
		r.askHead(ctx, chain, a.floor)
	case 1:
		r.read(ctx, chain, 1+random.Uint64N(a.floor+1), 1+random.IntN(50), a.floor)
	default:
		_ = r.append(ctx, chain, a) // which is judged
	}
}

// Append appends a new entry.
func (r *ChainRecord) Append(ctx context.Context, chain client.Chain) error {
	r.mu.Lock()
	a := chainAppend{key: fmt.Sprint("k", len(r.appends)), floor: r.head}
	r.appends = append(r.appends, a)
	r.mu.Unlock()
	return r.append(ctx, chain, a)
}

func (r *ChainRecord) append(ctx context.Context, chain client.Chain, a chainAppend) error {
	var number uint64
	var err error
	if a.after == nil {
		number, err = chain.Append(ctx, []byte(a.key), client.WithKey(a.key))
	} else {
		number, err = chain.AppendAfter(ctx, *a.after, []byte(a.key), client.WithKey(a.key))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err == nil:
		r.told(number, a.key)
		r.judge(history.Linearizable, number > a.floor && (a.after == nil || number == *a.after+1), "%q gets %d, and began at the head %d", a.key, number, a.floor)
	case errors.Is(err, client.ErrBeyondHead):
		r.judge(history.Linearizable, a.after != nil && *a.after > a.floor, "%q is called beyond the head %d", a.key, a.floor)
	case errors.Is(err, client.ErrNotHead):
		r.refused[a.key] = true
		r.judge(history.OneWinner, a.after != nil && r.numberOf[a.key] == 0, "%q is refused, and has the number %d", a.key, r.numberOf[a.key])
	default:
		r.failed(err, max(a.floor+1, r.numberOf[a.key]))
	}
	return err
}

func (r *ChainRecord) askHead(ctx context.Context, chain client.Chain, floor uint64) {
	head, err := chain.Head(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil && !errors.Is(err, client.ErrUndecided) {
		r.failed(err, r.trimmed)
		return
	} else if err == nil {
		r.told(head.Number, string(head.Value))
	}
	r.judge(history.Linearizable, head.Number >= floor, "the head is given as %d after a caller was told %d", head.Number, floor)
}

// read returns how many entries it was given, or -1.
func (r *ChainRecord) read(ctx context.Context, chain client.Chain, from uint64, limit int, floor uint64) int {
	entries, err := chain.Read(ctx, from, limit, 0)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.failed(err, from)
		return -1
	}
	r.judge(history.Linearizable, len(entries) > 0 || from > floor, "entry %d is not found after a caller was told %d", from, floor)
	for i, e := range entries {
		r.judge(history.WellFormed, e.Number == from+uint64(i), "a read from %d has %d at the place %d", from, e.Number, i)
		r.told(e.Number, string(e.Value))
	}
	return len(entries)
}

// Trim trims the older half of the chain, and reports whether that has ended.
func (r *ChainRecord) Trim(ctx context.Context, chain client.Chain) bool {
	r.mu.Lock()
	before := (r.head + 1) / 2
	r.trimmed = max(r.trimmed, before)
	r.mu.Unlock()
	_, err := chain.Trim(ctx, before)
	return err == nil
}

// Judge reads back every entry that is kept, and returns all that the record has found. The callers must have ended.
func (r *ChainRecord) Judge(ctx context.Context, chain client.Chain) history.Findings {
	next := max(r.trimmed, 1)
	for count := -1; count != 0 && ctx.Err() == nil && len(r.findings.Broken()) == 0; next += uint64(max(count, 0)) {
		count = r.read(ctx, chain, next, 0, r.head)
	}
	r.judge(history.Durable, next > r.head, "only the entries before %d are read back, of %d", next, r.head)
	return r.findings
}

// Findings returns what the record has found so far. The callers must have ended.
func (r *ChainRecord) Findings() history.Findings { return r.findings }

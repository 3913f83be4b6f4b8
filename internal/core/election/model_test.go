package election

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/silence"
)

// The checker's model: callers whose requests run this package, on a chain and on keepers that do only what their own searches prove.
// Each call of a Node is a step. A beat counts from the step before it, and the keepers may forget everything. A caller may
// give up on a request and repeat it, and that request goes on at any later time. A holder keeps its lease as the manual says.
//
// The package's calls block. So at each step the model runs a request again from its start, with the results so far.

const lease = 2 // ticks, each of a millisecond

type world struct {
	now      int
	entries  []Entry
	beaten   map[uint64]int // by number
	forgot   int
	sealed   bool
	requests []request
	attempts int

	holders [2]holder
	over    uint64 // the highest term that somebody was told is over
}

type holder struct {
	term  uint64
	until int
	begun bool
}

type request struct {
	caller  int
	do      string
	sent    int
	stepped int // when it last did
	attempt int
	orphan  bool   // nobody waits for its answer
	over    uint64 // that of the world, when it was sent
	results []result
}

type result struct {
	number  uint64
	outcome chain.Outcome
	left    int
	sealed  bool
}

func system(name string, budgets map[string]int, goals ...string) *check.System {
	all := map[string]int{"tick": 0, "rival": 0, "retry": 0, "renew": 0, "resign": 0, "look": 0, "forget": 0, "seal": 0}
	maps.Copy(all, budgets)
	return &check.System{Name: name, Nodes: []string{"cluster"}, Budgets: all, Goals: goals, IgnoreCapacity: true, NewNode: func(int) check.Node {
		w := &world{beaten: map[uint64]int{}, forgot: -lease}
		w.start(0, "campaign")
		return w
	}}
}

func (w *world) start(caller int, do string) {
	w.requests = append(w.requests, request{caller: caller, do: do, sent: w.now, over: w.over})
	if do == "campaign" {
		w.holders[caller].begun, w.attempts = true, w.attempts+1
		w.requests[len(w.requests)-1].attempt = w.attempts
	}
}

func (w *world) Receive(*check.Env, int, any) {}

func (w *world) Actions() (actions []check.Action) {
	offer := func(budget, verb string, i int) {
		actions = append(actions, check.Action{Name: fmt.Sprint(verb, " ", i), Budget: budget})
	}
	for i, r := range w.requests {
		if offer("", "do", i); !r.orphan && r.do == "campaign" && r.caller == 0 {
			offer("retry", "retry", i)
		}
	}
	for _, verb := range []string{"tick", "look", "forget", "seal"} {
		offer(verb, verb, 0)
	}
	if !w.holders[1].begun {
		offer("rival", "campaign", 1)
	}
	if w.holders[0].term > 0 {
		offer("renew", "renew", 0)
		offer("resign", "resign", 0)
	}
	return actions
}

func (w *world) Act(env *check.Env, action string) {
	var verb string
	var i int
	if _, err := fmt.Sscan(action, &verb, &i); err != nil {
		panic(err)
	}
	switch verb {
	case "tick":
		w.now++
	case "forget":
		w.forgot = w.now
		clear(w.beaten)
	case "seal":
		w.sealed = true
	case "retry":
		w.requests[i].orphan = true
		w.start(w.requests[i].caller, "campaign")
	case "resign":
		w.holders[i].until = 0
		w.start(i, verb)
	case "do":
		r := w.requests[i]
		w.requests = slices.Delete(w.requests, i, i+1)
		w.step(env, r)
	default:
		w.start(i, verb)
	}
	slices.SortStableFunc(w.requests, func(a, b request) int {
		return cmp.Or(a.caller-b.caller, strings.Compare(a.do, b.do), a.attempt-b.attempt)
	})
}

var errWaits = errors.New("no result yet")

// replay gives a request its results so far, and carries out one more call.
type replay struct {
	*request
	world *world
	used  int
	acted bool
}

func (r *replay) call(do func() result) (result, error) {
	if r.used++; r.used <= len(r.results) {
		return r.results[r.used-1], nil
	} else if r.acted {
		return result{}, errWaits
	}
	r.results, r.acted = append(slices.Clip(r.results), do()), true
	return r.results[r.used-1], nil
}

func (r *replay) Head() (Entry, uint64, error) {
	got, err := r.call(func() result { return result{number: uint64(len(r.world.entries))} })
	return append([]Entry{{}}, r.world.entries...)[got.number], got.number, err
}

func (r *replay) Append(e Entry, after uint64, begins bool) (chain.Outcome, error) {
	got, err := r.call(func() result { return result{outcome: r.world.append(e, after, begins)} })
	return got.outcome, err
}

func (r *replay) Next(silence.Duration) (chain.State, error) {
	got, err := r.call(func() result { return result{sealed: r.world.sealed} })
	return map[bool]chain.State{true: chain.Void}[got.sealed], err
}

func (r *replay) Beat(numbers silence.Range) error {
	_, err := r.call(func() result {
		for n := numbers.First; n <= numbers.Last; n++ {
			r.world.beaten[n] = max(r.world.beaten[n], r.stepped)
		}
		return result{}
	})
	return err
}

func (r *replay) Judge(number uint64, _ silence.Duration) (silence.Finding, error) {
	got, err := r.call(func() result {
		at, heard := r.world.beaten[number]
		if !heard || at < r.world.forgot {
			at = r.world.forgot
		}
		return result{left: max(at+lease-r.world.now, 0)}
	})
	return silence.Finding{Left: silence.Duration(got.left) * silence.Millisecond}, err
}

func (r *replay) Now() silence.Time { return 0 }
func (r *replay) Gone() bool        { return false }

func require(kept bool, format string, args ...any) {
	if !kept {
		panic(fmt.Sprintf(format, args...))
	}
}

// append keeps to package chain. A token's first entry has the token as its key.
func (w *world) append(e Entry, after uint64, begins bool) chain.Outcome {
	first := slices.IndexFunc(w.entries, func(other Entry) bool { return other.Token == e.Token })
	switch {
	case begins && first >= 0 && w.entries[first] == e:
		return chain.Appended
	case begins && first >= 0:
		return chain.KeyReused
	case after != uint64(len(w.entries)):
		return chain.NotHead
	case w.sealed:
		return chain.Sealed
	}
	if after > 0 {
		head := w.entries[after-1]
		require(e.Term > head.Term || e.Term == head.Term && e.Token == head.Token && !head.Ended, "%+v follows %+v", e, head)
	}
	w.entries = append(w.entries, e)
	w.judgeLeases()
	return chain.Appended
}

func (w *world) judgeLeases() {
	head := w.entries[len(w.entries)-1]
	for _, h := range w.holders {
		require(h.until <= w.now || h.term == head.Term && !head.Ended, "term %d is over while its holder leads", h.term)
	}
}

// step takes a request one call further. If it ends there, its caller takes the answer.
func (w *world) step(env *check.Env, r request) {
	n, c := &replay{request: &r, world: w}, Call{Token: fmt.Sprint("token ", r.caller), Attempt: fmt.Sprint(r.attempt)}
	var err error
	switch r.do {
	case "campaign":
		err = c.Campaign(n, Bid{Holder: fmt.Sprint(r.caller), LeaseMS: lease})
	case "renew":
		err = c.Renew(n)
	case "resign":
		err = c.Resign(n)
	case "look":
		err = c.Look(n, 0, false, 0)
	}
	h := &w.holders[r.caller]
	switch {
	case err == errWaits:
		r.stepped = w.now
		w.requests = append(w.requests, r)
	case r.orphan:
	case err == ErrSealed:
		require(w.sealed, "the election is called sealed")
		require(r.do != "renew", "a seal stops a renewal")
		if r.do == "look" {
			env.Reach("cannot tell")
			require(w.holders[0].until <= w.now, "a look is refused while its holder leads")
		}
	case err == ErrDeposed:
		env.Reach("deposed")
		require(h.until <= w.now, "term %d is called over while its holder leads", h.term)
		if first := slices.IndexFunc(w.entries, func(e Entry) bool { return e.Token == c.Token }); first >= 0 {
			w.over = max(w.over, w.entries[first].Term)
		}
	case err != nil:
		require(false, "a call fails: %v", err)
	case !c.Held():
		env.Reach("not held")
		for _, h := range w.holders {
			require(h.term != c.Head.Term || h.until <= w.now, "term %d is called over while its holder leads", h.term)
		}
		w.over = max(w.over, c.Head.Term)
	default:
		require(c.Head.Term > r.over, "term %d is held again", c.Head.Term)
		if r.do == "campaign" && c.Won || r.do == "renew" && w.now < h.until {
			require(c.Head.Token == c.Token, "a caller is given another's term")
			env.Reach(fmt.Sprint(r.do, " ", c.Head.Term, " at ", c.number))
			h.term, h.until = c.Head.Term, max(h.until, r.sent+lease)
			w.judgeLeases()
		}
	}
}

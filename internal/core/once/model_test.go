package once

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/chain"
)

// The checker's model: callers whose requests run this package, on slots that keep Verdict's promises. Each proposal is a step, and so
// are the reads that go together, though one of those may be as old as the request for them. A caller may give up on a request, and
// then repeat it or leave. That request goes on all the same, at any later time. A caller who takes over does so at any moment.
//
// The package's calls block. So at each step the model runs a request again from its start, with the results so far.

type plan struct {
	end      Kind // or none, if its action declares nothing
	takeOver bool
	digest   string
}

type scenario struct {
	name    string
	before  map[int]Record
	callers []plan
	old     bool // there is a client of 0.3.0 too, which renews its claim once
	budgets map[string]int
	goals   []string
}

type world struct {
	plans []plan `check:"-"`

	slots    map[int]string
	sealed   int // 1 if only a far slot is, and 2 if all are
	requests []request
	runs     map[int]run // by fencing number
	told     string      // the result or failure that somebody was given
	harmless bool        // somebody was told that nothing has happened, or ever will
	old      oldClient
}

type run struct{ takeOver, released bool }

type request struct {
	caller int
	do     string // "begin", "end" or "withdraw"
	slot   int    // of an end's claim
	orphan bool   // nobody waits for its answer
	views  []view // one for each step so far
	// It waits for the reads of count slots from the first, or for the proposal of a value for the first.
	first, count int
	value        string
	asked        view
}

// view is the slots at one moment.
type view struct {
	decided uint64 // a bit for each slot
	sealed  int
}

func (w *world) view() view {
	v := view{sealed: w.sealed}
	for n := range w.slots {
		v.decided |= 1 << n
	}
	return v
}

func (w *world) slotIn(v view, n int) chain.Slot {
	if v.decided&(1<<n) != 0 {
		return chain.Slot{State: chain.Decided, Value: w.slots[n]}
	} else if v.sealed > 1 || v.sealed == 1 && n == farSlot {
		return chain.Slot{State: chain.Void}
	}
	return chain.Slot{}
}

var errWaits = errors.New("no result yet")

// replay gives a request its results so far, and notes what it asks for next.
type replay struct {
	*request
	world *world
	used  int
}

func (r *replay) Read(slots []string) func(int) (chain.Slot, error) {
	_, first, _ := CutSlot(slots[0])
	r.first, r.count, r.value, r.used = first, len(slots), "", r.used+1
	return func(i int) (chain.Slot, error) {
		if r.used > len(r.views) {
			return chain.Slot{}, errWaits
		}
		return r.world.slotIn(r.views[r.used-1], first+i), nil
	}
}

func (r *replay) Propose(slot, value string) (chain.Slot, error) {
	result := r.Read([]string{slot})
	r.value = value
	return result(0)
}

const name, farSlot = "n", 7

var mine, other = strings.Repeat("1", 64), strings.Repeat("2", 64)

func (s scenario) system() *check.System {
	budgets := map[string]int{"retry": 0, "leave": 0, "seal": 0, "early": 0}
	maps.Copy(budgets, s.budgets)
	return &check.System{Name: s.name, Nodes: []string{"cluster"}, Budgets: budgets, Goals: s.goals, IgnoreCapacity: true, NewNode: func(int) check.Node {
		w := &world{plans: s.callers, slots: map[int]string{}, runs: map[int]run{}, old: oldClient{ended: !s.old}}
		for n, r := range s.before {
			if w.slots[n] = r.Encode(); r.Kind.IsFinal() {
				w.told = r.Encode()
			}
			w.runs[r.Fence] = run{true, r.Kind == Release || w.runs[r.Fence].released}
		}
		for i := range s.callers {
			w.start(request{caller: i, do: "begin"})
		}
		return w
	}}
}

func (w *world) Receive(*check.Env, int, any) {}

func (w *world) Actions() (actions []check.Action) {
	offer := func(budget, verb string, i, j int) {
		actions = append(actions, check.Action{Name: fmt.Sprint(verb, " ", i, " ", j), Budget: budget})
	}
	for i, r := range w.requests {
		offer("", "do", i, -1)
		for n := r.first; r.value == "" && n < r.first+r.count; n++ {
			if w.slots[n] != "" && r.asked.decided&(1<<n) == 0 {
				offer("early", "do", i, n)
			}
		}
		if !r.orphan && r.do != "withdraw" {
			offer("retry", "retry", i, 0)
		}
		if !r.orphan && r.do == "begin" {
			offer("leave", "leave", i, 0)
		}
	}
	if !w.old.ended {
		offer("", "old", 0, 0)
	}
	offer("seal", "seal", 0, 0)
	return actions
}

func (w *world) Act(env *check.Env, action string) {
	var verb string
	var i, early int
	if _, err := fmt.Sscan(action, &verb, &i, &early); err != nil {
		panic(err)
	}
	switch verb {
	case "seal":
		w.sealed++
	case "old":
		w.old.step(w, env)
	case "retry":
		w.requests[i].orphan = true
		w.start(request{caller: w.requests[i].caller, do: w.requests[i].do, slot: w.requests[i].slot})
	case "leave":
		w.requests[i].orphan = true
		w.start(request{caller: w.requests[i].caller, do: "withdraw"})
	case "do":
		r := w.requests[i]
		w.requests = slices.Delete(w.requests, i, i+1)
		if r.value != "" {
			w.propose(r.first, r.value)
		}
		v := w.view()
		if v.decided &= (1<<r.count - 1) << r.first; early >= 0 {
			v.decided &^= 1 << early
		}
		r.views = append(slices.Clip(r.views), v)
		w.run(env, r)
	}
	slices.SortStableFunc(w.requests, func(a, b request) int {
		return cmp.Or(a.caller-b.caller, strings.Compare(a.do, b.do), len(a.views)-len(b.views))
	})
}

func (w *world) numbers() []int { return slices.Sorted(maps.Keys(w.slots)) }

// propose reports whether the value has won.
func (w *world) propose(n int, value string) bool {
	if w.slotIn(w.view(), n).State == chain.Undecided {
		w.slots[n] = value
		w.judgeLog()
	}
	return w.slots[n] == value
}

func (w *world) start(r request) { w.run(nil, r) }

// run takes a request as far as its results go. If it ends there, its caller takes the answer.
func (w *world) run(env *check.Env, r request) {
	p, s := w.plans[r.caller], &replay{request: &r, world: w}
	c := Call{Log: Log{Name: name}, Digest: p.digest, ID: fmt.Sprint("caller", r.caller)}
	var claimed, recorded bool
	var end Record
	var err error
	if r.do == "end" {
		end, recorded, err = c.End(s, r.slot, p.end, c.ID)
	}
	if err == nil && !recorded {
		err = c.Find(s)
	}
	if err == nil && r.do == "withdraw" {
		err = c.Withdraw(s)
	} else if err == nil && r.do == "begin" {
		claimed, err = c.Begin(s, func() Owner { return Owner{Claimed: "noon"} }, func(claim Record) bool { return p.takeOver && claim.Fence < 3 })
	}
	switch state, last := c.State(); {
	case err == errWaits:
		if r.asked = (view{}); r.value == "" {
			r.asked.decided = w.view().decided
		}
		w.requests = append(w.requests, r)
	case err != nil:
		require(err == ErrMismatch && p.digest != w.last().Digest, "a call fails: %v", err)
		env.Reach("mismatch")
	case r.orphan:
	case r.do == "withdraw":
		w.judgeWithdrawal(env, c)
	case claimed:
		w.act(env, c.Last.Fence, run{p.takeOver, p.end == Release})
		if p.end != "" {
			w.start(request{caller: r.caller, do: "end", slot: c.Next - 1})
		}
	case recorded:
		require(slices.Contains(slices.Collect(maps.Values(w.slots)), end.Encode()), "an end is called recorded, and is not")
		w.tell(env, end, p.digest)
	case state == Sealed:
		env.Reach("sealed")
		w.harmless = true
		w.judgeRuns()
	case state == Unfinished:
		env.Reach("unfinished")
		require(w.sealed > 1, "a run is called unfinished, and may yet end")
	default:
		w.tell(env, last, p.digest)
	}
}

// oldClient knows nothing of this package. It claims the first slot, renews that, and records a result.
type oldClient struct {
	next  int
	ended bool
}

func (o *oldClient) step(w *world, env *check.Env) {
	r := Record{Kind: []Kind{Claim, Claim, Result}[o.next], Digest: mine, Fence: 1, Body: "an old client at noon"}
	won := w.propose(o.next, r.Encode())
	if won && o.next == 0 {
		w.act(env, 1, run{})
	} else if won {
		env.Reach("an old client's " + string(r.Kind))
		w.tell(env, r, mine)
	}
	o.next, o.ended = o.next+1, !won || r.Kind == Result
}

// The promises, which are judged by what the callers have done and the slots really hold.

func require(kept bool, format string, args ...any) {
	if !kept {
		panic(fmt.Sprintf(format, args...))
	}
}

func (w *world) records() (all []Record) {
	for _, n := range w.numbers() {
		r, ok := Decode(w.slots[n], n, Record{})
		require(ok, "slot %d cannot be read", n)
		all = append(all, r)
	}
	return all
}

func (w *world) last() Record { return append([]Record{{}}, w.records()...)[len(w.slots)] }

// act is the start of an action.
func (w *world) act(env *check.Env, fence int, r run) {
	_, given := w.runs[fence]
	require(!given, "two runs have the fencing number %d", fence)
	w.runs[fence] = r
	env.Reach(fmt.Sprint("run ", fence))
	w.judgeRuns()
}

func (w *world) judgeRuns() {
	doubted := 0 // the last run, if it may have taken effect
	for _, fence := range slices.Sorted(maps.Keys(w.runs)) {
		r := w.runs[fence]
		require(doubted == 0 || r.takeOver, "run %d repeats run %d, and is no takeover", fence, doubted)
		require(r.released || !w.harmless, "the name is called sealed, and run %d may have taken effect", fence)
		if doubted = fence; r.released {
			doubted = 0
		}
		told, _ := Decode(w.told, 0, Record{})
		require(w.told == "" || fence <= told.Fence, "run %d follows the result of run %d", fence, told.Fence)
	}
}

func (w *world) tell(env *check.Env, r Record, digest string) {
	if env.Reach("told " + string(r.Kind)); r.Kind.IsFinal() {
		require(w.told == "" || w.told == r.Encode(), "callers are told %q and %q", w.told, r.Encode())
		require(r.Digest == digest, "a caller is told the result of another request")
		w.told = r.Encode()
		w.judgeRuns()
	}
}

func (w *world) judgeLog() {
	var last Record
	spent := map[string]bool{}
	for _, r := range w.records() {
		require(r.Fence >= last.Fence && (last.Kind == "" || r.Digest == last.Digest), "%q follows %q", r.Encode(), last.Encode())
		require(r.Kind != Claim || !spent[r.Owner().Call], "a call claims after it has let go, and nobody will run that")
		if r.Kind == Release {
			spent[strings.Trim(r.Body[strings.LastIndex(r.Body, " ")+1:], "[]")] = true
		}
		last = r
	}
}

func (w *world) judgeWithdrawal(env *check.Env, c Call) {
	records := w.records()
	if i := slices.IndexFunc(records, func(r Record) bool { return r.Body == c.withdrawal() }); i >= 0 {
		env.Reach("withdrawn")
	} else if w.sealed == 0 {
		require(len(records) > 0, "a withdrawal leaves the name to a late claim")
		followsClaim := len(records) > 1 && records[len(records)-2].Kind == Claim
		require(c.Next < len(records) || w.last().Owner().Call != c.ID || followsClaim, "a withdrawn claim stays in progress")
	}
}

package once

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/silence"
)

// The checker's model: callers whose requests run this package, on slots that keep Verdict's promises. Each proposal is a step, and so
// are the reads that go together, though one of those may be as old as the request for them. A caller may give up on a request, and
// then repeat it or leave. That request goes on all the same, at any later time. A caller who has left, or was in doubt and runs
// nothing, withdraws. A caller who takes over does so at any moment, unless the owner's plan says that it is never silent.
//
// The package's calls block. So at each step the model runs a request again from its start, with the results so far.

type plan struct {
	end      Kind // or none, if its action declares nothing
	takeOver bool
	digest   string
	ends     bool   // it sends only the end of the run in the first slot
	waits    bool   // its begin does, once
	lives    string // "beating" or "young", if it is never silent for that reason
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

	slots    map[int]string // those of the log, and of the withdrawals
	left     uint64         // a bit for each caller whose withdrawal is confirmed
	void     uint64         // and for each that had no claim in the log by then
	refused  []string       // the requests that were told of a mismatch
	sealed   int            // 1 if only a far slot is, and 2 if all are
	requests []request
	runs     map[int]run // by fencing number
	told     string      // the result or failure that somebody was given
	harmless bool        // somebody was told that nothing has happened, or ever will
	old      oldClient
}

type run struct{ takeOver, released bool }

type request struct {
	caller int
	do     Op
	slot   int    // of an end's claim
	orphan bool   // nobody waits for its answer
	doubt  bool   // an earlier copy has got no answer
	late   bool   // it has begun, or ended its wait, after its withdrawal was confirmed; for an end, after that of its run's takeover
	views  []view // one for each step so far
	// It waits for the reads of some slots, or for the proposal of a value for one.
	slots   uint64
	value   string
	waiting bool
	asked   view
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
	now   silence.Time
	live  bool // it reads the slots as they are, and takes no steps
}

// withdrawals is where those slots are, by their callers' numbers. Those that say that there was no claim follow from unclaimed on.
const withdrawals, unclaimed = 56, 60

func numberOf(slot string) int {
	if _, n, ok := CutSlot(slot); ok {
		return n
	} else if strings.Contains(slot, separator+"u-") {
		return unclaimed + int(slot[len(slot)-1]-'0')
	}
	return withdrawals + int(slot[len(slot)-1]-'0')
}

func (r *replay) Read(slots []string) func(int) (chain.Slot, error) {
	r.slots, r.value, r.waiting, r.used = 0, "", false, r.used+1
	for _, slot := range slots {
		r.slots |= 1 << numberOf(slot)
	}
	step := r.used
	return func(i int) (chain.Slot, error) {
		if r.live {
			return r.world.slotIn(r.world.view(), numberOf(slots[i])), nil
		} else if step > len(r.views) {
			return chain.Slot{}, errWaits
		}
		return r.world.slotIn(r.views[step-1], numberOf(slots[i])), nil
	}
}

func (r *replay) Propose(slot, value string) (chain.Slot, error) {
	result := r.Read([]string{slot})
	r.value = value
	return result(0)
}

func (r *replay) Wait(slot string, wait silence.Duration) (chain.Slot, error) {
	result := r.Read([]string{slot})
	r.waiting, r.now = true, r.now+silence.Time(wait)
	return result(0)
}

func (r *replay) Now() silence.Time              { return r.now }
func (r *replay) Gone() bool                     { return false }
func (r *replay) Announce(string)                {}
func (r *replay) MadeHere(_, _ string) bool      { return !r.world.plans[r.caller].ends }
func (r *replay) Barred(string) silence.Duration { return 0 }

func (r *replay) Owner() Owner {
	return Owner{Claimed: "noon", Heartbeat: cmp.Or(r.world.plans[r.caller].lives, "silent")}
}

func (r *replay) Age(slot string, enough silence.Duration) silence.Duration {
	if claim, _ := Decode(r.world.slots[numberOf(slot)], 0, Record{}); claim.Fence >= 3 || claim.Owner().Heartbeat == "young" {
		return 0
	}
	return enough
}

func (r *replay) Judge(heartbeat string, limit silence.Duration) (silence.Finding, error) {
	if heartbeat == "beating" {
		return silence.Finding{Left: limit}, nil
	}
	return silence.Finding{}, nil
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
		for i, p := range s.callers {
			w.start(request{caller: i, do: map[bool]Op{false: Begin, true: End}[p.ends]})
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
		for n := range 64 {
			if r.value == "" && r.slots&(1<<n) != 0 && w.slots[n] != "" && r.asked.decided&(1<<n) == 0 {
				offer("early", "do", i, n)
			}
		}
		if !r.orphan && r.do != Withdraw {
			offer("retry", "retry", i, 0)
		}
		if !r.orphan && r.do == Begin {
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
		w.start(request{caller: w.requests[i].caller, do: w.requests[i].do, slot: w.requests[i].slot, doubt: true})
	case "leave":
		w.requests[i].orphan = true
		w.start(request{caller: w.requests[i].caller, do: Withdraw})
	case "do":
		r := w.requests[i]
		w.requests = slices.Delete(w.requests, i, i+1)
		if r.do == End && len(r.views) == 0 {
			takeover, _ := Decode(w.slots[r.slot+1], 0, Record{})
			call := takeover.Owner().Call
			r.late = takeover.Kind == Claim && call != "" && w.left&(1<<(numberOf(call)-withdrawals)) != 0 && w.slots[numberOf(call)] == withdrawn
		}
		if r.value != "" {
			require(!r.late || !strings.Contains(r.value, " claim "), "a call claims after its withdrawal was confirmed")
			w.propose(bits.TrailingZeros64(r.slots), r.value)
		} else if r.do == Begin && early < 0 && (len(r.views) == 0 || r.waiting) {
			r.late = w.left&(1<<r.caller) != 0
		}
		v := w.view()
		if v.decided &= r.slots; early >= 0 {
			v.decided &^= 1 << early
		}
		r.views = append(slices.Clip(r.views), v)
		w.run(env, r)
	}
	slices.SortStableFunc(w.requests, func(a, b request) int {
		return cmp.Or(a.caller-b.caller, int(a.do)-int(b.do), len(a.views)-len(b.views))
	})
	if len(w.requests) == 0 && w.sealed == 0 {
		w.judgeRest(env)
	}
}

// numbers returns those of the log's slots.
func (w *world) numbers() []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.slots)), func(n int) bool { return n >= withdrawals })
}

// propose reports whether the value has won.
func (w *world) propose(n int, value string) bool {
	if w.slotIn(w.view(), n).State == chain.Undecided {
		w.slots[n] = value
		w.judgeLog()
	}
	return w.slots[n] == value
}

func (w *world) start(r request) { w.run(nil, r) }

// isLate reports whether a record is a claim that has arrived after its withdrawal was confirmed.
func (w *world) isLate(r Record) bool {
	call := r.Owner().Call
	return r.Kind == Claim && call != "" && w.void&(1<<(numberOf(call)-withdrawals)) != 0
}

// run takes a request as far as its results go. If it ends there, its caller takes the answer.
func (w *world) run(env *check.Env, r request) {
	p, s := w.plans[r.caller], &replay{request: &r, world: w}
	c := Call{Log: Log{Name: name}, Digest: p.digest, ID: fmt.Sprint("caller", r.caller)}
	q := Request{Op: r.do, Claim: r.slot, Kind: p.end, Body: c.ID}
	if r.do == Begin && p.takeOver {
		q.TakeOverAfter = 1
	}
	if r.do == Begin && p.waits {
		q.Wait = 1
	}
	a, err := c.Serve(s, q)
	require(!r.late || r.do != Begin || !a.Won, "a call is told to run after its withdrawal was confirmed")
	switch {
	case err == errWaits:
		if r.asked = (view{}); r.value == "" {
			r.asked.decided = w.view().decided & r.slots
		}
		w.requests = append(w.requests, r)
		return
	case r.orphan:
		return
	case err == ErrPartlySealed:
		require(w.sealed > 0, "a name is called partly sealed")
	case err == ErrNoRun && p.ends:
		env.Reach("no run")
	case err != nil:
		require(err == ErrMismatch && r.do != Withdraw && p.digest != w.last().Digest, "a call fails: %v", err)
		require(slices.ContainsFunc(w.records(), func(r Record) bool { return r.Kind == Claim && !w.isLate(r) || r.Kind.IsFinal() }), "a late claim binds the name")
		env.Reach("mismatch")
		w.refused = slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(w.refused), p.digest))))
	case r.do == Withdraw:
		if w.left |= 1 << r.caller; !slices.ContainsFunc(w.records(), func(r Record) bool { return r.Owner().Call == c.ID }) {
			w.void |= 1 << r.caller
		}
		w.judgeWithdrawal(env, c)
	case a.Won && r.do == Begin:
		w.act(env, a.Record.Fence, run{p.takeOver, p.end == Release})
		if p.end != "" {
			w.start(request{caller: r.caller, do: End, slot: a.Claim})
		}
	case a.Won:
		require(w.records()[r.slot].Owner().Call == c.ID, "a caller has ended another's run")
		require(slices.Contains(slices.Collect(maps.Values(w.slots)), a.Record.Encode()), "an end is called recorded, and is not")
		if w.slots[r.slot+1] != a.Record.Encode() {
			env.Reach("a " + string(p.end) + " passes a takeover")
		}
		w.tell(env, a.Record, p.digest)
	case a.State == Sealed:
		env.Reach("sealed")
		w.harmless = true
		w.judgeRuns()
	case a.State == Unfinished:
		env.Reach("unfinished")
		require(w.sealed > 1, "a run is called unfinished, and may yet end")
	default:
		require(r.do != End || !r.late || w.last().Kind != Claim || len(w.numbers()) > r.slot+2, "a withdrawn takeover keeps a run from ending")
		w.tell(env, a.Record, p.digest)
	}
	if r.do == Begin && r.doubt && !a.Won && err == nil && a.State != Ended {
		w.start(request{caller: r.caller, do: Withdraw})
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

func (w *world) last() Record { return append([]Record{{}}, w.records()...)[len(w.numbers())] }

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
	require(!slices.Contains(w.refused, w.last().Digest), "a request claims after it was told of a mismatch")
	var last Record
	spent := map[string]bool{}
	for _, r := range w.records() {
		_, ran := w.runs[last.Fence]
		passes, unbound := r.Kind.IsFinal() && last.Kind == Claim && !ran, last.Kind == "" || last.Body == lateText
		require((r.Fence >= last.Fence || passes) && (unbound || r.Digest == last.Digest), "%q follows %q", r.Encode(), last.Encode())
		require(r.Kind != Claim || !spent[r.Owner().Call], "a call claims after it has let go, and nobody will run that")
		require(r.Kind != Claim || last.Kind != Claim || last.Owner().Heartbeat == "silent" || last.Owner().Call == "", "an owner is taken over that was not silent")
		require(last.Kind != "" || r.Kind == Claim || w.told != "", "a withdrawal binds the name to a request")
		if r.Kind == Release && r.Body == lateText {
			spent[last.Owner().Call] = true
		} else if r.Kind == Release {
			spent[strings.Trim(r.Body[strings.LastIndex(r.Body, " ")+1:], "[]")] = true
		}
		last = r
	}
}

func (w *world) judgeWithdrawal(env *check.Env, c Call) {
	if slices.ContainsFunc(w.records(), func(r Record) bool { return r.Body == withdrawalOf(c.ID) }) {
		env.Reach("withdrawn")
	}
	require(w.slots[numberOf(c.ID)] != "" || w.sealed > 1 || w.last().Kind.IsFinal(), "a withdrawal is confirmed, and is not stored")
}

// judgeRest is for when every request has ended. A claim that nobody has run must not keep the name, unless it is a
// takeover or its caller has died.
func (w *world) judgeRest(env *check.Env) {
	records, last := w.records(), w.last()
	if _, ran := w.runs[last.Fence]; ran || last.Kind != Claim || len(records) > 1 && records[len(records)-2].Kind == Claim {
		return
	} else if caller := numberOf(last.Owner().Call) - withdrawals; w.plans[caller].end == "" && w.left&(1<<caller) == 0 {
		return
	}
	env.Reach("void claim")
	a, err := (&Call{Log: Log{Name: name}}).Serve(&replay{request: &request{}, world: w, live: true}, Request{})
	require(err == nil && a.State == Free, "the name is stranded by a caller that has left")
}

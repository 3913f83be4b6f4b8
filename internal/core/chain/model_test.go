package chain

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// The checker's model: some nodes that run this package, on slots that keep Verdict's promises. Each read or proposal is a
// step of its own. A listing takes two, and may miss what is decided between them. A node may crash, or give up on its calls,
// and the proposals that it has sent may then win at any later time. A retired slot may still give its old decision.
//
// The package's calls block. So at each step the model runs a node's call again from its start, with the results so far.

// A task is one call, which its node repeats until it is answered.
type task struct {
	do      string // "append", "head", "read" or "trim"
	appends []Append
	number  uint64
}

type scenario struct {
	name    string
	before  [][]Append // the batches that exist at the start
	lost    []uint64   // those of them that a restore has lost
	width   int
	nodes   [][]task
	budgets map[string]int
	goals   []string
}

type world struct {
	tasks [][]task `check:"-"` // which never change
	fresh Chain

	slots   map[string]string // the decisions, also those that are retired
	retired seal.Span
	sealed  bool
	late    map[Op]bool     // the proposals that may still win
	refused map[string]bool // the keys that must never be appended
	nodes   []node
}

type node struct {
	known    Chain  // before the current call
	task     int    // how many it has ended
	answered uint8  // the set of the task's appends
	began    uint64 // the head's number when the call began
	results  []Slot // of the call so far
	ops      []Op   // that it waits for; a listing is {after, listing}
	found    []Slot
	done     uint8 // the set of those that have a result in found
}

const listing = "a listing"

var errWaits = errors.New("no result yet")

// replay gives a call its results so far, and notes what it asks for next.
type replay struct {
	results []Slot
	ops     []Op
}

func (r *replay) Do(ops ...Op) (found []Slot, _ error) {
	if len(ops) > len(r.results) {
		r.ops = ops
		return nil, errWaits
	}
	found, r.results = r.results[:len(ops)], r.results[len(ops):]
	return found, nil
}

func (r *replay) Next(_, after string) (string, error) {
	found, err := r.Do(Op{after, listing})
	if err != nil {
		return "", err
	}
	return found[0].Value, nil
}

var names = &Chain{Name: "c"}

func (s scenario) system() *check.System {
	budgets := map[string]int{"crash": 0, "timeout": 0, "seal": 0, "stale": 0}
	maps.Copy(budgets, s.budgets)
	return &check.System{Name: s.name, Nodes: []string{"cluster"}, Budgets: budgets, Goals: s.goals, IgnoreCapacity: true, NewNode: func(int) check.Node {
		w := &world{tasks: s.nodes, fresh: Chain{Name: names.Name, Width: s.width}, slots: map[string]string{}, late: map[Op]bool{}, refused: map[string]bool{}}
		var b Batch
		for i, appends := range s.before {
			b = Batch{Index: b.Index + 1, After: b.Last()}
			for _, a := range appends {
				if b.Entries = append(b.Entries, a.Entry); i < len(s.before)-1 || slices.Contains(s.lost, b.Index) {
					w.slots[names.keySlot(a.Key)] = encodeKeyRecord(b.Index)
				}
			}
			if !slices.Contains(s.lost, b.Index) {
				w.slots[names.batchSlot(b.Index)] = b.encode()
			}
		}
		for range s.nodes {
			w.nodes = append(w.nodes, node{known: w.fresh})
		}
		return w
	}}
}

func (w *world) Receive(*check.Env, int, any) {}

func (w *world) Actions() (actions []check.Action) {
	offer := func(budget, verb string, node, op int) {
		actions = append(actions, check.Action{Name: fmt.Sprint(verb, " ", node, " ", op), Budget: budget})
	}
	for i, n := range w.nodes {
		if n.task < len(w.tasks[i]) && n.ops == nil {
			offer("", "call", i, 0)
		} else if n.ops != nil {
			offer("crash", "crash", i, 0)
			offer("timeout", "timeout", i, 0)
		}
		for j, op := range n.ops {
			if n.done&(1<<j) != 0 {
				continue
			}
			offer("", "do", i, j)
			if op.Value == listing && n.found[j].State == Decided || op.Value != listing && w.retired.Contains(op.Slot) && w.slots[op.Slot] != "" {
				offer("stale", "stale", i, j)
			}
		}
	}
	for j := range len(w.late) {
		offer("", "late", 0, j)
	}
	offer("seal", "seal", 0, 0)
	return actions
}

func (w *world) Act(env *check.Env, action string) {
	var verb string
	var i, j int
	if _, err := fmt.Sscan(action, &verb, &i, &j); err != nil {
		panic(err)
	}
	switch n := &w.nodes[i]; verb {
	case "seal":
		w.sealed = true
	case "late":
		late := slices.SortedFunc(maps.Keys(w.late), func(a, b Op) int { return strings.Compare(a.Slot+a.Value, b.Slot+b.Value) })
		w.carryOut(late[j])
		env.Reach("a proposal wins late")
	case "call":
		n.began = w.head().Last()
		w.run(env, i, false)
	case "crash", "timeout":
		for j, op := range n.ops {
			if n.done&(1<<j) == 0 && op.Value != "" && op.Value != listing {
				w.late[op] = true
			}
		}
		if w.run(env, i, true); verb == "crash" {
			n.known, n.answered = w.fresh, 0
		}
	default:
		if w.step(n, j, verb == "stale"); n.done == 1<<len(n.ops)-1 {
			n.results = slices.Concat(n.results, n.found)
			w.run(env, i, false)
		}
	}
	maps.DeleteFunc(w.late, func(op Op, _ bool) bool { return w.sealed || w.slots[op.Slot] != "" || w.retired.Contains(op.Slot) })
}

func (w *world) step(n *node, j int, stale bool) {
	switch op := n.ops[j]; {
	case op.Value == listing && n.found[j].State != Decided: // it begins, and notes the head
		n.found[j] = Slot{Decided, names.batchSlot(w.head().Index)}
		return
	case op.Value == listing:
		seen := n.found[j].Value
		n.found[j].Value = ""
		for _, b := range slices.Backward(w.batches()) {
			if slot := names.batchSlot(b.Index); slot > op.Slot && !w.retired.Contains(slot) && (!stale || slot <= seen) {
				n.found[j].Value = slot
			}
		}
	case stale:
		n.found[j] = Slot{Decided, w.slots[op.Slot]}
	default:
		n.found[j] = w.carryOut(op)
	}
	n.done |= 1 << j
}

func (w *world) carryOut(op Op) Slot {
	switch {
	case w.retired.Contains(op.Slot):
		return Slot{State: Gone}
	case w.slots[op.Slot] != "":
	case w.sealed:
		return Slot{State: Void}
	case op.Value == "":
		return Slot{}
	default:
		w.slots[op.Slot] = op.Value
		w.judgeChain()
	}
	return Slot{Decided, w.slots[op.Slot]}
}

// run takes a node's call as far as its results go. If it ends there, or is given up, its answers are judged.
func (w *world) run(env *check.Env, i int, givenUp bool) {
	n := &w.nodes[i]
	c, t, slots := n.known, w.tasks[i][n.task], &replay{results: n.results}
	var open []Append
	var places []int
	var answers []Answer
	var page Batch
	var span seal.Span
	var err error
	switch t.do {
	case "append":
		for j, a := range t.appends {
			if n.answered&(1<<j) == 0 {
				open, places = append(open, a), append(places, j)
			}
		}
		answers, err = c.Append(slots, open)
	case "head":
		err = c.Refresh(slots)
	case "read":
		page, err = c.Read(slots, t.number, 10, 1000)
	case "trim":
		span, page, err = c.Trim(slots, t.number)
	}
	if slots.ops != nil && !givenUp {
		n.ops, n.found, n.done = slots.ops, make([]Slot, len(slots.ops)), 0
		return
	}
	require(err == nil || err == errWaits || err == ErrBeyondHead && t.number > n.began, "a call fails: %v", err)
	for j, answer := range answers {
		if answer.Outcome != Open {
			w.judgeAnswer(env, open[j], answer, n.began)
			n.answered |= 1 << places[j]
		}
	}
	switch {
	case err != nil:
	case t.do == "head":
		require(n.began <= c.Head.Last() && w.holds(c.Head), "the head is given as %d, and was %d before the call", c.Head.Last(), n.began)
	case t.do == "read":
		w.judgePage(env, t.number, page, n.began)
	case t.do == "trim":
		require(!span.Contains(names.batchSlot(w.head().Index)), "a trim takes the head")
		require(w.isGoneUpTo(t.number, page.After), "a trim before %d takes entry %d", t.number, page.After)
		require(!span.Contains(names.batchSlot(page.Index)), "a trim takes the batch that it says it keeps")
		if env.Reach("trimmed"); span.Bound > w.retired.Bound {
			w.retired = span
		}
	}
	if *n = (node{known: c, task: n.task, answered: n.answered}); err != errWaits && n.answered == 1<<len(t.appends)-1 {
		if n.task, n.answered = n.task+1, 0; n.task == len(w.tasks[i]) {
			n.known = w.fresh // it matters no more
		}
	}
}

// The promises, which are judged by what the slots really hold.

func require(kept bool, format string, args ...any) {
	if !kept {
		panic(fmt.Sprintf(format, args...))
	}
}

func (w *world) batches() (all []Batch) {
	for _, slot := range slices.Sorted(maps.Keys(w.slots)) {
		if strings.Contains(slot, batchTag) {
			b, err := decodeBatch(names.indexIn(slot), w.slots[slot])
			require(err == nil, "a batch cannot be read")
			all = append(all, b)
		}
	}
	return all
}

func (w *world) head() Batch {
	all := append([]Batch{{}}, w.batches()...)
	return all[len(all)-1]
}

// entry returns the entry of a number, if there is one, and whether it is trimmed or lost.
func (w *world) entry(number uint64) (_ Entry, gone bool) {
	for _, b := range w.batches() {
		if b.After < number && number <= b.Last() {
			return b.Entries[number-b.After-1], w.retired.Contains(names.batchSlot(b.Index))
		}
	}
	return Entry{}, true
}

func (w *world) numberOf(key string) uint64 {
	for number := range w.head().Last() {
		if e, _ := w.entry(number + 1); e.Key == key {
			return number + 1
		}
	}
	return 0
}

func (w *world) holds(page Batch) bool {
	for i, given := range page.Entries {
		if e, _ := w.entry(page.After + 1 + uint64(i)); e != given {
			return false
		}
	}
	return true
}

func (w *world) isGoneUpTo(first, last uint64) bool {
	for number := max(first, 1); number <= last; number++ {
		if _, gone := w.entry(number); !gone {
			return false
		}
	}
	return true
}

func (w *world) judgeChain() {
	var last Batch
	keys := map[string]bool{}
	for _, b := range w.batches() {
		require(b.After == last.Last() || b.After > last.Last() && b.Index > last.Index+1, "batch %d follows entry %d, and not %d", b.Index, b.After, last.Last())
		for _, e := range b.Entries {
			require(!keys[e.Key], "the key %s has two numbers", e.Key)
			require(!w.refused[e.Key], "the key %s was refused for good, and has a number", e.Key)
			keys[e.Key] = true
		}
		last = b
	}
}

func (w *world) judgeAnswer(env *check.Env, a Append, answer Answer, began uint64) {
	number := w.numberOf(a.Key)
	e, gone := w.entry(number)
	switch env.Reach(outcomes[answer.Outcome]); answer.Outcome {
	case Appended:
		require(answer.Number == number && e == a.Entry, "the key %s is told %d, and has %d with the value %q", a.Key, answer.Number, number, e.Value)
		require(!a.Conditional || number == a.After+1, "an append after %d has got %d", a.After, number)
	case NotHead, Sealed:
		require(answer.Outcome == Sealed && w.sealed || a.Conditional && a.After < w.head().Last(), "the key %s is refused for no reason", a.Key)
		w.refused[a.Key] = true
		w.judgeChain()
	case BeyondHead:
		require(began < a.After, "the head was %d, and %d is called beyond it", began, a.After)
	case KeyReused:
		require(number > 0 && e != a.Entry, "the key %s is refused for no reason", a.Key)
	case Forgotten:
		require(gone && w.slots[names.keySlot(a.Key)] != "", "the key %s is called forgotten", a.Key)
	case Open:
	}
}

var outcomes = [...]string{"open", "appended", "not the head", "beyond the head", "key reused", "sealed", "forgotten"}

func (w *world) judgePage(env *check.Env, from uint64, page Batch, began uint64) {
	require(w.holds(page), "a read gives a wrong entry")
	require(len(page.Entries) > 0 || began < max(from, 1), "a read from %d finds nothing, and the head was %d", from, began)
	require(len(page.Entries) == 0 || page.After+1 >= from && w.isGoneUpTo(from, page.After), "a read from %d begins at %d", from, page.After+1)
	if len(page.Entries) > 0 && page.After >= from {
		env.Reach("a read passes what is gone")
	}
}

package claim

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/chain"
)

// The checker's model: some nodes that run this package, on slots that keep Verdict's promises. Each read or proposal is a
// step of its own. A node may crash and begin its call again, or die, and the proposals that it has sent may then win at any
// later time. A wait for a rival may end early. A retired slot may still give its old decision.
//
// The package's calls block. So at each step the model runs a node's call again from its start, with the results so far.

// A task is a claim such as "A:xy", whose owner and key are A and whose names are x and y, the question "?x", the listing "!x", or the feed "~x".
// "A;xy" is the same claim, at a node that does not share its fates.
type task string

func (t task) isClaim() bool { return !strings.Contains("?!~", string(t[0])) }
func (t task) names() string { return strings.TrimLeft(string(t[1:]), ":;") }
func (t task) claim() Claim {
	return Claim{Key: string(t[:1]), Owner: string(t[:1]), Names: strings.Split(t.names(), ""), Shares: t[1] == ':', SHA256: sha256.Sum256}
}

// same returns one task for all that are the same claim.
func (t task) same() task { return task(strings.Replace(string(t), ";", ":", 1)) }

// shared returns the name that has a claim's shared fates.
func (t task) shared() string {
	c := t.claim()
	return sharedName(c.Names[0], c.Names[len(c.Names)-1], c.id(c.Names))
}

type scenario struct {
	name string
	// These claims are made first, one by one. One whose owner is D or later dies before it proposes its fate.
	before   []task
	nodes    [][]task
	closes   string   // the name that may be sealed or retired
	retires  string   // the name that may be retired, if that is another
	shuts    []string // further names that a seal of everything reaches, each at its own time
	queues   bool     // each call waits for the usher once
	attempts byte     // in place of maxAttempts
	budgets  map[string]int
	goals    []string
}

func (s *scenario) retirable() string { return cmp.Or(s.retires, s.closes) }

// hasWon reports whether a claim is one from before the search that has no live rival before it.
func (s *scenario) hasWon(t task) bool {
	first := slices.IndexFunc(s.before, func(t task) bool { return t[0] < 'D' })
	return first >= 0 && s.before[first].same() == t
}

// allShare reports whether every claim shares its fates. Nothing then excuses a name that is stranded, or a claim that is cut short.
func (s *scenario) allShare() bool {
	return !strings.Contains(fmt.Sprint(s.before, s.nodes), ";")
}

// unshared returns the scenario with no claim that shares its fates.
func (s scenario) unshared() scenario {
	change := func(tasks []task) (changed []task) {
		for _, t := range tasks {
			changed = append(changed, task(strings.Replace(string(t), ":", ";", 1)))
		}
		return changed
	}
	s.name, s.before, s.nodes = s.name+"-unshared", change(s.before), slices.Clone(s.nodes)
	for i := range s.nodes {
		s.nodes[i] = change(s.nodes[i])
	}
	return s
}

// narrowRows has a test probe rows with few reads, each of which multiplies the states.
func narrowRows(t *testing.T, narrow ...uint32) {
	wide := strides
	strides = narrow
	t.Cleanup(func() { strides = wide })
}

// maxAttempts bounds the search: a claim that is always quicker than its rival can be made to yield for ever. Its node then dies.
const maxAttempts = 3

type world struct {
	scenario *scenario       `check:"-"`
	ids      map[task]string `check:"-"` // these never change

	slots           map[string]string // the decisions, also those that are retired
	sealed, retired string            // a name, if any
	shut            map[string]bool   // the further names that are sealed
	late            map[chain.Op]bool // the proposals that may still win
	nodes           []node

	began, hurried bool // a call has begun; a wait has ended early, a claimant has died, or its copies differ
	lost           int  // slots, by a restore before the first call
	answers        map[task]Answer
	settled        map[task]bool     // it was answered before the retirement
	told           map[string]string // by name: its owner, or for good "nobody" or cut
}

type node struct {
	task    int    // how many it has ended
	sealed  bool   // when the call began, one of its names was sealed and not won, and no proposal was late
	held    bool   // when the question began, its name had been won
	told    string // when the call began, somebody had been told the holders of these of its names
	excused bool   // when the call began, an unanswered claim may have had an intent whose fate is retired later
	results []chain.Slot
	ops     []chain.Op // that it waits for; a wait is {slot, waiting}
	found   []chain.Slot
	done    uint8 // the set of those that have a result in found
}

const waiting, cut = "a wait", "a claim that was cut short"

var errWaits = errors.New("no result yet")

// replay gives a call its results so far, and notes what it asks for next.
type replay struct {
	results []chain.Slot
	ops     []chain.Op
	queues  bool
}

func (r *replay) Do(ops ...chain.Op) (found []chain.Slot, _ error) {
	if r.ops == nil && len(ops) > len(r.results) {
		r.ops = ops
	}
	if r.ops != nil {
		return nil, errWaits
	}
	found, r.results = slices.Clone(r.results[:len(ops)]), r.results[len(ops):]
	return found, nil
}

// Queue lets every claim go at once, which is the worst that an usher can do. In some scenarios each call first waits, for any time.
func (r *replay) Queue(_ string, names []string) (shared int, waited bool) {
	waited, r.queues = r.queues, false
	return len(names) - 1, waited
}

func (r *replay) Leave() {}

func (r *replay) Await(slot string) error {
	_, err := r.Do(chain.Op{Slot: slot, Value: waiting})
	return err
}

// direct carries out the claims from before the search.
type direct struct {
	*world
	dies   bool
	rounds *int
}

func (d direct) Queue(string, []string) (int, bool) { return 0, false }
func (d direct) Leave()                             {}
func (d direct) Await(string) error                 { return nil }
func (d direct) Do(ops ...chain.Op) (found []chain.Slot, _ error) {
	*d.rounds += min(len(ops), 1)
	for _, op := range ops {
		if id := idIn(op.Slot); id != "" && op.Value != "" && op.Value != yield && d.dies {
			return nil, errWaits
		}
		found = append(found, d.carryOut(op))
	}
	return found, nil
}

func (s *scenario) system() *check.System {
	budgets, ids := map[string]int{"crash": 0, "death": 0, "timer": 0, "seal": 0, "retire": 0, "stale": 0, "loss": 0}, map[task]string{}
	maps.Copy(budgets, s.budgets)
	for _, t := range slices.Concat(s.before, slices.Concat(s.nodes...)) {
		if c := t.claim(); t.isClaim() {
			ids[t.same()] = c.id(c.Names)
		}
	}
	return &check.System{Name: s.name, Nodes: []string{"cluster"}, Budgets: budgets, Goals: s.goals, IgnoreCapacity: true, NewNode: func(int) check.Node {
		w := &world{scenario: s, ids: ids, slots: map[string]string{}, shut: map[string]bool{}, late: map[chain.Op]bool{}, nodes: make([]node, len(s.nodes)),
			answers: map[task]Answer{}, settled: map[task]bool{}, told: map[string]string{}, hurried: len(s.before) > 0 || strings.HasPrefix(s.name, "upgrade") || s.name == "feed"}
		for _, t := range s.before {
			if a, err := t.claim().Settle(direct{w, t[0] >= 'D', new(int)}); err == nil {
				w.judgeClaim(t, a, false)
			}
		}
		return w
	}}
}

func (w *world) Receive(*check.Env, int, any) {}

func (w *world) taskOf(i int) task {
	if tasks := w.scenario.nodes[i]; w.nodes[i].task < len(tasks) {
		return tasks[w.nodes[i].task]
	}
	return ""
}

// isAwaited reports whether an op waits for an attempt that is open, and that some node is at work on.
func (w *world) isAwaited(op chain.Op) bool {
	if op.Value != waiting || w.peek(op.Slot).State != chain.Undecided {
		return false
	}
	id := idIn(op.Slot)
	for i := range w.nodes {
		if t := w.taskOf(i); w.ids[t.same()] == id && !w.shut[t.shared()] {
			return true
		}
	}
	return false
}

func (w *world) Actions() (actions []check.Action) {
	offer := func(budget, verb string, node, op int) {
		if budget == "" || w.scenario.budgets[budget] > 0 {
			actions = append(actions, check.Action{Name: fmt.Sprint(verb, " ", node, " ", op), Budget: budget})
		}
	}
	for i, n := range w.nodes {
		if t := w.taskOf(i); n.ops == nil && t != "" && (t[0] != '!' || t.names() == w.sealed) {
			offer("", "call", i, 0)
		} else if n.ops != nil && i == 0 { // the scenarios give each part to the first node in turn
			offer("crash", "crash", i, 0)
			offer("death", "die", i, 0)
		}
		for j, op := range n.ops {
			switch name, _ := chain.NameOf(op.Slot); {
			case n.done&(1<<j) != 0:
			case w.isAwaited(op):
				offer("timer", "hurry", i, j)
			case name == w.retired && w.slots[op.Slot] != "":
				offer("stale", "stale", i, j)
				fallthrough
			default:
				offer("", "do", i, j)
			}
		}
	}
	for j := range len(w.late) {
		offer("", "late", 0, j)
	}
	for j := 0; j < len(w.slots) && !w.began; j++ {
		offer("loss", "lose", 0, j)
	}
	if w.scenario.closes != "" && (!w.began || w.lost == 0) { // a restore applies its seals before any call
		if w.sealed == "" {
			offer("seal", "seal", 0, 0)
		}
		offer("retire", "retire", 0, 0)
	}
	for j, name := range w.scenario.shuts {
		if !w.shut[name] {
			offer("seal", "shut", 0, j)
		}
	}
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
		w.sealed = w.scenario.closes
	case "shut":
		w.shut[w.scenario.shuts[j]] = true
	case "retire":
		w.retired = w.scenario.retirable()
	case "lose":
		delete(w.slots, slices.Sorted(maps.Keys(w.slots))[j])
		if w.lost++; w.lost > 1 { // then only this cluster's own answers bind it
			clear(w.told)
			clear(w.answers)
		}
	case "late":
		w.carryOut(slices.SortedFunc(maps.Keys(w.late), func(a, b chain.Op) int { return strings.Compare(a.Slot+a.Value, b.Slot+b.Value) })[j])
		env.Reach("a proposal wins late")
	case "call":
		w.began, n.sealed, n.held = true, w.sealed != "" && strings.Contains(w.taskOf(i).names(), w.sealed) && len(w.winners(w.sealed)) == 0 && len(w.late) == 0, !w.taskOf(i).isClaim() && len(w.winners(w.taskOf(i).names())) > 0
		for name := range strings.SplitSeq(w.taskOf(i).names(), "") {
			if !slices.Contains([]string{"", "nobody", cut}, w.told[name]) {
				n.told += name
			}
		}
		for t := range w.ids {
			n.excused = n.excused || !w.scenario.allShare() && w.scenario.budgets["retire"] > 0 && strings.HasSuffix(string(t), w.scenario.retirable()) && !w.settled[t]
		}
		w.run(env, i)
	case "crash", "die":
		for j, op := range n.ops {
			if n.done&(1<<j) == 0 && op.Value != "" && op.Value != waiting {
				w.late[op] = true
			}
		}
		if *n = (node{task: n.task}); verb == "die" {
			n.task, w.hurried = n.task+1, true
		}
	default:
		if op := n.ops[j]; verb == "stale" {
			n.found[j] = chain.Slot{State: chain.Decided, Value: w.slots[op.Slot]}
		} else if op.Value != waiting {
			n.found[j] = w.carryOut(op)
		}
		w.hurried, n.done = w.hurried || verb == "hurry", n.done|1<<j
		w.goOn(env, i)
	}
	maps.DeleteFunc(w.late, func(op chain.Op, _ bool) bool { return w.peek(op.Slot).State != chain.Undecided })
	require(!slices.ContainsFunc(w.nodes, func(n node) bool { return n.ops != nil }) ||
		slices.ContainsFunc(w.Actions(), func(a check.Action) bool { return a.Budget == "" }), "live claims wait for each other")
}

func (w *world) peek(slot string) chain.Slot {
	switch name, _ := chain.NameOf(slot); {
	case name == w.retired:
		return chain.Slot{State: chain.Gone}
	case w.slots[slot] != "":
		return chain.Slot{State: chain.Decided, Value: w.slots[slot]}
	case name == w.sealed || w.shut[name]:
		return chain.Slot{State: chain.Void}
	}
	return chain.Slot{}
}

func (w *world) carryOut(op chain.Op) chain.Slot {
	if op.Value != "" && w.peek(op.Slot).State == chain.Undecided {
		require(chain.IsSlot(op.Slot), "an export would leave out %q", op.Slot)
		if name, _ := chain.NameOf(op.Slot); w.scenario.allShare() {
			other, _, points := strings.Cut(op.Value, chain.ClaimTag)
			require(!points || other == name || strings.HasPrefix(other, proofName), "a slot of %s shows the name %s", name, other)
		}
		w.slots[op.Slot] = op.Value
		w.judgeSlots(op)
	}
	return w.peek(op.Slot)
}

// goOn runs a node whose ops all have results.
func (w *world) goOn(env *check.Env, i int) {
	if n := &w.nodes[i]; n.done == 1<<len(n.ops)-1 {
		n.results = slices.Concat(n.results, n.found)
		w.run(env, i)
	}
}

// run takes a node's call as far as its results go. If it ends there, its answer is judged.
func (w *world) run(env *check.Env, i int) {
	n, t := &w.nodes[i], w.taskOf(i)
	slots := &replay{results: n.results, queues: w.scenario.queues}
	var a Answer
	var err error
	if t.isClaim() {
		a, err = t.claim().Settle(slots)
	} else if t[0] == '!' {
		a, err = listed(slots, t.names())
	} else if t[0] == '~' {
		a, err = followed(slots, t.names())
	} else {
		a, err = Holder(slots, t.names())
	}
	if slots.ops != nil {
		var attempt byte
		for _, op := range slots.ops {
			if name, _ := chain.NameOf(slots.ops[0].Slot); slots.ops[0].Slot == holderSlot(name) && idIn(op.Slot) != "" { // an attempt begins
				attempt = max(attempt, op.Slot[len(op.Slot)-1]-'0')
			}
		}
		if attempt < cmp.Or(w.scenario.attempts, maxAttempts) {
			if attempt > 0 {
				env.Reach("a second attempt")
			}
			n.ops, n.found, n.done = slots.ops, make([]chain.Slot, len(slots.ops)), 0
			for j, op := range n.ops {
				if name, _ := chain.NameOf(op.Slot); w.peek(op.Slot).State != chain.Undecided && (name != w.scenario.retirable() || w.scenario.budgets["retire"] == 0) {
					n.found[j], n.done = w.peek(op.Slot), n.done|1<<j // it would find the same at any later time
				}
			}
			w.goOn(env, i)
			return
		}
		w.hurried = true
	} else if errors.Is(err, ErrSealing) {
		require(w.shut[t.shared()], "%s waits for a seal that has not begun", t)
	} else if require(err == nil, "a call fails: %v", err); t.isClaim() {
		env.Reach(fmt.Sprintf("%c %s", t[0], a.Outcome))
		require(!n.sealed || a.Outcome != Won || w.lost > 0, "%s has won a name that was sealed before the call", t)
		w.judgeClaim(t, a, n.excused)
	} else if t[0] == '~' {
		w.judgeFeed(env, a)
		a = Answer{}
	} else {
		env.Reach(fmt.Sprintf("%s %s", t, cmp.Or(a.Outcome, "free")))
		w.judgeHolder(a, n)
	}
	// A holder that anybody was told is in every later answer about its name, until that name is retired.
	require(a.Name == "" || a.Owner != "" || a.Name == w.retired || !strings.Contains(n.told, a.Name) || t.isClaim() && w.lost > 0, "%s has lost a holder that was told", a.Name)
	*n = node{task: n.task + 1}
}

// listed returns what a listing shows of a sealed name.
func listed(s Slots, name string) (Answer, error) {
	found, err := s.Do(chain.Op{Slot: holderSlot(name)}, chain.Op{Slot: intentSlot(name, 0)})
	if err != nil {
		return Answer{}, err
	}
	if first := intentSlot(name, 0); found[0].State != chain.Decided && found[1].State == chain.Decided {
		missing, err := MissingHolders(s, "", []string{first}, false)
		if err != nil {
			return Answer{}, err
		} else if holder, added := missing[first]; added {
			found[0] = chain.Slot{State: chain.Decided, Value: holder.Value}
		}
	}
	stands, err := recordIn(found[0])
	return Answer{stands.Outcome, name, stands.Owner}, err
}

// followed returns the name if a feed has passed its first intent, and any holder that it has added. The intent is overdue at the second try.
func followed(s Slots, name string) (Answer, error) {
	found, err := s.Do(chain.Op{Slot: intentSlot(name, 0)})
	if err != nil || found[0].State != chain.Decided {
		return Answer{}, err
	}
	_, fate := IntentIn(intentSlot(name, 0), found[0].Value)
	voided, open, err := Follow(s, []Intent{{Name: name, Fate: fate}})
	if open[fate] {
		voided, _, err = Follow(s, []Intent{{Name: name, Fate: fate, Overdue: true}})
	}
	holder, _ := recordIn(chain.Slot{State: chain.Decided, Value: voided[name].Value})
	return Answer{Name: name, Owner: holder.Owner}, err
}

// The promises, which are judged by what the slots really hold, and by all earlier answers.

func require(kept bool, format string, args ...any) {
	if !kept {
		panic(fmt.Sprintf(format, args...))
	}
}

// winners returns the owners of the claims that have the name, and an attempt that has won.
func (w *world) winners(name string) (owners []string) {
	for t, id := range w.ids {
		for slot, value := range w.slots {
			if strings.Contains(slot, id) && strings.Contains(value, string(Won)) && strings.Contains(t.names(), name) {
				owners = append(owners, string(t[:1]))
			}
		}
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

func (w *world) judgeSlots(latest chain.Op) {
	if id := idIn(latest.Slot); id != "" && strings.Contains(latest.Value, string(yielded)) && !w.hurried && w.sealed+w.retired == "" && len(w.shut) == 0 {
		for t, first := range w.ids {
			beaten := slices.ContainsFunc(t.claim().Names, func(name string) bool { return len(w.winners(name)) > 0 })
			require(id != first || beaten || id != slices.Min(slices.Collect(maps.Values(w.ids))), "the first claim yields, though no wait has ended early")
		}
	}
	for t := range w.ids {
		for _, name := range t.claim().Names {
			owners := w.winners(name)
			require(len(owners) < 2 || w.lost > 1, "%s is won by both of %v", name, owners)
			require(len(owners) == 0 || w.lost > 1 || w.told[name] != "nobody", "%s is won after it was called sealed", name)
			refused := w.answers[t].Outcome == Lost || w.answers[t].Outcome == Sealed
			require(!refused || w.lost > 1 || !slices.Contains(owners, string(t[:1])), "%s was refused, and has won", t)
		}
	}
}

func (w *world) tell(name, owner string) {
	require(cmp.Or(w.told[name], owner) == owner, "%s is held twice: by %s, and by %s", name, w.told[name], owner)
	require(w.lost > 0 || strings.Join(w.winners(name), "") == strings.TrimSuffix(owner, "nobody"), "%s is said to be held by %s, who has not won it", name, owner)
	w.told[name] = owner
}

// mayBeCut reports whether a seal may have left a name's win without a proof.
func (w *world) mayBeCut(name string) bool {
	return name == w.sealed && w.shut[proofName] && !w.scenario.allShare()
}

func (w *world) tellCut(name string) {
	require(w.mayBeCut(name) && len(w.winners(name)) > 0, "%s is cut short for no reason", name)
	require(cmp.Or(w.told[name], cut) == cut, "%s has lost a holder that was told", name)
	w.told[name] = cut
}

func (w *world) judgeClaim(t task, a Answer, excused bool) {
	switch t = t.same(); a.Outcome {
	case Won:
		for _, name := range t.claim().Names {
			w.tell(name, string(t[:1]))
		}
	case Lost:
		require(a.Owner != "" && a.Owner != string(t[:1]) && strings.Contains(t.names(), a.Name), "%s loses to no rival", t)
		if a.Owner != UnknownOwner {
			w.tell(a.Name, a.Owner)
		} else {
			require(w.lost > 1, "%s loses to no rival", t)
		}
	case Sealed:
		require((a.Name == w.sealed || w.shut[a.Name]) && (w.lost > 1 || len(w.winners(a.Name)) == 0 || w.mayBeCut(a.Name)), "%s is refused for no reason", t)
		if len(w.winners(a.Name)) > 0 && w.lost == 0 {
			w.tellCut(a.Name)
		}
	case CutShort:
		require(slices.Contains(w.winners(a.Name), string(t[:1])), "%s is told of another claim's end", t)
		w.tellCut(a.Name)
		return
	default:
		require(w.lost > 1 || w.retired != "" && (excused || strings.Contains(t.names(), w.retired)), "%s is called %s for no reason", t, a.Outcome)
		refusal, _ := recordIn(w.peek(fateSlot(t.names()[len(t.names())-1:], w.ids[t], 0)))
		require(refusal.Outcome != Lost || w.retired != "" || w.scenario.hasWon(t), "%s has lost, and is called %s", t, a.Outcome)
		w.answers[t] = cmp.Or(w.answers[t], a)
		return
	}
	for _, name := range t.claim().Names {
		require(a.Outcome == Won || w.told[name] != string(t[:1]) && !strings.Contains(w.slots[holderSlot(name)], w.ids[t]), "%s is told that it holds none, and holds %s", t, name)
	}
	if first := w.answers[t]; first.Outcome != Retired {
		if first.Owner == UnknownOwner {
			first.Owner = a.Owner
		}
		require(cmp.Or(first, a) == a, "%s was told %v, and is now told %v", t, first, a)
	}
	w.answers[t], w.settled[t] = a, w.settled[t] || w.retired == ""
	w.judgeSlots(chain.Op{})
}

func (w *world) judgeFeed(env *check.Env, a Answer) {
	if a.Name == "" {
		return
	}
	slot, _ := splitIntent(w.slots[intentSlot(a.Name, 0)])
	fate, _ := recordIn(w.peek(slot))
	require(fate.Outcome != Free, "a feed passes an attempt that may yet win")
	require(fate.Outcome != Won || a.Owner != "" || w.slots[holderSlot(a.Name)] != "", "a feed lacks the holder of %s", a.Name)
	if a.Owner != "" {
		env.Reach("a feed adds a holder")
		w.tell(a.Name, a.Owner)
	}
}

func (w *world) judgeHolder(a Answer, n *node) {
	switch a.Outcome {
	case Won:
		w.tell(a.Name, a.Owner)
	case Sealed:
		w.tell(a.Name, "nobody")
	case CutShort:
		w.tellCut(a.Name)
	case Free:
		require(!n.sealed, "%s is called free, and was sealed", a.Name)
		require(!n.held || w.lost > 1, "%s is called free, and had been won", a.Name)
	default:
		unheld := a.Name == w.sealed && len(w.winners(a.Name)) == 0 && !w.scenario.allShare() // it gets 410 either way
		require(a.Name == w.retired || w.retired != "" && (n.excused || unheld), "%s is called %s for no reason", a.Name, a.Outcome)
	}
}

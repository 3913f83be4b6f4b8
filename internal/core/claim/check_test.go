package claim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/checktest"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// These are searched with shared fates, and without.
var eitherWay = []scenario{{
	name:    "rivals",
	nodes:   [][]task{{"A:xy"}, {"B:xy"}},
	budgets: map[string]int{"timer": 1},
	goals:   []string{"A won", "A lost", "B won", "B lost", "a second attempt"},
}, {
	name:  "overlap",
	nodes: [][]task{{"A:xy", "?x"}, {"B:yz"}},
	goals: []string{"A won", "B won", "?x free", "?x won"},
}, {
	name:    "death",
	nodes:   [][]task{{"A:xy", "A:xy"}, {"B:x"}},
	budgets: map[string]int{"death": 1},
	goals:   []string{"A won", "A lost", "a proposal wins late", "a second attempt"},
}, {
	name:  "copies",
	nodes: [][]task{{"A:x"}, {"A:x"}, {"B:x"}},
	goals: []string{"A won", "A lost"},
}, {
	name:    "retry",
	before:  []task{"B:y"},
	nodes:   [][]task{{"A:xy", "A:xy"}, {"C:x"}},
	budgets: map[string]int{"crash": 1},
	goals:   []string{"A lost", "C won"},
}, {
	name:    "long-row",
	before:  []task{"D:x", "E:x", "F:x", "G:x", "H:x"},
	nodes:   [][]task{{"A:x"}, {"B:x"}},
	budgets: map[string]int{"timer": 1},
	goals:   []string{"A won", "B won"},
}, {
	name:    "seal-first",
	nodes:   [][]task{{"A:xy", "A:xy"}, {"?x", "B:x"}},
	closes:  "x",
	budgets: map[string]int{"seal": 1},
	goals:   []string{"A won", "A sealed", "B lost", "?x sealed", "?x won"},
}, {
	name:    "seal-late",
	before:  []task{"D:xy"},
	nodes:   [][]task{{"D:xy"}},
	closes:  "x",
	budgets: map[string]int{"seal": 1},
	goals:   []string{"D won", "D sealed"},
}, {
	name:    "seal-last",
	nodes:   [][]task{{"A:xy", "A:xy"}, {"B:y"}},
	closes:  "y",
	budgets: map[string]int{"seal": 1},
	goals:   []string{"A won", "A lost", "A sealed"},
}, {
	name:    "import",
	before:  []task{"A:xy"},
	nodes:   [][]task{{"A:xy"}},
	closes:  "y",
	budgets: map[string]int{"loss": 4, "seal": 1},
	goals:   []string{"A won", "A retired"},
}, {
	name:    "reader",
	before:  []task{"A:x"},
	nodes:   [][]task{{"A:x"}, {"B:x"}, {"?x"}},
	budgets: map[string]int{"loss": 2},
	goals:   []string{"A retired", "B retired", "?x won"},
}, {
	name:    "lost-rival",
	before:  []task{"A:x", "B:xy"},
	nodes:   [][]task{{"B:xy", "C:x", "B:xy"}},
	budgets: map[string]int{"loss": 3},
	goals:   []string{"B lost", "C won"},
}, {
	name:    "restore",
	before:  []task{"D:x", "A:xy"},
	nodes:   [][]task{{"A:xy"}, {"B:x", "?x"}},
	closes:  "x",
	budgets: map[string]int{"loss": 3, "seal": 1},
	goals:   []string{"A won", "A retired", "B won", "B lost"},
}}

// These have what only a fate under the last name can lead to.
var onlyUnshared = []scenario{{
	name:    "retire",
	nodes:   [][]task{{"A:xy"}, {"B:y", "C:x"}},
	closes:  "y",
	budgets: map[string]int{"retire": 1, "stale": 1},
	goals:   []string{"A retired", "C won", "C lost", "C retired"},
}, {
	name:    "retire-late",
	before:  []task{"D:xyz", "B:y"},
	nodes:   [][]task{{"D:xyz", "C:x"}},
	closes:  "z",
	budgets: map[string]int{"retire": 1},
	goals:   []string{"D lost", "C won", "C retired"},
}, {
	name:    "seal-and-retire",
	nodes:   [][]task{{"A:xy"}, {"?x", "?x"}},
	closes:  "x",
	retires: "y",
	budgets: map[string]int{"seal": 1, "retire": 1},
	goals:   []string{"A won", "A sealed", "A retired", "?x won", "?x sealed"},
}, {
	name:    "seal-all",
	nodes:   [][]task{{"A:xy", "A:xy"}, {"?x", "?x"}},
	closes:  "x",
	retires: "y",
	shuts:   []string{proofName, "y"},
	budgets: map[string]int{"seal": 3, "retire": 1},
	goals:   []string{"A won", "A sealed", "A cut-short", "?x won", "?x cut-short", "?x retired"},
}, {
	name:    "seal-all-rival",
	nodes:   [][]task{{"A:xy"}, {"B:xz"}},
	closes:  "x",
	shuts:   []string{proofName},
	budgets: map[string]int{"seal": 2},
	goals:   []string{"A won", "A cut-short", "B lost", "B sealed", "B cut-short"},
}, {
	name:    "retire-rival",
	nodes:   [][]task{{"A:xz"}, {"B:xy", "?x", "B:xy"}},
	closes:  "z",
	budgets: map[string]int{"retire": 1},
	goals:   []string{"B retired", "B lost", "?x won"},
}}

var onlyShared = []scenario{{
	name:    "retire",
	nodes:   [][]task{{"A:xy"}, {"B:y", "C:x"}},
	closes:  "y",
	budgets: map[string]int{"retire": 1, "stale": 1},
	goals:   []string{"A retired", "C won", "C lost"},
}, {
	name:    "retire-late",
	nodes:   [][]task{{"A:xy"}, {"?x", "C:x"}},
	closes:  "y",
	budgets: map[string]int{"death": 1, "retire": 1},
	goals:   []string{"C won", "C lost", "?x free", "a proposal wins late"},
}, {
	name:    "seal-and-retire",
	nodes:   [][]task{{"A:xy"}, {"?x", "?x"}},
	closes:  "x",
	retires: "y",
	budgets: map[string]int{"seal": 1, "retire": 1},
	goals:   []string{"A won", "A sealed", "A retired", "?x won", "?x sealed"},
}, {
	name:    "seal-all",
	nodes:   [][]task{{"A:xy", "A:xy"}, {"?x", "?y"}},
	closes:  "x",
	shuts:   []string{proofName, task("A:xy").shared(), "y"},
	budgets: map[string]int{"seal": 4},
	goals:   []string{"A won", "A sealed", "?x won", "?x sealed", "?y won", "?y sealed"},
}, {
	name:    "seal-all-rival",
	nodes:   [][]task{{"A:xy", "A:xy"}, {"B:y"}},
	closes:  "y",
	shuts:   []string{task("A:xy").shared()},
	budgets: map[string]int{"seal": 2},
	goals:   []string{"A won", "A lost", "A sealed", "B won", "B lost", "B sealed"},
}, {
	name:    "listing",
	nodes:   [][]task{{"A:xy"}, {"!x", "!x"}},
	closes:  "x",
	retires: "y",
	budgets: map[string]int{"death": 1, "seal": 1, "retire": 1},
	goals:   []string{"A won", "A sealed", "!x won", "!x sealed"},
}, {
	name:    "listing-one",
	nodes:   [][]task{{"A:x"}, {"B:x"}, {"!x"}},
	closes:  "x",
	budgets: map[string]int{"seal": 1},
	goals:   []string{"A won", "B won", "!x won", "!x sealed"},
}, {
	name:    "feed",
	nodes:   [][]task{{"A:xy"}, {"~x"}},
	closes:  "x",
	budgets: map[string]int{"death": 1, "seal": 1},
	goals:   []string{"A won", "a feed adds a holder", "a second attempt"},
}, {
	name:   "queue",
	nodes:  [][]task{{"A:xy"}, {"B:y"}},
	queues: true,
	goals:  []string{"A won", "A lost", "B won", "B lost"},
}, {
	name:   "queue-copies",
	nodes:  [][]task{{"A:xy"}, {"A:xy"}},
	before: []task{"D:y"},
	queues: true,
	goals:  []string{"A won"},
}, {
	name:     "upgrade",
	nodes:    [][]task{{"A;xy"}, {"A:xy"}},
	attempts: 2,
	goals:    []string{"A won", "a second attempt"},
}, {
	name:     "upgrade-retry",
	nodes:    [][]task{{"A;xy", "A:xy"}, {"B:y"}},
	attempts: 2,
	budgets:  map[string]int{"death": 1},
	goals:    []string{"A won", "A lost"},
}, {
	name:   "upgrade-loser",
	before: []task{"B:y"},
	nodes:  [][]task{{"A;xy", "A:xy"}, {"C:x"}},
	goals:  []string{"A lost", "C won"},
}, {
	name:    "upgrade-seal",
	nodes:   [][]task{{"A:xy", "A;xy"}, {"?y"}},
	closes:  "y",
	budgets: map[string]int{"death": 1, "seal": 1},
	goals:   []string{"A won", "A sealed"},
}}

func scenarios() []scenario {
	all := slices.Concat(eitherWay, onlyShared)
	for _, s := range slices.Concat(eitherWay, onlyUnshared) {
		all = append(all, s.unshared())
	}
	return all
}

func TestNoScheduleBreaksAPromiseOfAClaim(t *testing.T) {
	narrowRows(t, 1)
	for _, s := range scenarios() {
		t.Run(s.name, func(t *testing.T) {
			if len(s.nodes) > 1 { // the others are small
				heavy.Skip(t)
			}
			if testing.Short() && len(s.before) == 0 {
				t.Skip("it takes minutes under the race detector")
			}
			if strings.HasPrefix(s.name, "long-row") {
				narrowRows(t, 1, 3) // before the parallel ones begin
			} else {
				t.Parallel()
			}
			// The system is one node, so the other methods only take time.
			report, err := search.Exhaustive(t.Context(), s.system(), search.Options{})
			if err != nil || report.Outcome != check.Safe {
				t.Error(search.Exhaustive(t.Context(), s.system(), search.Options{Workers: 1})) // which finds the same violation each time
				checktest.Safe(t, s.system())                                                   // for a trace
			}
			t.Log(report)
		})
	}
}

func TestTheRoundsOfAClaimHardlyGrowWithTheFailuresBeforeIt(t *testing.T) {
	for _, c := range []struct{ failures, rounds int }{{1, 8}, {7, 8}, {60, 10}, {500, 10}} {
		for _, own := range []bool{false, true} {
			w, rounds := &world{scenario: &scenario{}, slots: map[string]string{}, hurried: true}, 0
			for i := range c.failures {
				dead := task("D:xy").claim()
				if dead.Key = fmt.Sprint(i); own {
					dead = task("A:xy").claim()
				}
				if _, err := dead.Settle(direct{w, true, new(int)}); err != errWaits {
					t.Fatal(err)
				} else if own {
					fate, _ := splitIntent(w.slots[intentSlot("x", uint32(i))])
					w.slots[fate] = yield
				}
			}
			if own {
				c.rounds += c.rounds - 7 // for its attempts
			}
			a, err := task("A:xy").claim().Settle(direct{w, false, &rounds})
			if a.Outcome != Won || rounds > c.rounds || w.slots[intentSlot("x", uint32(c.failures))] == "" {
				t.Errorf("after %d failures, its own: %t, the claim gets %v and %v, in %d rounds", c.failures, own, a, err, rounds)
			}
		}
	}
}

func TestASpanHoldsASharedFateOnlyWithAllItsNames(t *testing.T) {
	names := []string{"a", "a/", "a/1", "a/10", "a/2", "a/é", "a/è", "a/2027-01-08", "a/2027-01-08/1", "a/2027-01-08/2", "a/2027-01-089", "a/2027-01-08x",
		"a/2027-01-08T12", "a/2027-01-08T123", "a/2027-01-08T124", "a/20270108", "a/20270108x", "a/20270108y", "a/20270108T12", "a/20270108T12x",
		"a/01HZZZZZZZ0000000000000000", "a/01HZZZZZZZ00000000000000001", "a/01HZZZZZZZ00000000000000002", "a/2027-01-09/1", "a/" + lastCharacter + "z", "b", strings.Repeat("-", 400), strings.Repeat("-", 401)}
	slices.Sort(names)
	const ninth = 1799452800000 // of January 2027
	spans := []seal.Span{seal.Dated("a/", ninth), seal.Dated("a/", ninth).Strict(), seal.Compact("a/", ninth), seal.Compact("a/", ninth).Strict()}
	for _, name := range append(names, "a/"+lastCharacter, "a/"+proofName, "a/"+proofName+"z", lastCharacter, proofName+"0") {
		spans = append(spans, seal.Prefix(name), seal.Before("", name), seal.Before("a/", name))
	}
	for i, first := range names {
		for _, last := range names[i+1:] {
			shared := sharedName(first, last, "0123456789")
			if !utf8.ValidString(shared) {
				t.Errorf("a claim on %q and %q has its fate under %q", first, last, shared)
			}
			for _, span := range spans {
				if span.Contains(holderSlot(shared)) && !Strands(span) && !(span.Contains(holderSlot(first)) && span.Contains(holderSlot(last))) {
					t.Errorf("the %v hold the fate of a claim on %q and %q, and not both of those", span, first, last)
				}
			}
		}
	}
	if shared := sharedName("a/2027-01-08/10", "a/2027-01-08/11", "0123"); !spans[1].Contains(holderSlot(shared)) {
		t.Errorf("a rule by date leaves %q behind", shared)
	}
	if shared := sharedName("a/000123", "a/000145", "0123"); !seal.Before("a/", "a/000200").Contains(holderSlot(shared)) {
		t.Errorf("a bound leaves %q behind", shared)
	}
}

// Each bug is built into the real source, and its scenario must then fail with the words given, as a regular expression.
var plantedBugs = []struct{ name, file, right, wrong, scenario, words string }{
	{"an open rival is passed", "names.go", "return s.Do(forced...)", "return found, nil", "rivals", "won by both"},
	{"to yield is to lose", "claim.go", "err = k.fate.pass(s)", "return Answer{Outcome: Lost}, nil", "death", "loses to no rival"},
	{"everybody waits", "names.go", "id < lowest", "id != lowest", "rivals", "wait for each other"},
	{"nobody waits", "names.go", "first == \"\" || first == awaited", "first != awaited || first == \"\"", "overlap", "the first claim yields"},
	{"a skip passes the intent that it has read", "names.go", "= rows[j].last, rows[j].found", "= rows[j].last, found[i]", "long-row", "won by both"},
	{"a refusal is not stored", "claim.go", "refusal.Outcome = Lost\n", "refusal.Outcome = Lost\n\t\t\treturn chain.Slot{State: chain.Decided, Value: refusal.encode()}, fate, nil\n", "retry", "is now told"},
	{"a reader leaves an open intent on a sealed name", "names.go", "mine != \"\" || ns[0].sealed", "mine != \"\"", "seal-first", "is called free|sealed before|won by both"},
	{"an old intent wins after a seal", "claim.go", "all.open(true).look(s) //", "nil //", "seal-late", "sealed before the call"},
	{"a sealed fate hides the holder", "claim.go", "case now.Outcome == Won:", "case now.Outcome == Won && why == Lost:", "seal-last", "refused for no reason"},
	{"a retired fate means free", "names.go", "n.unsure = found[i].State == chain.Gone", "n.unsure = false", "retire-unshared", "won by both|is called free"},
	{"a loser releases nothing", "claim.go", "k.all.open(false).look(k.slots)", "k.all[:0].look(k.slots)", "retire-late-unshared", "retired for no reason"},
	{"a winner writes no holders", "claim.go", "open.writeHolders(s)", "open[:0].writeHolders(s)", "restore", "held twice|is called free|won by both|refused for no reason"},
	{"a winner's retry trusts its fate", "claim.go", "n.stands != win", "n.stands.Outcome == Free", "restore", "held twice"},
	{"a sealed name is taken on trust", "claim.go", "return !n.sealed })", "return true })", "restore", "held twice"},
	{"a holder is told before it is written", "names.go", "held.writeHolders(s)", "held[:0].writeHolders(s)", "reader", "held twice"},
	{"a win on a sealed name gets no proof", "names.go", "held.writeProofs(s)", "held[:0].writeProofs(s)", "seal-and-retire-unshared", "lost a holder|retired for no reason"},
	{"a holder is told though its proof is sealed", "sealed.go", "found[i].State != chain.Decided {", "found[i].State == chain.Gone {", "seal-all-unshared", "lost a holder|retired for no reason"},
	{"a stored refusal hides the holder", "claim.go", "now.Claim == k.win.Claim:", "now.Claim == k.win.Claim || why == Retired:", "retire-rival-unshared", "lost a holder"},
	{"a former winner is told that it holds none", "claim.go", "k.all.heldBy(k.win.Claim) >= 0 || now.Claim == k.win.Claim:", "false:", "import", "holds none|loses to no rival"},
	{"a loser whose rival is lost is not told that it has lost", "claim.go", "case why == Lost && (", "case false && (", "lost-rival", "has lost, and is called"},
	{"a claim concedes to a rival that has not won", "claim.go", "fate.Outcome == Won && fate.Claim != k.win.Claim", "fate.Claim != k.win.Claim", "queue", "loses to no rival"},
	{"a listing lacks an overtaken holder", "claim.go", "k.win.Name = len(c.Names)", "k.win.Name = 0", "listing-one", "who has not won it|held twice"},
	{"a listing leaves an attempt open", "names.go", "mine != \"\" || ns[0].sealed", "mine != \"\"", "listing", "won after it was called sealed|who has not won it|sealed before"},
	{"a feed leaves an overdue attempt open", "listing.go", "if in.Overdue {", "if false {", "feed", "may yet win"},
	{"a feed trusts the claimant to store its holder", "listing.go", "[]bool{false, true}", "[]bool{true}", "feed", "lacks the holder"},
	{"a feed adds no holder", "listing.go", "[]bool{false, true}", "[]bool{false}", "feed", "lacks the holder"},
	{"a fate is not shared", "claim.go", "c.Shares && len(c.Names) > 1", "false", "retire-late", "shows the name"},
	{"a shared fate needs a proof", "sealed.go", " && !isShared(n.proof)", "", "seal-all", "cut short for no reason"},
	{"a seal of the last name ends a claim that has won", "claim.go", "last.Claim == k.win.Claim {", "false {", "upgrade-seal", "retired for no reason"},
	{"a sealed fate is a refusal", "claim.go", "err = ErrSealing", "return k.conclude(fate)", "seal-all-rival", "refused for no reason"},
	{"a refusal from before the upgrade is forgotten", "claim.go", "k.fate = &attempts{name: sharedName(c.Names[0], last, id), id: id}",
		"k.fate = &attempts{name: sharedName(c.Names[0], last, id), id: id}\n\t\tk.ending = k.fate", "upgrade-loser", "is now told"},
}

func TestTheSearchFindsEachPlantedBug(t *testing.T) {
	heavy.Skip(t)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			heavy.Plant(t, bug.file, bug.right, bug.wrong, "TestNoSchedule/^"+bug.scenario+"$", bug.words)
		})
	}
}

package claim

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/checktest"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

var scenarios = []scenario{{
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
	name:    "restore",
	before:  []task{"D:x", "A:xy"},
	nodes:   [][]task{{"A:xy"}, {"B:x", "?x"}},
	closes:  "x",
	budgets: map[string]int{"loss": 3, "seal": 1},
	goals:   []string{"A won", "A retired", "B won", "B lost"},
}}

func TestNoScheduleBreaksAPromiseOfAClaim(t *testing.T) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			if len(s.nodes) > 1 { // the others are small
				heavy.Skip(t)
			}
			if testing.Short() && len(s.before) == 0 {
				t.Skip("it takes minutes under the race detector")
			}
			t.Parallel()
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

func TestANameThatManyDeadClaimsHaveTriedIsWonInFewRounds(t *testing.T) {
	w, rounds := &world{slots: map[string]string{}, hurried: true}, 0
	for i := range 500 {
		dead := task("D:x").claim()
		dead.Key = fmt.Sprint(i)
		if _, err := dead.Settle(direct{w, true, new(int)}); err != errWaits {
			t.Fatal(err)
		}
	}
	if a, err := task("A:x").claim().Settle(direct{w, false, &rounds}); a.Outcome != Won || rounds > 60 || w.slots[intentSlot("x", 500)] == "" {
		t.Errorf("the claim gets %v and %v, in %d rounds", a, err, rounds)
	}
	t.Log(rounds, "rounds")
}

// Each bug is built into the real source, and its scenario must then fail with the words given, as a regular expression.
var plantedBugs = []struct{ name, file, right, wrong, scenario, words string }{
	{"an open rival is passed", "names.go", "return s.Do(forced...)", "return found, nil", "rivals", "won by both"},
	{"to yield is to lose", "claim.go", "case fate.Outcome == yielded:", "case fate.Outcome == yielded:\n\t\t\treturn Answer{Outcome: Lost}, nil", "death", "loses to no rival"},
	{"everybody waits", "names.go", "id < lowest", "id != lowest", "rivals", "wait for each other"},
	{"nobody waits", "names.go", "first == \"\" || first == awaited", "first != awaited || first == \"\"", "overlap", "the first claim yields"},
	{"a skip passes the intent that it has read", "names.go", "= n.next+n.stride, 2*n.stride", "= n.next+n.stride+1, 2*n.stride", "long-row", "won by both"},
	{"a refusal is not stored", "claim.go", "fate.Outcome = Lost\n", "fate.Outcome = Lost\n\t\t\treturn []chain.Slot{{State: chain.Decided, Value: fate.encode()}}, nil\n", "retry", "is now told"},
	{"a reader leaves an open intent on a sealed name", "names.go", "mine != \"\" || ns[0].sealed", "mine != \"\"", "seal-first", "is called free|sealed before|won by both"},
	{"an old intent wins after a seal", "claim.go", "all.open(true).look(s) //", "nil //", "seal-late", "sealed before the call"},
	{"a sealed fate hides the holder", "claim.go", "case now.Outcome == Won:", "case now.Outcome == Won && refusal.Outcome == Lost:", "seal-last", "refused for no reason"},
	{"a retired fate means free", "names.go", "n.unsure = found[i].State == chain.Gone", "n.unsure = false", "retire", "won by both|is called free"},
	{"a loser releases nothing", "claim.go", "all.open(false).look(s)", "all[:0].look(s)", "retire-late", "retired for no reason"},
	{"a winner writes no holders", "claim.go", "open.writeHolders(s)", "open[:0].writeHolders(s)", "restore", "held twice|is called free|won by both|refused for no reason"},
	{"a winner's retry trusts its fate", "claim.go", "n.stands != win", "n.stands.Outcome == Free", "restore", "held twice"},
	{"a sealed name is taken on trust", "claim.go", "return !n.sealed })", "return true })", "restore", "held twice"},
	{"a holder is told before it is written", "names.go", "held.writeHolders(s)", "held[:0].writeHolders(s)", "reader", "held twice"},
	{"a win on a sealed name gets no proof", "names.go", "held.writeProofs(s)", "held[:0].writeProofs(s)", "seal-and-retire", "lost a holder|retired for no reason"},
	{"a holder is told though its proof is sealed", "sealed.go", "found[i].State != chain.Decided {", "found[i].State == chain.Gone {", "seal-all", "lost a holder|retired for no reason"},
	{"a stored refusal hides the holder", "claim.go", "all.heldBy(id) >= 0:", "all.heldBy(id) >= 0 || refusal.Outcome == Retired:", "retire-rival", "lost a holder"},
	{"a former winner is told that it holds none", "claim.go", "all.heldBy(id) >= 0:", "false:", "import", "holds none|loses to no rival"},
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

package chain

import (
	"testing"

	"github.com/verdict-project/verdict/check/checktest"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func add(key string) Append { return Append{Entry: Entry{Key: key, Value: "v" + key}} }

func addAfter(key string, after uint64) Append { return Append{add(key).Entry, true, after} }

func appending(appends ...Append) task { return task{do: "append", appends: appends} }

var scenarios = []scenario{{
	name:    "retries",
	nodes:   [][]task{{appending(add("a"), add("b")), appending(add("c"))}, {appending(add("a"), add("a"))}},
	budgets: map[string]int{"crash": 1, "timeout": 1},
	goals:   []string{"appended", "a proposal wins late"},
}, {
	name:    "rivals",
	before:  [][]Append{{add("a")}},
	nodes:   [][]task{{appending(add("b"), addAfter("c", 1))}, {appending(addAfter("c", 1), addAfter("d", 2))}},
	budgets: map[string]int{"crash": 1},
	goals:   []string{"appended", "not the head", "beyond the head"},
}, {
	name:    "trim",
	before:  [][]Append{{add("a")}},
	nodes:   [][]task{{appending(add("b")), appending(add("c")), {do: "trim", number: 3}}, {appending(add("b"), add("d")), appending(addAfter("e", 3))}},
	budgets: map[string]int{"crash": 1, "stale": 1},
	goals:   []string{"trimmed", "forgotten"},
}, {
	name:    "readers",
	before:  [][]Append{{add("a")}},
	nodes:   [][]task{{appending(add("b")), appending(add("c")), {do: "trim", number: 3}, appending(add("d")), {do: "trim", number: 4}}, {{do: "head"}, {do: "read", number: 2}, {do: "head"}}},
	budgets: map[string]int{"timeout": 1, "stale": 2},
	goals:   []string{"trimmed", "a read passes what is gone"},
}, {
	name:    "wide",
	before:  [][]Append{{add("a")}, {add("b")}, {add("c"), add("d")}, {add("e")}, {add("f")}},
	lost:    []uint64{2},
	width:   3,
	nodes:   [][]task{{appending(add("g")), {do: "trim", number: 6}}, {{do: "read", number: 2}}},
	budgets: map[string]int{"stale": 1},
	goals:   []string{"trimmed", "a read passes what is gone"},
}, {
	name:    "seal",
	nodes:   [][]task{{appending(add("a")), appending(add("b"))}, {appending(add("b"), Append{Entry: Entry{Key: "a", Value: "other"}})}},
	before:  [][]Append{{add("a")}},
	budgets: map[string]int{"seal": 1, "timeout": 1},
	goals:   []string{"sealed", "key reused"},
}, {
	name:    "restore",
	before:  [][]Append{{add("a")}, {add("d")}, {add("b"), add("c")}, {add("e")}, {add("f")}},
	lost:    []uint64{3, 5},
	nodes:   [][]task{{appending(add("g")), appending(add("f"), add("b")), {do: "trim", number: 5}}, {{do: "read", number: 3}, appending(add("h"))}},
	budgets: map[string]int{"stale": 1},
	goals:   []string{"appended", "forgotten", "a read passes what is gone"},
}}

func TestNoScheduleBreaksAPromiseOfAChain(t *testing.T) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			if s.name != "seal" { // the smallest
				heavy.SkipSearch(t)
			}
			t.Parallel()
			t.Log(checktest.Safe(t, s.system()))
		})
	}
}

// Each bug is built into the real source, and its scenario must then fail with the words given, as a regular expression.
var plantedBugs = []struct{ name, file, right, wrong, scenario, words string }{
	{"keys are not looked up", "append.go", "record.State == Decided || record.State == Gone", "record.State == Gone", "retries", "two numbers"},
	{"the head's keys are overlooked", "append.go", "r.answerFrom(c.Head)\n\tif err := c.Record(s); err != nil {\n\t\treturn r.answers, err\n\t}\n\tif err := c.lookUp(s, r)",
		"if err := c.lookUp(s, r); err != nil {\n\t\treturn r.answers, err\n\t}\n\tif err := c.Record(s)", "retries", "two numbers"},
	{"a failed record counts", "append.go", "c.Recorded = err == nil && ", "c.Recorded = ", "retries", "two numbers"},
	{"a new head counts as recorded", "chain.go", "c.Head, c.Recorded = b, false", "c.Head = b", "retries", "two numbers"},
	{"twins share a batch", "append.go", ", next.answer(a).Outcome != Open:", ":", "retries", "two numbers"},
	{"a condition is not kept within a batch", "append.go", "a.Conditional && len(next.Entries) > 0, ", "", "rivals", "an append after"},
	{"a stale head refuses", "append.go", "a.Conditional && a.After > c.Head.Last()", "false", "trim", "called beyond"},
	{"a retired slot is taken for a win", "append.go", "case slot.Value != value:", "case slot.Value != value && slot.State != Gone:", "trim", "is told"},
	{"a trim takes one batch more", "chain.go", "c.batchSlot(kept.Index)), kept", "c.batchSlot(kept.Index+1)), kept", "trim", "takes the head"},
	{"an overtaken search gives up", "chain.go", "case state == Gone:\n\t\t\tend++", "", "readers", "a call fails"},
	{"a gap is taken for the end", "chain.go", "case beyond > end:", "case beyond > end && false:", "restore", "follows entry|finds nothing"}, // either may show first
	{"a record is believed without its batch", "append.go", "r.answers[i].Outcome = Forgotten", "r.answers[i] = Answer{Appended, b.After + 1}", "restore", "is told"},
}

func TestTheSearchFindsEachPlantedBug(t *testing.T) {
	heavy.SkipSearch(t)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			heavy.Plant(t, bug.file, bug.right, bug.wrong, "TestNoSchedule/"+bug.scenario, bug.words)
		})
	}
}

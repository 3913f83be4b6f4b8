package workload_test

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

func parse(t *testing.T, text string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func requests(w *workload.Workload) (all []workload.Request) {
	for plan := w.Plan("run/"); ; {
		r, ok := plan.Next()
		if !ok {
			return all
		}
		all = append(all, r)
	}
}

func near(t *testing.T, what string, got int, want float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > 0.05*want {
		t.Errorf("%d %s, want about %.0f", got, what, want)
	}
}

const mix = `{"seed": 7, "phases": [{"seconds": 10, "rate": 2000, "racers": {"1": 0.5, "3": 0.5}, "race_spread_ms": 2,
	"same_value_share": 0.5, "reads_per_slot": 2, "zipf": 1.2, "reproposals_per_slot": 0.5, "undecided_reads_per_slot": 0.25,
	"value_bytes": {"32": 0.75, "100": 0.25}, "names": ["batch/{n}", "order/{r}"]}]}`

func TestAPlanHasTheMixThatItsFileAsksFor(t *testing.T) {
	count := map[string]int{}
	firsts := map[string]workload.Request{}
	name := regexp.MustCompile(`^run/(batch/\d+|order/[0-9a-f]{16})$`)
	for _, r := range requests(parse(t, mix)) {
		first, proposed := firsts[r.Slot]
		switch {
		case r.Kind == workload.First && !proposed && name.MatchString(r.Slot):
			firsts[r.Slot] = r
			count["large values"] += len(r.Value) / 100
		case r.Kind == workload.Rival && proposed && r.At-first.At <= 2*time.Millisecond && r.Key != first.Key:
			count["rivals"]++
			if bytes.Equal(r.Value, first.Value) {
				count["equal values"]++
			}
		case r.Kind == workload.Late && proposed:
			count["late proposals"]++
		case r.Kind == workload.Read && proposed:
			count["reads"]++
		case r.Kind == workload.Read:
			count["undecided reads"]++
		default:
			t.Fatalf("out of place: %+v", r)
		}
	}
	near(t, "slots", len(firsts), 20000)
	for what, want := range map[string]float64{
		"large values": 5000, "rivals": 20000, "equal values": 10000, "late proposals": 10000, "reads": 40000, "undecided reads": 5000,
	} {
		near(t, what, count[what], want)
	}
}

func TestAPlanIsInOrderAndDependsOnlyOnItsSeed(t *testing.T) {
	w := parse(t, mix)
	w.Phases[0].Seconds = 1
	plan := requests(w)
	if !slices.IsSortedFunc(plan, func(a, b workload.Request) int { return int(a.At - b.At) }) {
		t.Error("the requests are out of order")
	}
	if !reflect.DeepEqual(plan, requests(w)) {
		t.Error("one seed gave two plans")
	}
	if w.Seed++; reflect.DeepEqual(plan, requests(w)) {
		t.Error("two seeds gave one plan")
	}
}

func TestReadsFavourRecentSlotsByZipfsLaw(t *testing.T) {
	for _, exponent := range []float64{0.5, 1, 1.2} {
		w := parse(t, `{"phases": [{"seconds": 1, "rate": 20}, {"seconds": 1, "rate": 0}, {"seconds": 1, "rate": 1e-9, "reads_per_slot": 6e13}]}`)
		w.Phases[2].Zipf = exponent
		var slots []string
		reads := map[string]int{}
		for _, r := range requests(w) {
			if r.Kind == workload.First {
				slots = append(slots, r.Slot)
			} else if reads[r.Slot]++; r.At < 2*time.Second {
				t.Fatalf("a read at %v, before its phase", r.At)
			}
		}
		latest := float64(reads[slots[len(slots)-1]])
		for _, rank := range []int{2, 3, 5} {
			near(t, "reads", reads[slots[len(slots)-rank]], latest*math.Pow(float64(rank), -exponent))
		}
	}
}

func TestAClosedLoopEndsOnlyWithItsSlots(t *testing.T) {
	if got := len(requests(parse(t, `{"clients": 4, "slots": 5000, "phases": [{"seconds": 0.001}]}`))); got != 5000 {
		t.Fatalf("%d requests, want 5000", got)
	}
}

func TestOverridesKeepAWorkloadsProportions(t *testing.T) {
	w := parse(t, `{"phases": [{"seconds": 10, "rate": 100}, {"seconds": 30, "rate": 400}], "faults": [{"at_s": 20}]}`)
	want := parse(t, `{"phases": [{"seconds": 1, "rate": 2}, {"seconds": 3, "rate": 8}], "faults": [{"at_s": 2}]}`)
	if err := (workload.Overrides{Duration: 4 * time.Second, Rate: 8}).Apply(w); err != nil || !reflect.DeepEqual(w, want) {
		t.Fatalf("got %+v, %v", w, err)
	}
}

func TestEveryBuiltInWorkloadIsValidAndSurvivesBeingWritten(t *testing.T) {
	for _, name := range workload.BuiltIn() {
		w, err := workload.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		if w.Name != name || w.Why == "" {
			t.Errorf("%s is named %q, because %q", name, w.Name, w.Why)
		}
		if text, _ := json.Marshal(w); !reflect.DeepEqual(parse(t, string(text)), w) {
			t.Errorf("%s changed on the way through %s", name, text)
		}
	}
}

func TestABadFileIsToldWhatIsWrong(t *testing.T) {
	for text, want := range map[string]string{
		`{}`:                                     "at least one phase",
		`{"phases": [{"seconds": 1, "rat": 1}]}`: `unknown field "rat"`,
		`{"phases": [{"rate": 1}]}`:              `phase 1: "seconds"`,
		`{"phases": [{"seconds": 1, "rate": -1}]}`:                           "negative",
		`{"phases": [{"seconds": 1, "names": ["x"]}]}`:                       "put {n} or {r}",
		`{"phases": [{"seconds": 1, "racers": {"0": 1}}]}`:                   `"racers" needs numbers from 1`,
		`{"phases": [{"seconds": 1}], "faults": [{"nodes": "boss"}]}`:        `not "boss"`,
		`{"phases": [{"seconds": 1}], "faults": [{"nodes": "same"}]}`:        "no fault before it",
		`{"phases": [{"seconds": 1}], "faults": [{"at_s": 2}, {"at_s": 1}]}`: "fault 2: list the faults in the order",

		"":                                "it is empty",
		`[]`:                              "expected fields",
		`{"phases": [{"seconds": 1}]`:     "cut short",
		"{\n\"seed\": 1, // a comment\n}": "line 2: invalid character '/'",
		`{"phases": [{"seconds": "1"}]}`:  `in "phases.seconds": expected a number`,
		`{"phases": [{"seconds": 1}]}, "faults": []}`: "line 1: the JSON ends here",
	} {
		if _, err := workload.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

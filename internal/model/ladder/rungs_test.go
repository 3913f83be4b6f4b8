package ladder

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/check"
	costly "github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/model"
)

// A setting that is added to the model, and to no list of features, would go unchecked by default.
func TestEveryTwoSettingsMeetOnTheLadder(t *testing.T) {
	// These narrow a scenario, mean something only beside a certain other setting, or meet the others in a restricted rung.
	apart := []string{"each", "steps", "back", "claimed", "redirect", "crossing", "vouches", "trusted", "snapshots", "hurried", "any-boot", "one-reader",
		"later-losses", "parks", "parked", "resumed", "sponsored", "lost", "spares", "copies", "overlap", "spared", "reseated", "unfit", "prompt", "wipes", "restarted", "no-joins", "all-emptied", "recovery", "old-votes", "tables", "seal", "retire",
		"two-spans", "floor", "conflict", "owners", "reticent", "stamps", "put-back", "with-memory", "introductions", "went-back", "only-stamps", "home-away", "passed", "last-home"}
	met := map[[2]string]bool{}
	for _, r := range standard(false) {
		if err := r.Validate(); err != nil {
			t.Errorf("%v: %v", r.Scenario, err)
		}
		if r.NoJoins || r.Restarted {
			continue
		}
		r.Replicas, r.Proposers = r.Replicas/5, r.Proposers/3 // only the larger sizes count
		on := slices.DeleteFunc(r.Settings(), func(s model.Setting) bool { return s.Count != nil && *s.Count == 0 || s.Flag != nil && !*s.Flag })
		for _, a := range on {
			for _, b := range on {
				met[[2]string{a.Name, b.Name}] = true
			}
		}
	}
	all := slices.DeleteFunc(new(Scenario).Settings(), func(s model.Setting) bool { return slices.Contains(apart, s.Name) })
	for i, a := range all {
		for _, b := range all[:i] {
			if !met[[2]string{a.Name, b.Name}] {
				t.Errorf("no unrestricted rung has both %s and %s", a.Name, b.Name)
			}
		}
	}
}

// A server always sets Reticent.
func TestAPlainCheckProvesEveryFaultAsAServerIsSet(t *testing.T) {
	proved, sampled := meetings{}, meetings{}
	for _, r := range standard(false) {
		if r.samples == 0 {
			proved.note(r.Scenario)
		} else {
			sampled.note(r.Scenario)
		}
	}
	for _, k := range append([]kind{"progress", "steps", "replicas=5"}, faults...) {
		if pair := [2]string{"reticent", k.name()}; !proved[pair] || !sampled[pair] {
			t.Errorf("reticent with %s: proved %v, sampled %v", k.name(), proved[pair], sampled[pair])
		}
	}
}

// A read once kept a fenced reply only at five replicas, during a move, and at a node other than the last.
func TestEveryFaultMeetsEveryRequestAtBothSizesAndAtAnyNode(t *testing.T) {
	asks := map[string]func(Scenario) bool{
		"a read":                      func(s Scenario) bool { return s.Reads > 0 },
		"a read beside slow flushes":  func(s Scenario) bool { return s.Reads > 0 && !s.Prompt },
		"a read of one of two slots":  func(s Scenario) bool { return s.Reads > 0 && s.Slots > 1 },
		"a rival":                     func(s Scenario) bool { return s.Proposers > 1 && s.Anywhere },
		"a retry, a cancel or a join": func(s Scenario) bool { return s.Retries > 0 && s.Cancels > 0 && !s.NoJoins },
		"an export":                   func(s Scenario) bool { return s.Export },
	}
	ladder := slices.DeleteFunc(standard(false), func(r rung) bool { return r.OneReader || r.Snapshots || r.Claimed || !r.Reticent })
	for name, asked := range asks {
		met := meetings{}
		for _, r := range ladder {
			if asked(r.Scenario) {
				met.note(r.Scenario)
			}
		}
		for _, k := range faults {
			for _, size := range []string{"replicas=3", "replicas=5"} {
				if !met[[2]string{size, k.name()}] {
					t.Errorf("no rung has %s with %s and %s", name, k.name(), size)
				}
			}
		}
	}
}

// The kinds are those that the summary of a check can name.
func TestAPlainCheckHoldsEveryPairOfKinds(t *testing.T) {
	ladder := standard(false)
	var apart []string
	for i, a := range events {
		for _, b := range events[i+1:] {
			if !slices.ContainsFunc(ladder, func(r rung) bool { return a.count(r.Scenario) > 0 && b.count(r.Scenario) > 0 }) {
				apart = append(apart, a.one+" with "+b.one)
			}
		}
	}
	// The model has no scenario for these, as docs/checker.md says.
	want := []string{
		"a machine declared lost with the group's first start",
		"a machine declared lost with a recovery",
		"a change of members with a recovery",
		"the group's first start with a recovery",
		"a recovery with answers in time once faults stop",
	}
	if !slices.Equal(apart, want) {
		t.Errorf("%d pairs are in no rung:\n%s", len(apart), strings.Join(apart, "\n"))
	}
}

func TestSmallerSizesComeBeforeARestrictedProofAndAreNotRestricted(t *testing.T) {
	goal := Scenario{Replicas: 5, Proposers: 3, Crashes: 2, Restarted: true, NoJoins: true}
	ladder := Plan{Goal: &goal}.rungs()
	for _, replicas := range []int{3, 5} {
		if want := (Scenario{Replicas: replicas, Proposers: 2, Crashes: 2}); !slices.Contains(ladder, rung{Scenario: want}) {
			t.Errorf("%v is not searched first: %v", want, ladder)
		}
	}
}

func TestTheSummaryTellsProofsFromSamples(t *testing.T) {
	var result Result
	for _, r := range standard(false) {
		outcome := check.Safe
		if r.samples > 0 {
			outcome = check.Sampled
		}
		result.Searches = append(result.Searches, check.Report{System: r.Scenario.String(), Outcome: outcome})
	}
	summary := Plan{}.Summary(result)
	t.Log("\n", summary)
	proved, sampled := strings.Join(summary.Proved, "\n"), strings.Join(summary.Sampled, "\n")
	if !strings.Contains(proved, "2 crashes") || strings.Contains(proved, "3 reboots") || !strings.Contains(sampled, "3 reboots") {
		t.Errorf("two crashes are proved, and three reboots only sampled:\n%v", summary)
	}
	if whole := (Plan{Whole: true}).Summary(result); !strings.Contains(summary.String(), "--whole-ladder") || whole.LeftOut != nil {
		t.Errorf("only a plain check leaves something out:\n%v\n%v", summary, whole)
	}
}

func TestEveryBoundOfEveryRungHasAWitness(t *testing.T) {
	skipUnlessHeavy(t)
	for _, r := range standard(true) {
		if r.samples == 0 {
			continue // a proof seeks its own
		}
		if _, missed := r.Witness(); len(missed) > 0 {
			t.Errorf("%v: no run reaches %q", r.Scenario, missed)
		}
	}
}

func TestABoundWithoutAWitnessIsNoProofAndLeavesNoCertificate(t *testing.T) {
	skipUnlessHeavy(t)
	path := filepath.Join(t.TempDir(), "safe.cert")
	goal := Scenario{Replicas: 3, Proposers: 1, Cancels: 2, Prompt: true, NoJoins: true} // there is only one request to cancel
	result, err := Plan{Goal: &goal, Certificate: path, Budget: time.Hour, Searched: func(check.Report, int) {}}.Climb(t.Context())
	if err != nil || result.Outcome != check.Vacuous || !slices.Equal(result.Missed, []string{"cancels: all 2"}) {
		t.Errorf("%v%v", result.Report, err)
	}
	if _, err := os.Stat(path); err == nil {
		t.Error("a certificate is left")
	}
}

// skipUnlessHeavy also spares the race detector, since a witness is sought by one goroutine.
func skipUnlessHeavy(t *testing.T) {
	if costly.Skip(t); testing.Short() {
		t.Skip("it is heavy on the processor")
	}
}

package judge_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/audit/judge"
	"github.com/verdict-project/verdict/audit/record"
)

const (
	won         = record.Won
	decided     = record.Decided
	undecided   = record.Undecided
	unavailable = record.Unavailable
)

type story []record.Entry

func entry(start, end float64, node string, call record.Call, status record.Status, body string) record.Entry {
	return record.Entry{
		Start: time.Duration(start * 1e9), End: time.Duration(end * 1e9), Door: "http", Node: node,
		Call: call, Answer: record.Answer{Status: status, Body: body},
	}
}

func put(start, end float64, node, key, value string, status record.Status, body string) record.Entry {
	return entry(start, end, node, record.Call{Op: record.Propose, Slot: "a slot", Key: key, Value: value}, status, body)
}

func get(start, end float64, node string, status record.Status, body string) record.Entry {
	return entry(start, end, node, record.Call{Op: record.Read, Slot: "a slot"}, status, body)
}

func ready(at float64, node string, status record.Status) record.Entry {
	return entry(at, at, node, record.Call{Op: record.Ready}, status, "")
}

func waiting(wait time.Duration, e record.Entry) record.Entry {
	e.Wait = wait
	return e
}

// judged passes the story through a record's text. The nodes a to e are ready at 0 s and
// 200 s, and those in readers then read back "x".
func judged(t *testing.T, s story, faults, readers string) *judge.Report {
	t.Helper()
	var text bytes.Buffer
	out := record.NewWriter(&text)
	for _, e := range s {
		out.Add(e)
	}
	for node := range strings.SplitSeq("abcde", "") {
		out.Add(ready(0, node, decided))
		out.Add(ready(200, node, decided))
		if e := get(200, 200, node, decided, "x"); strings.Contains(readers, node) {
			e.Door = record.ReadBack
			out.Add(e)
		}
	}
	out.Flush()
	entries, err := record.Load(&text)
	if err != nil {
		t.Fatal(err)
	}
	report, err := judge.Judge(entries, strings.NewReader(faults))
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func expectBroken(t *testing.T, report *judge.Report, want ...judge.Rule) {
	t.Helper()
	var text strings.Builder
	report.Print(&text)
	if got := slices.Sorted(maps.Keys(report.Breaches)); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("broken are %q, want %q\n%s", got, want, &text)
	}
}

type rules = []judge.Rule

func TestEachRuleOfSafetyCanFail(t *testing.T) {
	win := put(1, 2, "a", "k", "x", won, "x")
	for name, c := range map[string]struct {
		story
		broken rules
	}{
		"a race, a retry and reads":   {story{win, put(1, 2, "b", "l", "x", decided, "x"), get(1.9, 3, "c", undecided, ""), put(4, 5, "d", "k", "x", won, "x")}, nil},
		"a win that nobody heard of":  {story{put(1, 2, "a", "", "x", won, "x"), put(3, 4, "a", "", "x", decided, "x")}, nil},
		"another value is read":       {story{win, get(3, 4, "b", decided, "y")}, rules{judge.Agreement}},
		"nobody proposed the value":   {story{put(1, 2, "a", "k", "y", decided, "x")}, rules{judge.Validity}},
		"it was proposed too late":    {story{get(0, 0.5, "b", decided, "x"), win}, rules{judge.Validity}},
		"two keys win":                {story{win, put(1, 2, "b", "l", "x", won, "x")}, rules{judge.OneWinner}},
		"two without a key win":       {story{put(1, 2, "a", "", "x", won, "x"), put(1, 2, "b", "", "x", won, "x")}, rules{judge.OneWinner}},
		"the winner's retry loses":    {story{win, put(3, 4, "b", "k", "x", decided, "x")}, rules{judge.OneWinner}},
		"its key wins another value":  {story{win, put(3, 4, "b", "k", "y", won, "x")}, rules{judge.OneWinner}},
		"the only proposal loses":     {story{put(1, 2, "a", "k", "x", decided, "x")}, rules{judge.OneWinner}},
		"undecided after it was told": {story{win, get(2.001, 3, "b", undecided, "")}, rules{judge.Fresh}},
		"a read wins":                 {story{win, entry(3, 3, "a", record.Call{Op: record.Read, Slot: "a slot", Key: "k", Value: "x"}, won, "x")}, rules{judge.WellFormed}},
		"a wait ends early":           {story{win, waiting(time.Second, get(0, 0.5, "b", undecided, ""))}, rules{judge.WellFormed}},
		"a request is not sent":       {story{win, get(3, 3, "b", record.Unsent, "")}, rules{judge.Sent}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectBroken(t, judged(t, c.story, "", "abcde"), c.broken...)
		})
	}
}

func TestEveryNodeThatIsLeftMustReadBack(t *testing.T) {
	s := story{put(1, 2, "a", "k", "x", won, "x")}
	expectBroken(t, judged(t, s, "", "abcd"), judge.Kept)
	expectBroken(t, judged(t, s, "50 never down e", "abcd"))
}

func TestDeadlinesFollowFromTheFaults(t *testing.T) {
	refused := func(at float64, node string) record.Entry { return get(at, at+0.1, node, unavailable, "") }
	progress := rules{judge.Progress}
	for name, c := range map[string]struct {
		faults string
		entry  record.Entry
		broken rules
	}{
		"a 429 with no fault":                 {"", get(20, 20.1, "a", record.Overloaded, ""), progress},
		"a refusal with two down":             {"10 40 down d,e", refused(10.5, "a"), progress},
		"a refusal with three down":           {"10 40 down c,d,e", refused(20, "a"), nil},
		"within five seconds of the third":    {"10 40 down c,d,e", refused(44.8, "a"), nil},
		"after five seconds":                  {"10 40 down c,d,e", refused(45.1, "a"), progress},
		"after a start that took a while":     {"10 40..41 down c,d,e", refused(45.1, "a"), nil},
		"pending until 6.9 s":                 {"10 40 down a", get(39, 46.9, "a", undecided, ""), nil},
		"pending until 7.1 s":                 {"10 40 down a", get(39, 47.1, "a", undecided, ""), progress},
		"given up before the deadline":        {"10 40 down a", get(36, 46, "a", record.TimedOut, ""), nil},
		"given up after it":                   {"10 40 down a", get(38, 48, "a", record.TimedOut, ""), progress},
		"a client that chooses its nodes":     {"10 40 cut a,b", get(20, 23, record.AnyNode, undecided, ""), progress},
		"a wait adds to the time":             {"", waiting(time.Second, get(20, 22.9, "a", undecided, "")), nil},
		"the larger side of a cut":            {"10 40 cut a,b", refused(20, "c"), progress},
		"either side of a bridge":             {"10 40 cut a,b d,e", refused(20, "a"), progress},
		"the smaller side":                    {"10 40 cut a,b", refused(20, "a"), nil},
		"the smaller side refuses late":       {"10 40 cut a,b", get(20, 22.1, "a", unavailable, ""), rules{judge.Prompt}},
		"the smaller side says undecided":     {"10 40 cut a,b", get(20, 21, "a", undecided, ""), rules{judge.NoGuess}},
		"one that nobody hears says so":       {"10 40 mute a", get(20, 21, "a", undecided, ""), rules{judge.NoGuess}},
		"one that hears nobody says so":       {"10 40 mute b,c,d,e a", get(20, 21, "a", undecided, ""), rules{judge.NoGuess}},
		"two survivors say so":                {"10 40 down c,d,e", get(20, 21, "a", undecided, ""), rules{judge.NoGuess}},
		"while the cut may not be made yet":   {"10..21 40 cut a,b", get(20, 21, "a", undecided, ""), nil},
		"three of five have rebooted":         {"10 20 reboot a,b,c\n10 60 reboot d,e", refused(40, "a"), nil},
		"four of five have":                   {"10 20 reboot a,b,c,d\n10 60 reboot e", refused(25.1, "a"), progress},
		"an empty disk is no third voter":     {"10 20 forget a\n10 100 down d,e", refused(90, "b"), nil},
		"until it has had a minute to copy":   {"10 20 forget a\n85 100 down d,e", refused(90, "b"), progress},
		"a full disk passes requests on":      {"10 40 stuck a", refused(20, "a"), progress},
		"but is no third voter":               {"10 40 stuck a\n10 40 down d,e", refused(20, "b"), nil},
		"a slow disk excuses nothing":         {"10 40 note a,b,c,d,e", refused(20, "a"), progress},
		"ready in a minority":                 {"10 40 cut a", ready(20, "a", decided), rules{judge.ReadyIsTrue}},
		"not ready while it copies":           {"10 20 forget a", ready(70, "a", unavailable), nil},
		"not ready when it should have ended": {"10 20 forget a", ready(90, "a", unavailable), rules{judge.ReadyIsTrue}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectBroken(t, judged(t, story{c.entry}, c.faults, ""), c.broken...)
		})
	}
}

func TestAMinorityMayTellOnlyWhatItCanHaveHeard(t *testing.T) {
	s := story{put(15, 16, "c", "k", "x", won, "x"), get(20, 21, "a", decided, "x")}
	expectBroken(t, judged(t, s, "17 40 cut a,b", "abcde"))
	expectBroken(t, judged(t, s, "10 40 mute a,b", "abcde"))
	expectBroken(t, judged(t, s, "10 40 cut a,b", "abcde"), judge.NoGuess)
}

func TestAnExportHoldsWhatWasToldBeforeIt(t *testing.T) {
	const line = `{"slot":"a slot","key":"audit:k","value":"x"}` + "\n"
	for name, c := range map[string]struct {
		export string
		began  time.Duration
		broken rules
	}{
		"whole":         {line, time.Minute, nil},
		"begun earlier": {"", time.Second, nil},
		"with a gap":    {"", time.Minute, rules{judge.Exported}},
		"twice":         {line + line, time.Minute, rules{judge.Exported}},
		"another value": {strings.Replace(line, `"x"`, `"y"`, 1), time.Minute, rules{judge.Exported}},
		"another key":   {strings.Replace(line, ":k", ":l", 1), time.Minute, rules{judge.Exported}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := judged(t, story{put(1, 2, "a", "k", "x", won, "x")}, "", "abcde")
			if err := report.Export(strings.NewReader(c.export), c.began); err != nil {
				t.Fatal(err)
			}
			expectBroken(t, report, c.broken...)
		})
	}
}

func TestTwoOfThreeAreAMajority(t *testing.T) {
	for faults, broken := range map[string]rules{
		"10 40 down c":                 {judge.Progress},
		"10 40 down b,c":               nil,
		"10 12 reboot b\n10 40 down c": nil,
		"10 12 reboot a,b,c":           {judge.Progress},
		"10 40 cut a":                  nil,
	} {
		entries := []*record.Entry{new(ready(0, "b", decided)), new(ready(0, "c", decided)), new(get(20, 21, "a", unavailable, ""))}
		report, err := judge.Judge(entries, strings.NewReader(faults))
		if err != nil {
			t.Fatal(err)
		}
		expectBroken(t, report, broken...)
	}
}

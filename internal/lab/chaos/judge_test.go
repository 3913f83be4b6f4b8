package chaos

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/history"
)

// story is what callers saw of one slot, and the faults meanwhile, on the nodes a, b, c and so on.
type story struct {
	// Each fault is "FROM UNTIL DO/UNDO NODES [OTHERS]", and they are parted by ";". A time may be a range, A..B.
	// DO may end in "=" and its milliseconds, or for a loss its share.
	faults string
	// Each request is "START END NODE WHAT OUTCOME ANSWER". WHAT is KEY=VALUE, "read", "wait" (for 1 s), "readyz",
	// "stall" (of the recorder), or "tls" (which the recorder speaks).
	requests string
	broken   history.Promise
}

var storyOrigin = time.Unix(1_800_000_000, 0)

func at(text string) time.Duration {
	d, _ := time.ParseDuration(text + "s")
	return d
}

func numbered(nodes string) string {
	return strings.NewReplacer("a", "0", "b", "1", "c", "2", "d", "3", "e", "4").Replace("[" + nodes + "]")
}

func (s story) faultLog() (log []byte) {
	for line := range strings.SplitSeq(s.faults, ";") {
		words := append(strings.Fields(line), "")
		if len(words) < 4 {
			continue
		}
		for i, verbs := range strings.Split(words[2], "/") {
			times := strings.Split(words[i], "..")
			for verb := range strings.SplitSeq(verbs, "+") {
				verb, amount, _ := strings.Cut(verb, "=")
				log = fmt.Appendf(log, `{%q: %s, `, cmp.Or(map[string]string{"loss": "share"}[verb], "ms"), cmp.Or(amount, "0"))
				log = fmt.Appendf(log, `"at_s": %f, "until_s": %f, "do": %q, "nodes": %s, "to": %s}`,
					1.8e9+at(times[0]).Seconds(), 1.8e9+at(times[len(times)-1]).Seconds(), verb, numbered(words[3]), numbered(words[4]))
			}
		}
	}
	return log
}

func (s story) judge(t *testing.T, nodes int, exports ...Export) {
	t.Helper()
	report := s.report(t, nodes, exports...)
	if s.broken == "" && !report.Kept() || s.broken != "" && (!report.Broke() || !slices.Equal(report.Findings.Broken(), []history.Promise{s.broken})) {
		t.Errorf("want broken: %q\n%s", s.broken, report)
	}
}

func (s story) report(t *testing.T, nodes int, exports ...Export) *Report {
	t.Helper()
	cfg, paths := s.record(t, nodes)
	report, err := Judge(cfg, paths, exports)
	must(t, err)
	return report
}

// record deals the requests out to two record files, as if from two machines.
func (s story) record(t *testing.T, nodes int) (Config, []string) {
	t.Helper()
	outcomes := map[string]history.Outcome{
		"timeout": history.NoAnswer, "broken": history.Disconnected, "unsent": history.Unsent,
		"200": history.Decided, "201": history.Won, "404": history.Undecided, "429": history.Shed, "503": history.Refused,
	}
	sum := &summary{Members: nodes, Held: [][]int{nil}, LoadEnd: at("200"), End: at("200")}
	var members []topology.Node
	for i := range nodes {
		members = append(members, topology.Node{Name: fmt.Sprint("n", i), Address: fmt.Sprintf("host%d:7400", i)})
		sum.Endpoints, sum.Held[0] = append(sum.Endpoints, members[i].Address), append(sum.Held[0], i)
	}
	layout, _, err := topology.New(members, 1)
	must(t, err)
	sum.Layout = string(layout.Marshal())

	dir := t.TempDir()
	paths := []string{filepath.Join(dir, "1"), filepath.Join(dir, "2")}
	files := make([]*recordFile, len(paths))
	for i, path := range paths {
		files[i], err = createRecord(path, storyOrigin)
		must(t, err)
	}
	for i, line := range strings.Split(s.requests, ";") {
		w := strings.Fields(line)
		r := history.Request{Node: strings.Index("abcde", w[2]), Slot: "s", Start: storyOrigin.Add(at(w[0])), End: storyOrigin.Add(at(w[1]))}
		key, value, propose := strings.Cut(w[3], "=")
		r.Propose, r.Key, r.Value, r.Outcome, r.Answer = propose, key, []byte(value), outcomes[w[4]], []byte(w[5])
		switch {
		case w[3] == "readyz":
			state := map[string]readiness{"200": ready, "503": unready}[w[4]]
			sum.Polls = append(sum.Polls, poll{history.Span{From: at(w[0]), To: at(w[1])}, r.Node, state})
			continue
		case w[3] == "stall":
			sum.Stalls = append(sum.Stalls, history.Span{From: at(w[0]), To: at(w[1])})
			continue
		case w[3] == "tls":
			sum.TLS = true
			continue
		case w[2] == "proxy":
			r.Client = Proxy
		case w[3] == "wait":
			r.Wait = time.Second
		case w[4] == "unsent":
			sum.Unsent++
		}
		files[i%2].addRequest(r)
	}
	faults := filepath.Join(dir, "faults")
	must(t, files[0].finish(sum), files[1].finish(sum), os.WriteFile(faults, s.faultLog(), 0o644))
	return Config{FaultLog: faults, Dir: dir}, paths
}

func TestRecordsThatAreJoinedInOneFileAreNotJudgedByTheFirstAlone(t *testing.T) {
	cfg, paths := story{requests: "1 2 a k=x 201 x; 3 4 b j=y 201 y"}.record(t, 3)
	first, err := os.ReadFile(paths[0])
	must(t, err)
	second, err := os.ReadFile(paths[1])
	must(t, err, os.WriteFile(paths[0], append(first, second...), 0o644))
	if report, err := Judge(cfg, paths[:1], nil); err == nil || !strings.Contains(err.Error(), "a file of its own") {
		t.Errorf("two winners in one file: %v\n%v", err, report)
	}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func judgeAll(t *testing.T, nodes int, stories map[string]story) {
	for name, s := range stories {
		t.Run(name, func(t *testing.T) { s.judge(t, nodes) })
	}
}

const win = "1 2 a k=x 201 x;"

func TestEachRuleOfSafetyCanFailInMergedRecords(t *testing.T) {
	judgeAll(t, 5, map[string]story{
		"a race, a retry and reads":   {"", win + "1 2 b l=x 200 x; 1.9 3 c read 404 -; 4 5 d k=x 201 x", ""},
		"a win that nobody heard of":  {"", "1 2 a =x 201 x; 3 4 a =x 200 x", ""},
		"another value is read":       {"", win + "3 4 b read 200 y", history.OneDecision},
		"nobody proposed the value":   {"", "1 2 a k=y 200 x", history.Proposed},
		"it was proposed too late":    {"", win + "0 0.5 b read 200 x", history.Linearizable},
		"two keys win":                {"", win + "1 2 b l=x 201 x", history.OneWinner},
		"two without a key win":       {"", "1 2 a =x 201 x; 1 2 b =x 201 x", history.OneWinner},
		"the winner's retry loses":    {"", win + "3 4 b k=x 200 x", history.OneWinner},
		"its key wins another value":  {"", win + "3 4 b k=y 201 x", history.OneWinner},
		"the only proposal loses":     {"", "1 2 a k=x 200 x", history.OneWinner},
		"undecided after it was told": {"", win + "2.001 3 b read 404 -", history.Linearizable},
		"a wait ends early":           {"", win + "0 0.5 b wait 404 -", history.WellFormed},
	})
}

func TestDeadlinesFollowFromTheFaultLog(t *testing.T) {
	refused := func(at float64, node string) string { return fmt.Sprint(at, " ", at+0.1, " ", node, " read 503 -") }
	const progress, noGuess = history.Progress, history.NoGuess
	judgeAll(t, 5, map[string]story{
		"a 429 with no fault":                 {"", "20 20.1 a read 429 -", progress},
		"a refusal as the run begins":         {"", refused(0.5, "a"), progress},
		"a refusal with two down":             {"10 40 kill/start d,e", refused(10.5, "a"), progress},
		"a refusal with three down":           {"10 40 kill/start c,d,e", refused(20, "a"), ""},
		"within five seconds of the third":    {"10 40 kill/start c,d,e", refused(44.8, "a"), ""},
		"across the end of those seconds":     {"10 40 kill/start c,d,e", refused(44.95, "a"), progress},
		"after five seconds":                  {"10 40 kill/start c,d,e", refused(45.1, "a"), progress},
		"after a start that took a while":     {"10 40..41 kill/start c,d,e", refused(45.1, "a"), ""},
		"a kill may overtake a start":         {"10 40..41 kill/start d,e; 40.5..42 60 kill/start c", refused(40.7, "a"), ""},
		"pending until 6.9 s":                 {"10 40 kill/start a", "39 46.9 a read 404 -", ""},
		"pending until 7.1 s":                 {"10 40 kill/start a", "39 47.1 a read 404 -", progress},
		"given up before the deadline":        {"10 40 kill/start a", "36 46 a read timeout -", ""},
		"given up after it":                   {"10 40 kill/start a", "38 48 a read timeout -", progress},
		"disconnected before the deadline":    {"10 40 kill/start a", "36 46 a read broken -", progress},
		"a client that chooses its nodes":     {"10 40 isolate/heal a,b", "20 23 * read 404 -", progress},
		"a wait adds to the time":             {"", "20 22.9 a wait 404 -", ""},
		"the larger side of a cut":            {"10 40 isolate/heal a,b", refused(20, "c"), progress},
		"either side of a bridge":             {"10 40 isolate/heal a,b d,e", refused(20, "a"), progress},
		"the smaller side":                    {"10 40 isolate/heal a,b", refused(20, "a"), ""},
		"the smaller side refuses late":       {"10 40 isolate/heal a,b", "20 22.1 a read 503 -", history.Prompt},
		"the smaller side hangs up":           {"10 40 isolate/heal a,b", "20 20.1 a read broken -", history.Prompt},
		"the smaller side says undecided":     {"10 40 isolate/heal a,b", "20 21 a read 404 -", noGuess},
		"one that nobody hears says so":       {"10 40 mute/heal a", "20 21 a read 404 -", noGuess},
		"one that hears nobody says so":       {"10 40 mute/heal b,c,d,e a", "20 21 a read 404 -", noGuess},
		"two survivors say so":                {"10 40 kill/start c,d,e", "20 21 a read 404 -", noGuess},
		"the Go client says so of them":       {"10 40 kill/start c,d,e", "20 21 * read 404 -", noGuess},
		"while the cut may not be made yet":   {"10..21 40 isolate/heal a,b", "20 21 a read 404 -", ""},
		"three of five have rebooted":         {"10 20 reboot/start a,b,c; 10 60 reboot/start d,e", refused(40, "a"), ""},
		"four of five have":                   {"10 20 reboot/start a,b,c,d; 10 60 reboot/start e", refused(25.1, "a"), ""},
		"and the fifth is back":               {"10 20 reboot/start a,b,c,d; 10 60 reboot/start e", refused(65.1, "a"), progress},
		"or back on an empty disk":            {"10 20 reboot/start a,b,c,d; 10 60 kill+wipe/start e", refused(65.1, "a"), progress},
		"and have had 7 s to compare":         {"10 20 reboot/start a,b,c,d,e; 30 60 kill/start d,e", refused(40, "a"), progress},
		"or have not":                         {"10 20 reboot/start a,b,c,d,e; 26 60 kill/start d,e", refused(40, "a"), ""},
		"an empty disk is no third voter":     {"10 20 kill+wipe/start a; 10 100 kill/start d,e", refused(90, "b"), ""},
		"until it has had a minute to copy":   {"10 20 kill+wipe/start a; 85 100 kill/start d,e", refused(90, "b"), progress},
		"or says that it has copied":          {"10 20 kill+wipe/start a; 35 100 kill/start d,e", "25 25 a readyz 200 -;" + refused(40, "b"), progress},
		"a full disk passes requests on":      {"10 40 fill-disk/mend-disk a", refused(20, "a"), progress},
		"but is no third voter":               {"10 40 fill-disk/mend-disk a; 10 40 kill/start d,e", refused(20, "b"), ""},
		"until it has room":                   {"10 40 fill-disk/mend-disk a; 10 60 kill/start d,e", refused(45.1, "b"), progress},
		"a slow disk excuses nothing":         {"10 40 slow-disk/mend-disk a,b,c,d,e", refused(20, "a"), progress},
		"ready in a minority":                 {"10 40 isolate/heal a", "20 20 a readyz 200 -", history.Readiness},
		"not ready while it copies":           {"10 20 kill+wipe/start a", "70 70 a readyz 503 -", ""},
		"not ready when it should have ended": {"10 20 kill+wipe/start a", "90 90 a readyz 503 -", history.Readiness},
	})
}

func TestOnlyWhatLeavesNoTimeForAnAnswerExcusesAMajority(t *testing.T) {
	const refused, impaired = "30 30.5 a read 503 -", history.ImpairedProgress
	judgeAll(t, 5, map[string]story{
		"flushes of 250 ms":          {"10 40 slow-disk=250/mend-disk a,b,c", refused, history.Progress},
		"of 200 ms, far apart":       {"10 40 slow-disk=200/mend-disk a,b,c; 10 40 delay=50/delay a,b", refused, history.Progress},
		"of 250 ms, far apart":       {"10 40 slow-disk=250/mend-disk a,b,c; 10 40 delay=50/delay a,b", refused, impaired},
		"of 450 ms":                  {"10 40 slow-disk=450/mend-disk a,b,c", refused, impaired},
		"of a second":                {"10 40 slow-disk=1000/mend-disk a,b,c", refused, ""},
		"slow reads":                 {"10 40 slow-reads=1/mend-disk a,b,c", refused, impaired},
		"a few lost packets":         {"10 40 loss=0.0001/loss a", refused, impaired},
		"one in five":                {"10 40 loss=0.2/loss a", refused, ""},
		"a long link":                {"10 40 delay=300/delay a", refused, impaired},
		"a round trip of a second":   {"10 40 delay=500/delay a", refused, ""},
		"damaged, and not yet ready": {"10 11 kill+corrupt/start a; 15 40 kill/start d,e", refused, ""},
		"damaged, and ready again":   {"10 11 kill+corrupt/start a; 15 40 kill/start d,e", "12 12 a readyz 200 -;" + refused, impaired},
		"the proxy refuses in time":  {"10 40 kill/start c,d,e", "30 31.9 proxy read 503 -", ""},
		"the proxy refuses late":     {"10 40 kill/start c,d,e", "30 32.1 proxy read 503 -", history.ProxyPrompt},
	})
}

func TestARecorderThatFellShortGivesNoPassAndHidesNoBreach(t *testing.T) {
	const stall, refused = "20 20.3 * stall - -;", " a read 503 -"
	for name, c := range map[string]struct {
		requests string
		breaches int
		sure     bool
	}{
		"it stalled":                   {stall + "1 2 a k=x 201 x", 0, false},
		"a refusal just after a stall": {stall + "24 24.1" + refused, 1, false},
		"one before it":                {stall + "19 19.1" + refused, 1, true},
		"one long after it":            {stall + "26 26.1" + refused, 1, true},
		"a wrong answer during it":     {stall + win + "20 20.3 b read 200 y", 0, true},
		"a request was not sent":       {"20 20 a read unsent -", 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			report := story{requests: c.requests}.report(t, 5)
			if report.Kept() || report.Broke() != c.sure || report.Findings[history.Progress].Broken != c.breaches {
				t.Error(report)
			}
		})
	}
}

func TestCIPassesOverAStallAndTheKnownIssueAndNothingElse(t *testing.T) {
	if _, err := exec.LookPath("bash"); err != nil {
		t.Skip(err)
	}
	const stall, slow, refused = "20 20.3 * stall - -;", "10 40 slow-disk=450/mend-disk a,b,c", "30 30.5 a read 503 -"
	const broke, inconclusive = "1 of 2 runs broke a promise: [x]", "1 of 2 runs were inconclusive: [x]"
	said := func(faults, requests string) string {
		return story{faults: faults, requests: requests}.report(t, 5).String()
	}
	stalled, wrong := said("", stall+"1 2 a k=x 201 x"), said("", win+"3 4 b read 200 y")
	for name, c := range map[string]struct {
		output, exit string
		passes       bool
	}{
		"a stall":                           {stalled + inconclusive, "4", true},
		"an impaired majority":              {said(slow, refused) + broke, "3", true},
		"unsent, with no answer owed":       {said("10 40 kill/start c,d,e", "30 30 a read unsent -") + inconclusive, "4", true},
		"unsent, with one owed":             {said("", "30 30 a read unsent -") + inconclusive, "4", false},
		"a run that was cut short":          {(&Report{CutShort: "too many open files"}).String() + inconclusive, "4", false},
		"a wrong answer beside a known one": {said(slow, refused) + wrong + broke, "3", false},
		"an error beside a stall":           {stalled + "no node answered", "4", false},
		"and a wrong answer beside both":    {stalled + wrong + "no node answered", "4", false},
	} {
		judged := exec.Command("bash", "../../../.ci/judged", "sh", "-c", `printf %s "$0"; exit $1`, c.output, c.exit)
		judged.Env = append(os.Environ(), "VERDICT_CI_NOTES=")
		if out, err := judged.CombinedOutput(); (err == nil) != c.passes {
			t.Errorf("%s: %v\n%s", name, err, out)
		}
	}
}

func TestARemovedNodeMayRefuseOnlyWithTLS(t *testing.T) {
	const removal, tls = "10 12 remove/settle a", "0 0 * tls - -;"
	judgeAll(t, 5, map[string]story{
		"without TLS":            {removal, "30 30.1 a read 503 -", history.Progress},
		"with it":                {removal, tls + "30 30.1 a read 503 -", ""},
		"but not late":           {removal, tls + "30 32.1 a read 503 -", history.Prompt},
		"nor before its time":    {removal, tls + "9 9.1 a read 503 -", history.Progress},
		"nor while it is linked": {"10 60 remove/settle a", tls + "30 30.1 a read 503 -; 40 40.1 a read 404 -", history.Progress},
		"but once it is not":     {"10 60 remove/settle a", tls + "29 29.1 a read 404 -; 30 30.1 a read 503 -", ""},
		"nor may another":        {removal, tls + "30 30.1 b read 503 -", history.Progress},
		"nor the Go client":      {removal, tls + "30 30.1 * read 503 -", history.Progress},
	})
}

func TestAMinorityMayTellOnlyWhatItCanHaveHeard(t *testing.T) {
	const told = "15 16 c k=x 201 x; 20 21 a read 200 x"
	judgeAll(t, 5, map[string]story{
		"cut off later":  {"17 40 isolate/heal a,b", told, ""},
		"only mute":      {"10 40 mute/heal a,b", told, ""},
		"cut off before": {"10 40 isolate/heal a,b", told, history.NoGuess},
	})
}

func TestTwoOfThreeAreAMajority(t *testing.T) {
	const refused = "20 21 a read 503 -"
	judgeAll(t, 3, map[string]story{
		"one is down":                 {"10 40 kill/start c", refused, history.Progress},
		"two are":                     {"10 40 kill/start b,c", refused, ""},
		"one is, and another reboots": {"10 12 reboot/start b; 10 40 kill/start c", refused, ""},
		"all reboot":                  {"10 12 reboot/start a,b,c", refused, history.Progress},
		"it is cut off":               {"10 40 isolate/heal a", refused, ""},
	})
}

func TestAnExportHoldsWhatWasToldBeforeIt(t *testing.T) {
	const line = `{"slot":"s","key":"audit:k","value":"x"}` + "\n"
	const nothing = `{"verdict_export":"header"}` + "\n" + `{"verdict_export":"trailer"}`
	for name, c := range map[string]struct {
		export string
		began  time.Duration
		broken history.Promise
	}{
		"whole":         {line, time.Minute, ""},
		"begun earlier": {nothing, time.Second, ""},
		"with a gap":    {nothing, time.Minute, history.Exported},
		"twice":         {line + line, time.Minute, history.Exported},
		"another value": {strings.Replace(line, `"x"`, `"y"`, 1), time.Minute, history.Exported},
		"another key":   {strings.Replace(line, ":k", ":l", 1), time.Minute, history.Exported},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "export")
			must(t, os.WriteFile(path, []byte(c.export), 0o644))
			story{"", "1 2 a k=x 201 x", c.broken}.judge(t, 5, Export{path, storyOrigin.Add(c.began)})
		})
	}
}

//go:build known && linux

package deadlines

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

const coresForEachTest = 12

// idleCores holds the sets of cores that no test is using.
var idleCores chan string

func TestMain(m *testing.M) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		panic(err)
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	idleCores = make(chan string, len(cores)/coresForEachTest)
	for set := range slices.Chunk(cores[:cap(idleCores)*coresForEachTest], coresForEachTest) {
		idleCores <- strings.Join(set, ",")
	}
	localtest.Main(m)
}

// takeCores waits for a set of cores, which is the test's until it ends.
func takeCores(t *testing.T) string {
	if cap(idleCores) == 0 {
		known.NotRun(t, fmt.Sprintf("it needs %d cores", coresForEachTest))
	}
	localtest.Binary(t) // no test starts while the compiler runs
	t.Parallel()
	cores := <-idleCores
	t.Cleanup(func() { idleCores <- cores })
	return cores
}

// play runs a command of verdict on cores of its own, and reads its report.
func play(t *testing.T, report any, args ...string) (exit int) {
	cmd := exec.CommandContext(t.Context(), "taskset", slices.Concat([]string{"-c", takeCores(t), localtest.Binary(t)}, args, []string{"--json"})...)
	var log bytes.Buffer
	cmd.Stderr = &log
	out, err := cmd.Output()
	if bad := json.Unmarshal(out, report); bad != nil {
		t.Fatalf("no report: %v\n%s", errors.Join(err, bad), &log)
	}
	return cmd.ProcessState.ExitCode()
}

// deadlines are those of single requests, whose share a ceiling can bound.
var deadlines = []history.Promise{history.Progress, history.ImpairedProgress, history.Prompt, history.ProxyPrompt}

// symptoms are the deadlines that an issue breaks, each by at most so many requests in a hundred. journal/ceilings.md has the figures behind all ceilings here.
type symptoms map[history.Promise]float64

// strayPercent is the same for any other deadline. It allows for a pause of the machine that the recorder does not notice.
const strayPercent = 0.5

// scene plays a workload with TLS and a core for each node. Only deadlines may be missed.
func scene(t *testing.T, excused symptoms, args ...string) {
	var report chaos.Report
	play(t, &report, slices.Concat([]string{"chaos", "--tls", "--pin", "--out", t.TempDir()}, args)...)
	inexcusable := func(p history.Promise) bool { // a node that does not catch up is no symptom of these issues, but can be of a stall
		return !slices.Contains(deadlines, p) && (!p.AboutTime() || report.HeldUpSeconds == 0)
	}
	if report.Decisions == 0 || report.CutShort != "" || slices.ContainsFunc(report.Findings.Broken(), inexcusable) {
		t.Fatal(&report)
	}
	var missed []string
	for _, p := range report.Findings.SurelyBroken() {
		f := report.Findings[p]
		missed = append(missed, fmt.Sprintf("%d of %d (and %d in doubt) broke %q", f.Broken-f.InDoubt, f.Tested, f.InDoubt, p))
	}
	var ceilings []known.Ceiling
	for _, p := range deadlines {
		if f := report.Findings[p]; f != nil && f.Tested >= 1000 { // a share of fewer says nothing
			percent := float64(10_000*(f.Broken-f.InDoubt)/f.Tested) / 100
			ceilings = append(ceilings, known.AtMost(fmt.Sprintf("the percentage that missed %q", p), percent, cmp.Or(excused[p], strayPercent)))
		}
	}
	var broken error
	if len(missed) > 0 {
		broken = errors.New(strings.Join(missed, "; "))
	} else if !report.Kept() {
		known.Inconclusive(t, report.Doubts())
	}
	known.Note(t, "MARGIN", report.Margin())
	if len(ceilings) == 0 {
		t.Fatalf("hardly any deadline was judged\n%s", &report)
	}
	known.Race(t, broken, ceilings[0], ceilings[1:]...)
}

func TestKnownIssueCallersInHTTP2AreLateAfterALongFreeze(t *testing.T) {
	scene(t, symptoms{history.Prompt: 3, history.ProxyPrompt: 3}, "testdata/freeze-20.json", "--clients", "http2,grpc,proxy", "--senders", "6")
}

func TestKnownIssueACrowdWaitsAfterAFreeze(t *testing.T) {
	scene(t, symptoms{history.Progress: 10, history.Prompt: 10, history.ProxyPrompt: 10}, "testdata/freeze-8.json", "--clients", "all")
}

func TestKnownIssueSlowDisksCostAnswers(t *testing.T) {
	scene(t, symptoms{history.ImpairedProgress: 3}, "slow-disks")
}

func TestKnownIssueANewNodeIsLateAsItStartsUnderThePeak(t *testing.T) {
	scene(t, symptoms{history.Progress: 3, history.Prompt: 3}, "peak-replace")
}

func TestKnownIssueASurgeInHTTP1IsLate(t *testing.T) { deployedInHTTP1(t, "surge") }

func TestKnownIssueTheBacklogOfALongFreezeInHTTP1IsLate(t *testing.T) {
	if report := deployedInHTTP1(t, "frozen-majority", "--callers", "patient"); report.Failed > 0 {
		t.Errorf("%d proposals that began after a freeze had passed got no decision at all\n%s", report.Failed, report)
	}
}

// deployedInHTTP1 plays a scene that the CI job "deployed" passes in HTTP/2. Only deadlines may be missed.
func deployedInHTTP1(t *testing.T, scene ...string) *load.Report {
	var report load.Report
	if exit := play(t, &report, append([]string{"bench", "--deployed", "--data", t.TempDir(), "--http", "1.1"}, scene...)...); exit != 0 || report.Decisions == 0 {
		t.Fatalf("exit %d\n%s", exit, &report)
	}
	var late error
	if report.Late > 0 {
		late = fmt.Errorf("%d proposals were late for promise 4, and %d of them got no decision", report.Late, report.Failed)
	}
	known.Race(t, late, known.AtMost("late proposals", report.Late, report.Proposals.Count/8),
		known.AtMost("seconds of backlog after an outage", report.Backlog, 10))
	return &report
}

func TestKnownIssueSurvivorsNearTheirCapacityStayOverloaded(t *testing.T) {
	besideBusyLoops(t, "testdata/slow-survivors.json", 50, "--groups", "20", "--connections", "2000")
}

func TestKnownIssueAVoterWithTooLittleTimeMakesItsGroupsLate(t *testing.T) {
	besideBusyLoops(t, "testdata/slow-voter.json", 30)
}

// besideBusyLoops plays a scene in which some nodes have a fixed share of a core. The ceilings are twice the worst share that was late: 24% and 14%.
func besideBusyLoops(t *testing.T, scene string, mostLate int, args ...string) {
	var report load.Report
	if exit := play(t, &report, append([]string{"bench", scene, "--go-client", "--tls", "--pin", "--timeout", "3s", "--data", t.TempDir()}, args...)...); exit != 0 || report.Decisions == 0 {
		t.Fatalf("exit %d\n%s", exit, &report)
	}
	var late error
	if report.Late > 0 {
		late = fmt.Errorf("%d of %d proposals were late for promise 4", report.Late, report.Proposals.Count)
	}
	known.Race(t, late, known.AtMost("the percentage late", 100*report.Late/report.Proposals.Count, mostLate))
}

func TestKnownIssueAnOverloadOfLargeValuesInBatchesIsRefusedLate(t *testing.T) {
	t.Run("batches", func(t *testing.T) { largeOverload(t, 50, "--http", "batch", "--rate", "2400") })
	t.Run("single calls", func(t *testing.T) { largeOverload(t, 75, "--http", "frames") })
}

func largeOverload(t *testing.T, mostMissed int, callers ...string) {
	// Its gigabytes go to memory, since on a disk they would slow every test beside it.
	var room unix.Statfs_t
	if err := unix.Statfs("/dev/shm", &room); err != nil || room.Bavail*uint64(room.Bsize) < 16<<30 {
		known.NotRun(t, "it needs 16 GiB in /dev/shm")
	}
	data, err := os.MkdirTemp("/dev/shm", "large-overload")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(data) })
	var report load.Report
	if exit := play(t, &report, append([]string{"bench", "testdata/large-overload.json", "--deployed", "--callers", "balancer", "--data", data}, callers...)...); exit != 0 {
		t.Fatal(&report)
	}
	// These callers ask again only if a node was silent for a second, or closed their connection.
	var broken error
	if report.Retries > 0 {
		broken = fmt.Errorf("%d attempts got neither an answer nor a prompt refusal, and %d slots were decided", report.Retries, report.Decisions)
	}
	known.Race(t, broken, known.AtMost("the percentage missed", 100*report.Missed.Count/report.Proposals.Count, mostMissed))
}

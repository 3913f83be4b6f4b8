package main

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}

// repository makes the working directory a new repository with these jobs.
func repository(t *testing.T, jobs map[string]string) {
	t.Chdir(t.TempDir())
	for _, path := range everyProofReads {
		write(t, path, "")
	}
	write(t, "go.mod", "module example\ngo 1.26\n")
	for name, text := range jobs {
		write(t, ".ci/jobs/10-"+name+".sh", text)
	}
}

// play returns the outcomes in the order of the jobs' names, and all that was printed.
func play(ctx context.Context, t *testing.T, r run, names ...string) (outcomes []outcome, ok bool, output string) {
	var out strings.Builder
	r.began, r.out, r.logs, r.scratch = time.Now(), &out, t.TempDir(), t.TempDir()
	if r.cores == nil {
		r.cores = must(affinity(0))
	}
	r.schedule(ctx, r.sift(must(readJobs(".ci/jobs", names))))
	ok = r.summarize()
	for _, res := range r.results {
		outcomes = append(outcomes, res.outcome)
	}
	return outcomes, ok, out.String()
}

// The real jobs end in random orders, on machines of many sizes.
func TestNoCoreIsSharedAndEveryJobStarts(t *testing.T) {
	for seed := range uint64(2000) {
		chance := rand.New(rand.NewPCG(seed, 0))
		cores := coreSet(chance.Perm(coresForLanes + chance.IntN(24)))
		waiting := must(readJobs("../../.ci/jobs", []string{"all"}))
		var running []*task
		for len(waiting) > 0 {
			j, held := next(cores, waiting, running)
			if j == nil && len(running) == 0 {
				t.Fatalf("seed %d: %s never starts", seed, waiting[0].name)
			} else if j == nil {
				i := chance.IntN(len(running))
				running = slices.Delete(running, i, i+1)
			} else {
				waiting = slices.DeleteFunc(waiting, func(w *job) bool { return w == j })
				running = append(running, &task{job: j, held: held})
			}
			used := slices.Clone(unheld(cores, waiting, running))
			if count(computing, nil, running) > 0 && len(used) < leastComputing {
				t.Fatalf("seed %d: computing is left with %v", seed, used)
			}
			for _, task := range running {
				if used = append(used, task.held...); task.lane == deadlines && len(task.held) != deadlineCores {
					t.Fatalf("seed %d: %s has %v", seed, task.name, task.held)
				}
			}
			if slices.Sort(used); len(slices.Compact(slices.Clone(used))) != len(used) {
				t.Fatalf("seed %d: a core is shared: %v", seed, used)
			} else if count(deadlines, waiting, nil) == 0 && len(used) != len(cores) {
				t.Fatalf("seed %d: cores are idle: %v", seed, cores.without(used))
			}
		}
	}
}

func TestComputingGetsTheCoresOfAJobThatEnds(t *testing.T) {
	cores := must(affinity(0))
	if len(cores) <= leastComputing {
		t.Skip("too few cores for two lanes")
	}
	repository(t, map[string]string{
		"cluster": "#: lane clusters\n#: cores 1\n(($(nproc) == 1))\nuntil [[ -e counted ]]; do sleep 0.01; done",
		"compute": "#: lane computing\n(($(nproc) == VERDICT_CI_CORES - 1))\ntouch counted\nuntil (($(nproc) == VERDICT_CI_CORES)); do sleep 0.01; done",
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, ok, output := play(ctx, t, run{lanes: true}); !ok {
		t.Error(output)
	}
}

func TestAJobHasItsOwnNetworkAndSharedMemory(t *testing.T) {
	if err := isolate("true").Run(); err != nil {
		t.Skip("namespaces take root:", err)
	}
	outside := must(os.MkdirTemp("/dev/shm", "outside"))
	defer os.Remove(outside)
	repository(t, map[string]string{"a": "#: lane alone\n[[ -z $(ls /dev/shm) && $(ip -o link show up) == *lo:* ]]\n" +
		"[[ $(readlink /proc/self/ns/net) != '" + must(os.Readlink("/proc/self/ns/net")) + "' ]]"})
	if _, ok, output := play(t.Context(), t, run{isolated: true}); !ok {
		t.Error(output)
	}
}

func TestAFailureFailsTheRunAndStopsNoOtherJob(t *testing.T) {
	repository(t, map[string]string{
		"a": "#: lane alone\necho 'INCONCLUSIVE: stalled' >>$VERDICT_CI_NOTES\necho '--- FAIL: TestIt'\nfalse | cat\necho on",
		"b": "#: lane deadlines\necho 'MARGIN: 1 s' >>$VERDICT_CI_NOTES",
		"c": "#: lane computing\necho 'INCONCLUSIVE: stalled' >>$VERDICT_CI_NOTES",
	})
	outcomes, ok, output := play(t.Context(), t, run{})
	if ok || !slices.Equal(outcomes, []outcome{failed, passed, excused}) {
		t.Error(output)
	}
	for _, want := range []string{"--- FAIL: TestIt", "deadlines:\nb: 1 s", "1 of the jobs that passed had a deadline excused", "jobs: 2 passed, 1 failed, 0 skipped"} {
		if !strings.Contains(output, want) {
			t.Errorf("want %q in:\n%s", want, output)
		}
	}
}

func TestJobsFailWhenTheTimeIsUp(t *testing.T) {
	repository(t, map[string]string{"a": "#: lane alone\ntrap 'exit 0' TERM\nsleep 600", "b": "#: lane alone"})
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if outcomes, _, output := play(ctx, t, run{}); !slices.Equal(outcomes, []outcome{failed, failed}) {
		t.Error(output)
	}
}

func TestWhatDidNotRunFailsTheRunAndAStallDoesNot(t *testing.T) {
	for script, want := range map[string]outcome{
		"#: least 64": skipped,
		"echo 'NOT RUN: TestIt' >>$VERDICT_CI_NOTES":                        skipped,
		"printf 'INCONCLUSIVE: a\\nNOT RUN: TestIt\\n' >>$VERDICT_CI_NOTES": skipped,
		"echo 'INCONCLUSIVE: stalled' >>$VERDICT_CI_NOTES":                  excused,
	} {
		repository(t, map[string]string{"a": "#: lane computing\n" + script})
		if outcomes, ok, output := play(t.Context(), t, run{}); outcomes[0] != want || ok != (want == excused) {
			t.Errorf("%s:\n%s", script, output)
		}
	}
}

func TestAProofIsReusedOnlyIfItPassedWithTheSameInputs(t *testing.T) {
	inputs := map[string]string{
		".ci/jobs/10-proof.sh": "#: lane computing\n#: packages ./a\n#: files data\n[[ ! -e fail ]]\n",
		"a/a.go":               "package a\nimport _ \"example/b\"\n",
		"a/a_test.go":          "//go:build long\n\npackage a_test\nimport _ \"example/c\"\n",
		"b/b.go":               "package b\nimport _ \"embed\"\n//go:embed bug.diff\nvar bug string\n",
		"b/bug.diff":           "",
		"c/c.go":               "package c\n",
		"data/deep/file":       "",
		"go.sum":               "",
	}
	clone := func() {
		repository(t, nil)
		for path, text := range inputs {
			write(t, path, text)
		}
	}
	r := run{proofs: t.TempDir()}
	expect := func(when string, want outcome) {
		t.Helper()
		if outcomes, _, output := play(t.Context(), t, r); outcomes[0] != want {
			t.Fatalf("%s, want %s:\n%s", when, want, output)
		}
	}
	clone()
	write(t, "fail", "")
	expect("at first", failed)
	expect("after a failure", failed)
	clone()
	expect("without the fault", passed)
	clone()
	write(t, "other/other.go", "package other")
	expect("in another clone, with another package", reused)
	for path, text := range inputs {
		write(t, path, text+"\n")
		expect("after a change to "+path, passed)
	}
	r.repeat = true
	expect("with all", passed)
}

func TestMistakesInNamesAndSettingsAreRefused(t *testing.T) {
	for _, text := range []string{"true", "#: lane fast", "#: lane clusters", "#: lane alone\n#: core 4", "#: lane deadlines\n#: files go.mod"} {
		repository(t, map[string]string{"a": text})
		if _, err := readJobs(".ci/jobs", nil); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	repository(t, map[string]string{"lint": "#: lane alone"})
	if _, err := readJobs(".ci/jobs", []string{"lint", "lnit"}); err == nil {
		t.Error("an unknown job was accepted")
	}
}

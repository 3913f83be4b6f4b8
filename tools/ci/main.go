// Command ci is the program behind .ci/run, which says how to use it and how to write a job. It needs Linux.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const budget = 80 * time.Minute

func main() {
	inTurn := flag.Bool("in-turn", false, "give the whole machine to each job that runs on a real clock")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	passed, err := runJobs(ctx, flag.Args(), *inTurn)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "ci:", err)
	}
	if err != nil || !passed {
		os.Exit(1)
	}
}

func runJobs(ctx context.Context, names []string, inTurn bool) (passed bool, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, budget, fmt.Errorf("the run's %v are over", budget))
	defer cancel()
	jobs, err := readJobs(".ci/jobs", names)
	if err != nil {
		return false, err
	}
	r := &run{began: time.Now(), out: os.Stdout, repeat: slices.Contains(names, "all")}
	if r.cores, err = affinity(0); err != nil {
		return false, err
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return false, err
	}
	r.proofs = filepath.Join(cache, "verdict-ci", "proofs")
	if r.logs, err = os.MkdirTemp("", r.began.Format("verdict-ci-20060102-1504-")); err != nil {
		return false, err
	}
	if r.scratch, err = os.MkdirTemp("", "verdict-scratch-"); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.scratch)) }()
	r.isolated = isolate("true").Run() == nil
	r.lanes = r.isolated && !inTurn && len(r.cores) >= coresForLanes
	how := "in turn"
	if r.lanes {
		how = "in lanes"
	}
	r.say("%d jobs on %d cores, %s. The logs are in %s", len(jobs), len(r.cores), how, r.logs)

	if err := r.install(ctx, jobs); err != nil {
		return false, err
	}
	r.schedule(ctx, r.sift(jobs))
	return r.summarize(), nil
}

// install comes before all jobs, because they have no network.
func (r *run) install(ctx context.Context, jobs []*job) error {
	args := []string{".ci/install"}
	for _, j := range jobs {
		if j.least <= len(r.cores) {
			args = append(args, j.needs...)
		}
	}
	cmd := exec.CommandContext(ctx, "bash", args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = r.environment(), r.out, r.out
	if err := cmd.Run(); err != nil {
		return fmt.Errorf(".ci/install: %w", err)
	}
	r.say("installed what the jobs need")
	return nil
}

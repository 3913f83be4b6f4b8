package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	deadlineCores    = 12
	mostClusterCores = 8
	leastComputing   = 4 // cores that no cluster may take while there is something to compute
	coresForLanes    = deadlineCores + mostClusterCores + leastComputing

	// One computing job alone leaves cores idle, and each needs gigabytes.
	coresForEachComputing = 6
)

// run is one run of some jobs.
type run struct {
	began                 time.Time
	out                   io.Writer
	cores                 coreSet
	isolated              bool // each job gets namespaces
	lanes                 bool // jobs on a real clock run side by side
	repeat                bool // no proof is reused
	logs, scratch, proofs string
	results               []result
}

// task is a job that has started.
type task struct {
	*job
	held  coreSet // none if it computes: then it has whichever cores no other task holds
	cmd   *exec.Cmd
	began time.Time
	err   error
}

func (t *task) session() session { return session(t.cmd.Process.Pid) }

// sift reports the jobs that need not or cannot run, and returns the others.
func (r *run) sift(jobs []*job) (left []*job) {
	for _, j := range jobs {
		if j.least > len(r.cores) {
			r.report(result{job: j, outcome: skipped, why: fmt.Sprintf("it needs %d cores", j.least)})
			continue
		}
		if j.isProof() {
			var err error
			if j.hash, err = j.hashInputs(); err != nil {
				r.report(result{job: j, outcome: failed, why: err.Error()})
				continue
			}
			if proof, err := os.Stat(r.proofOf(j)); err == nil && !r.repeat {
				r.report(result{job: j, outcome: reused, why: fmt.Sprintf("inputs %.12s passed at %s", j.hash, proof.ModTime().Format(time.DateTime))})
				continue
			}
		}
		if !r.lanes && j.lane != computing {
			j.lane = alone
		}
		left = append(left, j)
	}
	return left
}

// next returns a job that may start now, or nil, and the cores that it is to hold.
func next(cores coreSet, waiting []*job, running []*task) (*job, coreSet) {
	if count(alone, waiting, running) > 0 {
		if len(running) > 0 {
			return nil, nil
		}
		return waiting[slices.IndexFunc(waiting, func(j *job) bool { return j.lane == alone })], cores
	}
	free := unheld(cores, waiting, running)
	spare := len(free)
	if count(computing, waiting, running) > 0 {
		spare -= leastComputing
	}
	for _, j := range waiting {
		switch {
		case j.lane == deadlines && count(deadlines, nil, running) == 0:
			return j, cores[:deadlineCores]
		case j.lane == clusters && j.cores <= spare:
			return j, free[:j.cores]
		}
	}
	for _, j := range waiting {
		if j.lane == computing && count(computing, nil, running)*coresForEachComputing < len(free) {
			return j, nil
		}
	}
	return nil, nil
}

// unheld returns the cores that are left for computing. The lane of deadlines keeps its cores between its jobs too.
func unheld(cores coreSet, waiting []*job, running []*task) coreSet {
	if count(deadlines, waiting, running) > 0 {
		cores = cores[deadlineCores:]
	}
	for _, t := range running {
		cores = cores.without(t.held)
	}
	return cores
}

func count(l lane, waiting []*job, running []*task) (n int) {
	for _, j := range waiting {
		if j.lane == l {
			n++
		}
	}
	for _, t := range running {
		if t.lane == l {
			n++
		}
	}
	return n
}

// schedule runs the jobs, and reports each as it ends.
func (r *run) schedule(ctx context.Context, waiting []*job) {
	var running []*task
	ended := make(chan *task)
	moveComputing := func() {
		for _, t := range running {
			if t.lane == computing && t.cmd != nil {
				t.session().move(unheld(r.cores, waiting, running))
			}
		}
	}
	for len(waiting)+len(running) > 0 {
		var done *task
		if j, held := next(r.cores, waiting, running); j != nil {
			t := &task{job: j, held: held, began: time.Now()}
			waiting = slices.DeleteFunc(waiting, func(w *job) bool { return w == j })
			running = append(running, t)
			moveComputing()
			if held == nil {
				held = unheld(r.cores, waiting, running)
			}
			if err := r.start(ctx, t, held); err != nil {
				t.err, done = err, t
			} else {
				go func() { t.wait(ctx); ended <- t }()
			}
		} else {
			moveComputing()
			select {
			case done = <-ended:
			case <-time.After(time.Second):
			}
		}
		if done != nil {
			running = slices.DeleteFunc(running, func(t *task) bool { return t == done })
			r.report(r.judge(done))
		}
	}
}

func (r *run) environment() []string {
	return append(os.Environ(), "VERDICT_CI_SCRATCH="+r.scratch, fmt.Sprint("VERDICT_CI_CORES=", len(r.cores)))
}

func (r *run) logOf(j *job) string   { return filepath.Join(r.logs, j.name+".log") }
func (r *run) notesOf(j *job) string { return filepath.Join(r.logs, j.name+".notes") }

func (r *run) start(ctx context.Context, t *task, cores coreSet) error {
	state := filepath.Join(r.scratch, "state-"+t.name)
	if err := errors.Join(context.Cause(ctx), os.Mkdir(state, 0o755), os.WriteFile(r.notesOf(t.job), nil, 0o644)); err != nil {
		return err
	}
	log, err := os.Create(r.logOf(t.job))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command("taskset", "-c", cores.String(), "bash", "-euo", "pipefail", t.path)
	if r.isolated {
		cmd = isolate(cmd.Args...)
	}
	cmd.Env = append(r.environment(), "VERDICT_CI_NOTES="+r.notesOf(t.job), "XDG_STATE_HOME="+state, "GOPROXY=off")
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	t.cmd = cmd
	r.say("started      %s, on %d cores", t.name, len(cores))
	return nil
}

// wait leaves no process of the job behind, since its cores go to the next.
func (t *task) wait(ctx context.Context) {
	exited := make(chan error, 1)
	go func() { exited <- t.cmd.Wait() }()
	select {
	case t.err = <-exited:
	case <-ctx.Done():
		t.session().signal(syscall.SIGTERM)
		kill := time.AfterFunc(10*time.Second, func() { t.session().signal(syscall.SIGKILL) })
		t.err = errors.Join(context.Cause(ctx), <-exited)
		kill.Stop()
	}
	t.session().signal(syscall.SIGKILL)
}

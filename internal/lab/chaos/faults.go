package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/sleep"
)

// coolDown is how long the load goes on once all is well again: long enough for
// whatever is still pending to fall due.
const coolDown = history.Settling + history.Patience + time.Second/2

// mending returns the faults that undo all lasting ones, and leave the nodes running and connected.
func mending(nodes []int) (faults []workload.Fault) {
	for _, verb := range []string{"heal", "delay", "loss"} {
		faults = append(faults, workload.Fault{Do: verb})
	}
	for _, verb := range []string{"mend-disk", "resume", "start"} {
		faults = append(faults, workload.Fault{Do: verb, Nodes: workload.Nodes{Numbers: nodes}})
	}
	return append(faults, workload.Fault{Do: "settle"})
}

// play does the workload's faults, and then mends them. The time that a fault
// takes puts off all that follow, so that the gaps between them are as written.
func (r *run) play(ctx context.Context) error {
	var late time.Duration
	var last workload.Nodes
	for _, f := range r.Workload.Faults {
		if sleep.For(ctx, f.At()+late-r.now()); ctx.Err() != nil {
			return ctx.Err()
		}
		switch f.Nodes.Role {
		case workload.Same:
			f.Nodes = last
		case workload.Leader:
			f.Nodes = workload.Nodes{Numbers: []int{0}}
		}
		if len(f.Nodes.Numbers) > 0 {
			last = f.Nodes
		}
		if err := r.strike(ctx, f); err != nil {
			return err
		}
		// If a node has crashed or failed to catch up, what follows could lose data through no fault of Verdict's.
		if r.struck++; r.nodeFailed() || r.Cutoff > 0 && r.now() > r.Cutoff {
			return r.mend(ctx)
		}
		late = r.now() - f.At()
	}
	sleep.For(ctx, r.Workload.Duration()+late-r.now())
	return r.mend(ctx)
}

func (r *run) mend(ctx context.Context) error {
	// A dead machine whose seats are being handed over stays dead.
	state := r.rig.State()
	staying := slices.DeleteFunc(r.members(), func(n int) bool { return state[n].Role == local.Leaving && state[n].Process == local.Down })
	for _, f := range mending(staying) {
		if err := r.strike(ctx, f); err != nil {
			return err
		}
	}
	err := r.strike(ctx, workload.Fault{Do: "await", Nodes: workload.Nodes{Numbers: r.members()}})
	sleep.For(ctx, coolDown)
	return cmp.Or(err, ctx.Err())
}

// strike injects one fault. It fails only if that could not be done. If the nodes misbehave as a result, that
// is recorded as a broken promise.
func (r *run) strike(ctx context.Context, f workload.Fault) error {
	r.say("%s", describe(f))
	r.striking.Lock()
	defer r.striking.Unlock()
	for node := range r.cluster.Nodes {
		r.noticeExit(node)
	}
	r.stateLog.begin(f)
	err := r.rig.Apply(ctx, f)
	r.stateLog.end()
	r.setNodes(r.present())

	promise, tests := promiseTestedBy[f.Do]
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil && !tests:
		return fmt.Errorf("%s: %w", describe(f), err)
	case err != nil:
		r.broke(promise, "", err.Error())
	case tests:
		r.kept(promise, len(f.Nodes.Numbers))
	}
	return nil
}

var promiseTestedBy = map[string]history.Promise{
	"await": history.Recovers,
	"add":   history.Recovers, "remove": history.Recovers, "replace": history.Recovers, "settle": history.Recovers,
	"stop": history.StaysUp,
	"kill": history.StaysUp, // for it had not exited before
}

func describe(f workload.Fault) string {
	text := f.Do
	if len(f.Nodes.Numbers) > 0 {
		text += fmt.Sprint(" ", f.Nodes.Numbers)
	}
	if len(f.To) > 0 {
		text += fmt.Sprint(" to ", f.To)
	}
	if f.Ms > 0 {
		text += fmt.Sprintf(" %g ms", f.Ms)
	}
	if f.Share > 0 {
		text += fmt.Sprint(" ", f.Share)
	}
	return text
}

const watchInterval = 50 * time.Millisecond

// every calls do, with a pause after each call, until ctx ends.
func every(ctx context.Context, pause time.Duration, do func()) {
	for ctx.Err() == nil {
		do()
		sleep.For(ctx, pause)
	}
}

// watchNode notes when a node has caught up, and when it exits unasked.
func (r *run) watchNode(ctx context.Context, node int) {
	every(ctx, watchInterval, func() {
		s, version := r.stateLog.current()
		if s.catchingUp(node) && r.cluster.Nodes[node].Ready(ctx) == nil {
			r.stateLog.recovered(node, version)
		}
		if r.striking.TryLock() {
			defer r.striking.Unlock()
			r.noticeExit(node)
		}
	})
}

// noticeExit reports a node that has exited by itself. The caller must hold r.striking, or a kill under way
// could be taken for a crash.
func (r *run) noticeExit(node int) {
	n := r.cluster.Nodes[node]
	if s, _ := r.stateLog.current(); s.awake(node) && !n.Running() {
		r.broke(history.StaysUp, "", "node "+n.Name+" exited"+n.LogTail())
		r.stateLog.begin(workload.Fault{Do: "kill", Nodes: workload.Nodes{Numbers: []int{node}}})
		r.stateLog.end()
	}
}

// watchDeadlines logs missed deadlines while the run goes on. The final report judges them again by itself.
func (r *run) watchDeadlines(ctx context.Context) {
	const interval = 10 * time.Second
	for ctx.Err() == nil {
		sleep.For(ctx, interval)
		now := r.now()
		recent := r.stateLog.since(now - interval - clientPatience - history.Settling)
		last, _ := recent.current()
		for _, burst := range r.history.Missed(recent.reach(now, last.everyNode()), now) {
			r.say("MISSED: %s", burst)
		}
	}
}

// watchRecorder notes when this process fails to run for a quarter of a second, or cannot open a file. If the
// nodes share its machine, a flush of any scratch file that takes as long counts too. It asks no node, so a node that is merely slow
// cannot put a run in doubt.
func (r *run) watchRecorder(ctx context.Context, scratch *os.File) {
	const limit = 250 * time.Millisecond
	last, flush := r.now(), scratch != nil && r.sharesMachine()
	every(ctx, watchInterval, func() {
		if flush {
			_, _ = scratch.WriteAt([]byte{1}, 0) // only the time that it takes matters
			_ = scratch.Sync()
		}
		file, err := os.Open(os.DevNull)
		if err == nil {
			file.Close()
		}
		now := r.now()
		if now-last > watchInterval+limit || outOfFiles(err) {
			r.stateLog.hostStall(history.Span{From: last, To: now})
		}
		last = now
	})
}

func outOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

package chaos

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// encore is how long the load goes on once all is well again: long enough for
// whatever is still pending to fall due.
const encore = history.Settling + history.Patience + time.Second/2

// mending undoes every fault that lasts.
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
		if sleep(ctx, f.At()+late-r.now()); ctx.Err() != nil {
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
		// If a node ails, what follows could lose data through no fault of Verdict's.
		if r.struck++; r.ailing() || r.Cutoff > 0 && r.now() > r.Cutoff {
			return r.mend(ctx)
		}
		late = r.now() - f.At()
	}
	sleep(ctx, r.Workload.Duration()+late-r.now())
	return r.mend(ctx)
}

func (r *run) mend(ctx context.Context) error {
	for _, f := range mending(r.members()) {
		if err := r.strike(ctx, f); err != nil {
			return err
		}
	}
	err := r.strike(ctx, workload.Fault{Do: "await", Nodes: workload.Nodes{Numbers: r.members()}})
	sleep(ctx, encore)
	return cmp.Or(err, ctx.Err())
}

// strike does one fault. It fails only if the fault could not be done: what the
// nodes do wrong in turn is a finding.
func (r *run) strike(ctx context.Context, f workload.Fault) error {
	r.say("%s", describe(f))
	r.striking.Lock()
	defer r.striking.Unlock()
	for node := range r.cluster.Nodes {
		r.noticeExit(node)
	}
	r.chronicle.begin(f)
	err := r.rig.Apply(ctx, f)
	r.chronicle.end()
	r.turnTo(r.present())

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

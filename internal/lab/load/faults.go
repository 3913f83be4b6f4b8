package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

// injectAll applies the workload's faults in order. A slow one delays the next,
// so the report gives the times at which they really struck. When the traffic
// is over, it applies those that are overdue and leaves the rest.
func (r *run) injectAll(ctx, traffic context.Context) error {
	var last []int
	for _, f := range r.Workload.Faults {
		sleep(traffic, f.At()-time.Since(r.start))
		if ctx.Err() != nil || f.At() > time.Since(r.start) {
			return nil
		}
		nodes, err := r.resolve(ctx, f.Nodes, last)
		if err != nil {
			return fmt.Errorf("find the leader, to %s it: %w", f.Do, err)
		}
		// A fault that names no nodes, as a heal does, concerns those of the last.
		if len(nodes) > 0 {
			last = nodes
		}
		f.Nodes = workload.Nodes{Numbers: nodes}
		f.AtSeconds = time.Since(r.start).Seconds()
		r.score.watch(f, r.heldBy(last))
		if err := r.Inject(f); err != nil {
			return fmt.Errorf("%s at %.1f s: %w", f.Do, f.AtSeconds, err)
		}
		if r.Outage != nil {
			r.score.setOutage(r.Outage(), time.Since(r.start))
		}
	}
	return nil
}

func (r *run) resolve(ctx context.Context, nodes workload.Nodes, last []int) ([]int, error) {
	switch {
	case nodes.Role == workload.Same:
		return last, nil
	case nodes.Role == workload.Leader && r.Leader != nil:
		leader, err := r.Leader(ctx)
		return []int{leader}, err
	case nodes.Role == workload.Leader:
		return []int{0}, nil
	}
	return nodes.Numbers, nil
}

// heldBy returns a test for whether any of the nodes holds a replica of a slot.
func (r *run) heldBy(nodes []int) func(slot string) bool {
	return func(slot string) bool {
		return r.Holds == nil || len(nodes) == 0 ||
			slices.ContainsFunc(nodes, func(node int) bool { return r.Holds(node, slot) })
	}
}

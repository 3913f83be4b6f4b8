package chaos

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// cohort is the record of some groups, and the nodes among which their seats are.
type cohort struct {
	holders []int
	record  *history.History
}

// divide divides a record among the groups that have had the same holders, which held lists for each group.
func divide(h *history.History, layout *topology.Map, held [][]int) (cohorts []cohort) {
	first := make([]int, len(held)) // for each group, the first that is like it
	for group, holders := range held {
		first[group] = slices.IndexFunc(held, func(other []int) bool { return slices.Equal(other, holders) })
	}
	for group, part := range h.Split(func(slot string) int { return first[layout.Locate(slot).Group] }) {
		cohorts = append(cohorts, cohort{held[group], part})
	}
	return cohorts
}

// cohorts returns the parts of the record that are judged apart. With more nodes than seats, some groups may
// have a majority while others have none. If the run does not know who held which, any node may have.
func (r *run) cohorts() ([]cohort, error) {
	if o := r.outside; o != nil && r.FaultLog != "" {
		return divide(r.history, o.layout, o.held), nil
	}
	changesMembers := func(f workload.Fault) bool { return slices.Contains([]string{"add", "remove", "replace"}, f.Do) }
	if r.cluster == nil || r.Workload.Nodes <= paxos.MaxSeats || slices.ContainsFunc(r.Workload.Faults, changesMembers) {
		last, _ := r.chronicle.current()
		return []cohort{{last.everyNode(), r.history}}, nil
	}
	layout, err := topology.Load(r.cluster.File)
	if err != nil {
		return nil, err
	}
	held := make([][]int, len(layout.Groups))
	for number, n := range r.cluster.Nodes {
		member, _ := layout.NodeNamed(n.Name)
		for _, group := range layout.GroupsOf(member.ID) {
			held[group] = append(held[group], number)
		}
	}
	return divide(r.history, layout, held), nil
}

// judge adds to findings what each cohort's record shows, and returns when the Go client was owed answers.
func (c *chronicle) judge(cohorts []cohort, end time.Duration, findings history.Findings) (served []history.Span) {
	for _, cohort := range cohorts {
		reach := c.reach(end, cohort.holders)
		findings.Add(cohort.record.Check(reach))
		served = append(served, reach[history.AnyNode].Served...)
	}
	return served
}

package copying

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func TestRepairMakesWayForABacklogButNotForEver(t *testing.T) {
	r, began := New(nil, nil, nil), time.Now()
	for _, step := range []struct {
		after          time.Duration
		clearing, held bool
	}{
		{0, false, false},
		{0, true, true},
		{time.Second, false, false},
		{BacklogDue - 1, true, true},
		{BacklogDue, true, false},
		{2*BacklogDue - 1, true, false},
		{2 * BacklogDue, true, true},
	} {
		if r.noteBacklog(began.Add(step.after), step.clearing); r.backlogged.Load() != step.held {
			t.Errorf("%+v: got the opposite", step)
		}
	}
}

// A replica that starts during a tick, or that another node waits for, gets nothing done before the next.
func TestCallersDelayATickByNoMoreWithManyGroupsThanWithTheDefault(t *testing.T) {
	g, _, _ := loneVoter(t)
	synctest.Test(t, func(t *testing.T) {
		took := func(groups int) time.Duration {
			r, began := New(g.node, g.fakeHost(), g.fakeHost()), time.Now()
			g.fakeHost().groups = slices.Repeat([]*Group{g}, groups)
			r.ration.noteCaller()
			r.tick(began)
			return time.Since(began)
		}
		g.fakeHost().Lock() // so that only the pauses are left
		if usual, most := took(topology.DefaultGroups), took(topology.MaxGroups); usual == 0 || most > usual {
			t.Errorf("a tick pauses for %v with the default groups, and for %v with the most", usual, most)
		}
	})
}

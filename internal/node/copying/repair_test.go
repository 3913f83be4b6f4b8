package copying

import (
	"testing"
	"time"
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

package known_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

type watched struct {
	testing.TB
	failed bool
}

func (w *watched) Errorf(string, ...any) { w.failed = true }

func TestARaceFailsOnlyAboveItsCeiling(t *testing.T) {
	t.Setenv("VERDICT_CI_NOTES", "")
	for _, broken := range []error{nil, errors.New("late")} {
		for late, want := range map[int]bool{0: false, 10: false, 11: true} {
			w := &watched{TB: t}
			if known.Race(w, broken, known.AtMost("late calls", late, 10)); w.failed != want {
				t.Errorf("with %v and %d late calls, failed is %v", broken, late, w.failed)
			}
		}
	}
}

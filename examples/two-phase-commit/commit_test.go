package commit

import (
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/checktest"
)

func system(impatient bool) *check.System {
	return &check.System{
		Name:       "two-phase commit",
		Nodes:      []string{"coordinator", "left", "right"},
		Budgets:    map[string]int{"timeouts": 3},
		Goals:      []string{"commit", "abort"},
		NewMonitor: func() check.Monitor { return &atomicity{} },
		NewNode: func(id int) check.Node {
			if id == 0 {
				return &coordinator{Coordinator{Participants: 2}}
			}
			return &participant{Participant{Impatient: impatient}}
		},
	}
}

func TestAnImpatientParticipantBreaksAtomicity(t *testing.T) {
	found := checktest.Broken(t, system(true))
	if t.Log("\n", found); len(found.Steps) != 7 {
		t.Errorf("want the shortest trace, of 7 steps")
	}
}

func TestAPatientOneIsSafe(t *testing.T) {
	t.Log(checktest.Safe(t, system(false)))
}

func TestTheBugStaysFixed(t *testing.T) {
	checktest.Fixed(t, system(false), "testdata/impatient.trace")
}

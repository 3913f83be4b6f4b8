//go:build known

package recovery

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueAMinorityCannotTellWhetherALooseStepMissedItsGroup(t *testing.T) {
	var broken error
	if !sparesLastGroup(t, false, "r--", "--k") {
		broken = errors.New("a step that reached only the first group is given to the last")
	}
	known.Issue(t, broken)
}

//go:build known

package backup

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The header is all that release 0.2.0 records of a step, however few groups it has reached.
func TestKnownIssueAnOldBackupDropsWhatAHalfDoneStepKept(t *testing.T) {
	old := header{Retired: []stream.Span{{Span: seal.Dated("r/", 1_800_000_000_000)}}}
	var broken error
	if join([]segment{{header: old}}).retiredNames()("r/1999/03/01HR7") {
		broken = errors.New("a restore leaves the name out, whichever its group")
	}
	known.Issue(t, broken)
}

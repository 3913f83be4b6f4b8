//go:build known

package store_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/known"
)

// The run in the middle stands for one of 0.1.0, which leaves the seal and its record as they are.
func TestKnownIssueADirectoryThatWasMovedDuringADowngradeIsBehindAgain(t *testing.T) {
	m := newMachine(t, t.TempDir())
	record, err := m.Meta("seal")
	must(t, err)
	m.stop()
	m.sh("mv live/data old; cp -a old live/data; mkdir seals; ln live/data/*/SEAL-* seals")
	m.open().join(0)
	m.decide(10, 11)
	m.expectEvidence(0, replica.Current)
	must(t, m.SetMeta("seal", record))
	must(t, m.CloseAsIfKilled())
	m.sh("rm live/data/*/SEAL-*; mv seals/* live/data/*/")

	var broken error
	if got := m.open().evidence(0); got != replica.Current {
		broken = fmt.Errorf("a directory that was moved, and has every commit since, is %v after the upgrade", got)
	}
	known.Issue(t, broken)
}

//go:build known

package recovery_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/store"
)

// The counters of the new id, which would show that the plan has been applied, went back with the machine.
func TestKnownIssueAMachineThatIsPutBackWholeTakesItsPlanAgain(t *testing.T) {
	disk := vfs.NewCrashableMem()
	m := newMachine(t, disk, 1)
	plan, next := m.plan()
	snapshot := disk.CrashClone(vfs.CrashCloneCfg{})
	must(t, m.apply(plan))
	s, err := m.open(next)
	must(t, err)
	later := replica.Batch{Writes: []replica.Write{{Slot: "later", Now: paxos.Decision(paxos.Proposal{Key: "k", Value: "v"})}}}
	must(t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: later}}), s.Close()))

	m.disk, m.counters = snapshot, t.TempDir()
	var broken error
	if m.apply(plan) == nil {
		s, err := m.open(next)
		must(t, err)
		if _, standing := s.Group(0).Saved(); standing == replica.Current {
			broken = fmt.Errorf("a disk with %d of its %d records counts as current", s.Group(0).Count(), slots+1)
		}
		must(t, s.Close())
	}
	known.Issue(t, broken)
}

package recovery_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestADecisionInDamagedFilesDoesNotMeetAnotherQuietly(t *testing.T) {
	m := newMachine(t, pebblefs.NewMem(), 1)
	m.spoil("MANIFEST")
	s, err := m.open(m.layout) // which sets the damaged files aside
	must(t, err)
	second := replica.Batch{Writes: []replica.Write{{Slot: "slot/0", Now: paxos.Decision(paxos.Proposal{Key: "rival", Value: "other"})}}}
	must(t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: second}}), s.Close()))

	plan, next := m.plan()
	must(t, m.apply(plan))
	s, err = m.open(next)
	must(t, err)
	record, err := s.Group(0).Record("slot/0")
	must(t, errors.Join(err, s.Close()))
	if !record.Conflicted() || len(record.Decisions()) != 2 {
		t.Errorf("the slot holds %+v, want both decisions", record)
	}
}

package recovery_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/stream"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// hold gives the machine new records, and the seals of sealedLogs.
func (m *machine) hold(stage seal.Stage, records recovery.Records) {
	batch := replica.Batch{Markers: stream.SetOf(sealedLogs, stage)}
	for slot, record := range records {
		batch.Writes = append(batch.Writes, replica.Write{Slot: slot, Now: record})
	}
	s, err := m.open(m.layout)
	must(m.t, err)
	must(m.t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: batch}}), s.Close()))
}

// sealLater recovers the machine, and returns the report.
func (m *machine) sealLater() string {
	plan, report, err := recovery.NewPlan(m.layout, []*recovery.Survey{m.survey("a"), m.emptySurvey("b")}, recovery.Choices{SealLater: true})
	must(m.t, err)
	must(m.t, m.apply(plan))
	m.layout = mapOf(m.t, plan)
	return report.String()
}

func (m *machine) record(slot string) (record paxos.Record, stage seal.Stage) {
	m.inspect(m.layout, func(s *store.Store) {
		var err error
		record, err = s.Group(0).Record(slot)
		must(m.t, err)
		stage = s.Group(0).Markers().Stage(slot)
	})
	return record, stage
}

// recoveredWithoutANote returns a machine as release 0.2.0 recovered it: neither the file nor a record says so.
func recoveredWithoutANote(t *testing.T) *machine {
	m := newMachine(t, pebblefs.NewMem(), 1)
	plan, next := m.plan()
	must(t, m.apply(plan))
	m.layout, next.Restore.Recovery = next, ""
	return m
}

func TestSealsThatAreMissingAfterARecoveryWithoutANoteWaitForAnImport(t *testing.T) {
	m := recoveredWithoutANote(t)
	b := m.emptySurvey("b")
	b.Sealed = sealedLogs
	_, _, err := recovery.NewPlan(m.layout, []*recovery.Survey{m.survey("a"), b}, recovery.Choices{})
	refused(t, err, "Add --seal-later again")

	m.hold(seal.Closed, nil) // as a plan without the flag leaves it
	_, report, err := recovery.NewPlan(m.layout, []*recovery.Survey{m.survey("a"), b}, recovery.Choices{})
	if must(t, err); !strings.Contains(report.String(), "READS AS NEVER DECIDED") {
		t.Error(report)
	}
}

func TestSealLaterTakesBackSealsOfUnknownOriginAndRevivesNoProposalThatLost(t *testing.T) {
	m := recoveredWithoutANote(t)
	mayBeChosen := voteFor("v", paxos.Ballot{Round: paxos.SealRound + 1})
	m.hold(seal.Sealed, recovery.Records{"pay/loser": voteFor("v", paxos.Ballot{Round: 1}), "pay/late": mayBeChosen, "pay/asked": paxos.Void()})
	m.sealLater()
	if record, stage := m.record("pay/asked"); stage != seal.Open || record.Promised.Round > 0 {
		t.Errorf("a slot that an import may bring is %v, with %+v", stage, record)
	}
	if record, _ := m.record("pay/loser"); !record.IsVoid() {
		t.Errorf("a read would finish %+v", record)
	}
	if record, _ := m.record("pay/late"); record != mayBeChosen {
		t.Errorf("a vote that outranks the seal has become %+v", record)
	}
	_, _, err := recovery.NewPlan(m.layout, []*recovery.Survey{m.survey("a"), m.emptySurvey("b")}, recovery.Choices{})
	refused(t, err, "Add --seal-later again") // though no marker and no receipt is left
}

func TestAPlanTakesBackTheBridgesOfAnEarlierOne(t *testing.T) {
	for _, fromItsFile := range []bool{false, true} {
		m := withALoneHighSlot(t, "once/2 result")
		m.hold(seal.Open, recovery.Records{"pay/once/4001": decided("once/2 claim")})
		first, next := m.planSealed()
		if must(t, m.apply(first)); fromItsFile {
			m.layout = next
		}
		m.sealLater()
		m.inspect(m.layout, func(s *store.Store) {
			for slot := range first.GapFillers(next) {
				if record, err := s.Group(0).Record(slot); err != nil || record.HasVote() {
					t.Fatalf("%s still has %+v: %v", slot, record, err)
				}
			}
		})
	}
}

func TestAPlanKeepsADecidedBridgeAndSaysSo(t *testing.T) {
	m, filler := recoveredWithoutANote(t), paxos.Decision(paxos.Proposal{Key: oncelog.GapFillerKey, Value: "once/2 result"})
	m.hold(seal.Sealed, recovery.Records{"pay/once/1": filler})
	report := m.sealLater()
	if record, _ := m.record("pay/once/1"); record != filler || !strings.Contains(report, "CANNOT take back") {
		t.Errorf("the slot has %+v after this report:\n%s", record, report)
	}
}

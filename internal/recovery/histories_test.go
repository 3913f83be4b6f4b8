package recovery_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/stream"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func mapOf(t *testing.T, plan *recovery.Plan) *topology.Map {
	layout, err := topology.Parse([]byte(plan.Map))
	must(t, err)
	return layout
}

// neighbour returns another machine of the cluster, with an empty disk.
func (m *machine) neighbour() *machine {
	return &machine{m.t, m.layout, pebblefs.NewMem(), m.t.TempDir()}
}

func TestAnEmptyNodeThatStartedBeforeApplyIsStillEmpty(t *testing.T) {
	a := newMachine(t, pebblefs.NewMem(), 1)
	b := a.neighbour()
	first, newer := a.plan()
	b.run(first, "b", func(*replica.Header) {})
	surveys := []*recovery.Survey{a.survey("a"), b.survey("b")}

	_, _, err := recovery.NewPlan(newer, surveys, recovery.Choices{})
	refused(t, err, "use the file of cluster "+first.From)
	second, _, err := recovery.NewPlan(a.layout, surveys, recovery.Choices{})
	must(t, err)
	_, err = second.Apply(ctx, "b", b.options())
	must(t, errors.Join(err, a.apply(second)))
	a.expectAll(mapOf(t, second))
}

func TestNoRefusalGivesUpADirectoryWithRecords(t *testing.T) {
	a := newMachine(t, pebblefs.NewMem(), 1)
	b, c := a.neighbour(), a.neighbour()
	abandoned, _, err := recovery.NewPlan(a.layout, []*recovery.Survey{b.survey("b"), c.survey("c")}, recovery.Choices{})
	must(t, err)
	_, err = abandoned.Apply(ctx, "c", c.options())
	must(t, err)
	b.resume(abandoned, "b", replica.Write{Slot: "slot/0", Now: paxos.Decision(paxos.Proposal{Key: "later"})})

	_, _, err = recovery.NewPlan(mapOf(t, abandoned), []*recovery.Survey{a.survey("a"), b.survey("b")}, recovery.Choices{})
	refused(t, err, "Delete nothing: recover each")
	_, _, err = recovery.NewPlan(a.layout, []*recovery.Survey{a.survey("a"), b.survey("b"), c.survey("c")}, recovery.Choices{})
	refused(t, err, "without the records of a, which can no longer be merged. Delete nothing")
}

func TestTheSealsOfAnAbandonedPlanVoidNothingThatTheNextBringsBack(t *testing.T) {
	b := newMachine(t, pebblefs.NewMem(), 1)
	sealed := b.emptySurvey("c")
	sealed.Sealed = []stream.Span{{Span: seal.Prefix("slot/")}}
	found := b.survey("b")
	found.Owner.Name = "b"
	for want, second := range map[seal.Stage]struct {
		other   *recovery.Survey
		choices recovery.Choices
	}{
		seal.Open:   {sealed, recovery.Choices{SealLater: true}},
		seal.Closed: {found, recovery.Choices{}}, // under which the votes on the disk that was found are finished
	} {
		a := b.neighbour()
		abandoned, _, err := recovery.NewPlan(a.layout, []*recovery.Survey{a.survey("a"), sealed}, recovery.Choices{})
		must(t, err)
		must(t, a.apply(abandoned))
		plan, _, err := recovery.NewPlan(a.layout, []*recovery.Survey{a.survey("a"), second.other}, second.choices)
		must(t, err)
		must(t, a.apply(plan))
		a.inspect(mapOf(t, plan), func(s *store.Store) {
			header, evidence := s.Group(0).Saved()
			if got := s.Group(0).Markers().Stage("slot/1"); got != want || max(header.Standing, evidence) != replica.Current {
				t.Errorf("the slots are %v, want %v, on a disk that is %v with the header %+v", got, want, evidence, header)
			}
		})
	}
}

func (m *machine) inspect(layout *topology.Map, look func(*store.Store)) {
	s, err := m.open(layout)
	must(m.t, err)
	look(s)
	must(m.t, s.Close())
}

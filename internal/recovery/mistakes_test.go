package recovery_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/stopped"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// database returns the name of the live database.
func (m *machine) database() string {
	names, err := m.disk.List("/data")
	must(m.t, err)
	return names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "store-") })]
}

// resume stores what a node does that has merged every survivor of a plan, and has then made some writes.
func (m *machine) resume(plan *recovery.Plan, name string, writes ...replica.Write) {
	m.run(plan, name, func(h *replica.Header) { h.Unmerged = "" }, writes...)
}

// run stores a change of the header and some writes, under a plan's id.
func (m *machine) run(plan *recovery.Plan, name string, change func(*replica.Header), writes ...replica.Write) {
	layout, err := topology.Parse([]byte(plan.Map))
	must(m.t, err)
	self, _ := layout.NodeNamed(name)
	opts := m.options()
	opts.Cluster, opts.Node, opts.NodeName = layout.Cluster, self.ID, name
	s, err := store.Open(opts)
	must(m.t, err)
	header, _ := s.Group(0).Saved()
	change(&header)
	must(m.t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: replica.Batch{Header: &header, Writes: writes}}}), s.Close()))
}

func TestNodesThatStartedOnAnAbandonedPlanJoinAnotherUnlessTwoHistoriesWouldMix(t *testing.T) {
	a := newMachine(t, pebblefs.NewMem(), 1)
	b, c := &machine{t, a.layout, pebblefs.NewMem(), t.TempDir()}, &machine{t, a.layout, pebblefs.NewMem(), t.TempDir()}
	abandoned, _, err := recovery.NewPlan(a.layout, []*recovery.Survey{b.survey("b"), c.survey("c")}, recovery.Choices{})
	must(t, err)
	for name, m := range map[string]*machine{"b": b, "c": c} {
		_, err := abandoned.Apply(ctx, name, m.options())
		must(t, err)
		m.resume(abandoned, name)
	}
	plan := func(file *topology.Map) (*recovery.Plan, *recovery.Report, error) {
		return recovery.NewPlan(file, []*recovery.Survey{a.survey("a"), b.survey("b"), c.survey("c")}, recovery.Choices{})
	}

	second, report, err := plan(a.layout)
	must(t, err)
	if len(second.Disks[0].Groups) != 1 || len(report.Groups[replica.Wounded]) != 1 {
		t.Errorf("a must be a survivor, and the group has still lost two disks of three: %+v\n%s", second.Disks[0], report)
	}
	newer, err := topology.Parse([]byte(abandoned.Map))
	must(t, err)
	_, _, err = plan(newer)
	refused(t, err, "use the file of the cluster before it, "+abandoned.From)

	b.resume(abandoned, "b", replica.Write{Slot: "slot/0", Now: paxos.Decision(paxos.Proposal{Key: "later"})})
	_, _, err = plan(a.layout)
	refused(t, err, "may have voted in group 0 without the records of a")

	// A further plan replaces the header that showed the vote.
	fresh := &machine{t, a.layout, pebblefs.NewMem(), t.TempDir()}
	fresh.restart()
	further, _, err := recovery.NewPlan(a.layout, []*recovery.Survey{fresh.survey("a"), b.survey("b")}, recovery.Choices{})
	must(t, err)
	_, err = further.Apply(ctx, "b", b.options())
	must(t, err)
	_, _, err = plan(a.layout)
	refused(t, err, "may have voted in group 0 without the records of a")

	b.spoil("MANIFEST")
	_, _, err = plan(a.layout)
	refused(t, err, "may have voted in group 0 without the records of a")

	// Yet another plan is killed just after it has set the damaged files aside.
	state := b.survey("b").State
	dir, err := stopped.Lock(b.options())
	must(t, err)
	db, err := dir.Reassign(further.From, stopped.Owner{Cluster: second.To, Node: 2, Name: "b"}, state)
	must(t, err)
	must(t, errors.Join(db.Close(), dir.Close()))
	_, _, err = plan(a.layout)
	refused(t, err, "may have voted in group 0 without the records of a")
}

func TestAReplicaThatHasCopiedPartOfAnAbandonedHistoryIsNotMixedWithTheOldOne(t *testing.T) {
	a := newMachine(t, pebblefs.NewMem(), 1)
	b, c := &machine{t, a.layout, pebblefs.NewMem(), t.TempDir()}, &machine{t, a.layout, pebblefs.NewMem(), t.TempDir()}
	abandoned, _, err := recovery.NewPlan(a.layout, []*recovery.Survey{b.survey("b"), c.survey("c")}, recovery.Choices{})
	must(t, err)
	_, err = abandoned.Apply(ctx, "c", c.options())
	must(t, err)
	newer, err := topology.Parse([]byte(abandoned.Map))
	must(t, err)
	opts := c.options()
	opts.Cluster, opts.Node, opts.NodeName = newer.Cluster, 3, "c"
	db, err := store.Open(opts)
	must(t, err)
	page := replica.Batch{Writes: []replica.Write{{Slot: "slot/0", Now: paxos.Decision(paxos.Proposal{Key: "later"})}}}
	must(t, errors.Join(db.SetMeta(host.NewRecordsKey(abandoned.To, 0), []byte{1}), db.Commit([]store.Update{{Group: db.Group(0), Batch: page}}), db.Close()))

	_, _, err = recovery.NewPlan(a.layout, []*recovery.Survey{a.survey("a"), c.survey("c")}, recovery.Choices{})
	refused(t, err, "may have voted in group 0 without the records of a")

	// A second plan is killed just after it has renamed the database.
	state := c.survey("c").State
	dir, err := stopped.Lock(c.options())
	must(t, err)
	db, err = dir.Reassign(abandoned.From, stopped.Owner{Cluster: strings.Repeat("2", 32), Node: 3, Name: "c"}, state)
	must(t, err)
	must(t, errors.Join(db.Close(), dir.Close()))
	_, _, err = recovery.NewPlan(a.layout, []*recovery.Survey{a.survey("a"), c.survey("c")}, recovery.Choices{})
	refused(t, err, "may have voted in group 0 without the records of a")
}

func TestALearnerUnderAnAbandonedPlanIsNotMixedWithTheOldHistory(t *testing.T) {
	a := newMachine(t, pebblefs.NewMem(), 1)
	b, c := &machine{t, a.layout, pebblefs.NewMem(), t.TempDir()}, &machine{t, a.layout, pebblefs.NewMem(), t.TempDir()}
	abandoned, _, err := recovery.NewPlan(a.layout, []*recovery.Survey{b.survey("b"), c.survey("c")}, recovery.Choices{})
	must(t, err)
	_, err = abandoned.Apply(ctx, "c", c.options())
	must(t, err)
	learning := func(h *replica.Header) { h.Unmerged, h.Joined, h.Term = "", false, h.Term+1 }
	c.run(abandoned, "c", learning, replica.Write{Slot: "slot/0", Now: paxos.Decision(paxos.Proposal{Key: "later"})})

	_, _, err = recovery.NewPlan(a.layout, []*recovery.Survey{a.survey("a"), c.survey("c")}, recovery.Choices{})
	refused(t, err, "may have voted in group 0 without the records of a")
}

func TestAPlanIsNotAppliedWithoutTheDamagedFilesThatItCountedOn(t *testing.T) {
	for _, part := range []string{"MANIFEST", ".sst"} {
		m := newMachine(t, pebblefs.NewMem(), 1)
		m.spoil(part)
		plan, next := m.plan()
		path := "/data/" + m.database()
		must(t, m.disk.Rename(path, "/away"))
		refused(t, m.apply(plan), "put back any file")
		must(t, m.disk.Rename("/away", path))
		must(t, m.apply(plan))
		m.expectAll(next)
	}
}

func TestDataThatWasRestoredOneLevelTooDeepIsNotTakenForEmpty(t *testing.T) {
	m := newMachine(t, pebblefs.NewMem(), 1)
	name := m.database()
	must(t, errors.Join(m.disk.MkdirAll("/data/backup", 0o700), m.disk.Rename("/data/"+name, "/data/backup/"+name)))
	_, err := recovery.Take(ctx, "a", m.options())
	refused(t, err, "/data/backup is a data directory inside /data")
}

func TestAPlanKeepsTheChosenOfTwoIdentitiesThatWonWithOneKeyAndValue(t *testing.T) {
	m := newMachine(t, pebblefs.NewMem(), 1)
	win := func(owner string) paxos.Record {
		return paxos.Decision(paxos.Proposal{Owner: owner, Key: "7", Value: "capture"})
	}
	twice := win("billing").Merge(win("refunds"))
	s, err := m.open(m.layout)
	must(t, err)
	must(t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: replica.Batch{Writes: []replica.Write{{Slot: "twice", Now: twice}}}}}), s.Close()))

	for _, choice := range admin.ConflictOf("twice", twice).Choices {
		plan, _, err := recovery.NewPlan(m.layout, []*recovery.Survey{m.survey("a"), m.emptySurvey("b")}, recovery.Choices{Keep: []string{choice.ID}})
		must(t, err)
		if kept := plan.Kept["twice"].Proposal.Owner; kept != *choice.Owner {
			t.Errorf("the id of the decision of %s keeps that of %q", *choice.Owner, kept)
		}
	}
}

// The counters of the new id, which would show that the plan has been applied, went back with the machine.
func TestAMachineThatIsPutBackWholeAndTakesItsPlanAgainIsNotCurrent(t *testing.T) {
	disk := pebblefs.NewCrashableMem()
	m := newMachine(t, disk, 1)
	plan, next := m.plan()
	snapshot := disk.CrashClone(pebblefs.Crash{})
	must(t, m.apply(plan))
	m.resume(plan, "a", replica.Write{Slot: "later", Now: paxos.Decision(paxos.Proposal{Key: "k", Value: "v"})})
	expect := func(want replica.Standing) {
		m.inspect(next, func(s *store.Store) {
			if header, evidence := s.Group(0).Saved(); max(header.Standing, evidence) != want {
				t.Errorf("a disk with %d of its %d records is %v, want %v", s.Group(0).Count(), slots+1, max(header.Standing, evidence), want)
			}
		})
	}
	expect(replica.Current)

	m.disk, m.counters = snapshot, t.TempDir()
	m.survey("a") // which must not make the old plan good again
	must(t, m.apply(plan))
	expect(replica.Unknown)
}

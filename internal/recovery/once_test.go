package recovery_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/stream"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func voteFor(value string, ballot paxos.Ballot) paxos.Record {
	return paxos.Record{Promised: ballot, Voted: ballot, Proposal: paxos.Proposal{Key: "k", Value: value}}
}

func decided(value string) paxos.Record {
	return paxos.Decision(paxos.Proposal{Key: "k", Value: value})
}

func TestMain(m *testing.M) { localtest.Main(m) }

// recovered is a running cluster. By default a plan only names the logs, and the nodes fill them.
type recovered struct {
	t      *testing.T
	plan   *recovery.Plan
	caller *client.Client
}

// recoverDisks gives the first nodes of a stopped cluster of three their records, recovers it without choices, and starts it.
func recoverDisks(t *testing.T, groups int, disks ...recovery.Records) recovered {
	return recoverRetired(t, groups, nil, disks...)
}

// recoverRetired is recoverDisks for a cluster of which the last node alone shows some retirements.
func recoverRetired(t *testing.T, groups int, retired []stream.Span, disks ...recovery.Records) recovered {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Groups: groups})
	layout, err := topology.Load(cluster.File)
	must(t, errors.Join(err, cluster.Stop()))
	options := func(n *local.Node) store.Options {
		return store.Options{Dir: n.Data, CounterDir: n.CounterDir, Logger: slog.New(slog.DiscardHandler)}
	}
	for i, records := range disks {
		opts := options(cluster.Nodes[i])
		opts.Cluster, opts.Node, opts.NodeName = layout.Cluster, layout.Nodes[i].ID, layout.Nodes[i].Name
		s, err := store.Open(opts)
		must(t, err)
		for slot, record := range records {
			batch := replica.Batch{Writes: []replica.Write{{Slot: slot, Now: record}}}
			must(t, s.Commit([]store.Update{{Group: s.Group(layout.GroupOf(slot)), Batch: batch}}))
		}
		must(t, s.Close())
	}
	var surveys []*recovery.Survey
	for _, n := range cluster.Nodes {
		s, err := recovery.Take(ctx, n.Name, options(n))
		must(t, err)
		surveys = append(surveys, s)
	}
	surveys[len(surveys)-1].Retired = retired
	plan, _, err := recovery.NewPlan(layout, surveys, recovery.Choices{})
	must(t, err)
	for _, n := range cluster.Nodes {
		_, err := plan.Apply(ctx, n.Name, options(n))
		must(t, err)
	}
	must(t, os.WriteFile(cluster.File, []byte(plan.Map), 0o600))
	localtest.StartAll(t, cluster)
	caller, err := client.New(cluster.Endpoints(), client.WithCluster(plan.To))
	must(t, err)
	t.Cleanup(func() { caller.Close() })
	return recovered{t, plan, caller}
}

// expect takes the empty value for undecided.
func (r recovered) expect(slot, want string) {
	r.t.Helper()
	if got, err := r.caller.Read(ctx, slot); string(got) != want || err != nil && !errors.Is(err, client.ErrUndecided) {
		r.t.Errorf("%s has %q, want %q: %v", slot, got, want, err)
	}
}

func TestABridgeOfTheNodesReplacesNoRealRecord(t *testing.T) {
	r := recoverDisks(t, 1, recovery.Records{
		"pay/once/65": voteFor("once/2 result", paxos.Ballot{Round: 1}),
		"pay/once/49": decided("once/2 release"),
		"pay/once/33": voteFor("once/2 claim", paxos.Ballot{Era: 1, Boot: 1}),
		"pay/once/17": {Promised: paxos.Ballot{Round: 3}},
	})
	for n, want := range map[int]string{49: "once/2 release", 33: "once/2 claim", 17: "once/2 result", 2: "", 1: "once/2 result"} {
		r.expect(fmt.Sprint("pay/once/", n), want)
	}
}

func TestTheNodesBridgeARetiredEndIfAnEarlySlotShowsItsLog(t *testing.T) {
	r := recoverRetired(t, 1, []stream.Span{{Span: seal.Slot("pay/once/40")}, {Span: seal.Slot("fee/once/40")}},
		recovery.Records{"pay/once/15": decided("once/2 release"), "fee/once/15": decided("9")})
	for slot, want := range map[string]error{"pay/once/8": nil, "pay/once/24": nil, "fee/once/8": client.ErrUndecided} {
		if got, err := r.caller.Read(ctx, slot); len(got) > 0 || !errors.Is(err, want) {
			t.Errorf("%s has %q: %v", slot, got, err)
		}
	}
}

func TestTheNodesDoNotCopyOneHighSlotThousandsOfTimes(t *testing.T) {
	r := recoverDisks(t, 1, recovery.Records{"x/once/999999": decided("once/2 result")})
	r.expect("x/once/15", "once/2 result") // which is answered only once the gaps are filled
	copies := -1
	for _, err := range r.caller.List(ctx, client.ListQuery{Prefix: "x/"}) {
		must(t, err)
		copies++
	}
	if copies < 1 || copies > 1000 {
		t.Errorf("a recovery stored %d copies of one value", copies)
	}
}

func TestTheNodesCopyAResultIntoTheFirstGapHoweverManyRealRecordsPrecedeIt(t *testing.T) {
	log := recovery.Records{"x/once/999999": decided("once/2 result")}
	for n := 15; n < 800; n += 16 {
		log[fmt.Sprint("x/once/", n)] = voteFor("once/2 claim", paxos.Ballot{Round: 1})
	}
	recoverDisks(t, 1, log).expect("x/once/815", "once/2 result")
}

func TestTheNodesCopyTheVoteThatWillWinEvenIntoAGroupOfWhichNothingIsLeft(t *testing.T) {
	r := recoverDisks(t, 8,
		recovery.Records{"pay/once/337": voteFor("once/2 release", paxos.Ballot{Round: 2})},
		recovery.Records{"pay/once/337": voteFor("once/2 claim", paxos.Ballot{Round: 1})},
		recovery.Records{"pay/once/336": voteFor("once/2 claim", paxos.Ballot{Round: 3})})
	inEmptyGroup := false
	for n := 1; n < 337; n += 16 {
		slot := fmt.Sprint("pay/once/", n)
		r.expect(slot, "once/2 release")
		group := mapOf(t, r.plan).GroupOf(slot)
		inEmptyGroup = inEmptyGroup || !slices.ContainsFunc(r.plan.Disks, func(d recovery.Disk) bool { return slices.Contains(d.Groups, group) })
	}
	if r.expect("pay/once/0", ""); !inEmptyGroup {
		t.Errorf("every bridge is in a group that has a survivor: %+v", r.plan.Disks)
	}
}

func TestAPlanThatOnlyNamesALogDoesNotGrowWithIt(t *testing.T) {
	plan, next := withALoneHighSlot(t, "once/2 claim").plan()
	var file bytes.Buffer
	must(t, recovery.Encode(&file, plan))
	if file.Len() > 10_000 || !plan.LogEnds["x/once/999999"].Decided || next.Restore.Recovery != topology.RecoveryWithGaps {
		t.Errorf("the plan has %d bytes and the logs %v, and its cluster is %q", file.Len(), plan.LogEnds, next.Restore.Recovery)
	}
}

// Only in sealed logs does the plan write the gap fillers itself.
var sealedLogs = []stream.Span{{Span: seal.Prefix("pay/")}, {Span: seal.Prefix("x/")}}

func (m *machine) planSealed() (*recovery.Plan, *topology.Map) {
	b := m.emptySurvey("b")
	b.Sealed = sealedLogs
	plan, _, err := recovery.NewPlan(m.layout, []*recovery.Survey{m.survey("a"), b}, recovery.Choices{})
	must(m.t, err)
	return plan, mapOf(m.t, plan)
}

func TestABridgeInALogOfOnceReplacesNoRealRecord(t *testing.T) {
	m := newMachine(t, pebblefs.NewMem(), 1)
	s, err := m.open(m.layout)
	must(t, err)
	log := replica.Batch{Writes: []replica.Write{
		{Slot: "pay/once/65", Now: voteFor("once/2 result", paxos.Ballot{Round: 1})},
		{Slot: "pay/once/49", Now: paxos.Decision(paxos.Proposal{Key: "k", Value: "once/2 release"})},
		{Slot: "pay/once/33", Now: voteFor("once/2 claim", paxos.Ballot{Era: 1, Boot: 1})},
		{Slot: "pay/once/17", Now: paxos.Record{Promised: paxos.Ballot{Round: 3}}},
	}}
	must(t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: log}}), s.Close()))
	plan, next := m.planSealed()
	must(t, m.apply(plan))

	s, err = m.open(next)
	must(t, err)
	for n, want := range map[int]string{49: "once/2 release", 33: "once/2 claim", 17: "once/2 result", 2: "", 1: "once/2 result"} {
		if got, err := s.Group(0).Record(fmt.Sprint("pay/once/", n)); err != nil || got.Proposal.Value != want {
			t.Errorf("slot %d has %+v, want %q: %v", n, got, want, err)
		}
	}
	must(t, s.Close())
}

// withALoneHighSlot returns a machine that holds the highest slot of a log of once, and no other of that log.
func withALoneHighSlot(t *testing.T, value string) *machine {
	m := newMachine(t, pebblefs.NewMem(), 1)
	s, err := m.open(m.layout)
	must(t, err)
	lone := replica.Batch{Writes: []replica.Write{{Slot: "x/once/999999", Now: paxos.Decision(paxos.Proposal{Key: "k", Value: value})}}}
	must(t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: lone}}), s.Close()))
	return m
}

func TestOneHighSlotOfOnceIsNotCopiedThousandsOfTimes(t *testing.T) {
	m := withALoneHighSlot(t, "once/2 result")
	plan, next := m.planSealed()
	must(t, m.apply(plan))
	s, err := m.open(next)
	must(t, err)
	if added := s.Group(0).Count() - slots - 1; added > 1000 {
		t.Errorf("a recovery stored %d copies of one value", added)
	}
	must(t, s.Close())
}

func TestAResultIsCopiedIntoTheFirstGapHoweverManyRealRecordsPrecedeIt(t *testing.T) {
	m := withALoneHighSlot(t, "once/2 result")
	s, err := m.open(m.layout)
	must(t, err)
	var claims replica.Batch
	for n := 15; n < 800; n += 16 {
		claims.Writes = append(claims.Writes, replica.Write{Slot: fmt.Sprint("x/once/", n), Now: voteFor("once/2 claim", paxos.Ballot{Round: 1})})
	}
	must(t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: claims}}), s.Close()))
	if plan, next := m.planSealed(); plan.GapFillers(next)["x/once/815"].Proposal.Value != "once/2 result" {
		t.Error("the gap after slot 799 has no bridge")
	}
}

func TestAPlanDoesNotGrowWithTheNumberInASlotsName(t *testing.T) {
	plan, next := withALoneHighSlot(t, "once/2 claim").planSealed()
	var file bytes.Buffer
	must(t, recovery.Encode(&file, plan))
	if fillers := len(plan.GapFillers(next)); file.Len() > 10_000 || fillers != 999999/16 {
		t.Errorf("the plan has %d bytes, for %d bridges", file.Len(), fillers)
	}
}

func TestABridgeCopiesTheVoteThatWillWinEvenIntoAGroupOfWhichNothingIsLeft(t *testing.T) {
	layout, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 8)
	must(t, err)
	m := &machine{t: t}
	a, b, c := m.emptySurvey("a"), m.emptySurvey("b"), m.emptySurvey("c")
	a.Sealed = sealedLogs
	a.LogEnds = recovery.Records{"pay/once/17": voteFor("once/2 result", paxos.Ballot{Round: 2})}
	b.LogEnds = recovery.Records{"pay/once/17": voteFor("once/2 claim", paxos.Ballot{Round: 1})}
	c.LogEnds = recovery.Records{"pay/once/16": voteFor("once/2 claim", paxos.Ballot{Round: 3})}
	plan, _, err := recovery.NewPlan(layout, []*recovery.Survey{a, b, c}, recovery.Choices{})
	must(t, err)
	if fillers := plan.GapFillers(layout); len(fillers) != 1 || fillers["pay/once/1"].Proposal.Value != "once/2 result" {
		t.Errorf("the bridges are %+v", fillers)
	}
	if !slices.Contains(plan.Disks[0].Groups, layout.Locate("pay/once/1").Group) {
		t.Errorf("no disk holds the bridge: %+v", plan.Disks)
	}
}

func TestAPlanBridgesALogWhoseLastSlotIsRetiredWithoutItsValue(t *testing.T) {
	m := newMachine(t, pebblefs.NewMem(), 1)
	b := m.emptySurvey("b")
	b.Sealed, b.LogEnds = sealedLogs, recovery.Records{"x/once/17": decided("once/2 result")} // as from a disk that missed the retirement
	b.LogEnds["pay/once/16"], b.LogEnds["open/once/16"] = decided("once/2 claim"), decided("once/2 claim")
	for _, name := range []string{"pay", "x", "open", "fee"} {
		b.Retired = append(b.Retired, stream.Span{Span: seal.Slot(name + "/once/17")})
	}
	made, _, err := recovery.NewPlan(m.layout, []*recovery.Survey{m.survey("a"), b}, recovery.Choices{})
	must(t, err)
	fillers := made.GapFillers(mapOf(t, made))
	for _, slot := range []string{"pay/once/1", "x/once/1"} {
		if got := fillers[slot]; !got.HasVote() || got.Proposal.Value != "" {
			t.Errorf("%s gets %+v", slot, got)
		}
	}
	if _, found := made.LogEnds["fee/once/17"]; found {
		t.Error("a name without any record of once is taken for a log")
	}
	if made.LogSizes["open/once/17"] == 0 || mapOf(t, made).Restore.Recovery != topology.RecoveryWithGaps {
		t.Errorf("the nodes are not told of the open log: %v", made.LogSizes)
	}
}

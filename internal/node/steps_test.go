package node_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/retention"
)

// onWiresToday is onWires with a clock that is late enough for the time in a name to count.
func onWiresToday(t *testing.T, size, groups int, story func(*testing.T, *wired)) {
	onWires(t, size, groups, func(t *testing.T, w *wired) {
		w.stop(w.all()...)
		time.Sleep(time.Until(time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)))
		w.start(w.all()...)
		w.ready(w.all()...)
		story(t, w)
	})
}

func (w *wired) setRule(at int, prefix string, keep time.Duration) {
	w.t.Helper()
	if _, err := w.members[at].Retention().SetRule(w.t.Context(), retention.Rule{Prefix: prefix, KeepSeconds: int64(keep.Seconds()), Watermark: time.Now().Add(-keep)}); err != nil {
		w.t.Fatal(err)
	}
}

func (w *wired) unsetRule(at int, prefix string) {
	w.t.Helper()
	if _, err := w.members[at].Retention().UnsetRule(w.t.Context(), prefix); err != nil {
		w.t.Fatal(err)
	}
}

// expectStage looks at every replica.
func (w *wired) expectStage(slot string, want seal.Stage) {
	w.t.Helper()
	for group, seats := range w.layout.Groups {
		for _, seat := range seats {
			if markers, err := w.members[seat.Node-1].Replicas().Markers(uint32(group)); markers.Stage(slot) != want {
				w.t.Fatalf("in group %d at node %d, %s is %v, want %v: %v", group, seat.Node-1, slot, markers.Stage(slot), want, err)
			}
		}
	}
}

// markGroup is a step that got no further than one group.
func (w *wired) markGroup(group uint32, m seal.Marker) {
	var marking sync.WaitGroup
	for _, seat := range w.layout.Groups[group] {
		marking.Go(func() {
			if _, _, err := w.members[seat.Node-1].Replicas().Advance(w.t.Context(), group, m); err != nil {
				w.t.Error(err)
			}
		})
	}
	marking.Wait()
}

// coordinators returns the control group's nodes by seat, and the other nodes.
func (w *wired) coordinators() (coordinators, others []int) {
	for _, seat := range w.layout.Groups[0] {
		coordinators = append(coordinators, int(seat.Node-1))
	}
	return coordinators, slices.DeleteFunc(w.all(), func(i int) bool { return slices.Contains(coordinators, i) })
}

func TestAStepReachesTheGroupsThatWereStoppedThoughItsRuleHasEnded(t *testing.T) {
	heavy.Skip(t)
	for name, end := range map[string]func(*wired, int){
		"unset":      func(w *wired, at int) { w.unsetRule(at, "r/") },
		"lengthened": func(w *wired, at int) { w.setRule(at, "r/", 24*time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			onWiresToday(t, 4, 8, func(_ *testing.T, w *wired) {
				coordinators, others := w.coordinators()
				w.stop(coordinators[2], others[0])
				due := "r/" + uuidAt(time.Now())
				w.setRule(coordinators[0], "r/", time.Second)
				time.Sleep(30 * time.Second)
				end(w, coordinators[0])
				spared := "r/" + uuidAt(time.Now())
				time.Sleep(30 * time.Second)
				w.stop(coordinators[:2]...)
				w.start(w.all()...)
				time.Sleep(30 * time.Second)
				w.expectStage(due, seal.Retired)
				w.expectStage(spared, seal.Open)
			})
		})
	}
}

func TestALooseStepThatAnUpgradeCutShortIsFinishedOnlyForNamesWithADate(t *testing.T) {
	onWiresToday(t, 3, 4, func(_ *testing.T, w *wired) {
		w.unsetRule(0, "r/")
		w.markGroup(2, seal.Marker{Span: seal.Dated("r/", uint64(time.Now().Add(-2*time.Hour).UnixMilli())), Stage: seal.Retired})
		time.Sleep(30 * time.Second)
		w.expectStage("r/2024/03/01/x", seal.Retired)
		if markers, err := w.members[0].Replicas().Markers(1); err != nil || markers.Stage("r/2024/03/01HR1Z16RYQ4T8N2W7XKJ5C3VD") != seal.Open {
			w.t.Errorf("another group has the markers %v: %v", markers.List(), err)
		}
	})
}

// The rule is late, so the clock has passed the seal, and the watermark has not.
func TestTheEndOfARuleRetiresNothingThatIsOnlySealed(t *testing.T) {
	onWiresToday(t, 3, 4, func(t *testing.T, w *wired) {
		rule := retention.Rule{Prefix: "r/", KeepSeconds: 3600, Watermark: time.Now().Add(-1000 * time.Hour)}
		if _, err := w.members[0].Retention().SetRule(t.Context(), rule); err != nil {
			t.Fatal(err)
		}
		rule.Watermark = time.Now().Add(-2 * time.Hour)
		for group := range uint32(len(w.layout.Groups)) {
			w.markGroup(group, seal.Marker{Span: rule.Span().Span, Stage: seal.Sealed})
		}
		w.unsetRule(0, "r/")
		time.Sleep(30 * time.Second)
		w.expectStage("r/"+uuidAt(rule.Watermark.Add(-time.Hour)), seal.Sealed)
	})
}

func TestAStepThatHasOnlySealedEntersTheBooks(t *testing.T) {
	onWiresToday(t, 3, 4, func(t *testing.T, w *wired) {
		w.expect(0, propose("r/2024/03/01/x", "k", "v"), node.Won, "v")
		w.unsetRule(0, "r/")
		step := seal.Dated("r/", uint64(time.Now().Add(-2*time.Hour).UnixMilli())).Strict()
		w.markGroup(2, seal.Marker{Span: step, Stage: seal.Sealed})
		time.Sleep(15 * time.Second)
		w.expectStage("r/2024/03/01/y", seal.Sealed)
		w.expect(0, read("r/2024/03/01/x"), node.Decided, "v")
		if receipts, err := w.members[0].Retention().Receipts(t.Context()); len(receipts) != 1 || receipts[0].Span.Span != step || receipts[0].Retire {
			t.Errorf("the receipts are %+v: %v", receipts, err)
		}
	})
}

func TestAnExportHasAStepThatHasJustSealed(t *testing.T) {
	onWiresToday(t, 3, 4, func(t *testing.T, w *wired) {
		w.unsetRule(0, "r/")
		step := seal.Dated("r/", uint64(time.Now().Add(-2*time.Hour).UnixMilli())).Strict()
		w.markGroup(2, seal.Marker{Span: step, Stage: seal.Sealed})
		read, err := w.members[0].Retention().ReadForExport(t.Context(), "")
		notes := admin.Books(read).Notes("", read.Steps...)
		if err != nil || len(notes) != 1 || notes[0].Sealed.Span != step {
			t.Fatalf("the notes are %+v: %v", notes, err)
		}
		w.expectStage("r/2024/03/01/y", seal.Sealed)
		time.Sleep(15 * time.Second)
		if read, err := w.members[0].Retention().Read(t.Context()); err != nil || len(read.Steps) > 0 || len(read.Receipts) != 1 {
			t.Errorf("in the end the books are %+v: %v", read, err)
		}
	})
}

func TestAnExportNamesTheGroupsThatCannotConfirmAStep(t *testing.T) {
	for name, sealed := range map[string]func(stopped uint32) uint32{
		"in a group that runs": func(uint32) uint32 { return 0 },
		"in a stopped group":   func(stopped uint32) uint32 { return stopped },
	} {
		t.Run(name, func(t *testing.T) {
			onWiresToday(t, 4, 8, func(t *testing.T, w *wired) {
				coordinators, others := w.coordinators()
				var stopped []uint32
				for _, group := range w.layout.GroupsOf(uint32(others[0] + 1)) {
					if _, both := w.layout.SeatOf(group, uint32(coordinators[2]+1)); both {
						stopped = append(stopped, group)
					}
				}
				w.unsetRule(coordinators[0], "r/")
				step := seal.Dated("r/", uint64(time.Now().Add(-2*time.Hour).UnixMilli())).Strict()
				w.markGroup(sealed(stopped[0]), seal.Marker{Span: step, Stage: seal.Sealed})
				w.stop(coordinators[2], others[0])
				for range 2 { // before and after the coordinators have looked
					if read, err := w.members[coordinators[0]].Retention().ReadForExport(t.Context(), "r/"); err != nil || !slices.Equal(read.Unheard, stopped) || read.Steps != nil {
						t.Fatalf("without the groups %v the books are %+v: %v", stopped, read, err)
					}
					time.Sleep(30 * time.Second)
				}
				w.start(coordinators[2], others[0])
				w.ready(w.all()...)
				read, err := w.members[coordinators[0]].Retention().ReadForExport(t.Context(), "r/")
				if notes := admin.Books(read).Notes("r/", read.Steps...); err != nil || read.Unheard != nil || len(notes) != 1 || notes[0].Sealed.Span != step {
					t.Errorf("with every group the books are %+v: %v", read, err)
				}
			})
		})
	}
}

func TestAnExportHasAStepThatOnlyOneReplicaHasRetired(t *testing.T) {
	onWiresToday(t, 3, 1, func(t *testing.T, w *wired) {
		w.unsetRule(0, "r/")
		step := seal.Dated("r/", uint64(time.Now().Add(-2*time.Hour).UnixMilli())).Strict()
		w.markGroup(0, seal.Marker{Span: step, Stage: seal.Sealed})
		if _, _, err := w.members[0].Replicas().Advance(t.Context(), 0, seal.Marker{Span: step, Stage: seal.Retired}); err != nil {
			t.Fatal(err)
		}
		read, err := w.members[0].Retention().Read(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		w.stop(0)
		listing, err := w.members[1].Records().List(t.Context(), node.Range{})
		if err != nil || listing.Retired != nil {
			t.Fatalf("the others have retired %v: %v", listing.Retired.List(), err)
		} else if len(read.Steps) != 1 || read.Steps[0].Span != step {
			t.Errorf("the steps are %v", read.Steps)
		}
	})
}

func TestNeitherALoneVoteNorAConflictUnderOneRuleHoldsUpAnother(t *testing.T) {
	onWiresToday(t, 3, 1, func(_ *testing.T, w *wired) {
		name, ballot := uuidAt(time.Now().Add(-time.Minute)), paxos.Ballot{Round: 1, Boot: 1}
		first, second := paxos.Proposal{Key: "first", Value: "1"}, paxos.Proposal{Key: "second", Value: "2"}
		w.stop(w.all()...)
		w.plant(0, map[string]paxos.Record{
			"a/" + name + "/vote":     {Promised: ballot, Voted: ballot, Proposal: first},
			"a/" + name + "/conflict": paxos.Decision(first).Merge(paxos.Decision(second)),
		})
		w.start(w.all()...)
		w.ready(w.all()...)
		w.stop(2)
		w.setRule(0, "a/", time.Second)
		w.setRule(0, "b/", time.Second)
		time.Sleep(5 * time.Second)
		for _, prefix := range []string{"a/", "b/"} {
			w.expect(1, read(prefix+name), node.Retired, "")
		}
	})
}

func TestARuleRetiresInTheGroupsThatTheFirstCoordinatorCannotReach(t *testing.T) {
	heavy.Skip(t)
	onWiresToday(t, 10, 10, func(_ *testing.T, w *wired) {
		coordinators, others := w.coordinators()
		w.stop(coordinators[0])
		for _, other := range others {
			w.cuts.Store([2]int{min(coordinators[0], other), max(coordinators[0], other)}, true)
		}
		w.start(coordinators[0])
		time.Sleep(5 * time.Second)
		w.setRule(coordinators[2], "r/", 5*time.Second)
		time.Sleep(10 * time.Second)
		due := "r/" + uuidAt(time.Now())
		time.Sleep(50 * time.Second)
		for group := range uint32(len(w.layout.Groups)) {
			w.expect(coordinators[2], read(w.nameIn(group, due+"/")), node.Retired, "")
		}
	})
}

func TestManyRulesShareTheTrafficOfAStep(t *testing.T) {
	heavy.Skip(t)
	onWiresToday(t, 3, 20, func(t *testing.T, w *wired) {
		const rules, keep = 100, 100 * time.Minute // a step each minute
		for i := range rules {
			w.setRule(0, fmt.Sprint("tenant-", i, "/"), keep)
		}
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(55 * time.Second)))
		due, before := uuidAt(time.Now().Add(-keep)), w.cards[2].out.carried.Load()
		time.Sleep(30 * time.Second)
		for i := range rules {
			w.expectStage(fmt.Sprint("tenant-", i, "/", due), seal.Retired)
		}
		each := (w.cards[2].out.carried.Load() - before) / rules / 20
		if t.Log(each); each > 500 {
			t.Errorf("a node has sent %d bytes for each rule and group", each)
		}
	})
}

func TestAFullNodeThatWasAwayLearnsOfARetirement(t *testing.T) {
	onWiresToday(t, 3, 4, func(_ *testing.T, w *wired) {
		w.decide(0, "day/", 10)
		w.stop(2)
		w.carry(0, orderFor("day/", true))
		time.Sleep(time.Minute)
		full := new(atomic.Bool)
		full.Store(true)
		w.members[2].fs = atItsReserve{w.members[2].fs, full}
		w.start(2)
		time.Sleep(30 * time.Second)
		w.expectStage("day/0", seal.Retired)
	})
}

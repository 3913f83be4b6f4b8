package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// target is a closed cluster, and what the last restore into it has reported.
type target struct {
	*admin.Client
	t         *testing.T
	progress  []int
	differing []string
	undated   admin.UndatedNames
}

func startTarget(t *testing.T) *target {
	c := localtest.Start(t, local.Config{Nodes: 3, Groups: 1, ForRestore: true})
	return &target{Client: &admin.Client{Addresses: c.Endpoints(), Cluster: c.ID(), Timeout: time.Minute}, t: t}
}

func (c *target) restore(f Folder, acceptDamage bool) (topology.Restore, error) {
	c.progress, c.differing = nil, nil
	return Restore{
		Folder: f, Cluster: c.Client, AcceptDamage: acceptDamage, Undated: c.undated, Verified: func(Report) {},
		Progress: func(done int) { c.progress = append(c.progress, done) },
		Differs:  func(slot string) { c.differing = append(c.differing, slot) },
	}.Run(c.t.Context())
}

func (c *target) decide(slot, value string) {
	_, err := c.Import(c.t.Context(), fmt.Appendf(nil, `[{"slot":%q,"value":%q,"key":"k"}]`, slot, value), admin.Keys{})
	must(c.t, err)
}

func (c *target) expect(want string) {
	c.t.Helper()
	page, err := c.Export(c.t.Context(), 0, "", "")
	must(c.t, err)
	var held []string
	for _, d := range page.Decisions {
		held = append(held, d.Slot+"="+d.Value)
	}
	for _, note := range page.Notes {
		held = append(held, "sealed:"+note.Sealed.Prefix)
	}
	if got := strings.Join(held, " "); got != want {
		c.t.Errorf("the cluster holds %s, want %s", got, want)
	}
}

func (c *target) expectNotWhole(err, want error) {
	c.t.Helper()
	if _, refusal := c.SetRestore(c.t.Context(), topology.Restore{Stage: topology.RestoreOpened}); !errors.Is(err, want) || !strings.Contains(fmt.Sprint(refusal), "has not ended") {
		c.t.Fatalf("the restore says %v, and opening %v", err, refusal)
	}
}

func prefixes(prefix string) []stream.Span { return []stream.Span{{Span: seal.Prefix(prefix)}} }

func TestADamagedBackupIsRestoredOnlyOnRequestAndALaterRunAddsTheRest(t *testing.T) {
	t.Parallel()
	old, c := ticking{start: time.Now()}, startTarget(t)
	f, _ := memFolder(t)
	w := old.fill(t, f, 5)
	must(t, w.append(t.Context(), header{additions: additions{Retired: prefixes("1"), Sealed: prefixes("3")}, place: w.latest().place}, nil))
	must(t, f.disk().Rename(f.path(w.chain[2].name()), "/aside"))
	_, err := c.restore(f, false)
	c.expectNotWhole(err, ErrDamaged)

	state, err := c.restore(f, true)
	if must(t, err); state.Complete != Stamp(w.chain[1].Complete) {
		t.Error(state)
	}
	c.expect("2=v 4=v 5=v")

	must(t, f.disk().Rename("/aside", f.path(w.chain[2].name())))
	state, err = c.restore(f, false)
	if must(t, err); state.Complete != Stamp(w.chain[4].Complete) || !slices.Equal(c.progress, []int{2, 5}) {
		t.Error(state, c.progress)
	}
	c.expect("2=v 3=v 4=v 5=v sealed:3")
}

func TestASlotWithTwoDecisionsHoldsUpEveryRunUntilAnOperatorHasActed(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 3)
	must(t, w.append(t.Context(), header{additions: additions{Conflicts: []admin.Conflict{{Slot: "1"}}}, place: w.latest().place}, nil))
	_, err := c.restore(f, false)
	c.expectNotWhole(err, ErrConflict)

	c.decide("1", "chosen")
	c.decide("2", "mistaken")
	for range 2 {
		_, err = c.restore(f, false)
		if c.expectNotWhole(err, ErrConflict); !slices.Equal(c.differing, []string{"2"}) {
			t.Error(c.differing)
		}
	}
	must(t, c.ApplyNote(t.Context(), admin.Note{Retired: &prefixes("2")[0]}))
	_, err = c.restore(f, false)
	must(t, err)
	c.expect("1=chosen 3=v")
}

func TestALaterRunSkipsWhatWasLoadedAndNoMore(t *testing.T) {
	verified := func(f Folder) Report {
		r, err := f.Verify(t.Context())
		must(t, err)
		return r
	}
	f, _ := memFolder(t)
	other, _ := memFolder(t)
	w := ticking{}.fill(t, f, 70)
	ticking{}.fill(t, other, 70)
	inParts, another := verified(f), verified(other)
	must(t, w.merge(t.Context(), t.Context()))
	merged := verified(f)
	for done := range 71 {
		skipped := func(first, second Report) int {
			l := loading{Restore: Restore{Progress: func(int) {}}, report: first, tables: new(tableLoad)}
			l.advance(done)
			return (&loading{report: second, state: l.state}).loadedBefore()
		}
		if skipped(inParts, inParts) != done || skipped(merged, merged) != done || skipped(inParts, merged) > done || skipped(merged, inParts) > done || skipped(merged, another) > 0 {
			t.Error("after ", done)
		}
	}
}

func TestALogIsRetiredOnlyAsAWholeBeforeTheOpeningAndThenNotBridged(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	for _, slot := range []string{"last/once/17", "whole/once/17"} {
		must(t, w.append(t.Context(), header{Decisions: 1, place: w.latest().place}, fmt.Appendf(nil, `{"slot":%q,"value":"once/2 result","key":"k"}`+"\n", slot)))
	}
	_, err := c.restore(f, false)
	must(t, err)
	if c.ApplyNote(t.Context(), admin.Note{Retired: &prefixes("last/once/17")[0]}) == nil {
		t.Error("the end of a log was retired alone")
	}
	must(t, c.ApplyNote(t.Context(), admin.Note{Retired: &prefixes("whole/")[0]}))
	_, err = c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
	must(t, err)
	c.expect("1=v last/once/1=once/2 result last/once/17=once/2 result")
}

func TestALogWhoseLastSlotWasRetiredBeforeTheBackupIsBridged(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	must(t, w.append(t.Context(), header{Decisions: 1, place: w.latest().place}, []byte(`{"slot":"last/once/16","value":"once/2 claim","key":"k"}`+"\n")))
	must(t, w.append(t.Context(), header{additions: additions{Retired: slices.Concat(prefixes("fee/once/2025"), prefixes("last/once/17"), prefixes("whole/"))}, place: w.latest().place}, nil))
	_, err := c.restore(f, false)
	must(t, err)
	_, err = c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
	must(t, err)
	c.expect("1=v last/once/1= last/once/16=once/2 claim")
}

func TestTheOldLinesOfAFolderAreDoubtedOnceItsClusterSaysThatItRanWithoutTLS(t *testing.T) {
	t.Parallel()
	for _, plain := range []bool{false, true} {
		c, source := startTarget(t), ticking{start: time.Now().Add(time.Hour)}
		f, _ := memFolder(t)
		w := source.fill(t, f, 1)
		must(t, w.append(t.Context(), header{Decisions: 1, place: w.latest().place}, []byte(`{"slot":"old","value":"v","owner":"billing","key":"7","joined":true}`+"\n")))
		for _, says := range []bool{plain, false} { // a node of release 0.2.0 says nothing
			source.books = func() admin.Books { return admin.Books{PlainText: says} }
			must(t, Backup{Folder: f, Source: source.source(), UntilComplete: true, Saved: func(time.Time, int) {}, Waiting: func(string) {}}.Run(t.Context()))
		}
		_, err := c.restore(f, false)
		must(t, err)
		found, err := c.Inspect(t.Context(), "old")
		if must(t, err); (found.Decision.Format4 == paxos.Doubted) != plain {
			t.Errorf("without TLS: %v; restored: %+v", plain, found.Decision)
		}
	}
}

func TestARestoreBridgesNoGapThatALaterRunOrAnImportMayFill(t *testing.T) {
	t.Parallel()
	const claim, result = "once/2 claim", "once/2 result"
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	add := func(slot, value string, sealed ...stream.Span) {
		must(t, w.append(t.Context(), header{additions: additions{Sealed: sealed}, Decisions: 1, place: w.latest().place}, fmt.Appendf(nil, `{"slot":%q,"value":%q,"key":"k"}`+"\n", slot, value)))
	}
	add("sealed/once/17", result, prefixes("sealed/")...)
	add("mended/once/1", claim)
	for _, name := range []string{"mended", "imported", "opened"} {
		add(name+"/once/17", result)
	}
	must(t, f.disk().Rename(f.path(w.chain[2].name()), "/aside"))
	_, err := c.restore(f, true)
	must(t, errors.Join(err, f.disk().Rename("/aside", f.path(w.chain[2].name()))))
	_, err = c.restore(f, false)
	must(t, err)
	c.decide("imported/once/1", claim)
	_, err = c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
	must(t, err)
	c.expect(fmt.Sprintf("1=v imported/once/1=%s imported/once/17=%s mended/once/1=%[1]s mended/once/17=%[2]s "+
		"opened/once/1=%[2]s opened/once/17=%[2]s sealed/once/1=%[2]s sealed/once/17=%[2]s sealed:sealed/", claim, result))
}

func TestTheDecisionToKeepCanBeImportedAsARestorePrintsIt(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	kept := fmt.Sprintf(`"value":"%s amount=12500000","owner":"app","key":"k1"`, strings.Repeat("x", 100))
	var conflict admin.Conflict
	must(t, json.Unmarshal([]byte(`{"slot":"1","conflicting_decisions":[{"id":"a",`+kept+`},{"id":"b","value_base64":"/w==","key":"k2"}]}`), &conflict))
	must(t, w.append(t.Context(), header{additions: additions{Conflicts: []admin.Conflict{conflict}}, place: w.latest().place}, nil))
	_, err := c.restore(f, false)
	c.expectNotWhole(err, ErrConflict)
	var printed []paxos.Proposal
	for _, line := range regexp.MustCompile(`\{.*\}`).FindAllString(err.Error(), -1) {
		var d admin.Decision
		must(t, json.Unmarshal([]byte(line), &d))
		printed = append(printed, d.Proposal)
	}
	want := []paxos.Proposal{{Value: strings.Repeat("x", 100) + " amount=12500000", Owner: "app", Key: "k1"}, {Value: "\xff", Key: "k2"}}
	if !slices.Equal(printed, want) {
		t.Errorf("an import reads %v from: %v", printed, err)
	}
}

func TestALogThatIsNamedAsTheClusterOpensIsBridgedOrRefused(t *testing.T) {
	t.Parallel()
	const logs = 300
	c := startTarget(t)
	f, _ := memFolder(t)
	ticking{start: time.Now()}.fill(t, f, 1)
	_, err := c.restore(f, false)
	must(t, err)
	var lines []string
	for i := range logs {
		lines = append(lines, fmt.Sprintf(`{"slot":"job/%d/once/17","value":"once/2 result","key":"k"}`, i))
	}
	_, err = c.Import(t.Context(), []byte("["+strings.Join(lines, ",")+"]"), admin.Keys{})
	must(t, err)
	opened, named := make(chan error, 1), 0
	for ; named < logs; named++ {
		log := oncelog.LongLogs{}
		log.Add(fmt.Sprintf("job/%d/once/17", named), paxos.Decision(paxos.Proposal{Value: "once/2 result"}), 1)
		if err := c.NameLogs(t.Context(), log); err != nil && named > 20 && strings.Contains(err.Error(), "not being restored") {
			break
		} else if must(t, err); named == 20 {
			go func() {
				_, err := c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
				opened <- err
			}()
		}
	}
	must(t, <-opened)
	page, err := c.Export(t.Context(), 0, "job/", "")
	must(t, err)
	for i := range named {
		if filler := fmt.Sprintf("job/%d/once/1", i); !slices.ContainsFunc(page.Decisions, func(d admin.Decision) bool { return d.Slot == filler }) {
			t.Errorf("%s is still a gap", filler)
		}
	}
}

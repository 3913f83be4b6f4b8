package backup

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The result would live on in its copy at pay/once/1.
func TestABridgedLogIsRetiredOnlyAsAWhole(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	must(t, w.append(t.Context(), header{Decisions: 1, place: w.latest().place}, []byte(`{"slot":"pay/once/17","value":"once/2 result secret","key":"k"}`+"\n")))
	_, err := c.restore(f, false)
	must(t, err)
	_, err = c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
	must(t, err)
	expectKept := func(want int) {
		t.Helper()
		page, err := c.Export(t.Context(), 0, "pay/", "")
		if must(t, err); len(page.Decisions) != want {
			t.Fatalf("the log has %v; want %d slots", page.Decisions, want)
		}
	}
	expectRefusal := func(what string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), `under "pay/once/"`) {
			t.Errorf("%s: got the error %v, want one that names the log", what, err)
		}
	}
	retire := func(span seal.Span) error {
		_, err := c.Carry(t.Context(), retention.Order{Span: stream.Span{Span: span}, Retire: true}, func(retention.Progress) {})
		return err
	}

	for _, span := range []seal.Span{seal.Slot("pay/once/17"), seal.Prefix("pay/once/17"), seal.Before("pay/", "pay/once/10")} {
		expectRefusal(span.String(), retire(span))
		expectRefusal("an import of "+span.String(), c.ApplyNote(t.Context(), admin.Note{Retired: &stream.Span{Span: span}}))
	}
	_, err = c.SetRule(t.Context(), retention.Rule{Prefix: "pay/once/", KeepSeconds: 60, Compact: true, Watermark: time.Now().Add(-time.Hour)})
	expectRefusal("a rule", err)
	expectKept(2)
	must(t, retire(seal.Prefix("pay/once/")))
	expectKept(0)
}

// A standby is restored again and again, so a marker can follow its decision.
func TestALaterRunRetiresASlotThatIsInNoLongLog(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	for _, line := range []string{`"fee/once/2025","value":"9"`, `"fee/once/2026","value":"9"`, `"pay/once/1","value":"once/2 result"`} {
		must(t, w.append(t.Context(), header{Decisions: 1, place: w.latest().place}, []byte(`{"slot":`+line+`,"key":"k"}`+"\n")))
	}
	_, err := c.restore(f, false)
	must(t, err)
	must(t, w.append(t.Context(), header{additions: additions{Retired: []stream.Span{{Span: seal.Slot("fee/once/2025")}, {Span: seal.Slot("pay/once/1")}}}, place: w.latest().place}, nil))
	_, err = c.restore(f, false)
	must(t, err)
	c.expect("1=v fee/once/2026=9")
	_, err = c.SetRule(t.Context(), retention.Rule{Prefix: "fee/once/", KeepSeconds: 60, Compact: true, Watermark: time.Now().Add(-time.Hour)})
	must(t, err)
}

func TestALogThatIsKnownByItsBridgeAloneIsNotCut(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	must(t, w.append(t.Context(), header{Decisions: 1, place: w.latest().place}, []byte(`{"slot":"pay/once/40","value":"once/2 result","key":"k"}`+"\n")))
	_, err := c.restore(f, false)
	must(t, err)
	_, err = c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
	must(t, err)
	if err := c.CheckWhole(t.Context(), seal.Prefix("pay/once/4")); !errors.Is(err, oncelog.ErrCut) {
		t.Errorf("got the error %v, want a refusal", err)
	}
}

func TestARetiredEndIsBridgedIfAnEarlySlotShowsItsLog(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	lines := `{"slot":"fee/once/0","value":"9","key":"k"}` + "\n" + `{"slot":"pay/once/0","value":"once/2 release","key":"k"}` + "\n"
	must(t, w.append(t.Context(), header{additions: additions{Retired: append(prefixes("fee/once/17"), prefixes("pay/once/17")...)}, Decisions: 2, place: w.latest().place}, []byte(lines)))
	_, err := c.restore(f, false)
	must(t, err)
	_, err = c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
	must(t, err)
	c.expect("1=v fee/once/0=9 pay/once/0=once/2 release pay/once/1=")
}

// Such a cluster fills nothing by itself, so the restore has to look at the early slots.
func TestARetiredEndIsBridgedInAClusterOfAnEarlyLevel(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	line := `{"slot":"pay/once/0","value":"once/2 release","key":"k"}` + "\n"
	must(t, w.append(t.Context(), header{additions: additions{Retired: prefixes("pay/once/17")}, Decisions: 1, place: w.latest().place}, []byte(line)))
	r := Restore{Folder: f, Cluster: c.Client, Progress: func(int) {}}
	report, err := r.Verify(t.Context())
	must(t, err)
	layout, err := c.CurrentMap(t.Context())
	must(t, err)
	layout.Level = topology.StrictLevel - 1
	must(t, (&loading{Restore: r, report: report, tables: &tableLoad{layout: layout}, saved: time.Now()}).load(t.Context(), layout))
	if held, err := c.Held(t.Context())("pay/once/1"); err != nil || len(held) == 0 || held[0].Key != oncelog.GapFillerKey {
		t.Errorf("the bridge's slot holds %v: %v", held, err)
	}
}

package admin_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

func TestAnyKeyAndValueSurviveALine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.OneOf(rapid.StringN(0, 20, 100), rapid.Map(rapid.SliceOfN(rapid.Byte(), 0, 100), func(b []byte) string { return string(b) }))
		want := admin.Decision{Slot: "a/<é>", Proposal: paxos.Proposal{
			Owner: rapid.SampledFrom([]string{"", "app"}).Draw(t, "owner"),
			Key:   "k" + text.Draw(t, "key"), Value: text.Draw(t, "value"), At: rapid.Uint64Max(1<<44).Draw(t, "at"),
		}}
		line, err := json.Marshal(want)
		var got admin.Decision
		if err = errors.Join(err, json.Unmarshal(line, &got)); err != nil || got.Slot != want.Slot || got.Proposal != want.Proposal {
			t.Fatalf("%s became %+v: %v", line, got, err)
		}
	})
}

func TestEscapesThatMeanOneThingAreAccepted(t *testing.T) {
	var got admin.Decision
	if err := json.Unmarshal([]byte(`{"slot": "a", "value": "\ud83d\uDE00 \\udcff", "key": "k"}`), &got); err != nil || got.Value != `😀 \udcff` {
		t.Errorf("got %q, %v", got.Value, err)
	}
}

func TestALineThatLeavesRoomForAGuessIsRefused(t *testing.T) {
	for _, line := range []string{
		`null`,
		`{"slot": "a", "value": "v", "value": "w", "key": "k"}`,
		`{"slot": "a", "value": "v", "Value": "w", "key": "k"}`,
		`{"slot": "a", "key": "k"}`,
		`{"slot": "a", "value": "v"}`,
		`{"slot": "a", "value": "v", "key": ""}`,
		`{"slot": "a", "value": "v", "value_base64": "dw==", "key": "k"}`,
		`{"slot": "a", "value": "v", "key": "k", "from_a_later_release": 1}`,
		`{"slot": "a", "value": "` + "\xff" + `", "key": "k"}`,
		`{"slot": "a", "value": "` + strings.Repeat("v", topology.MaxValue+1) + `", "key": "k"}`,
		`{"slot": "a\udcff", "value": "v", "key": "k"}`,
		`{"slot": "a", "value": "\\\ud83d", "key": "k"}`,
		`{"slot": "a", "value": "v", "key": "k", "at": "9999-12-31T23:59:59-05:00"}`,
		`{"slot": "\u0000map/1", "value": "v", "key": "k"}`,
	} {
		if json.Unmarshal([]byte(line), new(admin.Decision)) == nil {
			t.Errorf("accepted %.80s", line)
		}
	}
}

// exporter pages through twenty decisions in three groups, two at a time.
func exporter(t *testing.T) admin.Exporter {
	layout, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 3)
	if err != nil {
		t.Fatal(err)
	}
	fetch := func(_ context.Context, group uint32, _, after string) (page admin.Page, err error) {
		page.Cluster = layout.Cluster.String()
		for i := range 20 {
			if slot := fmt.Sprintf("slot/%02d", i); layout.Locate(slot).Group == group && slot > after && page.Next == "" {
				page.Decisions = append(page.Decisions, admin.Decision{Slot: slot, Proposal: paxos.Proposal{Key: "k", Value: "v"}})
				if len(page.Decisions) == 2 {
					page.Next = slot
				}
			}
		}
		return page, nil
	}
	noOrders := func(context.Context) (admin.Books, error) { return admin.Books{}, nil }
	return admin.Exporter{Map: layout, Fetch: fetch, Books: noOrders, Progress: func(admin.Position) {}}
}

func TestAnExportCutAtAnyByteResumesToTheSameFile(t *testing.T) {
	e := exporter(t)
	var whole bytes.Buffer
	if at, err := e.Export(t.Context(), admin.Position{}, &whole); err != nil || at.Written != 20 {
		t.Fatalf("exported %d: %v", at.Written, err)
	}
	for cut := range whole.Len() + 1 {
		at, kept, err := e.Recover(bytes.NewReader(whole.Bytes()[:cut]))
		if err != nil {
			t.Fatal(err)
		}
		file := bytes.NewBuffer(slices.Clone(whole.Bytes()[:kept]))
		if at, err = e.Export(t.Context(), at, file); err != nil || at.Written != 20 || file.String() != whole.String() {
			t.Fatalf("cut at byte %d, it counts %d (%v) and holds\n%s", cut, at.Written, err, file)
		}
	}
}

func TestAnInterruptedImportGoesOnWhereItSaysItStopped(t *testing.T) {
	var file strings.Builder
	const lines = 2500
	for i := range lines {
		size := 1
		if i < 100 {
			size = topology.MaxValue
		}
		fmt.Fprintf(&file, `{"slot": "%d", "value": "%s", "key": "k"}`+"\n", i, strings.Repeat("v", size))
	}
	var arrived []admin.Decision
	var batches int
	importer := admin.Importer{Progress: func(int, int, admin.Imported) {}}
	importer.Send = func(_ context.Context, batch []byte) (admin.Imported, error) {
		if batches++; batches == 3 {
			return admin.Imported{}, errors.New("unavailable")
		}
		var decisions []admin.Decision
		if err := json.Unmarshal(batch, &decisions); err != nil || len(batch) > admin.MaxBatchBytes || len(decisions) > admin.MaxBatchDecisions {
			t.Fatalf("a batch of %d decisions and %d bytes: %v", len(decisions), len(batch), err)
		}
		arrived = append(arrived, decisions...)
		return admin.Imported{}, nil
	}

	done, err := importer.Import(t.Context(), strings.NewReader(file.String()), 0)
	if err == nil || done != len(arrived) {
		t.Fatalf("%d arrived, and it says %d: %v", len(arrived), done, err)
	}
	if done, err = importer.Import(t.Context(), strings.NewReader(file.String()), done); err != nil || done != lines || len(arrived) != lines {
		t.Fatalf("%d arrived, and it says %d: %v", len(arrived), done, err)
	}
	for i, d := range arrived {
		if d.Slot != fmt.Sprint(i) {
			t.Fatalf("line %d arrived as slot %s", i, d.Slot)
		}
	}
}

// The cluster that the lines came from would confirm each, and the new one would never have them.
func TestAnImportThatFailsOverToAnotherClusterStops(t *testing.T) {
	cluster := "new"
	importer := admin.Importer{Progress: func(int, int, admin.Imported) { cluster = "old" }}
	importer.Send = func(context.Context, []byte) (admin.Imported, error) { return admin.Imported{Cluster: cluster}, nil }
	file := strings.Repeat(`{"slot": "s", "value": "v", "key": "k"}`+"\n", 2*admin.MaxBatchDecisions)
	if done, err := importer.Import(t.Context(), strings.NewReader(file), 0); err == nil || done != admin.MaxBatchDecisions {
		t.Errorf("it says that %d lines are done: %v", done, err)
	}
}

func TestAnExportThatFailsOverToAnotherClusterStops(t *testing.T) {
	e, other := exporter(t), exporter(t)
	own := e.Fetch
	e.Fetch = func(ctx context.Context, group uint32, prefix, after string) (admin.Page, error) {
		if group > 0 {
			return other.Fetch(ctx, group, prefix, after)
		}
		return own(ctx, group, prefix, after)
	}
	if at, err := e.Export(t.Context(), admin.Position{}, new(bytes.Buffer)); err == nil || at.Group != 1 {
		t.Errorf("it came to %+v: %v", at, err)
	}
}

func TestADecisionWithAnyTimeCanBeExportedAndImported(t *testing.T) {
	for _, at := range []uint64{253402318799000, math.MaxInt64, math.MaxUint64} {
		line, err := json.Marshal(admin.Decision{Slot: "a", Proposal: paxos.Proposal{Key: "k", At: at}})
		var got admin.Decision
		if err = errors.Join(err, json.Unmarshal(line, &got)); err != nil || got.Time().Year() != 9999 {
			t.Errorf("%d became %s: %v", at, line, err)
		}
	}
}

func TestALongKeyWithATimeThatLooksMarkedCanBeExportedAndImported(t *testing.T) {
	key := strings.Repeat("k", topology.MaxKey)
	line, err := json.Marshal(admin.Decision{Slot: "a", Proposal: paxos.Proposal{Owner: "app", Key: key, At: 1<<47 + 7}})
	var got admin.Decision
	if err = errors.Join(err, json.Unmarshal(line, &got)); err != nil || got.Owner != "app" || got.Key != key || got.At != 1<<47+7 {
		t.Errorf("%s became %+v: %v", line, got, err)
	}
}

func TestAnImportThatIsToSkipMoreLinesThanThereAreFails(t *testing.T) {
	if _, err := (admin.Importer{}).Import(t.Context(), strings.NewReader("one\ntwo\n"), 3); err == nil {
		t.Error("it succeeded")
	}
}

func TestAnExportToAFileIsCompleteOrFailsWhateverRunsBesideIt(t *testing.T) {
	var whole bytes.Buffer
	e := exporter(t)
	if _, err := e.Export(t.Context(), admin.Position{}, &whole); err != nil {
		t.Fatal(err)
	}
	interrupted := e
	interrupted.Fetch = func(context.Context, uint32, string, string) (admin.Page, error) {
		return admin.Page{}, context.Canceled
	}
	for name, c := range map[string]struct {
		beside   func(path, partial string)
		succeeds bool
	}{
		"another export": {func(path, _ string) { _, _ = interrupted.ToFile(t.Context(), path, false) }, true},
		"a cut":          {func(_, partial string) { _ = os.Truncate(partial, 0) }, false},
		"another file":   {func(_, partial string) { os.Remove(partial); _ = os.WriteFile(partial, nil, 0o600) }, false},
	} {
		dir, first, once := t.TempDir(), e, false
		path := filepath.Join(dir, "out.jsonl")
		first.Progress = func(at admin.Position) {
			if partials, _ := filepath.Glob(path + "*.partial"); at.Written > 8 && !once {
				c.beside(path, partials[0])
				once = true
			}
		}
		_, err := first.ToFile(t.Context(), path, false)
		if _, absent := os.Stat(path); c.succeeds != (err == nil) || c.succeeds != (absent == nil) {
			t.Errorf("beside %s: %v, and %v", name, err, absent)
		}
		if err != nil {
			_, err = e.ToFile(t.Context(), path, true)
		}
		left, _ := os.ReadDir(dir)
		if got, _ := os.ReadFile(path); err != nil || string(got) != whole.String() || len(left) != 1 {
			t.Errorf("beside %s: %v, and of %v the export holds\n%s", name, err, left, got)
		}
	}
}

func TestAnExportThatWasRefusedIsNotResumedFromTheOneThatHeldItsFile(t *testing.T) {
	older, path := exporter(t), filepath.Join(t.TempDir(), "all.jsonl")
	newer, fetch := older, older.Fetch
	older.Fetch = func(ctx context.Context, group uint32, prefix, after string) (admin.Page, error) {
		if group < 2 {
			page, err := fetch(ctx, group, prefix, after)
			page.Decisions = page.Decisions[:min(1, len(page.Decisions))] // the others are decided later
			return page, err
		}
		if err := admin.DiscardPartial(path); !errors.Is(err, admin.ErrLocked) {
			t.Errorf("a second export began: %v", err)
		}
		return admin.Page{}, errors.New("stopped")
	}
	if at, err := older.ToFile(t.Context(), path, false); err == nil || at.Written == 0 {
		t.Fatalf("the older export came to %+v: %v", at, err)
	}
	if at, err := newer.ToFile(t.Context(), path, true); err != nil || at.Written != 20 {
		t.Errorf("exported %d of 20: %v", at.Written, err)
	}
	if left, _ := filepath.Glob(path + ".*"); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

func TestAnExportThatFetchesAheadWritesTheSameFile(t *testing.T) {
	e := exporter(t)
	var files [4]bytes.Buffer
	for e.Ahead = range files {
		at, err := e.Export(t.Context(), admin.Position{}, &files[e.Ahead])
		if got := files[e.Ahead].String(); err != nil || at.Written != 20 || got != files[0].String() {
			t.Errorf("%d groups ahead: %v, and it wrote\n%s", e.Ahead, err, got)
		}
	}
}

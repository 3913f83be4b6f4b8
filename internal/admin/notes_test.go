package admin_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// overtaken is an export with one seal, which a retirement overtakes after its first group.
func overtaken(t *testing.T) admin.Exporter {
	e := exporter(t)
	fetch := e.Fetch
	e.Fetch = func(ctx context.Context, group uint32, prefix, after string) (admin.Page, error) {
		page, err := fetch(ctx, group, prefix, after)
		if group > 0 {
			page.Retired = []stream.Span{{Span: seal.Prefix("old/")}}
		} else if after == "" {
			page.Notes = []admin.Note{{Sealed: &stream.Span{Span: seal.Prefix("day/")}}}
		}
		return page, err
	}
	return e
}

// checkAndLoad does what the command does.
func checkAndLoad(t *testing.T, importer admin.Importer, files ...string) error {
	var inputs []admin.Input
	for i, file := range files {
		inputs = append(inputs, admin.Input{Name: string(rune('a' + i)), Reader: bytes.NewBufferString(file)}) // which is like a pipe
	}
	checked, err := importer.Check(t.Context(), inputs...)
	if err != nil {
		return err
	}
	defer checked.Close()
	_, err = checked.Load(t.Context())
	return err
}

// stepsOfImport returns what an import does, in order.
func stepsOfImport(t *testing.T, files ...string) (steps []string, _ error) {
	err := checkAndLoad(t, admin.Importer{
		Progress: func(int, int, admin.Imported) {},
		Send: func(context.Context, []byte) (admin.Imported, error) {
			steps = append(steps, "decide")
			return admin.Imported{}, nil
		},
		Apply: func(_ context.Context, n admin.Note) error {
			steps = append(steps, map[bool]string{true: "retire", false: "seal"}[n.Retired != nil])
			return nil
		},
	}, files...)
	return steps, err
}

func TestAnImportRetiresFirstAndSealsLastAndOnlyIfItIsWhole(t *testing.T) {
	var file bytes.Buffer
	if _, err := overtaken(t).Export(t.Context(), admin.Position{}, &file); err != nil {
		t.Fatal(err)
	}
	whole := file.String()
	if steps, err := stepsOfImport(t, whole); err != nil || !slices.Equal(steps, []string{"retire", "decide", "seal"}) {
		t.Errorf("%v, %v", steps, err)
	}
	cut := whole[:strings.LastIndex(whole, `{"verdict_export"`)]
	if steps, err := stepsOfImport(t, cut); err == nil || steps != nil {
		t.Errorf("without a trailer: %v, %v", steps, err)
	}
}

func TestAnExportWithNotesResumesFromAnyLine(t *testing.T) {
	e := overtaken(t)
	var whole, part bytes.Buffer
	if _, err := e.Export(t.Context(), admin.Position{}, &whole); err != nil {
		t.Fatal(err)
	}
	for line := range bytes.Lines(whole.Bytes()) {
		part.Write(line)
		at, size, _ := e.Recover(bytes.NewReader(part.Bytes()))
		resumed := bytes.NewBuffer(bytes.Clone(part.Bytes()[:size]))
		_, err := e.Export(t.Context(), at, resumed)
		text, decisions := resumed.String(), 0
		for _, bad := range admin.ReadLines(resumed, 0) {
			if decisions++; bad != nil {
				err = bad
			}
		}
		if err != nil || decisions != 20 || strings.Count(text, `{"sealed"`) != 1 || !strings.Contains(text, `{"retired"`) {
			t.Fatalf("resumed after %s: %v\n%s", line, err, text)
		}
	}
}

func TestAnExportThatSkipsAGroupHasTheRestAndSealsNothing(t *testing.T) {
	e := overtaken(t)
	fetch := e.Fetch
	e.Fetch = func(ctx context.Context, group uint32, prefix, after string) (admin.Page, error) {
		if group == 1 {
			return admin.Page{}, admin.UnavailableError{}
		}
		return fetch(ctx, group, prefix, after)
	}
	var skipped []uint32
	e.Ahead, e.Skip = 2, func(group uint32, _ error) { skipped = append(skipped, group) }
	var whole, file bytes.Buffer
	_, _ = overtaken(t).Export(t.Context(), admin.Position{}, &whole)
	if _, err := e.Export(t.Context(), admin.Position{}, &file); err != nil || !slices.Equal(skipped, []uint32{1}) {
		t.Fatalf("skipped %v: %v", skipped, err)
	}
	for l, err := range admin.ReadLines(&whole, 0) {
		if has := bytes.Contains(file.Bytes(), l.Text); err != nil || has == (e.Map.GroupOf(l.Slot) == 1) {
			t.Errorf("%s is in the export: %v, %v", l.Slot, has, err)
		}
	}
	if steps, err := stepsOfImport(t, file.String()); err == nil || steps != nil {
		t.Errorf("its import: %v, %v", steps, err)
	}
}

func TestAnImportRetiresNothingBeyondTheExportedPrefixUnlessItIsToldTo(t *testing.T) {
	const file = `{"verdict_export":"header","prefix":"batch/2025-0"}
{"retired":{"prefix":"batch/","dated_before":"2025-03-01T00:00:00Z","dates":"strict"}}
{"verdict_export":"trailer","lines":1}`
	for _, wider := range []admin.Wider{"", admin.SkipWider, admin.ApplyWider} {
		retired := false
		apply := func(context.Context, admin.Note) error { retired = true; return nil }
		err := checkAndLoad(t, admin.Importer{Apply: apply, Wider: wider}, file)
		if retired != (wider == admin.ApplyWider) || (err != nil) != (wider == "") {
			t.Errorf("with %q: retired %v, and %v", wider, retired, err)
		}
	}
}

func TestAnImportSealsNothingOfWhichItSkipsTheRetirement(t *testing.T) {
	const file = `{"verdict_export":"header","prefix":"batch/2025-0"}
{"sealed":{"prefix":"batch/2025-01-07/"}}
{"sealed":{"prefix":"batch/2025-02"}}
{"sealed":{"prefix":"batch/2025-03-07/"}}
{"retired":{"prefix":"batch/","dated_before":"2025-02-15T00:00:00Z"}}
{"verdict_export":"trailer","lines":4}`
	applied := make(chan string, 4)
	apply := func(_ context.Context, n admin.Note) error { applied <- n.Sealed.Prefix; return nil }
	err := checkAndLoad(t, admin.Importer{Apply: apply, Wider: admin.SkipWider}, file)
	if count := len(applied); err != nil || count != 1 || <-applied != "batch/2025-03-07/" {
		t.Errorf("%d seals, and %v; want only that of March", count, err)
	}
}

func TestLinesWithoutAHeaderSealNothingAndApplyNoWatermarkUnasked(t *testing.T) {
	const decision = `{"slot":"day/1","value":"v","key":"k"}`
	if steps, err := stepsOfImport(t, `{"sealed":{"prefix":"day/"}}`+"\n"+decision); err == nil || steps != nil {
		t.Errorf("with a seal: %v, %v", steps, err)
	}
	for _, wider := range []admin.Wider{"", admin.SkipWider, admin.ApplyWider} {
		retired := false
		apply := func(context.Context, admin.Note) error { retired = true; return nil }
		err := checkAndLoad(t, admin.Importer{Apply: apply, Wider: wider}, `{"retired":{"prefix":"batch/","dated_before":"2025-03-01T00:00:00Z","dates":"strict"}}`)
		if retired != (wider == admin.ApplyWider) || (err != nil) != (wider == "") {
			t.Errorf("a watermark with %q: retired %v, and %v", wider, retired, err)
		}
	}
}

func TestAnExportWithGapsReplacesNoFile(t *testing.T) {
	e, path := exporter(t), filepath.Join(t.TempDir(), "all.jsonl")
	if _, err := e.ToFile(t.Context(), path, false); err != nil {
		t.Fatal(err)
	}
	whole, _ := os.ReadFile(path)
	e.Skip = func(uint32, error) {}
	e.Fetch = func(context.Context, uint32, string, string) (admin.Page, error) {
		return admin.Page{}, admin.UnavailableError{}
	}
	for run := range 2 {
		_, err := e.ToFile(t.Context(), path, false)
		beside, _ := filepath.Glob(path + ".incomplete-*")
		if left, _ := os.ReadFile(path); err != nil || !bytes.Equal(left, whole) || len(beside) != run+1 {
			t.Fatalf("%v; beside %v the file holds\n%s", err, beside, left)
		}
	}
}

// During an upgrade, a page gives a loose step only as cut to the prefix.
func TestAnExportDoesNotRetireAPrefixThatOnlySomeGroupsHaveRetired(t *testing.T) {
	const none = 3
	for _, keeping := range []uint32{0, 2, none} {
		e := exporter(t)
		e.Prefix = "r/2024/03/01HR"
		e.Fetch = func(_ context.Context, group uint32, prefix, _ string) (admin.Page, error) {
			page := admin.Page{Cluster: e.Map.Cluster.String()}
			switch group {
			case 1:
				page.Retired = []stream.Span{{Span: seal.Prefix(prefix)}}
			case keeping:
				page.Decisions = []admin.Decision{{Slot: prefix + "7"}}
			}
			return page, nil
		}
		var file strings.Builder
		_, err := e.Export(t.Context(), admin.Position{}, &file)
		if retires := strings.Contains(file.String(), `{"retired"`); retires != (keeping == none) || retires != (err == nil) {
			t.Errorf("with a decision in group %d: %v\n%s", keeping, err, &file)
		}
	}
}

func TestAnExportOfOneHourGoesOnAfterAnOrderHasRetiredIt(t *testing.T) {
	year := retention.Order{Span: stream.Span{Span: seal.Prefix("log/2026-")}, Retire: true}
	for name, c := range map[string]struct {
		books admin.Books
		ends  bool
	}{
		"finished":    {admin.Books{Receipts: []retention.Receipt{{Order: year}}}, true},
		"under way":   {admin.Books{UnderWay: []retention.Pending{{Order: year}}}, true},
		"only a seal": {admin.Books{Receipts: []retention.Receipt{{Order: retention.Order{Span: year.Span}}}}, false},
	} {
		e := exporter(t)
		e.Prefix, e.Books = "log/2026-01-08T12", func(context.Context) (admin.Books, error) { return c.books, nil }
		e.Fetch = func(_ context.Context, _ uint32, prefix, _ string) (admin.Page, error) {
			return admin.Page{Cluster: e.Map.Cluster.String(), Retired: []stream.Span{{Span: seal.Prefix(prefix)}}}, nil
		}
		var file strings.Builder
		_, err := e.Export(t.Context(), admin.Position{Group: 1, Written: 1}, &file)
		if retires := strings.Count(file.String(), `{"retired":{"prefix":"log/2026-01-08T12"}}`) == 1; retires != c.ends || c.ends != (err == nil) {
			t.Errorf("%s: %v\n%s", name, err, &file)
		}
	}
}

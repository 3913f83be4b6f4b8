package admin_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node"
)

func goodLines(count, valueBytes int) string {
	var file strings.Builder
	for i := range count {
		fmt.Fprintf(&file, `{"slot":"s/%d","value":"%s","key":"k"}`+"\n", i, strings.Repeat("v", valueBytes))
	}
	return file.String()
}

func TestAnImportChangesNothingIfItsLastLineIsRefused(t *testing.T) {
	good := `{"retired":{"prefix":"old/"}}` + "\n" + goodLines(admin.MaxBatchDecisions+1, 1)
	for last, want := range map[string]string{
		`{"slot":"","value":"v","key":"k"}`:                                 `line 1003: "slot"`,
		`{"slot":"x","value":"v","key":"k","at":"2027-01-09T18:30:26.12"}`:  "with its zone",
		`{"slot":"x","value":"v","key":"k","at":7}`:                         "with its zone",
		`{"slot":"x","value":"v`:                                            "not valid JSON",
		`{"slot":"x","value":null,"key":"k"}`:                               `give either "value"`,
		`{"slot":"s/7","value":"w","key":"k"}`:                              "give one slot different",
		`{"slot":"s/7","value":"v","key":"l"}`:                              "line 9 of a and line 1003 of a",
		`{"verdict_export":"header"}`:                                       "cut short",
		`{"slot":"x","value":"{\\"status\\":1}","key":"k"}`:                 "psql -At",
		`{"slot":"x","value":"CORP\\\\worker","key":"k"}`:                   "psql -At",
		`{"slot":"x","value":"void\\n","key":"k"}`:                          "psql -At",
		`{"slot":"x","value_base64":"dm9p\\nZA==","key":"k"}`:               "psql -At",
		`{"retired":{"prefix":"r/","dated_before":"2025-01-01T00:00:00Z"}}`: "--wider-retirements",
	} {
		if steps, err := stepsOfImport(t, good+last); steps != nil || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: it did %v, and says %v", last, steps, err)
		}
		if steps, err := stepsOfImport(t, good, last); steps != nil || !strings.Contains(fmt.Sprint(err), "b") {
			t.Errorf("%s in a second file: it did %v, and says %v", last, steps, err)
		}
	}
}

func TestTextThatADatabaseMayHaveChangedNeedsAFlag(t *testing.T) {
	lines := func(values ...string) (file string) {
		for i, value := range values {
			file += fmt.Sprintf(`{"slot":"s/%d","value":"%s","key":"k"}`+"\n", i, value)
		}
		return file
	}
	// The releases before 0.2.0 wrote no header, and no time for a decision that was imported without one.
	headerless := func(values ...string) string {
		return strings.Replace(lines(values...), `"k"}`, `"k","at":"2026-03-01T10:00:00.12Z"}`, 1)
	}
	exported := `{"verdict_export":"header"}` + "\n" + lines(`\\\\`, `\\x00`) + `{"verdict_export":"trailer","lines":2}`
	for file, doubtful := range map[string]bool{
		lines(`C:\\temp`): true, lines(`C:\\temp`, `\"`): false, lines(`CORP\\worker`, `C:\\temp`): false,
		lines(`void\\n`): true, lines(`void\\n`, `\"`): true, lines(`CORP\\worker`, `void\\n`): true,
		lines(`OK\\nthen`, "void"): true, lines(`OK\\nthen`, `\"`): true, lines(`CORP\\worker`, `OK\\nthen`): true, lines(`a\\fb`): true,
		lines(`C:\\temp`, `CORP\\bob`, `CORP\\Frank`): false, lines(`C:\\temp`, `CORP\\r.lee`, `CORP\\bob`, `\\\\nas\\backup`): true,
		lines(`void\n`, `say \"retry\"`, `{\"note\":\"a\\nb\"}`, `\\d+`): false,
		lines(`one\\ntwo`, `One\\nTwo`):                                  true, lines(`CORP\\\\bob`): true, lines(`\\u001b`): true,
		lines(`one\\ntwo`): true, lines(`1\\t2`): true, lines(`\\\\x766f6964`): true, // the last is bytea through COPY
		lines(`\\x`): true, lines(`\\xyz`): false, lines(`\\x766f6964`, `\\x00`): true, lines(`\\x41`, "void"): false,
		headerless(`void\\n`, `\\\\`): true, headerless(`\\x41`, `\\x42`): true, headerless("void ", "retry"): true,
		headerless(`OK\\nthen`): true, headerless(`OK\nthen`, "void"): false,
		lines("void ", "retry"): true, lines("void ", "capture"): false, lines("void "): false,
		exported: false, lines("v") + lines("v"): false,
	} {
		importer := admin.Importer{Progress: func(int, int, admin.Imported) {}}
		importer.Send = func(context.Context, []byte) (admin.Imported, error) { return admin.Imported{}, nil }
		for _, importer.VerbatimText = range []bool{false, true} {
			if err := checkAndLoad(t, importer, file); (err != nil) != (doubtful && !importer.VerbatimText) {
				t.Errorf("%s with the flag %t: %v", file, importer.VerbatimText, err)
			}
		}
	}
}

// The nodes of earlier releases read only RFC 3339, and base64 in one piece.
func TestTimesAndBase64OfPostgreSQLAreSentInTheirPlainForms(t *testing.T) {
	for _, at := range []string{"2027-01-09 18:30:26.12+00", "2027-01-10 00:00:26.12+05:30", "2027-01-09T10:30:26.12-08", "2027-01-10 00:23:54.12+05:53:28", "2027-01-09 19:30:26.12+0100"} {
		var sent string
		importer := admin.Importer{Progress: func(int, int, admin.Imported) {}, Send: func(_ context.Context, batch []byte) (admin.Imported, error) {
			sent = strings.Join(strings.Fields(string(batch)), "")
			return admin.Imported{}, nil
		}}
		err := checkAndLoad(t, importer, `{"slot":"s","value_base64":"dm9p\nZA==","owner":"","key":"k","at":"`+at+`"}`+"\n"+`{"slot":"t","value_base64":"","key":"k","at":null}`)
		if want := `[{"slot":"s","value_base64":"dm9pZA==","owner":"","key":"k","at":"2027-01-09T18:30:26.12Z"},{"slot":"t","value_base64":"","key":"k"}]`; err != nil || sent != want {
			t.Errorf("%s: it sent %s: %v", at, sent, err)
		}
	}
}

func TestALargeImportLoadsAPrivateCopyOfWhatItChecked(t *testing.T) {
	temporary, path, text := t.TempDir(), filepath.Join(t.TempDir(), "rows"), goodLines(200, 60_000)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	arrived := 0
	importer := admin.Importer{Progress: func(int, int, admin.Imported) {}, Send: func(_ context.Context, batch []byte) (admin.Imported, error) {
		var decisions []admin.Decision
		err := json.Unmarshal(batch, &decisions)
		arrived += len(decisions)
		return admin.Imported{}, err
	}}
	t.Setenv("TMPDIR", filepath.Join(temporary, "missing"))
	if err := checkAndLoad(t, importer, text); arrived > 0 || !strings.Contains(fmt.Sprint(err), "set TMPDIR") {
		t.Errorf("without room for the copy, %d arrived: %v", arrived, err)
	}
	t.Setenv("TMPDIR", temporary)
	checked, err := importer.Check(t.Context(), admin.Input{Reader: file})
	if err != nil {
		t.Fatal(err)
	}
	defer checked.Close()
	if left, _ := os.ReadDir(temporary); len(left) > 0 {
		t.Errorf("others can find %v", left)
	} else if err := os.WriteFile(path, []byte("changed"), 0o600); err != nil {
		t.Fatal(err)
	}
	if done, err := checked.Load(t.Context()); err != nil || done != 200 || arrived != 200 {
		t.Errorf("%d arrived, and it says %d: %v", arrived, done, err)
	}
}

func TestSkippedLinesStillRetireAndSeal(t *testing.T) {
	file := `{"verdict_export":"header"}` + "\n" + `{"sealed":{"prefix":"s/"}}` + "\n" + `{"retired":{"prefix":"old/"}}` + "\n" + goodLines(2, 1) + `{"verdict_export":"trailer","lines":4}`
	var steps []string
	_, err := admin.Importer{
		Send: func(context.Context, []byte) (admin.Imported, error) { return admin.Imported{}, nil },
		Apply: func(_ context.Context, n admin.Note) error {
			steps = append(steps, cmp.Or(n.Retired, n.Sealed).Prefix)
			return nil
		},
		Progress: func(_, decisions int, _ admin.Imported) { steps = append(steps, fmt.Sprint(decisions)) },
	}.Import(t.Context(), strings.NewReader(file), 4)
	if got := strings.Join(steps, " "); err != nil || got != "old/ 1 s/" {
		t.Errorf("it did %s: %v", got, err)
	}
}

func TestAPipeNeedsATrailerOrACount(t *testing.T) {
	rows := goodLines(2, 1)
	export := `{"verdict_export":"header"}` + "\n" + rows + `{"verdict_export":"trailer","lines":2}` + "\n"
	for _, c := range []struct {
		text   string
		stream bool
		count  *int
		passes bool
	}{{rows, false, nil, true}, {rows, true, nil, false}, {rows, true, new(2), true}, {rows, true, new(3), false}, {rows, false, new(0), false},
		{export, true, nil, true}, {export + rows, true, nil, false}} {
		checked, err := admin.Importer{Count: c.count}.Check(t.Context(), admin.Input{Reader: strings.NewReader(c.text), Stream: c.stream})
		if err == nil {
			checked.Close()
		}
		if c.passes != (err == nil) || err != nil && !strings.Contains(err.Error(), "--count") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestATrimIsImportedOnlyUpToTheLastBatchOfTheInput(t *testing.T) {
	const trim = `{"retired":{"prefix":"c\u001fb","before":"c\u001fb0000000000000005"}}`
	for last, want := range map[string]string{"b0000000000000007": "5", "b0000000000000005": "5", "b0000000000000002": "2", "k" + strings.Repeat("0", 32): ""} {
		bound := ""
		importer := admin.Importer{Progress: func(int, int, admin.Imported) {}}
		importer.Send = func(context.Context, []byte) (admin.Imported, error) { return admin.Imported{}, nil }
		importer.Apply = func(_ context.Context, n admin.Note) error {
			bound = strings.TrimLeft(n.Retired.Bound, "c\x1fb0")
			return nil
		}
		file := fmt.Sprintf(`{"verdict_export":"header"}%[1]s{"slot":"c\u001f%s","value":"v","key":"chain"}%[1]s%[3]s%[1]s{"verdict_export":"trailer","lines":2}`, "\n", last, trim)
		if err := checkAndLoad(t, importer, file); err != nil || bound != want {
			t.Errorf("with the slot %s it trims before %q: %v", last, bound, err)
		}
	}
}

func TestTheMarkerOfOneBatchIsImportedOnlyBeforeALaterBatch(t *testing.T) {
	const marker = `{"retired":{"name":"c\u001fb0000000000000005"}}`
	for last, want := range map[int]bool{4: false, 5: false, 6: true} {
		file := fmt.Sprintf(`{"verdict_export":"header"}%[1]s%[3]s%[1]s{"slot":"c\u001fb%016[2]x","value":"v","key":"chain"}%[1]s{"verdict_export":"trailer","lines":2}`, "\n", last, marker)
		if steps, err := stepsOfImport(t, file); err != nil || slices.Contains(steps, "retire") != want || !slices.Contains(steps, "decide") {
			t.Errorf("with the batch %d it does %v: %v", last, steps, err)
		}
	}
}

func TestTheMarkerOfOneSlotOfAClaimIsNotImported(t *testing.T) {
	file := `{"verdict_export":"header"}` + "\n" + `{"retired":{"name":"x\u001fc00000000"}}` + "\n" + `{"verdict_export":"trailer","lines":1}`
	if steps, err := stepsOfImport(t, file); err != nil || len(steps) > 0 {
		t.Errorf("it does %v, which a node would refuse: %v", steps, err)
	}
}

func TestAPageWithATrimNeedsTheBatchThatItHasKept(t *testing.T) {
	layout, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 2)
	if err != nil {
		t.Fatal(err)
	}
	batch := func(index int) string { return fmt.Sprintf("c\x1fb%016x", index) }
	own, trim := layout.GroupOf(batch(5)), (*seal.Markers)(nil).With(seal.Marker{Span: seal.Before("c\x1fb", batch(5)), Stage: seal.Retired})
	for _, c := range []struct {
		group             uint32
		after, slot, next string
		want              bool
	}{
		{own, "", "d", "", true}, {own, batch(2), "a", "", true}, {own, "", batch(5), "", false}, {own, "", batch(7), batch(7), false},
		{own, batch(5), "d", "", false}, {own, "", "a", batch(3), false}, {1 - own, "", "d", "", false},
	} {
		page := node.Listing{Decisions: []replica.Entry{{Slot: c.slot}}, Next: c.next, Retired: trim}
		if got := admin.WasOvertaken(layout, node.Range{Group: c.group, After: c.after}, page); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}

func TestAChainThatTheClusterRefusesTrimsNothing(t *testing.T) {
	var sent string
	importer := admin.Importer{Progress: func(int, int, admin.Imported) {}}
	importer.Send = func(_ context.Context, batch []byte) (admin.Imported, error) {
		sent = string(batch)
		return admin.Imported{}, errors.New("the chain has other entries in this cluster")
	}
	importer.Apply = func(_ context.Context, n admin.Note) error {
		t.Error("it has retired ", n.Retired)
		return nil
	}
	err := checkAndLoad(t, importer, `{"verdict_export":"header"}
{"retired":{"prefix":"c\u001fb","before":"c\u001fb0000000000000005"}}
{"slot":"c\u001fb0000000000000004","value":"trimmed","key":"chain"}
{"slot":"c\u001fb0000000000000005","value":"kept","key":"chain"}
{"verdict_export":"trailer","lines":3}`)
	if err == nil || !strings.Contains(sent, "kept") || strings.Contains(sent, "trimmed") {
		t.Errorf("it has sent %s: %v", sent, err)
	}
}

func TestAReleaseIsNotImportedBehindAnotherCallersClaim(t *testing.T) {
	var file string
	for _, record := range []string{"taken/once/1 release", "free/once/1 release", "taken/once/0 claim", "free/once/0 claim"} {
		slot, kind, _ := strings.Cut(record, " ")
		file += fmt.Sprintf(`{"slot":%q,"value":"once/2 %s %064d 1\n","key":"k"}`+"\n", slot, kind, 0)
	}
	var sent, printed []string
	importer := admin.Importer{Progress: func(_, _ int, result admin.Imported) { printed = append(printed, result.Conflicts...) }}
	importer.Send = func(_ context.Context, batch []byte) (result admin.Imported, _ error) {
		var decisions []admin.Decision
		err := json.Unmarshal(batch, &decisions)
		for _, d := range decisions {
			if sent = append(sent, d.Slot); d.Slot == "taken/once/0" {
				result.Conflicts = []string{d.Slot}
			}
		}
		return result, err
	}
	err := checkAndLoad(t, importer, file)
	if got := fmt.Sprint(sent, printed); err != nil || got != "[taken/once/0 free/once/0 free/once/1] [taken/once/0 taken/once/1]" {
		t.Errorf("it has sent and printed %s: %v", got, err)
	}
}

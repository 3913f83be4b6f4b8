package admin_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/once"
)

// A log is written with a letter for each slot: c is a claim, r a release, o an outcome and . nothing. The capitals are those of other runs.
func TestALogOfOnceIsImportedInOrderUpToItsFirstConflictAndThenOnlyItsOutcome(t *testing.T) {
	record := func(letter byte) string {
		kind := map[string]once.Kind{"c": once.Claim, "r": once.Release, "o": once.Result}[strings.ToLower(string(letter))]
		return once.Record{Kind: kind, Digest: strings.Repeat("0", 64), Fence: 1, Body: string(letter)}.Encode()
	}
	long := strings.Repeat("cr", 20)
	for _, c := range []struct{ file, here, want, printed string }{
		{"crcr", "", "crcr", "[]"},
		{"crcro", "cr", "crcro", "[]"},
		{long, "c", long, "[]"},
		{"cr", "C", "C", "[0 1]"},
		{"crcr", "cC", "cC", "[1 2 3]"},   // a takeover
		{"crcr", "CR", "CR", "[0 1 2 3]"}, // no run is open on either side
		{"crc", "cC", "cC", "[1 2]"},
		{"crcrcr", "crC", "crC", "[2 3 4 5]"},
		{"crco", "CR", "CR.o", "[0 1 2]"},
		{"c" + strings.Repeat(".", 32) + "r", "C", "C", "[0 33]"}, // which gets no gap fillers either
	} {
		var file string
		slots := map[string]string{}
		for n := range len(c.here) {
			slots[once.Slot("job", n)] = record(c.here[n])
		}
		for n, letter := range slices.Backward([]byte(c.file)) {
			for _, name := range []string{"job", "other"} {
				if letter != '.' {
					file += fmt.Sprintf(`{"slot":%q,"value":%q,"key":"k"}`+"\n", once.Slot(name, n), record(letter))
				}
			}
		}
		printed, counted := []int{}, 0
		importer := admin.Importer{Progress: func(_, decisions int, result admin.Imported) {
			counted += decisions
			for _, slot := range result.Conflicts {
				_, n, _ := once.CutSlot(slot)
				printed = append(printed, n)
			}
		}}
		importer.Send = func(_ context.Context, batch []byte) (result admin.Imported, _ error) {
			var decisions []admin.Decision
			err := json.Unmarshal(batch, &decisions)
			for _, d := range decisions {
				if slots[d.Slot] = cmp.Or(slots[d.Slot], d.Value); slots[d.Slot] != d.Value {
					result.Conflicts = append(result.Conflicts, d.Slot)
				}
			}
			return result, err
		}
		err := checkAndLoad(t, importer, file)
		held := func(name string) (log string) {
			for n := range 64 {
				_, letter, _ := strings.Cut(slots[once.Slot(name, n)], "\n")
				log += cmp.Or(letter, ".")
			}
			return strings.TrimRight(log, ".")
		}
		if slices.Sort(printed); err != nil || held("job") != c.want || held("other") != c.file || fmt.Sprint(printed) != c.printed || counted != strings.Count(file, "\n") {
			t.Errorf("%+v: it has left %s and %s, printed %v and counted %d: %v", c, held("job"), held("other"), printed, counted, err)
		}
	}
}

package admin_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// proposedBy returns what a node would propose for the lines of a file.
func proposedBy(t *testing.T, file string, keys admin.Keys, exists func(string) bool) (proposed []admin.Decision, _ error) {
	check := func(_ context.Context, d admin.Decision) error { return keys.Apply([]admin.Decision{d}, exists) }
	err := checkAndLoad(t, admin.Importer{CheckDecision: check, Progress: func(int, int, admin.Imported) {}, Send: func(_ context.Context, batch []byte) (admin.Imported, error) {
		if err := json.Unmarshal(batch, &proposed); err != nil {
			return admin.Imported{}, err
		}
		return admin.Imported{}, keys.Apply(proposed, exists)
	}}, file)
	return proposed, err
}

// exportOf returns the export of a cluster whose node gives one line.
func exportOf(t *testing.T, line string) string {
	e := exporter(t)
	e.Fetch = func(_ context.Context, group uint32, _, _ string) (page admin.Page, err error) {
		if page.Cluster = e.Map.Cluster.String(); group == 0 {
			err = json.Unmarshal([]byte("["+line+"]"), &page.Decisions)
		}
		return page, err
	}
	var file strings.Builder
	if _, err := e.Export(t.Context(), admin.Position{}, &file); err != nil {
		t.Fatal(err)
	}
	return file.String()
}

func TestAnExportOfDiskFormat4LeavesTheWinnersTheirKeys(t *testing.T) {
	file := exportOf(t, `{"slot":"s","value":"v","key":"billing:7","at":"2027-01-31T12:00:00Z"}`)
	exists := func(identity string) bool { return identity == "billing" }
	if _, err := proposedBy(t, file, admin.Keys{}, exists); !strings.Contains(fmt.Sprint(err), "--joined-keys") {
		t.Errorf("an import without flags says %v", err)
	}
	if got, err := proposedBy(t, file, admin.Keys{Joined: true}, exists); err != nil || got[0].Owner != "billing" || got[0].Key != "7" {
		t.Errorf("it proposes %+v: %v", got, err)
	}
}

func TestTheLongestKeysOfEarlierReleasesAreExportedAndImportedUnchanged(t *testing.T) {
	for _, stored := range []paxos.Proposal{
		{Key: strings.Repeat("k", 192)},
		{Owner: "a", Key: strings.Repeat("k", 190), Format4: paxos.Joined},
	} {
		line, _ := json.Marshal(admin.Decision{Slot: "s", Proposal: stored})
		file := exportOf(t, string(line))
		for _, file := range []string{file, strings.Replace(file, `"owner":"",`, "", 1)} { // the second is as 0.2.0 wrote it
			if got, err := proposedBy(t, file, admin.Keys{}, nil); err != nil || got[0].Proposal != stored {
				t.Errorf("%s proposes %+v: %v", file, got, err)
			}
		}
		headless := fmt.Sprintf(`{"slot":"s","value":"","key":%q}`, stored.JoinedKey())
		if got, err := proposedBy(t, headless, admin.Keys{Joined: true}, nil); err != nil || got[0].Proposal != stored {
			t.Errorf("%s proposes %+v: %v", headless, got, err)
		}
	}
}

func TestHalfACharacterInUTF16IsNotReplaced(t *testing.T) {
	for order, half := range map[unicode.Endianness][2]string{unicode.LittleEndian: {"#\x00", "\x3d\xd8"}, unicode.BigEndian: {"\x00#", "\xd8\x3d"}} {
		file, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(`{"slot":"s","value":"😀 # a","key":"k"}`)
		if got, err := readAll(file, 0); err != nil || got[0].Value != "😀 # a" {
			t.Errorf("the sound file gives %+v: %v", got, err)
		}
		if got, err := readAll(strings.Replace(file, half[0], half[1], 1), 0); len(got) > 0 || !strings.Contains(fmt.Sprint(err), "line 1: it is not valid UTF-16") {
			t.Errorf("it gives %+v: %v", got, err)
		}
	}
	if got, err := readAll("\ufeff"+`{"slot":"s","value":"`+"\ufffd"+`","key":"k"}`, 0); err != nil || got[0].Value != "\ufffd" {
		t.Errorf("in UTF-8 the replacement character gives %+v: %v", got, err)
	}
}

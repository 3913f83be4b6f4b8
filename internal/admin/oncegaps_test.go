package admin_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

func TestTheBridgesOfARunWithManyRenewalsGoInBatches(t *testing.T) {
	for _, test := range []struct {
		kind                                 string
		lines, fillers, valueBytes, requests int
	}{{"claim", 1, 2500, 10, 4}, {"result", 100, 100, 60_000, 4}} {
		requests, offered := 0, map[string]bool{}
		importer := admin.Importer{Progress: func(int, int, admin.Imported) {}, Send: func(_ context.Context, batch []byte) (admin.Imported, error) {
			var decisions []admin.Decision
			err := json.Unmarshal(batch, &decisions)
			if requests++; len(decisions) > admin.MaxBatchDecisions || len(batch) > admin.MaxBatchBytes {
				t.Errorf("a batch has %d decisions in %d bytes", len(decisions), len(batch))
			}
			for _, d := range decisions {
				offered[d.Slot] = true
			}
			return admin.Imported{}, err
		}}
		line := fmt.Sprintf(`{"slot":"job/once/%d","key":"k","value":"once/2 %s\n%s"}`+"\n", 16*test.fillers, test.kind, strings.Repeat("v", test.valueBytes))
		if _, err := importer.Import(t.Context(), strings.NewReader(strings.Repeat(line, test.lines)), 0); err != nil || len(offered) != test.fillers+1 || requests != test.requests {
			t.Errorf("%+v: it has offered %d slots in %d requests, and returned %v", test, len(offered), requests, err)
		}
	}
}

func TestALoneHighSlotIsBridgedWithLittleWhateverTheClusterHoldsOfItsLog(t *testing.T) {
	body := strings.Repeat("v", 1000)
	for _, test := range []struct {
		value, copy string
		most        int
	}{{"once/2 result d 1\n" + body, "once/2 result d 1\n" + body, 100}, {"once/2 release d 1\n" + body, "once/2 release d 1\n", 1000}} {
		const held = 1000
		slots := map[string]string{}
		for n := range held {
			slots[fmt.Sprint("job/once/", n)] = "once/2 claim d 1\n"
		}
		importer := admin.Importer{Progress: func(int, int, admin.Imported) {}, Send: func(_ context.Context, batch []byte) (result admin.Imported, err error) {
			var decisions []admin.Decision
			err = json.Unmarshal(batch, &decisions)
			for _, d := range decisions {
				if slots[d.Slot] = cmp.Or(slots[d.Slot], d.Proposal.Value); slots[d.Slot] != d.Proposal.Value {
					result.Conflicts = append(result.Conflicts, d.Slot)
				}
			}
			return result, err
		}}
		_, err := importer.Import(t.Context(), strings.NewReader(fmt.Sprintf(`{"slot":"job/once/16000","key":"k","value":%q}`+"\n", test.value)), 0)
		if err != nil || slots["job/once/1008"] != test.copy || len(slots)-held > test.most {
			t.Errorf("%.14s: %d slots were added, and the first gap has %.30q: %v", test.value, len(slots)-held, slots["job/once/1008"], err)
		}
	}
}

func TestAnImportBridgesALogWhoseLastSlotIsRetiredWithoutItsValue(t *testing.T) {
	const file = `{"verdict_export":"header","cluster":"c","prefix":""}
{"retired":{"name":"gone/once/40"}}
{"slot":"gone/once/17","key":"k","value":"once/2 claim"}
{"retired":{"name":"short/once/15"}}
{"retired":{"prefix":"fee/once/2025"}}
{"slot":"fee/once/20","key":"k","value":"no record of once"}
{"retired":{"name":"middle/once/17"}}
{"slot":"middle/once/18","key":"k","value":"once/2 result"}
{"slot":"overtaken/once/17","key":"k","value":"once/2 result"}
{"retired":{"prefix":"overtaken/once/17"}}
{"verdict_export":"trailer","lines":9}
`
	fillers := map[string]string{}
	importer := admin.Importer{Progress: func(int, int, admin.Imported) {}, Apply: func(context.Context, admin.Note) error { return nil }}
	importer.Send = func(_ context.Context, batch []byte) (admin.Imported, error) {
		var decisions []admin.Decision
		err := json.Unmarshal(batch, &decisions)
		for _, d := range decisions {
			if d.Key != "k" {
				fillers[d.Slot] = d.Value
			}
		}
		return admin.Imported{}, err
	}
	importer.Held = func(context.Context) oncelog.Held {
		return func(string) ([]paxos.Proposal, error) { return nil, nil }
	}
	want := map[string]string{"gone/once/8": "", "gone/once/24": "", "middle/once/2": "once/2 result", "overtaken/once/1": ""}
	if _, err := importer.Import(t.Context(), strings.NewReader(file), 0); err != nil || !maps.Equal(fillers, want) {
		t.Errorf("the bridges are %q: %v", fillers, err)
	}
}

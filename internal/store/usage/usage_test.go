package usage_test

import (
	"fmt"
	"log/slog"
	"math"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/usage"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestSmallSpansAreCountedAndLargeOnesEstimated(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	s, err := store.Open(store.Options{Dir: "/data", FS: pebblefs.NewMem(), CounterDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	must(err)
	defer func() { must(s.Close()) }()
	const groups = 8
	counts := map[string]int{"a-": 3000, "batch/2027-01-01/": 5000, "batch/2027-01-02/": 2500, "batch/2027-01-010/": 7, "jobs/": 12}
	for group := range uint32(groups) {
		batch := replica.Batch{Header: &replica.Header{}}
		for prefix, count := range counts {
			for i := range count {
				batch.Writes = append(batch.Writes, replica.Write{Slot: fmt.Sprint(prefix, i), Now: paxos.Decision(paxos.Proposal{Value: fmt.Sprintf("%060d", i)})})
			}
		}
		must(s.Commit([]store.Update{{Group: s.Group(group), Batch: batch}}))
	}
	must(s.Checkpoint())
	expect := func(what any, got usage.Size, want, tolerance float64) {
		if t.Helper(); math.Abs(float64(got.Records)-want) > tolerance*want || got.Bytes < 60*got.Records || got.Bytes > 100*got.Records {
			t.Errorf("%v has %+v, and should have %v records", what, got, want)
		}
	}
	const secondOfJanuary = 1798848000000
	for span, want := range map[seal.Span]float64{
		seal.Prefix("jobs/"): 12, seal.Slot("jobs/1"): 1, seal.Prefix("none/"): 0, seal.Prefix("batch/"): 7507, seal.Dated("batch/", secondOfJanuary): 5000,
	} {
		got, err := usage.Estimate(s.Group(0), span)
		must(err)
		expect(span, got, want, 0.05)
	}
	list, err := usage.ByPrefix(s)
	if must(err); len(list) != 3 || list[0].Prefix != "batch/" || list[1].Prefix != "" || list[2].Prefix != "jobs/" {
		t.Fatalf("the prefixes are %v", list)
	}
	for i, want := range []float64{7507, 3000, 12} {
		expect(list[i].Prefix, list[i].Size, groups*want, 0.05)
	}

	// Serial numbers that sort before the dates once made this 0, and an import then deleted the dated slots unasked.
	var mixed replica.Batch
	for i := range 2500 {
		for _, slot := range []string{fmt.Sprint("mixed/", 2000000+i), fmt.Sprint("mixed/2027-01-01/", i)} {
			mixed.Writes = append(mixed.Writes, replica.Write{Slot: slot, Now: paxos.Decision(paxos.Proposal{Key: "k"})})
		}
	}
	must(s.Commit([]store.Update{{Group: s.Group(0), Batch: mixed}}))
	if got, err := usage.Estimate(s.Group(0), seal.Dated("mixed/", secondOfJanuary)); got.Records < 2500 {
		t.Errorf("2,500 dated slots are shown as %+v: %v", got, err)
	}

	// In each pair, the young names sort before the old ones.
	for i, pair := range [][2]string{{"01MZ1Z16RYQ4T8N2W7XKJ%05d", "01a00000-0000-7000-8000-0000000%05d"}, {"2027-06-01/%05d", "2027/01/01/%05d"}} {
		var batch replica.Batch
		prefix := fmt.Sprint("pair", i, "/")
		for _, notation := range pair {
			for n := range 2500 {
				batch.Writes = append(batch.Writes, replica.Write{Slot: prefix + fmt.Sprintf(notation, n), Now: paxos.Decision(paxos.Proposal{Key: "k"})})
			}
		}
		must(s.Commit([]store.Update{{Group: s.Group(0), Batch: batch}}))
		if got, err := usage.Estimate(s.Group(0), seal.Dated(prefix, secondOfJanuary).Strict()); got.Records < 2000 || got.Records > 3000 {
			t.Errorf("2,500 slots such as %s are shown as %+v: %v", pair[1], got, err)
		}
	}
}

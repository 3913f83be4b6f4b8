package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
)

// comparison is a copy that sends a range with each page of a scan, as a node does.
type comparison struct {
	n, source *node
	page      replica.Changes
	expected  store.Density
	// between runs once the caller has read its range, and before the source reads its own.
	between                    func()
	pages, entries, rangeBytes int
}

func (c *comparison) step() {
	c.n.t.Helper()
	var held *store.Range
	g := c.n.Group(0)
	if store.HasBegunScan(c.page.Next) {
		var err error
		held, err = g.ReadRange(c.page.Next, c.expected, func() {})
		must(c.n.t, err)
	}
	if c.between != nil {
		c.between()
	}
	c.page = c.n.pullWith(held.AddTo(g.Summary(c.page.Next, false)), c.source, c.page.Next, false)
	if c.pages, c.entries, c.rangeBytes = c.pages+1, c.entries+len(c.page.Entries), c.rangeBytes+len(held.AddTo("")); held != nil {
		c.expected = held.Expect(&c.page)
	}
}

func (c *comparison) finish() {
	c.n.t.Helper()
	for !c.page.End {
		if c.step(); c.pages > 2000 {
			c.n.t.Fatalf("the copy does not end")
		}
	}
}

// load puts records into a table, so that no change log names them. They must be new, and in order.
func (n *node) load(count int, entry func(i int) (_ replica.Entry, held bool)) (loaded int) {
	table := n.Group(0).NewTable(0, "", func() {})
	defer table.Close()
	for i := range count {
		if e, held := entry(i); held {
			must(n.t, table.Append([]byte(e.Slot), e.Record.Append(nil)))
		}
	}
	must(n.t, table.Sync())
	must(n.t, table.Ingest())
	return table.Records
}

// expectAllOf requires that the node holds what another does.
func (n *node) expectAllOf(source *node) {
	n.t.Helper()
	must(n.t, source.Group(0).ScanFrom("", func(e replica.Entry) bool {
		if ours := n.record(0, e.Slot); ours.Merge(e.Record) != ours {
			n.t.Fatalf("%s holds %+v, and the source %+v", e.Slot, ours, e.Record)
		}
		return true
	}))
}

func TestAScanByRangesSendsOnlyWhatWasMissed(t *testing.T) {
	heavy.Skip(t)
	const held = 80_000
	oneIn := func(n uint64) func(int) bool {
		return func(i int) bool { return rand.NewPCG(uint64(i), n).Uint64()%n == 0 }
	}
	none := func(int) bool { return false }
	for name, c := range map[string]struct{ missed, extra func(i int) bool }{
		"a few":                {oneIn(5000), none},
		"one in a hundred":     {oneIn(100), none},
		"one in ten":           {oneIn(10), none},
		"every other, at last": {func(i int) bool { return i > held-5000 && i%2 == 0 }, none},
		"the first":            {func(i int) bool { return i < 3000 }, none},
		"the middle":           {func(i int) bool { return i/3000 == 13 }, none},
		"the last":             {func(i int) bool { return i >= held-3000 }, none},
		"several stretches":    {func(i int) bool { return i%20_000 > 19_000 }, none},
		"each lacks some":      {oneIn(100), oneIn(19)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, n, missed := newNode(t), newNode(t), 0
			source.load(held, func(i int) (replica.Entry, bool) { return decision(i), c.missed(i) || !c.extra(i) })
			missed = held - n.load(held, func(i int) (replica.Entry, bool) { return decision(i), !c.missed(i) })
			copying := comparison{n: n, source: source}
			copying.finish()
			t.Logf("%d missed: %d pages, %d bytes of ranges", missed, copying.pages, copying.rangeBytes)
			if copying.entries != missed || copying.pages > 110 {
				t.Errorf("%d missed records took %d entries, in %d pages", missed, copying.entries, copying.pages)
			}
			for i := range held {
				if c.missed(i) {
					n.expectDecided(i, i+1)
				}
			}
		})
	}
}

// Both hold every name, and as many records. They differ in a ballot or a vote.
func TestAScanByRangesBringsEveryPromiseAndVoteWhileBothStoresChange(t *testing.T) {
	t.Parallel()
	const held = 5000
	random := rand.New(rand.NewPCG(1, 1))
	draw := func(i int) replica.Entry {
		e, ballot := decision(i), paxos.Ballot{Round: 1 + random.Uint64N(3)}
		switch random.IntN(20) {
		case 0:
			e.Record = paxos.Record{Promised: ballot}
		case 1:
			e.Record = paxos.Record{Promised: ballot, Voted: ballot, Proposal: e.Record.Proposal}
		}
		return e
	}
	source, n := newNode(t), newNode(t)
	for _, each := range []*node{source, n} {
		each.load(held, func(i int) (replica.Entry, bool) { return draw(i), true })
	}
	copying := comparison{n: n, source: source}
	copying.between = func() {
		for _, each := range []*node{source, n} {
			e := draw(random.IntN(held))
			each.merge(0, e, replica.Entry{Slot: fmt.Sprint(e.Slot, "/", random.Uint64()), Record: e.Record})
		}
		if copying.pages%4 == 3 {
			source.crash().open()
		}
	}
	copying.finish()
	if n.expectAllOf(source); copying.entries > held/5 {
		t.Errorf("it took %d entries", copying.entries)
	}
}

func TestAScanByRangesGoesOnThroughLargeRecordsAndARetirement(t *testing.T) {
	t.Parallel()
	source, n := newNode(t), newNode(t)
	entry := func(i int) replica.Entry {
		e := decision(i)
		if i/100 == 10 {
			e.Record.Proposal.Value = strings.Repeat("v", 64<<10)
		}
		return e
	}
	source.load(2000, func(i int) (replica.Entry, bool) { return entry(i), true })
	n.load(2000, func(i int) (replica.Entry, bool) { return entry(i), i%3 == 0 && i/100 != 10 || i > 1500 })
	copying := comparison{n: n, source: source}
	copying.step()
	source.mark(seal.Retired, few, 0)
	for !copying.page.End {
		copying.step()
		if len(copying.page.Entries) > 256 || copying.pages > 100 {
			t.Fatalf("page %d has %d entries", copying.pages, len(copying.page.Entries))
		}
	}
	n.expectAllOf(source)
}

// A late page may move the cursor while a range is read, and a source that was rolled back begins its scan again.
func TestARangeThatBeginsElsewhereOrIsCutShortLeavesNothingOut(t *testing.T) {
	source, n := newNode(t), newNode(t)
	source.load(2000, func(i int) (replica.Entry, bool) { return decision(i), true })
	n.load(2000, func(i int) (replica.Entry, bool) { return decision(i), i >= 1000 })
	g := n.Group(0)
	begun := n.pullPage(source, "", false).Next
	later, err := source.Group(0).Changes(begun, "", false)
	must(t, err)
	first, err := g.ReadRange(begun, 100, func() {})
	must(t, err)
	second, err := g.ReadRange(later.Next, 100, func() {})
	must(t, err)
	whole := first.AddTo(g.Summary(begun, false))
	summaries := []replica.Summary{second.AddTo(g.Summary(begun, false))}
	for i := range len(first.AddTo("")) + 2 {
		summaries = append(summaries, whole[:i])
	}
	for _, summary := range summaries {
		page, err := source.Group(0).Changes(begun, summary, false)
		if err != nil || len(page.Entries) != 256 || page.Entries[0] != decision(0) {
			t.Fatalf("a summary of %d bytes got %d entries: %v", len(summary), len(page.Entries), err)
		}
	}
}

func TestLongReadsPauseAmongRecordsThatAreRetiredAndNotYetErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // the clock stands still, so the eraser never begins
		const held = 6400
		source, n := newNode(t), newNode(t)
		for _, each := range []*node{source, n} {
			each.load(held, func(i int) (replica.Entry, bool) { return decision(i), each == source || i >= 1000 })
		}
		begun := n.pullPage(source, "", false).Next
		for _, each := range []*node{source, n} {
			each.mark(seal.Retired, seal.Prefix(decision(0).Slot[:1]), 0)
		}
		var pauses [3]int
		theirs, err := n.Group(0).ReadRange(begun, 0, func() { pauses[0]++ })
		must(t, err)
		_, err = source.Group(0).ReadPage(begun, theirs.AddTo(n.Group(0).Summary(begun, false)), false, func() { pauses[1]++ })
		must(t, err)
		_, err = source.Group(0).Ship(nil, begun, "", func() { pauses[2]++ })
		if must(t, err); slices.Min(pauses[:]) < held/100 {
			t.Errorf("the caller, the source and a shipment paused %v times", pauses)
		}
	})
}

package store_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
)

func TestWhatWasCommittedSurvivesAPowerLoss(t *testing.T) {
	n := newNode(t)
	header := replica.Header{Seat: 3, Term: 2, Joined: true, Cursors: [paxos.MaxSeats]replica.Cursor{1: "somewhere"}}
	must(t, n.Commit([]store.Update{{Group: n.Group(7), Batch: replica.Batch{Header: &header}}}))
	must(t, n.SetMeta("map", []byte("five nodes")))
	n.decide(0, 6000)
	digest := n.Group(0).Digest()

	n.crash().open()

	n.expectDecided(0, 6000)
	if g := n.Group(0); g.Count() != 6000 || g.Digest() != digest {
		t.Errorf("count %d and digest %x, want 6000 and %x", g.Count(), g.Digest(), digest)
	}
	if got, evidence := n.Group(7).Saved(); got != header || evidence != replica.Current {
		t.Errorf("saved %+v, %v", got, evidence)
	}
	if got := n.Groups(); !slices.Equal(got, []uint32{7}) {
		t.Errorf("groups with a header: %v", got)
	}
	if got, err := n.Meta("map"); string(got) != "five nodes" || err != nil {
		t.Errorf("meta %q, %v", got, err)
	}
	if got := n.record(7, decision(0).Slot); got != (paxos.Record{}) {
		t.Errorf("group 7 sees group 0's record %+v", got)
	}
	must(t, n.Scrub(t.Context(), 0))
	n.expectDecided(0, 6000) // now by way of the filter
}

func TestAQuietGroupOutlastsManyCommitsOfABusyOne(t *testing.T) {
	n := newNode(t)
	for run := range 3 {
		n.merge(1, decision(run))
		for i := range 100 * (run + 1) {
			n.merge(0, decision(1000*run+i))
		}
		n.crash().open()
		if got := n.Group(1).Count(); got != uint64(run+1) {
			t.Fatalf("run %d: the quiet group counts %d records", run, got)
		}
		must(t, n.Scrub(t.Context(), 0))
	}
}

func TestAScrubThatIsCutShortLeavesEverySlotInSight(t *testing.T) {
	n := newNode(t)
	n.decide(0, 3000)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := n.crash().open().Scrub(ctx, 0); !errors.Is(err, context.Canceled) {
		t.Errorf("Scrub: %v", err)
	}
	n.expectDecided(0, 3000)
}

func TestDigestDependsOnTheRecordsAndNotOnHowTheyCame(t *testing.T) {
	n := newNode(t)
	n.merge(1, decision(1), decision(2))
	n.merge(2, replica.Entry{Slot: decision(2).Slot, Record: paxos.Record{Promised: paxos.Ballot{Round: 1}}})
	n.merge(2, decision(1))
	if n.Group(1).Digest() == n.Group(2).Digest() {
		t.Error("a promise and a decision have one digest")
	}
	n.merge(2, decision(2))
	if n.Group(1).Digest() != n.Group(2).Digest() || n.Group(2).Count() != 2 {
		t.Error("equal records differ in digest or count")
	}
}

func TestALookUpSeesTheLastWriteWhateverItsSize(t *testing.T) {
	n := newNode(t)
	for round, size := range []int{0, 64 << 10, 10} {
		ballot := paxos.Ballot{Round: uint64(round + 1)}
		vote, _ := paxos.Record{}.Accept(ballot, paxos.Proposal{Value: strings.Repeat("v", size)})
		n.merge(0, replica.Entry{Slot: "slot", Record: vote})
		if got := n.record(0, "slot"); got != vote {
			t.Errorf("after the vote in %v, read the vote in %v", ballot, got.Voted)
		}
	}
}

func TestADirectoryThatIsNotOursIsRefusedAndLeftAlone(t *testing.T) {
	for want, change := range map[string]func(*node){
		`belongs to node "a"`:   func(n *node) { n.opts.Node, n.opts.NodeName = 2, "b" },
		"belongs to cluster 01": func(n *node) { n.opts.Cluster[0] = 2 },
		"in format 99":          func(n *node) { n.writeFile(dataDir+"/store-v99-who-knows/file", nil) },
		`it holds "thesis.tex"`: func(n *node) {
			must(n.t, n.disk.RemoveAll(dataDir))
			n.writeFile(dataDir+"/thesis.tex", nil)
		},
		"inside the data directory": func(n *node) { n.opts.CounterDir = dataDir + "/counters" },
	} {
		t.Run(want, func(t *testing.T) {
			n := newNode(t)
			n.decide(0, 1)
			n.stop()
			change(n)
			before := n.files(dataDir)
			if err := n.tryOpen(); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v", err)
			}
			if after := n.files(dataDir); !slices.Equal(before, after) {
				t.Errorf("files were %v, and are %v", before, after)
			}
		})
	}
}

func TestANodeRunsOnlyOnce(t *testing.T) {
	opts := newNodeIn(t, t.TempDir()).opts
	opts.Dir, opts.FS = t.TempDir(), vfs.Default
	first, err := store.Open(opts)
	must(t, err)
	defer func() { _ = first.Close() }()

	if _, err := store.Open(opts); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("on the same directory: %v", err)
	}
	opts.Dir = t.TempDir()
	if _, err := store.Open(opts); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("on another directory: %v", err)
	}
	must(t, first.SetMeta("still", []byte("working")))
}

func TestCallsAfterCloseFail(t *testing.T) {
	n := newNode(t)
	g := n.Group(0)
	n.stop()
	if _, err := g.Record("slot"); !errors.Is(err, store.ErrClosed) {
		t.Errorf("Record: %v", err)
	}
	if err := n.Commit(nil); !errors.Is(err, store.ErrClosed) {
		t.Errorf("Commit: %v", err)
	}
}

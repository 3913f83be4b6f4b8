package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/transport/stream"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// advance brings a prefix to a stage in every group, at the given nodes.
func (c *cluster) advance(prefix string, stage seal.Stage, nodes ...int) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	var calls errgroup.Group
	for _, i := range nodes {
		for group := range uint32(len(c.layout.Groups)) {
			calls.Go(func() error {
				_, _, err := c.members[i].Replicas().Advance(ctx, group, seal.Marker{Span: seal.Prefix(prefix), Stage: stage})
				return err
			})
		}
	}
	if err := calls.Wait(); err != nil {
		c.t.Fatalf("%s is not %s: %v", prefix, stage, err)
	}
}

// filesWith returns the files under a path that hold some text.
func filesWith(disk vfs.FS, path, text string) (found []string) {
	if info, err := disk.Stat(path); err == nil && info.IsDir() {
		names, _ := disk.List(path)
		for _, name := range names {
			found = append(found, filesWith(disk, disk.PathJoin(path, name), text)...)
		}
	} else if content, _ := failstop.ReadFile(disk, path); bytes.Contains(content, []byte(text)) {
		found = append(found, path)
	}
	return found
}

func TestASealUnderLoadFinishesHalfDoneVotesAndOutlastsRestarts(t *testing.T) {
	t.Parallel()
	onLongWires(t, 3, 1, 20*time.Millisecond, func(t *testing.T, w *wired) {
		w.decide(0, "day/", 20)
		w.stop(0)
		vote, _ := paxos.Record{}.Accept(paxos.Ballot{Round: 1, Boot: 1}, paxos.Proposal{Key: "k", Value: "half done"})
		w.plant(0, map[string]paxos.Record{"day/half": vote})
		w.start(0)
		w.ready(0)
		load := w.offer(200, 3*time.Second, w.all(), values(10))
		time.Sleep(time.Second)
		w.advance("day/", seal.Sealed, 0)
		w.advance("day/", seal.Sealed, 1, 2)
		if got := load(); got.answered != 600 {
			t.Error(got)
		}
		w.stop(w.all()...)
		w.start(w.all()...)
		w.ready(w.all()...)
		for i := range w.members {
			w.expect(i, read("day/half"), node.Decided, "half done")
			w.expect(i, propose("day/late", "k", "v"), node.Sealed, "")
			w.challenge(i, "day/", 20)
		}
	})
}

func TestNeitherAStaleNodeNorAnEmptyDiskBringsARetiredSlotBack(t *testing.T) {
	t.Parallel()
	onWires(t, 3, 2, func(t *testing.T, w *wired) {
		w.decide(0, "old/", 50)
		w.decide(0, "new/", 50)
		w.stop(2)
		w.advance("old/", seal.Sealed, 0, 1)
		w.advance("old/", seal.Retired, 0, 1)
		time.Sleep(10 * time.Second)
		if len(filesWith(w.members[2].fs, "/data", "old/1")) == 0 {
			t.Fatal("the stale node holds no record")
		}
		w.emptyDisks(1)
		w.start(1, 2)
		w.ready(w.all()...)
		time.Sleep(20 * time.Second)
		for i, m := range w.members {
			w.expect(i, propose("old/1", "rival", "v"), node.Retired, "")
			w.challenge(i, "new/", 50)
			if files := filesWith(m.fs, "/data", "old/1"); len(files) > 0 {
				t.Errorf("node %d has retired records in %v", i, files)
			}
			space, err := m.Replicas().Space()
			if err != nil || len(space) != 1 || space[0].Prefix != "new/" || space[0].Records != 50 {
				t.Errorf("node %d holds %v: %v", i, space, err)
			}
		}
	})
}

func TestARecoveryKeepsMarkersThoughNoRecordIsLeftBesideThem(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		onWires(t, 3, 2, func(t *testing.T, w *wired) {
			w.stop(0)
			w.decide(1, "old/", 20)
			w.advance("old/", seal.Sealed, 1, 2)
			w.advance("shut/", seal.Sealed, 1, 2)
			w.advance("old/", seal.Retired, 1, 2)
			time.Sleep(10 * time.Second)
			w.emptyDisks(1)
			if w.stop(2); damaged {
				w.loseManifests(2)
			}
			w.recover(recovery.Choices{}, w.all()...)
			w.start(w.all()...)
			w.ready(w.all()...)
			w.stop(2)
			w.expect(0, propose("old/1", "rival", "v"), node.Retired, "")
			w.expect(0, propose("shut/1", "rival", "v"), node.Sealed, "")
		})
	}
}

func TestARecoveryGivesEveryGroupTheSealsOfAnyUnlessAnImportIsToComeFirst(t *testing.T) {
	t.Parallel()
	for later, want := range map[bool]node.Outcome{false: node.Sealed, true: node.Won} {
		for _, records := range []int{0, 20} {
			onWires(t, 3, 2, func(t *testing.T, w *wired) {
				w.decide(0, "day/", records)
				for _, m := range w.members { // group 1 is as if all its disks were lost, or older than the seal
					if _, _, err := m.Replicas().Advance(t.Context(), 0, seal.Marker{Span: seal.Prefix("day/"), Stage: seal.Sealed}); err != nil {
						t.Fatal(err)
					}
				}
				w.stop(w.all()...)
				w.recover(recovery.Choices{SealLater: later}, w.all()...)
				w.start(w.all()...)
				w.ready(w.all()...)
				if got := w.cluster.insist(0, propose(w.nameIn(1, "day/late"), "rival", "v")); got.Outcome != want {
					t.Errorf("with %d records, and sealing later %v, a rival gets %+v", records, later, got)
				}
				w.challenge(0, "day/", records)
			})
		}
	}
}

// The seal is ordered while group 1 has no majority, as a nightly job would do.
func TestASealThatWasUnderWayDoesNotOvertakeTheImportAfterARecovery(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onWires(t, 7, 2, func(t *testing.T, w *wired) {
		paid := w.nameIn(1, "day/paid")
		w.expect(0, propose(paid, "first", "v"), node.Won, "v")
		var lost, both []int
		for i := range w.members {
			_, inControl := w.layout.SeatOf(0, uint32(i+1))
			if _, seated := w.layout.SeatOf(1, uint32(i+1)); seated && inControl {
				both = append(both, i)
			} else if seated {
				lost = append(lost, i)
			}
		}
		w.stop(append(lost, both...)[:3]...)
		w.eventually(func() error {
			_, err := w.members[both[len(both)-1]].Retention().Carry(t.Context(), retention.Order{Span: stream.Span{Span: seal.Prefix("day/")}})
			return err
		})
		time.Sleep(5 * time.Second)
		for i, m := range w.members {
			if m.Node != nil {
				w.stop(i)
			}
		}
		for _, i := range append(lost, both...) {
			w.setDisk(i, pebblefs.NewCrashableMem())
		}
		w.recover(recovery.Choices{SealLater: true}, w.all()...)
		w.start(w.all()...)
		w.ready(w.all()...)
		time.Sleep(30 * time.Second)
		w.expect(0, propose(paid, "first", "v"), node.Won, "v")
	})
}

// Node 0 lacks the decision that is imported. It has closed the span, or has sealed it and then been damaged.
func TestAHalfDoneSealOnASurvivorDoesNotKeepTheImportOut(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		onWires(t, 3, 1, func(t *testing.T, w *wired) {
			w.decide(0, "day/", 20)
			if damaged {
				w.advance("day/", seal.Sealed, w.all()...)
			}
			if w.emptyDisks(1, 2); !damaged {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				if _, _, err := w.members[0].Replicas().Advance(ctx, 0, seal.Marker{Span: seal.Prefix("day/"), Stage: seal.Sealed}); err == nil {
					t.Fatal("one replica of three has sealed the span")
				}
				w.refuses(0, propose("day/paid", "first", "v"), "") // which leaves a promise above the seal's ballot
			}
			if w.stop(0); damaged {
				w.loseManifests(0)
			}
			w.recover(recovery.Choices{SealLater: true}, w.all()...)
			w.start(w.all()...)
			w.ready(w.all()...)
			time.Sleep(30 * time.Second)
			w.expect(1, propose("day/paid", "first", "v"), node.Won, "v")
			w.advance("day/", seal.Sealed, w.all()...)
			w.expect(2, propose("day/paid", "rival", "w"), node.Lost, "v")
			w.expect(2, propose("day/late", "rival", "w"), node.Sealed, "")
			w.challenge(0, "day/", 20)
		})
	}
}

// nameIn returns a name of a group that begins with a prefix.
func (c *cluster) nameIn(group uint32, name string) string {
	for c.layout.GroupOf(name) != group {
		name += "x"
	}
	return name
}

func TestASeatThatIsDiscardedAfterOneSlotWasRetiredLeavesNoneOfItsBytes(t *testing.T) {
	t.Parallel()
	onWires(t, 6, 2, func(t *testing.T, w *wired) {
		former, card := 0, w.nameIn(0, "card/")
		for i := range w.members {
			if _, seated := w.layout.SeatOf(0, uint32(i+1)); !seated {
				former = i
			}
		}
		w.stop(former) // it has handed its seat over, and is away while the slot is retired
		w.plant(former, map[string]paxos.Record{card: paxos.Decision(paxos.Proposal{Key: "k", Value: "4929 1830"})})
		m := w.members[former]
		s, err := store.Open(store.Options{Dir: "/data", Cluster: w.layout.Cluster, Node: uint32(former + 1), NodeName: fmt.Sprint("n", former), FS: m.fs, CounterDir: m.counterDir})
		if err == nil {
			err = errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: replica.Batch{Header: &replica.Header{Standing: replica.Behind}}}}), s.Close())
		}
		if err != nil || len(filesWith(m.fs, "/data", card)) == 0 {
			t.Fatalf("the record was not planted: %v", err)
		}
		w.carry((former+1)%6, retention.Order{Span: stream.Span{Span: seal.Slot(card)}, Retire: true})
		time.Sleep(10 * time.Second)
		w.start(former)
		time.Sleep(30 * time.Second)
		// The manifest names what is to be erased, as a marker does.
		named := slices.DeleteFunc(filesWith(m.fs, "/data", card), func(path string) bool { return m.fs.PathBase(path) == "MANIFEST" })
		if files := append(named, filesWith(m.fs, "/data", "4929 1830")...); len(files) > 0 {
			t.Errorf("the retired slot is in %v", files)
		}
	})
}

package node_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/feed"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// consumer is a watcher that takes updates only when the test says so.
type consumer struct {
	c *cluster
	feed.Query
	next      func() (feed.Update, bool)
	stop      func()
	given     map[string]int // how often, since it last connected
	retired   []seal.Span
	conflicts int
	complete  time.Time
	waiting   string
}

func (c *cluster) watch(at int, q feed.Query) *consumer {
	w := &consumer{c: c, Query: q, stop: func() {}}
	c.t.Cleanup(func() { w.stop() })
	return w.connect(at)
}

// connect goes on from the last cursor.
func (w *consumer) connect(at int) *consumer {
	w.stop()
	updates, err := w.c.members[at].Feed().Watch(w.c.t.Context(), w.Query)
	if err != nil {
		w.c.t.Fatal(err)
	}
	w.next, w.stop = iter.Pull(updates)
	w.given = map[string]int{}
	return w
}

func (w *consumer) until(done func() bool) *consumer {
	w.c.t.Helper()
	for end := time.Now().Add(time.Minute); !done(); {
		u, open := w.next()
		if !open || time.Now().After(end) {
			w.c.t.Fatalf("the feed has ended or is stuck, after %d slots: %s", len(w.given), w.waiting)
		}
		for _, e := range u.Decisions {
			if w.given[e.Slot]++; e.Record.Conflicted() && strings.HasPrefix(e.Slot, "twice") {
				w.conflicts++
			} else if !e.Record.Decided || !strings.HasPrefix(e.Record.Proposal.Value, e.Slot) || !strings.HasPrefix(e.Slot, w.Prefix) {
				w.c.t.Errorf("the feed of %q has given %+v", w.Prefix, e)
			}
		}
		if w.retired = append(w.retired, u.Retired...); u.Cursor != "" {
			w.Cursor, w.complete, w.waiting = u.Cursor, u.Complete, u.Waiting
		}
	}
	return w
}

func (w *consumer) catchUp() *consumer {
	w.c.t.Helper()
	now := time.Now()
	return w.until(func() bool { return w.complete.After(now) })
}

// knowsEveryNode waits for a cursor with a bookmark of each node, which on a busy machine the first may lack.
func (w *consumer) knowsEveryNode() *consumer {
	return w.until(func() bool {
		b, _ := base64.RawURLEncoding.DecodeString(w.Cursor)
		r := wire.NewReader(b)
		_, _, _, _, bookmarks := r.Uint(), r.Uint(), r.Word(), r.Word(), r.Count()
		return bookmarks == len(w.c.members)
	})
}

// has checks for the slots of cluster.decide.
func (w *consumer) has(prefix string, count int) *consumer {
	w.c.t.Helper()
	for i := range count {
		if w.given[prefix+strconv.Itoa(i)] == 0 {
			w.c.t.Fatalf("the feed has skipped %s%d", prefix, i)
		}
	}
	return w
}

func (w *consumer) hasAtMost(count int) {
	w.c.t.Helper()
	if len(w.given) > count {
		w.c.t.Errorf("the feed has given %d slots, of which at most %d are news", len(w.given), count)
	}
}

func (c *cluster) counter(name string, at int) (sum float64) {
	families, _ := c.members[at].metrics.Gather()
	for _, family := range families {
		if family.GetName() == name {
			sum += family.Metric[0].GetCounter().GetValue()
		}
	}
	return sum
}

func TestAFeedGoesOnAtAnyNodeWithoutTheReplicasThatItHasRead(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 7, 12)
	c.decide(0, "a/old", 100)
	c.decide(0, "b/old", 20)
	w := c.watch(0, feed.Query{Prefix: "a/"}).catchUp().has("a/old", 100)
	late := c.watch(6, feed.Query{Prefix: "a/", FromNow: true}).catchUp().catchUp()
	c.decide(1, "a/live", 100)
	late.catchUp().has("a/live", 100).stop()
	w.catchUp().has("a/live", 100)
	for _, i := range c.all() { // so that none has to repair a gap later
		c.challenge(i, "a/old", 100)
		c.challenge(i, "a/live", 100)
	}
	c.holdsNoVotes(c.all()...)
	w.knowsEveryNode().catchUp().catchUp().catchUp().stop()

	c.decide(2, "a/missed", 100)
	c.stop(c.all()...)
	c.setDisk(1, pebblefs.NewCrashableMem())
	c.start(1, 2, 3, 4, 5, 6)
	c.decide(3, "a/later", 100)
	c.holdsNoVotes(1) // or its log would name the old decisions as it copies them
	w.connect(6).catchUp().has("a/missed", 100).has("a/later", 100).hasAtMost(200)
}

// holdsNoVotes waits until the nodes have stored the decision of each slot that they have voted for.
func (c *cluster) holdsNoVotes(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		rs := c.members[i].Replicas()
		for _, group := range c.members[i].Map().GroupsOf(uint32(i + 1)) {
			c.eventually(func() (vote error) {
				now, _ := rs.Bookmark()
				_, _, err := rs.NamesSince(group, now, store.Place{}, func(slot string, decided bool) bool {
					vote = fmt.Errorf("node %d has no decision for %s", i, slot)
					return false
				})
				return errors.Join(err, vote)
			})
		}
	}
}

func TestAScanThatIsCutShortGoesOnAndHasWhatWasDecidedBehindIt(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.decide(0, "m", 2400)
	c.watch(0, feed.Query{Prefix: "other"}).knowsEveryNode()
	w := c.watch(0, feed.Query{})
	first := w.until(func() bool { return w.Cursor != "" }).Cursor
	before := w.until(func() bool { return w.Cursor != first }).given
	w.stop()
	c.decide(1, "a", 50)
	w.connect(1).catchUp().has("a", 50)
	maps.Copy(w.given, before)
	if w.has("m", 2400); len(before) == 0 || c.counter("verdict_watcher_rescans_total", 1) > 0 {
		t.Errorf("it began again, after %d slots", len(before))
	}
}

func TestAFeedScansOnceEveryNodeOfItsCursorHasBeenReplaced(t *testing.T) {
	c := startCluster(t, 3, 4)
	away := c.watch(0, feed.Query{}).catchUp()
	away.stop()
	present := c.watch(2, feed.Query{}).catchUp()
	for old := range 2 {
		c.decide(old, fmt.Sprint(old, "/"), 50)
		change := topology.Change{Remove: fmt.Sprint("n", old), Add: c.newNode()}
		c.changeUntil(2, change, begun)
		c.join(3+old, 2)
		c.changeUntil(2, change, done)
		c.stop(old)
	}
	c.decide(3, "2/", 50)
	present.catchUp().has("0/", 50).has("1/", 50).has("2/", 50)
	away.connect(4).catchUp().has("0/", 50).has("1/", 50).has("2/", 50)
	if c.counter("verdict_watcher_rescans_total", 4) == 0 {
		t.Error("no group was scanned")
	}
}

func voteFor(slot string) paxos.Record {
	ballot := paxos.Ballot{Round: 1, Boot: 1}
	return paxos.Record{Promised: ballot, Voted: ballot, Proposal: paxos.Proposal{Key: "k", Value: slot}}
}

func TestAFeedWaitsForAMajorityAndHasWhatSurvivesOnlyAsVotes(t *testing.T) {
	c := startCluster(t, 5, 1)
	w := c.watch(0, feed.Query{}).knowsEveryNode()
	w.stop()
	c.stop(c.all()...)
	for _, i := range []int{2, 3, 4} {
		c.plant(i, map[string]paxos.Record{"chosen0": voteFor("chosen0"), "\x00ours": paxos.Decision(paxos.Proposal{})})
	}
	c.start(0, 1)
	w.connect(0).until(func() bool { return strings.Contains(w.waiting, "group 0 has no majority") })
	if !w.complete.IsZero() {
		t.Error("two replicas of five have called the feed complete")
	}
	c.start(2)
	w.catchUp().has("chosen", 1).hasAtMost(1)
	if c.counter("verdict_watcher_rescans_total", 0) > 0 {
		t.Error("the outage has cost a scan")
	}
}

func TestVotesThatNobodyAsksForAreFinished(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 3, 1)
	c.stop(c.all()...)
	c.plant(0, map[string]paxos.Record{"chosen": voteFor("chosen"), "abandoned": voteFor("abandoned")})
	c.plant(1, map[string]paxos.Record{"chosen": voteFor("chosen")})
	c.start(c.all()...)
	c.holdsNoVotes(c.all()...)
	c.expect(2, read("chosen"), node.Decided, "chosen")
}

func TestAConsumerThatStandsStillHoldsNobodyUpAndMissesNothing(t *testing.T) {
	c := startCluster(t, 3, 4)
	for i := range 500 { // which leaves each prefix a short queue
		w := c.watch(0, feed.Query{Prefix: fmt.Sprint("other/", i), FromNow: true})
		w.until(func() bool { return w.Cursor != "" })
	}
	slow, quick := c.watch(0, feed.Query{Prefix: "s"}).catchUp(), c.watch(0, feed.Query{Prefix: "s"}).catchUp()
	for i := range 12 {
		slot := fmt.Sprint("s", i)
		value := slot + strings.Repeat(".", 60<<10)
		c.expect(1, propose(slot, "k", value), node.Won, value)
		quick.until(func() bool { return quick.given[slot] > 0 })
	}
	if slow.catchUp().has("s", 12); c.counter("verdict_watcher_lapses_total", 0) == 0 {
		t.Error("the queue of the slow consumer had no bound")
	}
}

func TestACursorIsRefusedForAnotherPrefixOrClusterOrIfDamaged(t *testing.T) {
	c, other := startCluster(t, 3, 1), newLoneCluster(t, 3, 1)
	other.start(0)
	cursor := c.watch(0, feed.Query{Prefix: "a/"}).catchUp().Cursor
	refuses := func(c *cluster, prefix, cursor, reason string) {
		if _, err := c.members[0].Feed().Watch(t.Context(), feed.Query{Prefix: prefix, Cursor: cursor}); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
	refuses(c, "a", cursor, "another prefix")
	refuses(other, "a/", cursor, "another cluster")
	for cut := 1; cut < len(cursor); cut++ {
		refuses(c, "a/", cursor[:cut], "damaged")
	}
}

func TestARetirementThatOvertakesAFeedLeavesItAMarkerForWhatIsGone(t *testing.T) {
	c := startCluster(t, 3, 8)
	away, live := c.watch(1, feed.Query{Prefix: "day/"}).catchUp(), c.watch(2, feed.Query{Prefix: "day/1/7"}).catchUp()
	away.stop()
	c.decide(0, "day/1/", 200)
	c.decide(0, "day/2/", 200)
	scanning := c.watch(0, feed.Query{Prefix: "day/"})
	scanning.until(func() bool { return len(scanning.given) > 0 })
	c.carry(0, orderFor("day/1/", true))
	c.carry(0, orderFor("other/", true))

	for w, want := range map[*consumer]string{scanning: "day/1/", away.connect(1): "day/1/", live: "day/1/7"} {
		if w.catchUp(); !slices.Equal(w.retired, []seal.Span{seal.Prefix(want)}) {
			t.Errorf("the feed of %s has the markers %v", w.Prefix, w.retired)
		}
	}
	scanning.has("day/2/", 200)
	away.has("day/2/", 200)
}

func TestAFeedWithOneNewDiskInABareMajoritySaysWhyItWaitsAndThenScans(t *testing.T) {
	c := startCluster(t, 3, 2)
	w := c.watch(0, feed.Query{}).knowsEveryNode()
	w.stop()
	c.decide(0, "missed", 20)
	c.stop(2)
	c.setDisk(2, pebblefs.NewCrashableMem())
	c.start(2)
	c.holdsNoVotes(2)
	c.stop(1)
	given := w.connect(0).until(func() bool { return strings.Contains(w.waiting, "change logs reach back") }).given
	for turn := 0; w.complete.IsZero(); turn++ { // as a client does that leaves each node that waits
		if turn == 30 {
			t.Fatal("each node begins to wait anew")
		}
		began := time.Now()
		w.connect(turn % 2 * 2).until(func() bool { return !w.complete.IsZero() || time.Since(began) > 1500*time.Millisecond })
		maps.Copy(given, w.given)
	}
	maps.Copy(w.given, given)
	w.has("missed", 20)
}

func TestAFeedGivesTheConflictOfASlotThatItHasJustGiven(t *testing.T) {
	c := startCluster(t, 3, 1)
	w := c.watch(0, feed.Query{}).knowsEveryNode()
	c.stop(1)
	c.decide(0, "twice", 1)
	w.until(func() bool { return w.given["twice0"] > 0 })
	c.stop(2)
	first, second := paxos.Proposal{Key: "first", Value: "twice0"}, paxos.Proposal{Key: "second", Value: "twice0, again"}
	c.plant(1, map[string]paxos.Record{"twice0": paxos.Decision(first).Merge(paxos.Decision(second))})
	c.start(1)
	if w.catchUp(); w.conflicts == 0 {
		t.Error("the feed is complete without the conflict")
	}
}

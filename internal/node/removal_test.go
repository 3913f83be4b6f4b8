package node_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/members"
)

// lagBehind has a member miss many decisions, and come back on a slow link. It then needs half a minute.
func (w *wired) lagBehind(laggard, at int, rebooted bool) (holdsAll func()) {
	const slots = 500
	value := strings.Repeat("v", 16<<10)
	w.stop(laggard)
	each("late", slots, func(slot string) { w.expect(at, propose(slot, "first", value), node.Won, value) })
	if rebooted {
		w.reboot(laggard)
	}
	w.cards[laggard].in.bitsPerSecond.Store(2_000_000)
	w.start(laggard)
	time.Sleep(time.Second)
	return func() {
		w.t.Helper()
		if s, _ := w.members[laggard].Replicas().StatusOf(0); s.Records < slots {
			w.t.Errorf("the removal has ended while a member has %d of %d decisions", s.Records, slots)
		}
	}
}

func lagging(i int) func(members.Progress) bool {
	return func(p members.Progress) bool { return slices.Contains(p.Lagging, fmt.Sprint("n", i)) }
}

// So it seems to a member, too, that has yet to hear that the heir votes. It reaches the heir, which is enough.
func TestARemovalWaitsForAMemberThatReachesNoMajorityOfVoters(t *testing.T) {
	heavy.Skip(t)
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			onWires(t, size+1, 1, func(t *testing.T, w *wired) {
				holders, heir := w.beginHandOver()
				laggard := holders[1]
				holdsAll := w.lagBehind(laggard, holders[0], false) // in a group of three the heir needs its vote
				w.start(heir)
				w.changeUntil(heir, topology.Change{Remove: fmt.Sprint("n", holders[0])}, lagging(laggard))
				w.stop(laggard)
				w.reboot(laggard)
				for _, i := range holders[2:] {
					w.cuts.Store([2]int{min(laggard, i), max(laggard, i)}, true)
				}
				w.start(laggard)
				w.hasMap(2, heir) // a node that has left hears of that only by chance
				holdsAll()
			})
		})
	}
}

func TestARemovalOutlastsTheRestartOfAMemberThatLagsOrOfTheLeavingNode(t *testing.T) {
	heavy.Skip(t)
	for restarted, name := range []string{"leaver", "member"} {
		t.Run(name, func(t *testing.T) {
			onWires(t, 6, 1, func(t *testing.T, w *wired) {
				holders, heir := w.beginHandOver()
				holdsAll := w.lagBehind(holders[1], holders[0], true)
				w.start(heir)
				w.changeUntil(holders[2], topology.Change{Remove: fmt.Sprint("n", holders[0])}, lagging(holders[1]))
				w.stop(holders[restarted])
				time.Sleep(2 * time.Second)
				w.start(holders[restarted])
				w.hasMap(2, holders[2])
				holdsAll()
			})
		})
	}
}

func TestARemovalWaitsForAMemberThoughTheHeirAloneDoesNotReachTheLeavingNode(t *testing.T) {
	heavy.Skip(t)
	onWires(t, 6, 1, func(t *testing.T, w *wired) {
		holders, heir := w.beginHandOver()
		holdsAll := w.lagBehind(holders[1], holders[0], true)
		w.cuts.Store([2]int{min(heir, holders[0]), max(heir, holders[0])}, true)
		w.start(heir)
		w.hasMap(2, holders[2])
		holdsAll()
	})
}

// No map shows whether it has voted, so the removal looks the same if it has.
func TestTheRemovalOfANewNodeWaitsForTheMembers(t *testing.T) {
	c := startCluster(t, 5, 2)
	c.changeUntil(0, topology.Change{Add: c.newcomer()}, begun)
	layout := c.members[0].Map()
	away := 1 + slices.IndexFunc(layout.Nodes[1:], func(n topology.Node) bool {
		return !slices.Contains(slices.Concat(layout.Formers(0), layout.Formers(1)), n.ID)
	})
	c.stop(away)
	c.changeUntil(0, topology.Change{Remove: "n5"}, func(p members.Progress) bool {
		if p.Done {
			t.Fatal("the removal has ended without asking a member")
		}
		return lagging(away)(p)
	})
	c.start(away)
	c.changeUntil(0, topology.Change{Remove: "n5"}, done)
}

func TestARemovalEndsWhileAMembersDiskHangs(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := newCluster(t, size, 1)
			stall := c.stallable(1)
			c.start(c.all()...)
			c.ready(c.all()...)
			c.decide(0, "slot/", 20)
			defer stall()()
			change := topology.Change{Remove: "n0", Add: c.newcomer()}
			c.changeUntil(2, change, begun)
			c.join(size, 2)
			c.changeUntil(2, change, lagging(1))
			c.changeUntil(2, change, done)
			c.challenge(size, "slot/", 20)
		})
	}
}

func TestAnHeirWhoseDiskHangsIsNamedAndCanBeReplaced(t *testing.T) {
	c := newCluster(t, 6, 1)
	heir := slices.IndexFunc(c.layout.Nodes, func(n topology.Node) bool { _, seated := c.layout.SeatOf(0, n.ID); return !seated })
	leaver, at := (heir+1)%6, (heir+2)%6
	stall := c.stallable(heir)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.decide(at, "slot/", 20)
	defer stall()()
	c.unready(heir, "disk has not answered")
	name := fmt.Sprint("n", heir)
	c.changeUntil(at, topology.Change{Remove: fmt.Sprint("n", leaver)}, func(p members.Progress) bool { return slices.Contains(p.Faulty, name) })
	change := topology.Change{Remove: name, Add: c.newcomer()}
	c.changeUntil(at, change, begun)
	c.join(6, at)
	c.changeUntil(at, change, done)
	c.challenge(6, "slot/", 20)
}

func TestANewNodeWhoseStoreNeverOpensIsNamedAndCanBeRemoved(t *testing.T) {
	c := startCluster(t, 3, 4)
	add := topology.Change{Add: c.newcomer()}
	c.changeUntil(0, add, begun)
	var hangs sync.RWMutex
	hangs.Lock()
	defer hangs.Unlock()
	c.beforeSync(3, func() error {
		if c.members[0].Connected(4) { // so it gets as far as to ask for the map, which it then cannot store
			hangs.RLock()
			defer hangs.RUnlock()
		}
		return nil
	})
	c.join(3, 0)
	c.hasMap(1, 3)
	c.changeUntil(0, add, func(p members.Progress) bool { return slices.Contains(p.Faulty, "n3") })
	c.changeUntil(0, topology.Change{Remove: "n3"}, done)
}

// A queue builds up on the member's link, so slowly that the link stays up. Its answers then take longer than an RPC waits.
func TestARemovalWaitsForAMemberWhoseAnswersAreLate(t *testing.T) {
	heavy.Skip(t)
	onWires(t, 6, 1, func(t *testing.T, w *wired) {
		holders, heir := w.beginHandOver()
		holdsAll, card := w.lagBehind(holders[1], holders[0], true), &w.cards[holders[1]]
		w.start(heir)
		w.changeUntil(holders[2], topology.Change{Remove: fmt.Sprint("n", holders[0])}, lagging(holders[1]))
		for step := range time.Duration(200) {
			card.delay.Store(int64(min(step*20*time.Millisecond, 1600*time.Millisecond)))
			time.Sleep(100 * time.Millisecond)
		}
		if w.members[heir].Answers(uint32(holders[1] + 1)) {
			t.Fatal("the member's answers are not late")
		}
		if !w.members[heir].Map().Moving() {
			holdsAll()
		}
		card.delay.Store(0)
		w.hasMap(2, heir)
		holdsAll()
	})
}

// The member's disk was lost, and by its cluster file it has no seat. It believes a map before it has stored it, and
// starts the replicas only then.
func TestARemovalWaitsForAMemberWhoseReplicaHasYetToStart(t *testing.T) {
	c := startCluster(t, 7, 1)
	seats := c.layout.Groups[0]
	remove := func(seat int) topology.Change { return topology.Change{Remove: fmt.Sprint("n", seats[seat].Node-1)} }
	at := int(seats[2].Node) - 1
	c.decide(at, "slot/", 20)
	c.changeUntil(at, remove(0), done)
	c.hasMap(2, at)
	late := int(c.members[at].Map().Groups[0][0].Node) - 1
	others := slices.DeleteFunc(c.all(), func(i int) bool { return i == late || i == int(seats[0].Node)-1 })
	c.stop(c.all()...)
	c.wipe(late)
	stall := c.stallable(late)
	c.start(late)
	c.awaitEach([]int{late}, "has no store", func(m *member) bool { return m.HasStore() })
	mend := stall()
	defer mend()
	c.start(others...)
	c.hasMap(2, late)
	c.changeUntil(at, remove(1), func(p members.Progress) bool {
		if p.Done {
			t.Fatal("the removal has ended, and took a member without a replica for one that has every decision")
		}
		return lagging(late)(p) && c.members[late].Map().Version == 3 && c.members[late].Lacks()
	})
	mend()
	c.changeUntil(at, remove(1), done)
	c.challenge(late, "slot/", 20)
}

// The map does not know who is down. With seven nodes, another can take the seat; with six, it takes a new one.
func TestARemovalWhoseHeirIsDeadTooNamesItAndEndsOnceThatIsRemovedOrReplaced(t *testing.T) {
	for _, size := range []int{6, 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c, first, heir, at := removeWithADeadHeir(t, size)
			second := topology.Change{Remove: fmt.Sprint("n", heir)}
			if size == 6 {
				second.Add = c.newcomer()
			}
			c.changeUntil(at, second, begun)
			if size == 6 {
				c.join(size, at)
			}
			c.changeUntil(at, second, done)
			c.changeUntil(at, first, done)
			c.challenge(at, "slot/", 20)
		})
	}
}

// removeWithADeadHeir stops two nodes and begins to remove one, whose seats go to the other among others.
func removeWithADeadHeir(t *testing.T, size int) (c *cluster, change topology.Change, heir, at int) {
	c, change = startCluster(t, size, 8), topology.Change{Remove: "n0"}
	c.decide(0, "slot/", 20)
	next, err := c.layout.Begin(change)
	if err != nil {
		t.Fatal(err)
	}
	heir = int(slices.Max(slices.Collect(maps.Keys(next.Arrivals())))) - 1
	at = 1 + heir%(size-1)
	c.stop(0, heir)
	c.changeUntil(at, change, func(p members.Progress) bool { return slices.Contains(p.Silent, fmt.Sprint("n", heir)) })
	c.decide(at, "meanwhile/", 20)
	return c, change, heir, at
}

// A member has just come back, and votes. It needs some seconds to copy what the leaver has decided meanwhile.
func TestARemovalWaitsUntilTheMembersInReachHaveTheLeaversDecisions(t *testing.T) {
	onWires(t, 4, 1, func(t *testing.T, w *wired) {
		const slots = 500
		seats, value := w.layout.Groups[0], strings.Repeat("v", 16<<10)
		leaver, laggard, third := int(seats[0].Node)-1, int(seats[1].Node)-1, int(seats[2].Node)-1
		w.stop(laggard)
		each("late", slots, func(slot string) { w.expect(leaver, propose(slot, "first", value), node.Won, value) })
		w.cards[laggard].in.bitsPerSecond.Store(8_000_000)
		w.start(laggard)
		w.ready(laggard)
		w.changeUntil(third, topology.Change{Remove: fmt.Sprint("n", leaver)}, done)
		w.hasMap(2, leaver)

		if s, _ := w.members[laggard].Replicas().StatusOf(0); s.Records < slots {
			t.Errorf("the removal has ended while a member has %d of %d decisions", s.Records, slots)
		}
	})
}

// beginHandOver has the first seat of the only group pass to the one node without a seat, which it leaves stopped.
func (w *wired) beginHandOver() (holders []int, heir int) {
	for _, seat := range w.layout.Groups[0] {
		holders = append(holders, int(seat.Node)-1)
	}
	heir = slices.IndexFunc(w.all(), func(i int) bool { return !slices.Contains(holders, i) })
	w.stop(heir)
	w.changeUntil(holders[1], topology.Change{Remove: fmt.Sprint("n", holders[0])}, begun)
	w.hasMap(1, holders...)
	time.Sleep(time.Second)
	return holders, heir
}

// After a reboot a member does not vote until it has caught up, which takes some seconds here.
func TestARemovalWaitsForAMemberThatIsCatchingUpAfterAReboot(t *testing.T) {
	heavy.Skip(t)
	onWires(t, 6, 1, func(t *testing.T, w *wired) {
		const slots = 500
		holders, heir := w.beginHandOver()
		leaver, laggard, value := holders[0], holders[1], strings.Repeat("v", 16<<10)
		w.stop(laggard)
		each("late", slots, func(slot string) { w.expect(leaver, propose(slot, "first", value), node.Won, value) })
		w.reboot(laggard)
		w.cards[laggard].in.bitsPerSecond.Store(8_000_000)
		w.start(laggard)
		time.Sleep(time.Second)
		w.start(heir)
		w.hasMap(2, leaver)
		if s, _ := w.members[laggard].Replicas().StatusOf(0); s.Records < slots {
			t.Errorf("the removal has ended while a member has %d of %d decisions", s.Records, slots)
		}
	})
}

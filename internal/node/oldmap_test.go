package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
)

// replace has a newcomer take the place of a node, which is then stopped. The newcomer keeps the file with which it joined.
func (c *cluster) replace(old, at int) {
	c.t.Helper()
	change := topology.Change{Remove: fmt.Sprint("n", old), Add: c.newcomer()}
	c.changeUntil(at, change, begun)
	c.join(len(c.members)-1, at)
	c.changeUntil(at, change, done)
	c.stop(old)
}

// loseAllButANewcomer returns a stopped cluster in which n3 has replaced n2, and alone has the decisions under "s".
// The others have the founding file.
func loseAllButANewcomer(t *testing.T) *cluster {
	c := startCluster(t, 3, 2)
	c.replace(2, 0)
	c.follow(2, 0, 1, 3)
	c.stop(1) // the newcomer's vote is now needed
	c.decide(3, "s", 20)
	c.stop(c.all()...)
	c.wipe(0, 1)
	return c
}

// awaitsMap waits until a node has found that its store has no map.
func (c *cluster) awaitsMap(i int) {
	c.t.Helper()
	c.awaitEach([]int{i}, "does not await a map", func(m *member) bool { return m.AwaitsMap() })
}

// recovers gives the word at a node whose file is the latest, and then wherever it is needed.
func (c *cluster) recovers(latest int, nodes []int, without ...string) {
	c.t.Helper()
	c.eventually(func() error { return c.members[latest].TrustFile(c.t.Context(), without) })
	c.eventually(func() (waits error) {
		for _, i := range nodes {
			replicas := c.members[i].Replicas()
			replicas.AcceptLoss(replicas.Status().OutOfReach)
			if err := replicas.Ready(); err != nil {
				waits = err
			}
		}
		return waits
	})
}

func TestALossOnTheFoundingFileWaitsForAMemberThatItLacks(t *testing.T) {
	t.Run("whose files are damaged", func(t *testing.T) {
		c := loseAllButANewcomer(t)
		c.loseManifests(3)
		c.start(0, 1, 3)
		c.awaitsMap(3)
		c.acceptLossAt([]int{0, 1}, 0, 3, "n2")
		c.keepsRefusing(0, "s0")
		self, _ := c.members[3].file.NodeNamed("n3")
		c.refuses(0, read("s0"), fmt.Sprintf("waits for node #4 (which listens for peers at %q)", self.PeerAddress()))
		c.recovers(3, []int{0, 1, 3}, "n2")
		c.challenge(0, "s", 20)
	})
	t.Run("whose store does not open", func(t *testing.T) {
		c := loseAllButANewcomer(t)
		c.start(0, 1)
		mend := c.startSlowly(3)
		c.acceptLossAt([]int{0, 1}, 0, 3, "n2")
		c.keepsRefusing(0, "s0")
		mend()
		c.recovers(3, []int{0, 1, 3})
		c.challenge(0, "s", 20)
	})
}

// n0 and n1 are put back to before n4 replaced n3, and n4's disk hangs.
func TestALossOnRestoredDisksWaitsForAMemberThatTheirMapLacks(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.replace(2, 0)
	c.follow(2, 0, 1, 3)
	c.stop(0, 1)
	old := []*vfs.MemFS{c.snapshot(0), c.snapshot(1)}
	c.start(0, 1)
	c.ready(0, 1)
	c.replace(3, 0)
	c.follow(4, 0, 1, 4)
	c.stop(1)
	c.decide(4, "s", 20)
	c.stop(c.all()...)
	c.setDisk(0, old[0])
	c.setDisk(1, old[1])
	c.start(0, 1)
	mend := c.startSlowly(4)
	c.acceptLossAt([]int{0, 1}, 2, 4, "n3")
	c.keepsRefusing(0, "s0")
	mend()
	c.recovers(4, []int{0, 1, 4})
	c.challenge(0, "s", 20)
}

// Every node has the founding file, and only the damaged files know that a seat has passed from one founder to another.
func TestALossOnTheFoundingFileKeepsWhatAFounderHasThatWasGivenASeatSince(t *testing.T) {
	c := startCluster(t, 4, 1)
	seated, others := c.split()
	lost, old, heir := seated[:2], seated[2], others[0]
	c.changeUntil(heir, topology.Change{Remove: fmt.Sprint("n", old)}, done)
	c.follow(2, lost[0], lost[1], heir)
	c.stop(old, lost[1])
	c.decide(heir, "s", 20)
	c.stop(c.all()...)
	c.wipe(lost...)
	c.loseManifests(heir)
	c.start(heir, lost[0], lost[1])
	c.awaitAnswer(heir, lost...)
	c.recovers(heir, lost)
	each("s", 20, func(slot string) {
		if got := c.do(lost[0], propose(slot, "rival", "other")); got.Outcome == node.Won {
			t.Errorf("%s was decided again", slot)
		}
	})
	c.recovers(heir, []int{lost[0], lost[1], heir})
	c.challenge(lost[0], "s", 20)
}

func TestAFileIsNotTrustedBesideALaterOneAtAMemberThatItLacks(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.replace(2, 0)
	c.replace(1, 0)
	c.stop(c.all()...)
	c.wipe(3, 4)
	c.start(3, 4)
	c.awaitUp(4, 3)
	c.eventually(func() error {
		err := c.members[3].TrustFile(t.Context(), []string{"n0", "n1", "n2"})
		if err == nil {
			t.Fatal("the word was taken")
		} else if strings.Contains(err.Error(), "has a later cluster file") {
			return nil
		}
		return err
	})
}

// intrude starts a node that the cluster has never had.
func (c *cluster) intrude() (i int) {
	c.t.Helper()
	file, err := c.layout.Begin(topology.Change{Add: c.newcomer()})
	if err != nil {
		c.t.Fatal(err)
	}
	i = len(c.members) - 1
	c.members[i].file = file
	c.start(i)
	return i
}

func TestALossWaitsForANodeThatIsNoMemberOnlyWhileThatRuns(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.stop(0, 1, 2)
	c.wipe(0, 1)
	c.start(0, 1)
	intruder := c.intrude()
	c.acceptLossAt([]int{0, 1}, 0, intruder, "n2")
	c.refuses(0, read("s0"), "waits for node #4")
	c.stop(intruder)
	c.recovers(0, []int{0, 1})
	c.decide(0, "s", 20)
}

// The founding file is new enough, and the machines have no counters.
func TestEmptyDisksDoNotFoundAClusterBesideAMemberThatTheirFileLacks(t *testing.T) {
	c := loseAllButANewcomer(t)
	c.wipe(2)
	c.reboot(0, 1, 2)
	c.start(0, 1)
	mend := c.startSlowly(3)
	c.awaitUp(3, 0, 1)
	c.start(2)
	c.keepsRefusing(0, "s0")
	mend()
	c.hasMap(2, 0, 1)
	c.recovers(3, []int{0, 1, 3})
	c.challenge(0, "s", 20)
}

// handOverBehindTheOldHolder has a founder take the first seat of the only group, and stops every node. The old holder has heard nothing of it.
func (w *wired) handOverBehindTheOldHolder() (holders []int, heir int) {
	holders, others := w.split()
	w.stop(holders[0])
	w.changeUntil(holders[1], topology.Change{Remove: fmt.Sprint("n", holders[0])}, done)
	w.hasMap(2, append(others, holders[1:]...)...)
	w.stop(w.all()...)
	return holders, others[0]
}

// By the map in reach only a minority of the seats is away. By the later one those and the heir are a majority, with whole disks.
func TestALossOnAnOldMapDoesNotDoWithoutAMajorityThatIncludesAMemberWithoutASeat(t *testing.T) {
	for _, size := range []int{3, 5} {
		for cure, emptied := range map[string]bool{"it returns": false, "it starts on an empty disk": true} {
			t.Run(fmt.Sprint(size, " seats, ", cure), func(t *testing.T) {
				onWires(t, size+1, 1, func(t *testing.T, w *wired) {
					holders, heir := w.handOverBehindTheOldHolder()
					old, lost := holders[0], holders[1:1+size/2]
					w.wipe(lost...)
					w.start(old)
					w.start(lost...)
					w.giveWord(lost...)
					w.refuses(old, propose("late0", "first", "late0"), "a loss has been accepted")
					w.refuses(lost[0], read("late0"), fmt.Sprintf("waits for n%d, to which a later map", heir))

					if emptied {
						w.wipe(heir)
					}
					w.start(heir)
					w.giveWord(lost...)
					w.decide(lost[0], "late", 20)
				})
			})
		}
	}
}

// The heir alone is no majority. Without it the old holder would vote again, and the heir return with none of those votes.
func TestALossOnAnOldMapWaitsForALoneMemberWithoutASeat(t *testing.T) {
	onWires(t, 4, 1, func(t *testing.T, w *wired) {
		holders, heir := w.handOverBehindTheOldHolder()
		w.wipe(holders[1:]...)
		w.start(holders...)
		w.giveWord(holders[1:]...)
		w.refuses(holders[1], propose("late0", "first", "late0"), fmt.Sprintf("waits for n%d, to which a later map", heir))
		w.start(heir)
		w.giveWord(holders[1:]...)
		w.decide(heir, "late", 20)
	})
}

// slotIn returns a slot of a group.
func (c *cluster) slotIn(group uint32) (slot string) {
	for i := 0; slot == "" || c.layout.Locate(slot).Group != group; i++ {
		slot = fmt.Sprint("late", i)
	}
	return slot
}

// If the group that decides the next map went on without the heir, it would tell the others that the old map is the latest.
func TestALossInTheMapsGroupWaitsForAMemberThatLacksASeatInAnother(t *testing.T) {
	onWires(t, 4, 4, func(t *testing.T, w *wired) {
		seats := w.layout.Groups[w.layout.Locate(node.MapSlot(1)).Group]
		old, heir := int(seats[0].Node)-1, int(seats[1].Node)-1
		lost := slices.DeleteFunc(w.all(), func(i int) bool { return i == old || i == heir })
		group := slices.IndexFunc(w.layout.Groups, func(seats []topology.Seat) bool {
			return !slices.ContainsFunc(seats, func(s topology.Seat) bool { return s.Node == uint32(heir+1) })
		})
		w.stop(old)
		w.changeUntil(heir, topology.Change{Remove: fmt.Sprint("n", old)}, done)
		w.stop(w.all()...)
		w.wipe(lost...)
		w.start(old, lost[0], lost[1])
		w.giveWord(lost...)
		w.giveWord(lost...)
		slot := w.slotIn(uint32(group))
		w.refuses(lost[0], propose(slot, "first", "value"), "a loss has been accepted")
		w.start(heir)
		w.giveWord(lost...)
		w.expect(heir, propose(slot, "first", "value"), node.Won, "value")
	})
}

// A later map may have given it another seat of the same group, and so a vote beside its heir's.
func TestALossOnAnOldMapWaitsForAMemberThatIsHandingASeatOver(t *testing.T) {
	c := startCluster(t, 3, 4)
	c.changeUntil(2, topology.Change{Add: c.newcomer()}, begun)
	c.hasMap(1, 0, 1, 2)
	c.stop(0, 1)
	c.wipe(1)
	c.start(1)
	c.join(3, 2)
	group := slices.IndexFunc(c.members[2].Map().Groups, func(seats []topology.Seat) bool {
		return slices.ContainsFunc(seats, func(s topology.Seat) bool { return s.From == 1 })
	})
	slot := c.slotIn(uint32(group))
	c.acceptLossAt([]int{1, 3}, 1, 2, "n0")
	c.refuses(1, read(slot), "waits for n0, to which a later map")
	c.start(0)
	c.expect(1, propose(slot, "first", "value"), node.Won, "value")
}

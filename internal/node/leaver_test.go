package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
)

// A member has just come back, and votes. It needs some seconds to copy what the leaver has decided meanwhile.
func TestARemovalWaitsUntilTheMembersInReachHaveTheLeaversDecisions(t *testing.T) {
	onWires(t, 4, 1, func(t *testing.T, w *wired) {
		const slots = 500
		seats, value := w.layout.Groups[0], strings.Repeat("v", 16<<10)
		leaver, laggard, third := int(seats[0].Node)-1, int(seats[1].Node)-1, int(seats[2].Node)-1
		heir := 0 + 1 + 2 + 3 - leaver - laggard - third
		w.stop(laggard)
		each("late", slots, func(slot string) { w.expect(leaver, propose(slot, "first", value), node.Won, value) })
		w.cards[laggard].in.bitsPerSecond.Store(8_000_000)
		w.start(laggard)
		w.ready(laggard)
		w.changeUntil(third, topology.Change{Remove: fmt.Sprint("n", leaver)}, done)
		w.hasMap(2, leaver)

		w.stop(third, heir)
		w.wipe(third, heir)
		w.start(third, heir)
		w.limit(0)
		w.hasMap(2, third, heir)
		w.acceptLossUntilReady(third, heir)
		each("late", slots, func(slot string) {
			if got := w.insist(heir, propose(slot, "rival", "other")); got.Outcome != node.Lost {
				t.Errorf("a rival for %s got %v", slot, got.Outcome)
			}
		})
	})
}

// removeWhileAMemberIsDown replaces n0 by n5 while n1 is down, and loses the other four disks. n1 then learns the map.
// It returns with every node stopped.
func removeWhileAMemberIsDown(t *testing.T, certs string) *cluster {
	c := newCluster(t, 5, 1)
	c.certs = certs
	c.start(c.all()...)
	c.ready(c.all()...)
	c.stop(1)
	c.decide(0, "late", 20)
	change := topology.Change{Remove: "n0", Add: c.newcomer()}
	c.changeUntil(0, change, begun)
	c.join(5, 0)
	c.follow(2, 0, 2, 3, 4, 5)
	c.stop(c.all()...)
	c.wipe(2, 3, 4, 5)
	c.start(0, 1)
	c.hasMap(2, 0, 1)
	c.stop(0, 1)
	return c
}

// giveStore copies the store of one stopped node to another, as docs/members.md says.
func (c *cluster) giveStore(from, to int) {
	store := func(i int) string { return fmt.Sprintf("store-v4-%x-%d-n%d", [16]byte(c.layout.Cluster), i+1, i) }
	if _, err := vfs.Clone(c.members[from].disk, c.members[to].disk, "/data/"+store(from), "/data/damaged-1."+store(to)); err != nil {
		c.t.Fatal(err)
	}
}

func TestALossKeepsWhatIsInTheStoreOfARemovedNodeThatIsGivenToIt(t *testing.T) {
	c := removeWhileAMemberIsDown(t, "")
	c.giveStore(0, 2)
	c.start(1, 2, 3, 4, 5)
	c.hasMap(2, 1, 2, 3, 4, 5)
	c.awaitEach([]int{2}, "does not name the removed node", func(m *member) bool { return slices.Equal(m.Replicas().Status().Removed, []string{"n0"}) })
	c.acceptLossUntilReady(2, 3, 4, 5)
	c.challenge(2, "late", 20)
}

// The others are restarted once it knows of its removal, so no link is left from its old map.
func TestALossKeepsWhatARemovedNodeHasThatStillRuns(t *testing.T) {
	c := removeWhileAMemberIsDown(t, "")
	c.start(c.all()...)
	c.hasMap(2, c.all()...)
	c.stop(2, 3, 4, 5)
	c.start(2, 3, 4, 5)
	c.acceptLossUntilReady(2, 3, 4, 5)
	c.challenge(2, "late", 20)
}

func TestALossWaitsForARemovedNodeWhoseDiskHangsUntilItIsStopped(t *testing.T) {
	c := removeWhileAMemberIsDown(t, "")
	mend := c.startSlowly(0)
	c.start(1, 2, 3, 4, 5)
	c.hasMap(2, 1, 2, 3, 4, 5)
	c.acceptLossAt([]int{2, 3, 4, 5}, 2, 0)
	c.keepsRefusing(2, "late0")
	c.refuses(2, read("late0"), "which has been removed")
	c.members[0].CutLinks()
	mend()
	c.acceptLossUntilReady(2, 3, 4, 5)
}

func TestWithTLSALossWaitsForTheOperatorIfARemovedNodeStillRuns(t *testing.T) {
	c := removeWhileAMemberIsDown(t, t.TempDir())
	c.start(c.all()...)
	c.hasMap(2, c.all()...)
	c.acceptLossAt([]int{2, 3, 4, 5}, 2, 1)
	c.keepsRefusing(2, "late0")
	c.refuses(2, read("late0"), "waits for n0, which has been removed")

	c.stop(0) // to copy its files, which must not let the loss go on
	c.keepsRefusing(2, "late0")
	c.stop(2)
	c.giveStore(0, 2)
	c.start(2)
	c.acceptLossUntilReady(2, 3, 4, 5)
	c.challenge(2, "late", 20)
}

func TestWithTLSALossGoesOnIfTheWordIsRepeatedJustAfterTheRemovedNodeIsStopped(t *testing.T) {
	c := removeWhileAMemberIsDown(t, t.TempDir())
	c.start(c.all()...)
	c.hasMap(2, c.all()...)
	c.acceptLossAt([]int{2, 3, 4, 5}, 2, 1)
	c.refuses(2, read("late0"), "waits for n0, which has been removed")
	c.acceptLossAt([]int{2, 3, 4, 5}, 2, 1) // while it still runs
	c.keepsRefusing(2, "late0")

	c.stop(0)
	time.Sleep(time.Second) // its last attempts to connect have ended, and are still recent
	c.acceptLossAt([]int{2, 3, 4, 5}, 2, 1)
	c.ready(2, 3, 4, 5)
}

// A new holder does not copy the old one before its claim, and so never hears of a loss that is accepted there.
func TestALossAcceptedAtAnOldHolderTakesEffectAndKeepsWhatItsHeirHas(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.changeUntil(2, topology.Change{Remove: "n0", Add: c.newcomer()}, begun)
	c.hasMap(1, 0, 1)
	c.stop(0, 1) // so that n3 cannot claim
	c.join(3, 2)
	c.holds(1, 3) // the map's own slot
	c.stop(3)
	c.plantLastCopy(3)
	c.wipe(0, 1)
	c.start(3, 0, 1)
	c.acceptLossAt([]int{0}, 1, 3)
	c.challenge(2, "late", 1)
	c.follow(2, 1, 2, 3)
}

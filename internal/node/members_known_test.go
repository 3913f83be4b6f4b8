//go:build known

package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
)

func TestKnownIssueARebootNeedsAVouchAfterThreeNewcomersStoppedInOneSeat(t *testing.T) {
	c := stopNewcomersAfterTheirClaims(t, 3)
	c.stop(1)
	c.reboot(1)
	c.start(1, 5, 4, 3)
	time.Sleep(history.Settling + history.Patience)
	var broken error
	if got := c.do(2, propose("new", "key", "v")); got.Outcome != node.Won {
		broken = errors.New("every machine is up and every disk whole, and the group refuses: " + got.Reason)
		c.refuses(2, read("fresh"), "verdict node vouch --endpoints "+c.layout.Nodes[1].Address)
	}
	c.members[1].Replicas().Vouch()
	c.ready(1, 2, 5)
	c.challenge(5, "s", 20)
	known.Issue(t, broken)
}

// The new node claims no seat before it has copied a majority without that seat's holder.
func TestKnownIssueAnAddWaitsForADeadNodeThatItHasToCopy(t *testing.T) {
	c := startCluster(t, 3, 8)
	c.stop(2)
	add := topology.Change{Add: c.newcomer()}
	c.changeUntil(0, add, begun)
	c.join(3, 0)
	time.Sleep(2 * (history.Settling + history.Patience))
	var broken error
	if c.members[0].Map().Moving() {
		broken = errors.New("three nodes of four are up, and the change does not end")
		c.start(2)
		c.changeUntil(0, add, done)
	}
	known.Issue(t, broken)
}

// The member has to copy the heir to its end, and not only what the leaving node had.
func TestKnownIssueARemovalWaitsForAMemberThatCannotKeepUp(t *testing.T) {
	onWires(t, 6, 1, func(t *testing.T, w *wired) {
		holders, heir := w.beginHandOver()
		w.lagBehind(holders[1], holders[0], false)
		w.start(heir)
		value := strings.Repeat("v", 16<<10)
		for i, end := 0, time.Now().Add(time.Minute); time.Now().Before(end); i++ {
			w.expect(holders[2], propose(fmt.Sprint("load", i), "first", value), node.Won, value)
			time.Sleep(40 * time.Millisecond)
		}
		var broken error
		if w.members[heir].Map().Moving() {
			broken = errors.New("every node is up, and the removal has not ended within a minute")
		}
		w.stop(holders[1])
		w.hasMap(2, heir)
		known.Issue(t, broken)
	})
}

// Each heir has the address of the other's old holder. Only a word in another seat calls an heir to claim its own.
func TestKnownIssueALossWaitsForHeirsThatHaveEachOthersAddresses(t *testing.T) {
	c := startCluster(t, 4, 1)
	seats := c.layout.Groups[0]
	whole, first, second := int(seats[0].Node)-1, int(seats[1].Node)-1, int(seats[2].Node)-1
	spare := 0 + 1 + 2 + 3 - whole - first - second
	c.stop(spare)
	heirOf := map[int]int{first: 4, second: 5, spare: 6}
	for version, i := range []int{first, second, spare} {
		c.stop(i)
		heir := c.newcomer()
		heir.Address = c.layout.Nodes[i].Address
		c.changeUntil(whole, topology.Change{Remove: fmt.Sprint("n", i), Add: heir}, begun)
		if i != spare {
			c.start(i)
			c.hasMap(uint32(version+1), i)
			c.ready(i)
		}
	}
	if seats = c.members[whole].Map().Groups[0]; seats[1].Node != 6 || seats[2].Node != 5 {
		t.Fatalf("the heirs do not cross: %v", seats)
	}
	c.stop(first, second)
	c.wipe(first, second)
	for _, heir := range heirOf {
		c.join(heir, whole)
	}
	giveWord := func() {
		for range 5 {
			time.Sleep(time.Second)
			for _, m := range c.members {
				if m.Node != nil {
					m.Replicas().AcceptLoss(m.Replicas().Status().OutOfReach)
				}
			}
		}
	}
	for _, olds := range [][]int{{first}, {second}, {first, second}, {first}} { // as the 503 advises
		for _, old := range olds {
			c.stop(heirOf[old])
			c.start(old)
		}
		giveWord()
		for _, old := range olds {
			c.stop(old)
			c.start(heirOf[old])
		}
		giveWord()
	}
	var broken error
	if got := c.do(whole, propose("late", "first", "value")); got.Outcome != node.Won {
		broken = fmt.Errorf("every member is up, and the group refuses: %s", got.Reason)
	}
	known.Issue(t, broken)
}

func TestKnownIssueARemovalWaitsForAnHeirThatIsDeadToo(t *testing.T) {
	c, change, heir, at := removeWithADeadHeir(t, 7)
	time.Sleep(2 * (history.Settling + history.Patience))
	var broken error
	if c.members[at].Map().Moving() {
		broken = errors.New("five nodes of seven are up, and the removal of a dead one does not end")
		c.start(heir)
		c.changeUntil(at, change, done)
	}
	known.Issue(t, broken)
}

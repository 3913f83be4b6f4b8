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

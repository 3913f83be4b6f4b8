//go:build known

package node_test

import (
	"errors"
	"testing"
	"time"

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

// The old holder runs no replica of the group any more, so nothing reads its damaged files for that group.
func TestKnownIssueALossOverlooksTheDamagedFilesOfANodeWithoutASeat(t *testing.T) {
	c, old, lost, slot := loseAllButSpareRecords(t)
	c.start(old, (old+1)%5)
	c.hasMap(2, (old+1)%5)
	c.stop(old)
	c.loseManifests(old)
	c.members[old].file = c.members[(old+1)%5].Map()
	c.start(append(lost, old)...)
	c.hasMap(2, c.all()...)
	c.acceptLossUntilReady(append(lost, old)...)
	var broken error
	if got := c.insist(5, propose(slot, "rival", "other")); got.Outcome == node.Won {
		broken = errors.New("a slot was decided again, though the damaged files of a node in reach have its decision")
	}
	known.Issue(t, broken)
}

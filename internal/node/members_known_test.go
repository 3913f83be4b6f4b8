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

func TestKnownIssueARebootNeedsAVouchAsASeatMovesOnFromADeadNewHolder(t *testing.T) {
	c := stopNewNodesAfterTheirClaims(t, 2)
	c.stop(1)
	c.reboot(1)
	c.start(1, 4, 3)
	time.Sleep(history.Settling + history.Patience)
	var broken error
	if got := c.do(2, propose("new", "key", "v")); got.Outcome != node.Won {
		broken = errors.New("every machine is up and every disk whole, and the group refuses: " + got.Reason)
		c.refuses(2, read("fresh"), "verdict node vouch --endpoints "+c.layout.Nodes[1].Address)
	}
	c.members[1].Replicas().Vouch()
	c.ready(1, 2, 4)
	c.challenge(4, "s", 20)
	known.Issue(t, broken)
}

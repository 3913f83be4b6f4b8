//go:build known

package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueNoSeatMovesBesideAHungDiskAndADeadNode(t *testing.T) {
	const sound, dead, newHolder = 2, 4, 5
	var broken error
	moveBesideAHungDisk(t, 5, false, func(c *cluster) {
		time.Sleep(history.Settling + history.Patience)
		if !slices.Contains(c.members[sound].Holders(0), newHolder+1) {
			broken = errors.New("a majority decides, and the new holder has not claimed its seat")
		}
		c.start(dead)
	})
	known.Issue(t, broken)
}

//go:build known

package node_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
)

// Nodes 0, 1, 3 and 4 end on the very disks that they would have after a planned reboot of 3 and 4, with node 2 dead.
func TestKnownIssueTwoSnapshotsFromBeforeAVouchForADrainedNodeDecideAgain(t *testing.T) {
	c := startCluster(t, 5, 1)
	c.drain(3, 4)
	c.stop(0, 1, 3, 4)
	snapshots := map[int]*vfs.MemFS{3: c.snapshot(3), 4: c.snapshot(4)}
	c.reboot(3, 4)
	c.start(3, 4)
	c.eventually(func() error {
		c.members[3].Replicas().Vouch()
		c.members[4].Replicas().Vouch()
		return errors.Join(c.members[3].Replicas().Ready(), c.members[4].Replicas().Ready())
	})
	c.expect(2, propose("slot", "first", "x"), node.Won, "x")

	c.stop(2, 3, 4)
	for i, disk := range snapshots {
		c.setDisk(i, disk)
	}
	c.reboot(3, 4)
	c.start(0, 1, 3, 4)
	var broken error
	if c.insist(0, propose("slot", "second", "y")).Outcome == node.Won {
		broken = errors.New("the slot was decided a second time")
	}
	known.Issue(t, broken)
}

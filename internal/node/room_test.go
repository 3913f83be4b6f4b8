package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/members"
	"github.com/verdict-project/verdict/internal/vfs"
)

// tight is a disk of 100 GiB, with room to vote, and as much for learners as room says.
type tight struct {
	vfs.FS
	room func() uint64
}

func (d tight) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 256<<20 + 1<<30 + d.room(), TotalBytes: 100 << 30}, nil
}

// loseANodeBesideASpare has a group of three decide values of 50 KB, and heal a dead node by a spare, which is node 3.
func loseANodeBesideASpare(t *testing.T, values int, room func(*cluster) uint64) *cluster {
	c := startCluster(t, 3, 1)
	value := strings.Repeat("v", 50_000)
	each("large/", values, func(slot string) { c.expect(0, propose(slot, "k", value), node.Won, value) })
	spare := c.newNode()
	spare.Spare = true
	c.changeUntil(0, topology.Change{Add: spare}, done)
	c.members[3].fs = tight{c.members[3].fs, func() uint64 { return room(c) }}
	c.join(3, 0)
	c.ready(3)
	c.stop(2)
	c.changeUntil(0, topology.Change{HealAfter: topology.HealAfter(time.Second)}, done)
	return c
}

func TestHealingGivesASeatOnlyToANodeWithRoomForItsGroup(t *testing.T) {
	var room atomic.Uint64
	room.Store(400_000)
	c := loseANodeBesideASpare(t, 10, func(*cluster) uint64 { return room.Load() })
	c.healingSays(members.Stuck, "no node has room for 1 seats of n2; make room on n3")
	if _, groups := c.members[3].Replicas().Room(); groups[0] > 0 {
		t.Errorf("the spare has copied %d bytes", groups[0])
	}
	room.Store(1 << 30)
	c.hasSeats(0, 2, false)
}

func TestALearnerThatRunsOutOfRoomIsDroppedAndFreesItsCopyThoughAHolderIsDead(t *testing.T) {
	heavy.Skip(t)
	var ranOut atomic.Bool
	c := loseANodeBesideASpare(t, 200, func(c *cluster) uint64 {
		if ranOut.CompareAndSwap(false, bytesUnder(c.members[3].disk, "/data") > 3<<20); ranOut.Load() {
			return 0 // as if another program had taken it
		}
		return 1 << 30
	})
	c.healingSays(members.Stuck, "no node has room")
	c.eventually(func() error {
		if _, groups := c.members[3].Replicas().Room(); !ranOut.Load() || groups[0] > 0 {
			return fmt.Errorf("the spare holds %d bytes of the group", groups[0])
		}
		return nil
	})
}

func bytesUnder(disk vfs.FS, path string) (bytes int64) {
	info, err := disk.Stat(path)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := disk.List(path)
	for _, name := range names {
		bytes += bytesUnder(disk, disk.PathJoin(path, name))
	}
	return bytes
}

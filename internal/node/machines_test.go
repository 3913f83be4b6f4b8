package node_test

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// useSpare starts a node on a spare machine with an empty disk. The result stops it, and puts the first machine back.
func (c *cluster) useSpare(i int) (goBack func()) {
	c.stop(i)
	m := c.members[i]
	disk, counterDir := m.disk, m.counterDir
	c.wipe(i)
	c.reboot(i)
	c.start(i)
	return func() {
		c.stop(i)
		c.setDisk(i, disk)
		m.counterDir = counterDir
	}
}

// stores waits until a node has flushed such a header in each group.
func (c *cluster) stores(i int, wanted func(replica.Header) bool) {
	c.t.Helper()
	for group := range uint32(len(c.layout.Groups)) {
		c.eventually(func() error {
			if h := c.members[i].Stored(group); !wanted(h) {
				return fmt.Errorf("node %d has stored %+v for group %d", i, h, group)
			}
			return nil
		})
	}
}

func behind(h replica.Header) bool { return h.Standing == replica.Behind }

// noRivalWins challenges decided slots for a second, at a node that may refuse.
func (c *cluster) noRivalWins(at int, prefix string, count int) {
	c.t.Helper()
	for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		each(prefix, count, func(slot string) {
			if got := c.do(at, propose(slot, "rival", "other")); got.Outcome == node.Won {
				c.t.Errorf("%s has a second winner", slot)
			}
		})
		if c.t.Failed() {
			c.t.FailNow()
		}
	}
}

func TestRebootedMachinesLearnThatTheirSparesHaveVoted(t *testing.T) {
	heavy.Skip(t)
	for _, reboots := range []int{1, 3} {
		t.Run(fmt.Sprint(reboots), func(t *testing.T) {
			c := startCluster(t, 3, 16)
			var goBack []func()
			for i := range 2 {
				goBack = append(goBack, c.useSpare(i))
				c.ready(c.all()...)
			}
			c.stop(2)
			c.decide(0, "s", 32)
			c.stop(0, 1)
			for i := range 2 {
				goBack[i]()
				for range reboots - 1 { // while nobody hears it
					c.reboot(i)
					c.start(i)
					c.stores(i, func(h replica.Header) bool { return h.Standing == replica.Unknown })
					c.stop(i)
				}
			}
			c.reboot(0, 1)
			c.members[0].trustDisk = true
			c.start(c.all()...)
			c.noRivalWins(2, "s", 32)
			c.stores(0, behind)
			c.stores(1, behind)
		})
	}
}

func TestANewHolderLearnsThatItsSpareHasVoted(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.stop(1, 2)
	// The old holder has to meet a majority before it is inherited. The new one must not reach one, or it would vote.
	heal := c.cutAtNextStart([]int{2}, []int{3})
	c.start(2, 3)
	c.stores(3, func(h replica.Header) bool { return h.Succession.Inherited.Holder != 0 })
	c.stop(0, 2)
	heal()
	goBack := c.useSpare(3)
	c.start(1, 2)
	c.ready(1, 2, 3)
	c.stop(2)
	c.decide(1, "later", 20)
	c.stop(1)
	goBack()
	for range 2 { // restarts while nobody hears it
		c.start(3)
		time.Sleep(100 * time.Millisecond) // for the flush of a claim, if it wrongly makes one
		c.stop(3)
	}
	c.start(2, 3)
	c.noRivalWins(2, "later", 20)
	c.start(1)
	c.challenge(3, "later", 20)
}

func TestAMachineWhoseSeatHasLeftAndReturnedWithoutItIsNoCurrentCopy(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 3, 32)
	goBack := c.useSpare(0)
	c.ready(0, 1, 2)
	add := topology.Change{Add: c.newNode()}
	c.changeUntil(1, add, begun)
	c.join(3, 1)
	c.changeUntil(1, add, done)
	c.changeUntil(1, topology.Change{Remove: "n3"}, done)
	c.follow(c.members[1].Map().Version, 0, 1, 2)
	c.stop(2, 3)
	c.decide(1, "s", 32)
	c.stop(1)
	c.wipe(1)
	goBack()
	c.start(1, 2)
	// The first machine soon learns the new map. So the empty disk has to lack nothing but its page by then.
	c.stores(1, behind)
	time.Sleep(500 * time.Millisecond)
	c.start(0)
	c.noRivalWins(2, "s", 32)
	c.stores(0, behind)
	c.stores(1, func(h replica.Header) bool { return !h.Joined })
}

func TestTwoRolledBackMachinesCopyTheLastHolderThoughItIsBehind(t *testing.T) {
	heavy.Skip(t)
	const slots = 12_000
	prefix := strings.Repeat("s", 400) // so much that a catch-up could end before the copy does
	c := startUnstamped(t, 5, 64)
	c.stop(3, 4)
	old, clone := []*pebblefs.Mem{c.snapshot(0), c.snapshot(1)}, c.snapshot(2)
	c.decide(2, prefix, slots)
	c.stop(0, 1, 2)
	// A clone of the third machine claims its seats, and never votes. The original is then behind, though it lacks nothing.
	original, counters := c.snapshot(2), c.members[2].counterDir
	c.setDisk(2, clone)
	c.reboot(2)
	c.start(2)
	c.start(3)
	c.stores(3, func(h replica.Header) bool {
		return slices.ContainsFunc(h.Epoch[:], func(l replica.Incarnation) bool { return l.Count > 1 })
	})
	c.stop(2)
	c.setDisk(2, original)
	c.members[2].counterDir = counters
	c.start(2, 4)
	c.stores(2, behind)
	for i, disk := range old {
		c.setDisk(i, disk)
		c.reboot(i)
	}
	c.start(0, 1)
	last := c.members[2].Replicas().Status().Replicas
	c.eventually(func() (waits error) {
		for _, want := range last {
			h := c.members[0].Stored(want.Group)
			if h.Standing != replica.Current || h.Epoch[h.Seat].Count == 1 {
				waits = fmt.Errorf("node 0 has not caught up in group %d", want.Group)
			} else if got, _ := c.members[0].Replicas().StatusOf(want.Group); got.Records < want.Records {
				t.Fatalf("node 0 has caught up in group %d with %d of %d records", want.Group, got.Records, want.Records)
			}
		}
		return waits
	})
	c.challenge(3, prefix, slots)
}

func TestOfTwoMachinesThatRunAsOneNodeOneGivesWay(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 3, 8)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	second, err := node.Start(node.Config{Map: c.layout, Name: "n0", Dir: "/data", PeerListener: listener, FS: roomy{pebblefs.NewMem()}, CounterDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	stopSecond := sync.OnceFunc(func() { _ = second.Close() })
	defer stopSecond()
	slots, machines, lastLinked := 0, []*node.Node{c.members[0].Node, second}, []time.Time{time.Now(), time.Now()}
	c.eventually(func() error {
		slot := fmt.Sprint("s", slots)
		c.expect(1, propose(slot, "first", slot), node.Won, slot)
		slots++
		for i, m := range machines {
			if m.Connected(2) || m.Connected(3) {
				lastLinked[i] = time.Now()
			} else if time.Since(lastLinked[i]) > 2*time.Second {
				return machines[1-i].Replicas().Ready()
			}
		}
		return errors.New("the machines still take the links from each other")
	})
	stopSecond()
	c.ready(0)
	c.challenge(0, "s", slots)
}

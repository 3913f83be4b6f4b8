package node_test

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/stamps"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/node"
)

func (c *cluster) greeting(from, to int) stamps.Greeting {
	r := wire.NewReader([]byte(c.members[from].Replicas().Gate().Greeting(uint32(to + 1))))
	return stamps.ReadGreeting(&r)
}

// awaitProof waits until each witness holds a stamp that each of the nodes has given after this call.
func (c *cluster) awaitProof(witnesses []int, nodes ...int) {
	c.t.Helper()
	given := map[[2]int]stamps.Stamp{}
	for _, i := range nodes {
		for _, w := range witnesses {
			given[[2]int{i, w}] = c.greeting(i, w).Given
		}
	}
	for pair, was := range given {
		c.eventually(func() error {
			if held := c.greeting(pair[1], pair[0]).Held[0]; held.Disk != was.Disk || held.Number <= was.Number+1 { // one more may have been on the disk
				return fmt.Errorf("node %d holds %+v of node %d, which had given %+v", pair[1], held, pair[0], was)
			}
			return nil
		})
	}
}

// image takes snapshots of running machines, and waits until the witnesses can disprove them. The result puts the stopped
// machines back, with their rollback counters.
func (c *cluster) image(witnesses []int, nodes ...int) (putBack func()) {
	var steps []func()
	for _, i := range nodes {
		counters := c.t.TempDir()
		err := local.TakeImage(c.members[i].counterDir, counters) // first, so that the disk has reached them
		disk := c.snapshot(i)
		steps = append(steps, func() {
			if err := errors.Join(err, local.PutImageBack(counters, c.members[i].counterDir)); err != nil {
				c.t.Fatal(err)
			}
			c.setDisk(i, disk)
		})
	}
	c.awaitProof(witnesses, nodes...)
	return func() {
		for _, step := range steps {
			step()
		}
	}
}

// disproved waits until the nodes have stored that they are behind, and say why.
func (c *cluster) disproved(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.eventually(func() error {
			if err := c.members[i].Replicas().Ready(); err == nil || !strings.Contains(err.Error(), "was put back to an earlier moment") {
				return fmt.Errorf("node %d says: %v", i, err)
			}
			return nil
		})
		c.stores(i, behind)
	}
}

// decideWithoutTheWitnesses images some of five nodes, decides slots while 3 and 4 are down, stops all, and puts those nodes back.
func (c *cluster) decideWithoutTheWitnesses(imaged ...int) {
	putBack := c.image([]int{3, 4}, imaged...)
	c.stop(3, 4)
	c.decide(0, "s", 16)
	c.stop(0, 1, 2)
	putBack()
}

// cutAtNextStart keeps two sets of stopped nodes from reaching each other.
func (c *cluster) cutAtNextStart(some, others []int) (heal func()) {
	var healed atomic.Bool
	cut := func(from, to []int) {
		var addresses []string
		for _, j := range to {
			n, _ := cmp.Or(c.members[j].file, c.layout).NodeNamed(fmt.Sprint("n", j))
			addresses = append(addresses, n.PeerAddress())
		}
		for _, i := range from {
			c.members[i].dial = func(address string) (net.Conn, error) {
				if !healed.Load() && slices.Contains(addresses, address) {
					return nil, errors.New("cut")
				}
				return net.Dial("tcp", address)
			}
		}
	}
	cut(some, others)
	cut(others, some)
	return func() { healed.Store(true) }
}

func TestACutBetweenTwoSourcesHoldsUpNoCatchUp(t *testing.T) {
	for name, test := range map[string]struct {
		size                      int
		rebooted, emptied, absent []int
	}{
		"all five reboot":                    {size: 5, rebooted: []int{0, 1, 2, 3, 4}},
		"one of three reboots":               {size: 3, rebooted: []int{0}},
		"one is emptied and another is down": {size: 5, emptied: []int{0}, absent: []int{4}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, test.size, 4)
			c.decide(0, "s", 16)
			c.stop(c.all()...)
			c.reboot(test.rebooted...)
			c.wipe(test.emptied...)
			c.cutAtNextStart([]int{1}, []int{2})
			c.start(c.all()[:test.size-len(test.absent)]...)
			c.ready(0)
			c.challenge(0, "s", 16)
		})
	}
}

// The new holder needs the old one's disk, which has to meet the only other node that is up.
func TestACutHoldsUpNoInheritance(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.stop(c.all()...)
	c.cutAtNextStart([]int{0}, []int{1})
	c.start(0, 1, 3)
	c.ready(3)
	c.challenge(3, "s", 20)
}

// The old holder has flushed the claim, and needs no more room to meet the others.
func TestAFullDiskHoldsUpNoInheritance(t *testing.T) {
	c := newCluster(t, 3, 1)
	var full atomic.Bool
	c.members[0].fs = cramped{c.members[0].fs, full.Load}
	stallOld, stallOther := c.stallable(0), c.stallable(1)
	c.start(0, 1, 2)
	c.claimAndStop(stallOld, stallOther)
	c.stop(0, 2) // so that it forgets whom it has met
	c.start(0)
	full.Store(true)
	defer full.Store(false)
	// A late decision gives it something to flush, as the votes of its other groups would.
	c.retiresForGood(0, 0)
	h := c.members[0].Stored(0)
	late := replica.Message{Kind: replica.Decided, From: c.layout.Nodes[1].ID, Seat: (h.Seat + 1) % 3, Epoch: h.Epoch, Homes: h.Homes, Slot: "late"}
	if err := c.members[0].Deliver(0, &late); err != nil {
		t.Fatal(err)
	}
	c.eventually(func() error {
		if !c.members[0].Replicas().Full() {
			return errors.New("the disk is not full")
		}
		return nil
	})
	c.start(3)
	c.ready(3)
	c.challenge(3, "s", 20)
}

func TestSurvivorsDisproveAMajorityThatWasPutBack(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 5, 4)
	c.decideWithoutTheWitnesses(0, 1, 2)
	c.reboot(c.all()...)
	c.start(c.all()...)
	c.disproved(0, 1, 2)
	c.noRivalWins(3, "s", 16)
	c.eventually(func() error {
		if got := c.do(3, read("s0")); !strings.Contains(got.Reason, "verdict recover") {
			return fmt.Errorf("a survivor advises no recovery: %+v", got)
		}
		return nil
	})
}

func TestProofBeatsTrustAndARollbackCounter(t *testing.T) {
	heavy.Skip(t)
	for _, reason := range []string{"trust", "counter"} {
		t.Run(reason, func(t *testing.T) {
			c := startCluster(t, 5, 4)
			c.decideWithoutTheWitnesses(0)
			if c.members[0].trustDisk = reason == "trust"; reason == "trust" {
				c.reboot(0)
			}
			c.start(0, 3, 4)
			c.noRivalWins(0, "s", 16)
			c.disproved(0)
			if vouched := c.members[0].Replicas().Vouch(); vouched > 0 {
				t.Errorf("%d replicas took a vouch", vouched)
			}
			c.stop(0) // the finding outlasts the process
			c.start(0)
			c.noRivalWins(3, "s", 16)
			c.start(1)
			c.ready(0)
			c.challenge(0, "s", 16)
		})
	}
}

func TestMachinesThatMetEachOtherFirstAreDisprovedLater(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 5, 4)
	c.decideWithoutTheWitnesses(0, 1, 2)
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	c.decide(0, "more", 200) // which takes them past the commits that they have lost
	c.awaitProof([]int{2}, 0, 1)
	c.start(3)
	c.disproved(0, 1, 2)
	c.noRivalWins(0, "s", 16)
}

func TestADisprovedNodeDoesNotCatchUpFromThoseThatHaveYetToBeDisproved(t *testing.T) {
	heavy.Skip(t)
	for _, rebooted := range [][]int{{0, 1, 2}, nil} {
		t.Run(fmt.Sprint("rebooted", rebooted), func(t *testing.T) {
			c := startCluster(t, 5, 4)
			c.decideWithoutTheWitnesses(0, 1, 2)
			c.reboot(rebooted...)
			heal := c.cutAtNextStart([]int{1, 2}, []int{3, 4})
			c.start(3, 4, 0)
			c.disproved(0)
			c.start(1, 2)
			c.noRivalWins(3, "s", 16)
			c.noRivalWins(0, "s", 16)
			heal()
			c.disproved(0, 1, 2)
		})
	}
}

func TestFormerHoldersDoNotFormTheOldGroupAgain(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 5, 4)
	putBack := c.image([]int{3, 4}, 0, 1)
	c.stop(3, 4)
	for i, old := range []string{"n3", "n4", "n2"} {
		replace := topology.Change{Add: c.newNode(), Remove: old}
		c.changeUntil(0, replace, begun)
		c.join(5+i, 0)
		c.changeUntil(0, replace, done)
	}
	c.decide(0, "s", 16)
	c.stop(c.all()...)
	putBack()
	c.wipe(2)
	c.reboot(0, 1, 2)
	c.start(0, 1, 2, 3, 4)
	c.disproved(0, 1)
	c.noRivalWins(3, "s", 16)
}

func TestAWitnessThatReturnsLateCondemnsNoDiskThatHasCaughtUp(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 5, 4)
	putBack := c.image([]int{3, 4}, 0)
	c.awaitProof([]int{4}, 1)
	c.stop(4, 0)
	putBack()
	c.start(0)
	c.eventually(func() error {
		if c.greeting(3, 0).Held[1].Disk == 0 {
			return errors.New("the disk that was put back has not taken a new id")
		}
		return nil
	})
	c.ready(0)
	c.useSpare(1)
	c.ready(0, 1, 2, 3)
	c.stop(2, 3)
	c.start(4)
	c.expect(4, propose("s", "key", "value"), node.Won, "value")
}

// Each node fails in a save that is written and never synced. After a reboot, a group of three needs every disk.
func TestALossOfPowerCondemnsNoDisk(t *testing.T) {
	c := newCluster(t, 3, 4)
	var off atomic.Bool
	for i := range c.members {
		c.beforeSync(i, func() error {
			if off.Load() {
				return errors.New("the power has failed")
			}
			return nil
		})
	}
	c.start(c.all()...)
	c.ready(c.all()...)
	c.decide(0, "s", 16)
	c.awaitProof([]int{1, 2}, 0)
	off.Store(true)
	t.Log(<-c.members[0].Failed())
	c.stop(c.all()...)
	for i := range c.members {
		c.setDisk(i, c.snapshot(i))
	}
	c.reboot(c.all()...)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.awaitProof([]int{1, 2}, 0)
	c.challenge(0, "s", 16)
}

func TestNodesWithAndWithoutStampsWorkTogether(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.members[0].unstamped = true
	c.start(c.all()...)
	c.ready(c.all()...)
	c.awaitProof([]int{2}, 1)
	c.stop(2)
	c.decide(0, "s", 16)
	c.stop(0)
	c.members[0].unstamped = false
	c.start(0)
	c.awaitProof([]int{1}, 0)
	c.challenge(1, "s", 16)
}

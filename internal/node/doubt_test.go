package node_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// gauge waits until a series has a value at each of the nodes.
func (c *cluster) gauge(name string, want float64, nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.eventually(func() error {
			families, err := c.members[i].metrics.Gather()
			for _, family := range families {
				if family.GetName() == name {
					if got := family.Metric[0].GetGauge().GetValue(); got != want {
						return fmt.Errorf("%s is %v at node %d, want %v", name, got, i, want)
					}
					return nil
				}
			}
			return fmt.Errorf("there is no series %s (%v)", name, err)
		})
	}
}

// staysStopped checks that a group decides nothing for longer than any timer of a catch-up.
func (c *cluster) staysStopped(at int) {
	c.t.Helper()
	for end := time.Now().Add(outlasting); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if got := c.do(at, propose("meanwhile", "key", "value")); got.Outcome != node.Unavailable {
			c.t.Fatalf("node %d does not refuse: %+v", at, got)
		}
	}
}

// The simulator holds each cure to the times of promise 4, and requires that with synced rollback counters nobody waits.
func TestRebootedNodesWaitForTheFifthSayWhyAndGoOnAfterEachCure(t *testing.T) {
	heavy.Skip(t)
	for name, cure := range map[string]func(*cluster){
		"the fifth returns": func(c *cluster) { c.start(4) },
		"it starts on an empty disk": func(c *cluster) {
			c.setDisk(4, pebblefs.NewCrashableMem())
			c.start(4)
		},
		"three are vouched for": func(c *cluster) {
			for i := range 3 {
				c.members[i].Replicas().Vouch()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5, 4)
			c.decide(0, "slot/", 200)
			c.stop(c.all()...)
			c.reboot(c.all()...)
			c.start(0, 1, 2)
			c.refuses(0, read("slot/1"), "verdict node vouch")
			c.refuses(0, read("fresh"), "verdict node vouch")
			c.start(3)
			c.staysStopped(0)
			for _, advice := range []string{"waits for n4", "Start or reconnect n4", "start n4 on an empty disk", "if 3 of those", "verdict node vouch"} {
				c.refuses(3, read("fresh"), advice)
			}
			c.gauge("verdict_groups_in_doubt", 4, 0, 1, 2, 3)

			cure(c)
			c.ready(0, 1, 2, 3)
			c.gauge("verdict_groups_in_doubt", 0, 0, 1, 2, 3)
			c.challenge(0, "slot/", 200)
		})
	}
}

func TestANodeWithoutASeatPassesOnWhyTheGroupWaits(t *testing.T) {
	c := startCluster(t, 6, 1)
	c.stop(2, 3, 4)
	c.reboot(2, 3)
	c.start(2, 3)
	c.refuses(outsider, read("fresh"), "start n4 on an empty disk")
}

func TestHungDisksCountAsNoVotersAnywhere(t *testing.T) {
	heavy.Skip(t)
	c := newCluster(t, 5, 4)
	stalls := []func() func(){c.stallable(0), c.stallable(1), c.stallable(2)}
	c.start(c.all()...)
	c.ready(c.all()...)
	mends := []func(){stalls[0](), stalls[1]()}
	mend := func() {
		for _, mend := range mends {
			mend()
		}
	}
	defer mend()
	c.decide(4, "slot/", 50)
	c.gauge("verdict_disk_hung", 1, 0, 1)
	c.gauge("verdict_spare_voters", 0, c.all()...)

	mends = append(mends, stalls[2]())
	each("more/", 32, func(slot string) { c.do(4, propose(slot, "key", "value")) })
	c.gauge("verdict_spare_voters", -1, c.all()...)
	if err := c.members[4].Replicas().Ready(); err == nil || !strings.Contains(err.Error(), "mend the disk of") {
		t.Errorf("with two voters, a node says: %v", err)
	}
	mend()
	c.gauge("verdict_spare_voters", 2, c.all()...)
	c.ready(c.all()...)
}

// noRoom is a disk that is full.
type noRoom struct{ vfs.FS }

func (noRoom) Create(string) (vfs.File, error) { return nil, syscall.ENOSPC }

func TestNodesThatRestartOnFullDisksCountAsNoVotersAnywhere(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.gauge("verdict_spare_voters", 2, c.all()...)
	c.stop(0, 1, 2)
	for i := range 3 {
		c.members[i].fs = noRoom{c.members[i].fs}
	}
	c.start(0, 1, 2)
	c.gauge("verdict_disk_full", 1, 0, 1, 2)
	c.refuses(4, read("fresh"), "mend the disk of")
	c.gauge("verdict_spare_voters", -1, c.all()...)
	if slices.ContainsFunc(c.members, func(m *member) bool { return m.Replicas().Ready() == nil }) {
		t.Error("a node says that it is ready, with two voters")
	}
}

// The old holder has rebooted and another disk is lost, so only a word for what the new holder has inherited helps.
func TestAVouchIsAdvisedAtTheNewHolderOfARebootedNodesSeat(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.stop(0, 1)
	c.reboot(0)
	c.setDisk(1, pebblefs.NewCrashableMem())
	c.start(0, 1, 3)
	newHolder, _ := c.members[3].Map().NodeNamed("n3")
	c.refuses(2, read("fresh"), "verdict node vouch --endpoints "+newHolder.Address+" --also n0")
	c.eventually(func() error {
		c.members[3].Replicas().Vouch("n0")
		return c.members[3].Replicas().Ready()
	})
	c.challenge(3, "s", 20)
}

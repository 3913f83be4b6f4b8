package node_test

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestAnOperatorVouchesForARebootedDisk(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 50)
	c.stop(2, 3, 4)
	c.reboot(2)
	c.start(2)
	c.refuses(0, read("fresh"), "verdict node vouch --endpoints "+c.layout.Nodes[2].Address)
	if got := c.members[2].Replicas().Vouch(); got != 4 {
		t.Errorf("vouched for %d replicas, want 4", got)
	}
	c.decide(0, "fresh/", 50)
	c.challenge(2, "slot/", 50)
}

func TestAMajorityThatBootedOnceWithoutItsVolumesGoesOnAfterAReboot(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := startCluster(t, size, 4)
			c.decide(0, "slot/", 50)
			majority, volumes := c.all()[size/2:], map[int]*pebblefs.Mem{}
			c.stop(majority...)
			c.reboot(majority...)
			for _, i := range majority {
				volumes[i] = c.members[i].disk
				c.setDisk(i, pebblefs.NewCrashableMem())
			}
			c.start(majority...)
			for _, i := range c.all() {
				c.refuses(i, read("fresh"), "Check their --data")
			}
			c.stop(majority...)
			c.reboot(majority...)
			for i, volume := range volumes {
				c.setDisk(i, volume)
			}
			c.start(majority...)
			c.ready(c.all()...)
			c.challenge(size-1, "slot/", 50)
		})
	}
}

func TestWithAllFiveUpNobodyIsToldToStartAnother(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 50)
	c.stop(c.all()...)
	c.reboot(c.all()...)
	c.setDisk(3, pebblefs.NewCrashableMem())
	c.setDisk(4, pebblefs.NewCrashableMem())
	c.start(c.all()...)
	c.refuses(0, read("fresh"), "too many others were lost to tell. If that disk is certainly current")
}

func TestNodesThatTrustTheirDisksNeedOnlyAMajorityAfterAReboot(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 50)
	c.stop(c.all()...)
	c.reboot(c.all()...)
	for _, m := range c.members {
		m.trustDisk = true
	}
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	c.challenge(0, "slot/", 50)
}

func TestThreeLostDisksWaitForAnOperator(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 200)
	c.holds(200, 0, 1)
	for _, i := range []int{2, 3, 4} {
		c.stop(i)
		c.setDisk(i, pebblefs.NewCrashableMem())
	}
	c.start(2, 3, 4)
	c.refuses(0, propose("fresh", "key", "value"), "verdict recover")
	c.advisesRecovery(c.all()...)
	c.keepsRefusing(2, "fresh")
	c.challenge(0, "slot/", 200)
}

// outlasting is longer than any timer of a catch-up.
const outlasting = 5 * time.Second

// stallable lets a test hold up a stopped node's flushes. The node then stays in reach, but
// answers no pull that brings a new epoch, like one that is swamped.
func (c *cluster) stallable(i int) (stall func() (mend func())) {
	var held sync.RWMutex
	c.beforeSync(i, func() error { held.RLock(); defer held.RUnlock(); return nil })
	return func() func() { held.Lock(); return sync.OnceFunc(held.Unlock) }
}

// keepsRefusing checks that a node gives no answer for a decided slot while the only copy is held up.
func (c *cluster) keepsRefusing(at int, slot string) {
	c.t.Helper()
	for end := time.Now().Add(outlasting); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if got := c.do(at, read(slot)); got.Outcome != node.Unavailable && got.Value != slot {
			c.t.Fatalf("%s is decided, and node %d says: %+v", slot, at, got)
		}
	}
}

func TestTwoRolledBackMachinesWaitForTheSlowNodeThatHoldsWhatTheyForgot(t *testing.T) {
	heavy.Skip(t)
	c := newCluster(t, 5, 4)
	c.unstamped = true
	stall := c.stallable(2)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.stop(3, 4)
	old := []*pebblefs.Mem{c.snapshot(0), c.snapshot(1)}
	c.decide(0, "slot/", 50)
	c.holds(50, 2)
	c.stop(0, 1)
	c.setDisk(0, old[0])
	c.setDisk(1, old[1])
	c.reboot(0, 1)

	mend := stall()
	defer mend()
	c.start(0, 1, 3, 4)
	c.keepsRefusing(3, "slot/1")
	c.refuses(0, read("fresh"), "Mend the disk of n2")
	mend()
	c.ready(c.all()...)
	c.stop(2)
	c.challenge(3, "slot/", 50)
}

// No volume is mounted, and only one node has not rebooted. Its rollback counter is all that shows a past.
func TestOneRollbackCounterKeepsEmptyDisksFromFormingTheGroupAnew(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 50)
	c.stop(c.all()...)
	c.reboot(0, 1, 2, 3)
	for _, i := range c.all() {
		c.setDisk(i, pebblefs.NewCrashableMem())
	}
	c.start(c.all()...)
	c.keepsRefusing(0, "slot/1")
	c.refuses(0, read("slot/1"), "Check their --data")
}

func TestAGroupWithThreeDamagedDisksRefusesAndKeepsTheirFiles(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 5, 4)
	c.stop(0, 1)
	c.decide(2, "slot/", 200)
	c.stop(2, 3, 4)
	for _, i := range []int{2, 3, 4} {
		c.loseManifests(i)
	}
	c.start(c.all()...)
	c.refuses(0, read("fresh"), "verdict recover")
	c.keepsRefusing(0, "slot/1")
	for _, i := range []int{2, 3, 4} {
		if files, err := store.DamagedFiles(store.Options{Dir: "/data", Cluster: c.layout.Cluster, Node: uint32(i + 1), NodeName: fmt.Sprint("n", i), FS: c.members[i].fs}); len(files) == 0 {
			t.Errorf("n%d has kept no damaged file for a recovery: %v", i, err)
		}
	}
}

// advisesRecovery waits until each of the nodes says, of every group, that it needs an offline recovery.
func (c *cluster) advisesRecovery(nodes ...int) {
	c.t.Helper()
	c.eventually(func() error {
		for _, i := range nodes {
			for _, s := range c.members[i].Replicas().Status().Replicas {
				if !strings.Contains(s.Trouble, "verdict recover") {
					return fmt.Errorf("node %d says: %q", i, s.Trouble)
				}
			}
		}
		return nil
	})
}

// loseManifests damages a stopped node's store so that it cannot be opened.
func (c *cluster) loseManifests(i int) {
	disk := c.members[i].disk
	dirs, _ := disk.List("/data")
	for _, dir := range dirs {
		files, _ := disk.List("/data/" + dir)
		for _, file := range files {
			if strings.HasPrefix(file, "MANIFEST") {
				if err := disk.Remove("/data/" + dir + "/" + file); err != nil {
					c.t.Fatal(err)
				}
			}
		}
	}
}

func TestRepairBringsBackFiveCopiesAtTheCostOfWhatWasMissed(t *testing.T) {
	heavy.Skip(t)
	const stored, missed = 4000, 100
	c := startCluster(t, 5, 4)
	c.decide(0, "stored/", stored)
	c.holds(stored, c.all()...)
	c.stop(4)
	c.decide(0, "missed/", missed)
	c.start(4)
	c.holds(stored+missed, 4)
	if copied := c.members[4].Replicas().Status().Copied; copied > stored/2 {
		t.Errorf("copied %d records, having missed %d", copied, missed)
	}
}

// holds waits until each of the nodes has stored the given number of records.
func (c *cluster) holds(want uint64, nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.eventually(func() error {
			var records uint64
			for _, r := range c.members[i].Replicas().Status().Replicas {
				records += r.Records
			}
			if records != want {
				return fmt.Errorf("node %d holds %d records, want %d", i, records, want)
			}
			return nil
		})
	}
}

func TestANodeRefusesAClusterFileWhosePlacementWasEdited(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 20)
	c.stop(c.all()...)
	file := string(c.layout.Marshal())
	regrouped, _, _ := topology.New(c.layout.Nodes, 8)
	regrouped.Cluster = c.layout.Cluster
	for edit, text := range map[string]string{
		"more groups": string(regrouped.Marshal()),
		"other seats": strings.NewReplacer(`["n0"`, `["n1"`, `, "n1"`, `, "n0"`, `["n1"`, `["n0"`, `, "n0"`, `, "n1"`).Replace(file),
		"more groups, under the old fingerprint": strings.NewReplacer("format: 6", "format: 1", "version: 0\n", // format 1 needs no checksum
			fmt.Sprintf("version: 1\nfingerprint: \"%016x\"\n", c.layout.Fingerprint())).Replace(string(regrouped.Marshal())),
	} {
		edited, err := topology.ParseForRouting([]byte(text)) // past the checksum
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		n, err := node.Start(node.Config{Map: edited, Name: "n0", Dir: "/data", PeerListener: listener, FS: c.members[0].fs, CounterDir: c.members[0].counterDir})
		if err == nil { // a store that is slow to open reports later
			select {
			case err = <-n.Failed():
			case <-time.After(20 * time.Second):
			}
			_ = n.Close()
		}
		if listener.Close(); err == nil || !strings.Contains(err.Error(), "restore the file") {
			t.Fatalf("with %s: %v", edit, err)
		}
	}
	c.start(c.all()...)
	c.challenge(0, "slot/", 20)
}

func TestADiskThatForgotDoesNotVoteUntilItHasCaughtUp(t *testing.T) {
	heavy.Skip(t)
	for _, disk := range []string{"old", "empty"} {
		for _, mark := range []string{"kept", "lost"} {
			t.Run(disk+" disk, mark "+mark, func(t *testing.T) {
				c := startCluster(t, 5, 4)
				c.stop(1, 2)
				returned := pebblefs.NewCrashableMem()
				if disk == "old" {
					returned = c.snapshot(0)
				}
				c.decide(0, "missed/", 1500)
				c.stop(0, 3, 4)
				c.setDisk(0, returned)
				if mark == "lost" {
					c.reboot(0)
				}

				// None of these three knows of the decisions.
				c.start(0, 1, 2)
				c.refuses(0, propose("missed/1", "rival", "other"), "2 of 5 replicas")
				c.refuses(1, read("missed/1"), "2 of 5 replicas")

				c.start(3)
				c.ready(0)
				c.stop(3)
				c.challenge(0, "missed/", 1500)
			})
		}
	}
}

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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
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

func TestWithAllFiveUpNobodyIsToldToStartAnother(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 50)
	c.stop(c.all()...)
	c.reboot(c.all()...)
	c.setDisk(3, vfs.NewCrashableMem())
	c.setDisk(4, vfs.NewCrashableMem())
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
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 200)
	c.holds(200, 0, 1)
	for _, i := range []int{2, 3, 4} {
		c.stop(i)
		c.setDisk(i, vfs.NewCrashableMem())
	}
	c.start(2, 3, 4)
	c.refuses(0, propose("fresh", "key", "value"), "verdict node accept-loss")
	c.members[2].Replicas().AcceptLoss(nil)
	c.ready(c.all()...)
	c.stop(0, 1)
	c.challenge(4, "slot/", 200)
	c.expect(4, propose("fresh", "key", "value"), node.Won, "value")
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
	c := newCluster(t, 5, 4)
	stall := c.stallable(2)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.stop(3, 4)
	old := []*vfs.MemFS{c.snapshot(0), c.snapshot(1)}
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

func TestAnAcceptedLossWaitsForASlowSurvivorEvenIfItWasNamed(t *testing.T) {
	c := newCluster(t, 5, 4)
	stall := c.stallable(4)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.stop(3)
	c.decide(0, "slot/", 50)
	c.holds(50, 4)
	c.stop(0, 1, 2)
	for i := range 3 {
		c.setDisk(i, vfs.NewCrashableMem())
	}

	mend := stall()
	defer mend()
	c.start(0, 1, 2, 3)
	for i := range 3 {
		c.members[i].Replicas().AcceptLoss([]string{"n4"})
	}
	c.keepsRefusing(3, "slot/1")
	if advice := c.members[0].Replicas().WhyUnavailable(0); strings.Contains(advice, "accept-loss") {
		t.Errorf("it only has to wait, and says: %s", advice)
	}
	mend()
	c.ready(c.all()...)
	c.stop(4)
	c.challenge(3, "slot/", 50)
}

func TestAnAcceptedLossDoesWithoutADeadNodeOnlyIfItWasNamed(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 50)
	c.holds(50, 3)
	c.stop(0, 1, 2, 4)
	for i := range 3 {
		c.setDisk(i, vfs.NewCrashableMem())
	}
	c.start(0, 1, 2)
	c.refuses(0, read("fresh"), "verdict node accept-loss")
	first := c.members[0].Replicas()
	first.AcceptLoss(nil)
	for end := time.Now().Add(outlasting); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if s, _ := first.StatusOf(0); s.State == node.Voting {
			t.Fatal("it votes without n4, of which the operator was not told")
		}
	}
	c.advises(true, 0, 1, 2, 3) // no waiting would help
	without := first.Status().OutOfReach
	if !slices.Equal(without, []string{"n4"}) {
		t.Fatalf("it would do without %v", without)
	}
	for i := range 3 {
		c.members[i].Replicas().AcceptLoss(without)
	}
	c.challenge(0, "slot/", 50)
}

// n4 is copied to its end while it runs on the wrong directory. That copy must not count later.
func TestAnAcceptedLossCountsNoCopyThatEndedBeforeIt(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.stop(3)
	c.decide(0, "slot/", 50)
	c.holds(50, 4)
	c.stop(0, 1, 2, 4)
	real := c.members[4].disk
	for _, i := range []int{0, 1, 2, 4} {
		c.setDisk(i, vfs.NewCrashableMem())
	}
	c.start(c.all()...)
	first := c.members[0].Replicas()
	c.eventually(func() error {
		for _, s := range first.Status().Replicas {
			if !strings.Contains(s.Trouble, "4 have lost their disks") {
				return errors.New(s.Trouble)
			}
		}
		return nil
	})

	c.stop(4)
	for i := range 3 {
		c.members[i].Replicas().AcceptLoss(nil)
	}
	c.keepsRefusing(3, "slot/1")
	if without := first.Status().OutOfReach; !slices.Equal(without, []string{"n4"}) {
		t.Errorf("an operator is told that it would do without %v", without)
	}
	c.setDisk(4, real)
	c.start(4)
	c.challenge(3, "slot/", 50)
}

// No volume is mounted, and only one node has not rebooted. Its rollback counter is all that shows a past.
func TestOneRollbackCounterKeepsEmptyDisksFromFormingTheGroupAnew(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 50)
	c.stop(c.all()...)
	c.reboot(0, 1, 2, 3)
	for _, i := range c.all() {
		c.setDisk(i, vfs.NewCrashableMem())
	}
	c.start(c.all()...)
	c.keepsRefusing(0, "slot/1")
	c.refuses(0, read("slot/1"), "Check their --data")

	for i := range 3 {
		c.members[i].Replicas().AcceptLoss(nil)
	}
	c.ready(c.all()...)
	c.decide(0, "fresh/", 50)
}

func TestWhatOnlyThreeDamagedDisksHeldIsSalvaged(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.stop(0, 1)
	c.decide(2, "slot/", 200)
	c.stop(2, 3, 4)
	for _, i := range []int{2, 3, 4} {
		c.loseManifests(i)
	}
	c.start(c.all()...)
	c.refuses(0, read("fresh"), "verdict node accept-loss")
	c.members[2].Replicas().AcceptLoss(nil)
	c.ready(c.all()...)
	c.challenge(0, "slot/", 200)
}

// slowSalvage holds up the reading of damaged files until it is closed.
type slowSalvage struct {
	vfs.FS
	proceed chan struct{}
}

func (s slowSalvage) List(dir string) ([]string, error) {
	if strings.Contains(dir, "damaged") {
		<-s.proceed
	}
	return s.FS.List(dir)
}

func TestAnAcceptedLossWaitsForAnotherNodeToSalvageItsFiles(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.stop(0, 1)
	c.decide(2, "slot/", 50)
	c.stop(2, 3, 4)
	c.setDisk(2, vfs.NewCrashableMem())
	c.setDisk(3, vfs.NewCrashableMem())
	c.loseManifests(4)
	slow := slowSalvage{c.members[4].fs, make(chan struct{})}
	proceed := sync.OnceFunc(func() { close(slow.proceed) })
	defer proceed()
	c.members[4].fs = slow

	c.start(c.all()...)
	c.refuses(0, read("fresh"), "verdict node accept-loss")
	c.members[2].Replicas().AcceptLoss(nil)
	c.keepsRefusing(0, "slot/1")
	c.refuses(2, read("fresh"), "has yet to copy all that is on n4")
	proceed()
	c.ready(c.all()...)
	c.challenge(0, "slot/", 50)
}

// advises waits until each of the nodes says, of every group, that a loss must be accepted, or until none does.
func (c *cluster) advises(want bool, nodes ...int) {
	c.t.Helper()
	c.eventually(func() error {
		for _, i := range nodes {
			for _, s := range c.members[i].Replicas().Status().Replicas {
				if s.Trouble == "" || strings.Contains(s.Trouble, "accept-loss") != want {
					return fmt.Errorf("node %d says: %q", i, s.Trouble)
				}
			}
		}
		return nil
	})
}

func TestNoNodeAdvisesAcceptingALossWhileThatIsTakingEffectAtAnother(t *testing.T) {
	c := newCluster(t, 5, 4)
	stall := c.stallable(4)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.decide(0, "slot/", 50)
	c.holds(50, 3, 4)
	c.stop(0, 1, 2)
	for i := range 3 {
		c.setDisk(i, vfs.NewCrashableMem())
	}
	c.start(0, 1, 2)
	c.advises(true, c.all()...)

	mend := stall() // n4 can no longer be copied, so the acceptance takes as long as the test likes
	defer mend()
	c.members[0].Replicas().AcceptLoss(nil)
	c.advises(false, 0, 1, 2, 3)
	c.refuses(3, read("fresh"), "a loss has been accepted at "+c.layout.Nodes[0].Address)
	mend()
	c.ready(c.all()...)
	c.challenge(1, "slot/", 50)
}

// loseManifests damages a stopped node's store so that Pebble cannot open it.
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
		"more groups, under the old fingerprint": strings.Replace(string(regrouped.Marshal()), "version: 0\n",
			fmt.Sprintf("version: 1\nfingerprint: \"%016x\"\n", c.layout.Fingerprint()), 1),
	} {
		edited, err := topology.Parse([]byte(text))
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
			n.Close()
		}
		if listener.Close(); err == nil || !strings.Contains(err.Error(), "restore the file") {
			t.Fatalf("with %s: %v", edit, err)
		}
	}
	c.start(c.all()...)
	c.challenge(0, "slot/", 20)
}

func TestADiskThatForgotDoesNotVoteUntilItHasCaughtUp(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		for _, mark := range []string{"kept", "lost"} {
			t.Run(disk+" disk, mark "+mark, func(t *testing.T) {
				c := startCluster(t, 5, 4)
				c.stop(1, 2)
				returned := vfs.NewCrashableMem()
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

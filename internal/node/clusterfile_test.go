package node_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// unchecked returns a map's file as release 0.1.0 printed it, with some replacements.
func (c *cluster) unchecked(m *topology.Map, oldNew ...string) *topology.Map {
	c.t.Helper()
	file := strings.NewReplacer(m.ChecksumLine()+"\n", "", "format: 6", "format: 1").Replace(string(m.Marshal()))
	edited, err := topology.Parse([]byte(strings.NewReplacer(oldNew...).Replace(file)))
	if err != nil {
		c.t.Fatal(err)
	}
	return edited
}

// replaced returns a cluster with decisions under "s", in which n3 has replaced n0, and has stopped and lost its disk.
func replaced(t *testing.T) (c *cluster, decided *topology.Map) {
	c = startCluster(t, 3, 2)
	c.decide(0, "s", 40)
	change := topology.Change{Remove: "n0", Add: c.newNode()}
	c.changeUntil(1, change, begun)
	c.join(3, 1)
	c.changeUntil(1, change, done)
	c.settle(1, 2, 3)
	c.stop(0, 3)
	c.reboot(3)
	c.setDisk(3, pebblefs.NewCrashableMem())
	return c, c.members[1].Map()
}

func TestANodeOnAnEmptyDiskStopsIfTheClustersMapContradictsItsFile(t *testing.T) {
	c, decided := replaced(t)
	lastGroup := regexp.MustCompile(`(?m)^  1: .*\n`).FindString(string(decided.Marshal()))
	for what, edits := range map[string][]string{
		"fewer groups":                    {lastGroup, "", "groups: 2", "groups: 1"},
		"fewer groups in a later version": {lastGroup, "", "groups: 2", "groups: 1", "version: ", "version: 1"},
		"other seats":                     {`["n1"`, `["n2"`, `, "n1"`, `, "n2"`, `["n2"`, `["n1"`, `, "n2"`, `, "n1"`},
	} {
		file := c.unchecked(decided, edits...)
		self, _ := file.NodeNamed("n3")
		listener, err := net.Listen("tcp", self.PeerAddress())
		if err != nil {
			t.Fatal(err)
		}
		var log strings.Builder
		n, err := node.Start(node.Config{
			Map: file, Name: "n3", Dir: "/data", PeerListener: listener, FS: c.members[3].fs, CounterDir: c.members[3].counterDir,
			Logger: slog.New(slog.NewTextHandler(&log, nil)),
		})
		if err != nil {
			t.Fatal(err)
		}
		each("s", 40, func(slot string) {
			if got := n.Do(t.Context(), propose(slot, "rival", "other")); got.Outcome != node.Unavailable {
				t.Errorf("with %s, a rival for %s is told %+v", what, slot, got)
			}
		})
		select {
		case err = <-n.Failed():
		case <-time.After(time.Minute):
		}
		if _ = n.Close(); err == nil || !strings.Contains(err.Error(), "restore the file") {
			t.Fatalf("with %s: %v", what, err)
		}
		if strings.Contains(log.String(), file.ChecksumLine()) {
			t.Errorf("with %s, the log gives the line that would have the edited file believed", what)
		}
	}

	// Nothing of that was stored or spread.
	c.members[3].file = c.unchecked(decided)
	c.start(3)
	c.settle(1, 2, 3)
	c.challenge(3, "s", 40)
}

// forged is unchecked with a checksum to match.
func (c *cluster) forged(m *topology.Map, oldNew ...string) *topology.Map {
	forged, err := topology.Parse(c.unchecked(m, oldNew...).Marshal())
	if err != nil {
		c.t.Fatal(err)
	}
	return forged
}

func (c *cluster) withOneGroup(m *topology.Map) *topology.Map {
	return c.forged(m, regexp.MustCompile(`(?m)^  1: .*\n`).FindString(string(m.Marshal())), "", "groups: 2", "groups: 1")
}

func TestAnEditedFileWithANewChecksumIsNotBelieved(t *testing.T) {
	c, decided := replaced(t)
	c.members[3].file = c.withOneGroup(decided)
	c.stop(1, 2)
	c.start(3)
	c.start(1, 2)
	select {
	case err := <-c.members[3].Failed():
		if !strings.Contains(err.Error(), "restore the file") {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Error("the node runs on")
	}
	each("s", 40, func(slot string) {
		if got := c.do(3, propose(slot, "rival", "other")); got.Outcome != node.Unavailable {
			t.Errorf("a rival for %s is told %+v", slot, got)
		}
	})
}

func TestWithEveryDiskLostFilesThatAgreeAreNotBelieved(t *testing.T) {
	c, decided := replaced(t)
	c.stop(1, 2)
	for i := 1; i <= 3; i++ {
		c.setDisk(i, pebblefs.NewCrashableMem())
		c.members[i].file = decided
	}
	c.start(1, 2, 3)
	c.keepsRefusing(1, "s0")
	c.refuses(1, read("s0"), "verdict recover")
}

// The node through which the change was decided died before it had stored or spread the map.
func TestANewNodeGetsAMapThatIsDecidedAndThatNoNodeHasLearned(t *testing.T) {
	c := startCluster(t, 3, 2)
	d, err := c.layout.Plan(c.adding(c.newNode()), nil)
	next, refused := c.layout.Apply(d)
	if err != nil || refused != nil {
		t.Fatal(err, refused)
	}
	c.expect(0, propose(c.layout.NextSlot(), "k", string(d.Marshal())), node.Won, string(d.Marshal()))
	c.members[3].file = next
	c.start(3)
	c.settle(c.all()...)
}

func TestAFileThatClaimsALaterVersionGivesWayToTheDecidedMap(t *testing.T) {
	c, decided := replaced(t)
	forged := c.unchecked(decided, "version: ", "version: 7", `"n3/1"`, `"n3/7"`)
	c.stop(1, 2)
	c.members[2].file, c.members[3].file = forged, forged
	c.start(3)
	if got := c.do(3, read("s0")); got.Outcome != node.Unavailable || !strings.Contains(got.Reason, "has no map") {
		t.Errorf("alone with its file, it says %+v", got)
	}
	c.start(2, 1) // n2 has the decided map in its store
	c.settle(1, 2, 3)
	c.challenge(3, "s", 40)
}

func TestAMapWithOtherGroupsIsNotLearned(t *testing.T) {
	c := newCluster(t, 6, 1)
	c.start(0)
	next := c.layout.Raised()
	next.Groups = append(next.Groups, next.Groups[0])
	c.standIn(outsider+1).settle(c, 0, wire.AppendString(wire.AppendUint([]byte{mesh.TagMap}, 1), string(next.Marshal())))
	if got := c.members[0].Map(); got.Version != 0 {
		t.Errorf("it has version %d, with %d groups", got.Version, len(got.Groups))
	}
}

// n2 moves, and its address is given to a new node. Then n1 starts with the first file, and ends a change.
func TestAStaleAddressInAFileSpoilsNoMap(t *testing.T) {
	c := newCluster(t, 3, 4)
	newHolder, first := c.newNode(), c.layout
	edited := *first
	edited.Nodes = slices.Clone(first.Nodes)
	edited.Nodes[2].Address, c.layout = newHolder.Address, &edited
	newHolder.Address = first.Nodes[2].Address
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	c.changeUntil(0, topology.Change{Add: newHolder}, begun)
	c.join(3, 0)
	c.settle(c.all()...)

	c.stop(1)
	c.members[1].file = first
	c.start(1)
	if _, err := topology.Parse(c.members[1].Map().Marshal()); err != nil {
		t.Fatal(err)
	}
	c.changeUntil(1, topology.Change{Remove: "n0"}, done)
	c.stop(1)
	c.start(1)
	c.settle(1, 2, 3)
}

// Until then the first change would need a group other than the control group.
func TestAMapOfAnEarlierReleaseIsRaisedUnasked(t *testing.T) {
	heavy.Skip(t)
	c := newCluster(t, 3, 4)
	c.layout = c.unchecked(c.layout)
	c.start(c.all()...)
	c.awaitEach(c.all(), "has a map that takes no steps", func(m *member) bool { return m.Map().TakesSteps() })
	if raised := c.members[0].Map(); raised.Version != 1 || !raised.SamePlacement(c.layout) {
		t.Errorf("%s", raised.Marshal())
	}
}

// An earlier release decided a version in a slot of its own kind, and stopped before any node had stored it.
func TestStepsBeginOnlyAfterTheLastMapThatWasDecidedWhole(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.layout = c.unchecked(c.layout)
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	next, err := c.layout.Apply(c.adding(c.newNode()))
	if err != nil || next.TakesSteps() {
		t.Fatal(next, err)
	}
	c.expect(0, propose("\x00map/1", "k", string(next.Marshal())), node.Won, string(next.Marshal()))
	c.replace(0, 1)
	if _, kept := c.members[1].Map().NodeNamed("n3"); !kept || !c.members[1].Map().TakesSteps() {
		t.Errorf("%s", c.members[1].Map().Marshal())
	}
}

// Where n5 is to take a seat from a node that stays, it has to take that of n1 instead.
func TestANewNodeThatNeverCameIsRemovedInTheMiddleOfAnotherChange(t *testing.T) {
	c := startCluster(t, 5, 12)
	c.decide(0, "s", 50)
	c.changeUntil(0, topology.Change{Add: c.newNode()}, begun)
	c.stop(1)
	c.changeUntil(0, topology.Change{Remove: "n1", Add: c.newNode()}, begun)
	c.changeUntil(0, topology.Change{Remove: "n6"}, begun)
	c.join(5, 0)
	c.changeUntil(0, topology.Change{Remove: "n6"}, done)
	c.eventually(func() error {
		if m := c.members[5].Map(); !m.HasRemoved("n1") || !m.HasRemoved("n6") {
			return fmt.Errorf("removed: %v", m.Removed)
		}
		return nil
	})
	c.challenge(5, "s", 50)
}

func TestANodeThatHasGotItsMapDoesNotAwaitItAgainWhenItsStoreCloses(t *testing.T) {
	c, decided := replaced(t)
	var full atomic.Bool
	c.beforeEachCall(3, func(op errorfs.Op) error {
		if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	m := c.members[3]
	m.file = decided
	c.stop(1, 2)
	c.start(3)
	c.eventually(func() error {
		if !m.Replicas().Status().AwaitsMap {
			return errors.New("alone on an empty disk, it does not say that it awaits its map")
		}
		return nil
	})
	c.start(1, 2)
	c.ready(1, 2, 3)

	full.Store(true)
	tries := 0
	c.eventually(func() error {
		tries++
		if c.do(3, propose(fmt.Sprint("more", tries), "key", "value")); m.Replicas().Has(0) {
			return errors.New("its store is open")
		}
		return nil
	})
	if m.Replicas().Status().AwaitsMap {
		t.Error("it says that it awaits its map")
	}
}

package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
	"github.com/verdict-project/verdict/internal/node/members"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// newNode describes one more machine, which is no member yet.
func (c *cluster) newNode() topology.Node {
	ports, err := local.Reserve(2)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(ports.Release)
	i := len(c.members)
	c.members = append(c.members, &member{counterDir: c.t.TempDir()})
	c.t.Cleanup(func() { c.stop(i) })
	c.setDisk(i, pebblefs.NewCrashableMem())
	return topology.Node{Name: "n" + strconv.Itoa(i), Address: ports.Addr()}
}

// join starts a new node with the map of another node as its cluster file.
func (c *cluster) join(i, from int) {
	c.members[i].file = c.members[from].Map()
	c.start(i)
}

// changeUntil repeats a change at one node until its progress is as wanted.
func (c *cluster) changeUntil(at int, change topology.Change, wanted func(members.Progress) bool) {
	c.t.Helper()
	c.eventually(func() error {
		progress, err := c.members[at].Members().Change(context.Background(), change, func() {})
		if err == nil && !wanted(progress) {
			err = fmt.Errorf("%+v is at %+v", change, progress)
		}
		return err
	})
}

func begun(p members.Progress) bool { return p.Begun }
func done(p members.Progress) bool  { return p.Done }

// grant gives the learners their seats, as a coordinator would if they had learned and then gone away. In a group with several,
// all but the first are granted out of turn.
func (c *cluster) grant(at int) {
	c.t.Helper()
	layout := c.members[at].Map()
	var d topology.Decision
	for group, seats := range layout.Groups {
		kind := moves.Grant
		for i, seat := range seats {
			if seat.Learner.Node != 0 {
				d.Steps = append(d.Steps, topology.Step{Group: uint32(group), Step: moves.Step{Kind: kind, Seat: paxos.Seat(i), Node: seat.Learner.Node}})
				kind = moves.Rescue
			}
		}
	}
	c.eventually(func() error { return c.members[at].Maps().Propose(context.Background(), layout, d) })
}

// giveNotice has some nodes flush the notices of the new holders, which can then claim without those nodes' disks.
func (c *cluster) giveNotice(nodes ...int) {
	c.t.Helper()
	layout := c.members[nodes[0]].Map()
	for _, move := range layout.Moves() {
		cfg, _ := layout.Group(move.Group).Replica(move.To.Node)
		notice := replica.Message{Kind: replica.Pull, From: cfg.Self, Seat: cfg.Seat, Epoch: cfg.Holders, Pull: replica.PullRequest{Probe: true, Granted: cfg.Term}}
		for _, i := range nodes {
			c.eventually(func() error {
				if c.members[i].Stored(move.Group).Succession.Granted[cfg.Seat].Term == cfg.Term {
					return nil
				}
				return errors.Join(fmt.Errorf("node %d has not stored the notice", i), c.members[i].Deliver(move.Group, &notice))
			})
		}
	}
}

// settle waits until every move has ended, and the nodes follow that map.
func (c *cluster) settle(nodes ...int) {
	c.t.Helper()
	var layout *topology.Map
	c.eventually(func() (err error) {
		if layout, err = c.members[nodes[0]].Maps().LatestMap(context.Background()); err == nil && layout.Moving() {
			err = fmt.Errorf("seats are moving:\n%s", layout.Marshal())
		}
		return err
	})
	c.follow(layout.Version, nodes...)
}

// follow waits until the nodes have the version, and vote exactly where it seats them.
func (c *cluster) follow(version uint32, nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.eventually(func() error {
			layout, status := c.members[i].Map(), c.members[i].Replicas().Status()
			self, _ := layout.NodeNamed(status.Node)
			var want []uint32
			if self.ID != 0 {
				want = layout.GroupsOf(self.ID)
			}
			votes := func(s diagnosis.ReplicaStatus, group uint32) bool {
				return s.Group == group && s.State == diagnosis.Voting
			}
			if layout.Version != version || !slices.EqualFunc(status.Replicas, want, votes) {
				return fmt.Errorf("at version %d of %d, with seats in %v: %+v", layout.Version, version, want, status)
			}
			return nil
		})
	}
}

func TestDecisionsOutliveEveryFounder(t *testing.T) {
	c := startCluster(t, 3, 4)
	for old := range 3 {
		c.decide(old, fmt.Sprint("before", old, "/"), 50)
		change := topology.Change{Remove: fmt.Sprint("n", old), Add: c.newNode()}
		c.changeUntil(old, change, begun)
		c.join(3+old, old)
		c.changeUntil(old, change, done)
		c.stop(old)
	}
	for old := range 3 {
		c.challenge(3+old, fmt.Sprint("before", old, "/"), 50)
	}

	// The founders' disks are whole, but together they are no longer a group.
	c.stop(3, 4, 5)
	c.start(0, 1, 2)
	if got := c.do(0, propose("fresh", "k", "v")); got.Outcome != node.Unavailable {
		t.Errorf("the removed nodes answered %+v", got)
	}
}

func TestANodeThatMissedAChangeGivesTheMapThatNamesTheNewNode(t *testing.T) {
	c := startCluster(t, 3, 4)
	c.stop(2)
	newNode := c.newNode()
	c.changeUntil(0, topology.Change{Add: newNode}, begun)
	c.start(2)
	var layout *topology.Map
	c.eventually(func() (err error) {
		layout, err = c.members[2].Maps().LatestMap(t.Context())
		return err
	})
	if _, named := layout.NodeNamed(newNode.Name); !named {
		t.Errorf("version %d of the map lacks %s", layout.Version, newNode.Name)
	}
}

func TestAChangeEndsWithNobodyWatchingAndSurvivesARestartOfAll(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 5, 12)
	c.decide(0, "s", 200)
	c.changeUntil(0, topology.Change{Add: c.newNode()}, begun)
	c.join(5, 0)
	c.stop(c.all()...)
	c.start(c.all()...)
	c.settle(c.all()...)

	c.stop(0, 1)
	c.challenge(5, "s", 200)
}

// A Go client that finds fault with the other nodes turns to the one that is leaving.
func TestANodeThatIsHandingOverAnswersThoseWhoChoseIt(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.changeUntil(0, topology.Change{Remove: "n0", Add: c.newNode()}, begun)
	c.grant(0)
	each("s", 32, func(slot string) {
		req := propose(slot, "k", "v")
		req.Direct = true
		c.expect(0, req, node.Won, "v")
	})
}

// The new holder and the emptied disks have never joined, but the old holder has.
func TestAGroupDoesNotFormAnewAroundASeatThatIsChangingHands(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.decide(0, "s", 20)
	c.changeUntil(0, topology.Change{Remove: "n0", Add: c.newNode()}, begun)
	c.grant(0)
	c.holds(22, 0) // the other two could have decided without it
	c.members[3].file = c.members[0].Map()
	c.stop(0, 1, 2)
	c.reboot(1, 2)
	c.setDisk(1, pebblefs.NewCrashableMem())
	c.setDisk(2, pebblefs.NewCrashableMem())
	c.start(1, 2, 3)
	for range 4 {
		if got := c.do(1, propose("s0", "rival", "other")); got.Outcome != node.Unavailable {
			t.Fatalf("with the only full disk away: %+v", got)
		}
	}
}

func TestANewHolderAdvisesNoRecoveryWhileTheOldHolderIsUp(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.decide(0, "s", 20)
	c.changeUntil(0, topology.Change{Remove: "n0", Add: c.newNode()}, begun)
	c.grant(0)
	c.holds(22, 0) // the other two could have decided without it
	c.stop(1, 2)
	c.setDisk(1, pebblefs.NewCrashableMem())
	c.start(1)
	c.join(3, 0)
	c.holds(22, 1, 3) // with the map's own slot

	newHolder := c.members[3].Replicas()
	if advice := newHolder.WhyUnavailable(0); strings.Contains(advice, "verdict recover") {
		t.Errorf("one disk is lost, and the new holder says: %s", advice)
	}

	c.start(2)
	c.settle(1, 2, 3)
	c.challenge(3, "s", 20)
}

func TestTheOldHolderVotesUntilTheNewOneHasCome(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.changeUntil(0, topology.Change{Remove: "n0", Add: c.newNode()}, begun)
	c.grant(0)
	c.follow(2, 0, 1, 2)
	c.stop(0, 1, 2, 3, 4)
	c.start(0, 1, 2)
	c.decide(1, "s", 20)
}

func TestADeadNodeIsReplacedAndLearnsOfItWhenItReturns(t *testing.T) {
	c := startCluster(t, 5, 8)
	c.decide(0, "before", 100)
	c.stop(4)
	change := topology.Change{Remove: "n4", Add: c.newNode()}
	c.changeUntil(0, change, begun)
	c.join(5, 0)
	c.changeUntil(0, change, done)
	c.decide(0, "after", 100)

	c.start(4)
	c.challenge(4, "before", 100)
	c.challenge(4, "after", 100)
	c.settle(4)
	if c.members[4].Replicas().Ready() == nil {
		t.Error("a removed node says that it is ready")
	}
}

func TestAWipedNodeWithItsFirstClusterFileFindsItsPresentSeats(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 7, 14)
	c.decide(0, "s", 200)
	c.changeUntil(0, topology.Change{Remove: "n6"}, done)
	c.stop(6, 1)
	c.setDisk(1, pebblefs.NewCrashableMem())
	c.start(1)
	c.settle(0, 1, 2, 3, 4, 5) // moves that even out the load can outlast the removal
	c.stop(2, 3)
	c.challenge(1, "s", 200)
}

func TestChangesMadeAtOnceAreEachMadeOnce(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 7, 14)
	c.decide(0, "s", 100)
	var operators sync.WaitGroup
	for at, name := range []string{"n5", "n5", "n6", "n6"} {
		operators.Go(func() { c.changeUntil(at, topology.Change{Remove: name}, done) })
	}
	operators.Wait()
	c.settle(c.all()...)
	c.stop(5, 6, 0, 1)
	c.challenge(2, "s", 100)
}

func TestANodeThatNeverCameIsNamedAndHoldsUpNoOtherChange(t *testing.T) {
	c := startCluster(t, 6, 12)
	c.decide(0, "s", 100)
	c.changeUntil(0, topology.Change{Add: c.newNode()}, func(p members.Progress) bool { return slices.Equal(p.Silent, []string{"n6"}) })
	c.changeUntil(1, topology.Change{Remove: "n5"}, done)
	c.changeUntil(2, topology.Change{Remove: "n6"}, done)
	c.stop(5, 0, 1)
	c.challenge(2, "s", 100)
}

func TestAStoppedGroupHoldsUpNoMoveInAnotherAndNoDecisionNeedsTheControlGroup(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 15, 3)
	var holders [3][]int
	for group, seats := range c.layout.Groups {
		for _, seat := range seats {
			holders[group] = append(holders[group], int(seat.Node)-1)
		}
	}
	at := holders[2][0]
	c.stop(holders[1][:3]...)
	c.changeUntil(at, topology.Change{Remove: fmt.Sprint("n", holders[1][0]), Add: c.newNode()}, begun)
	c.join(15, at)
	c.stop(holders[2][1])
	c.replace(holders[2][1], at)

	c.stop(holders[topology.ControlGroup]...)
	each("s", 30, func(slot string) {
		if c.layout.Locate(slot).Group == 2 {
			c.expect(at, propose(slot, "k", "v"), node.Won, "v")
		}
	})
}

// The new holder needs n1 and n2 to copy from, so the seat of n2 cannot wait for its turn.
func TestANodeThatDiesBetweenAnotherSeatsGrantAndClaimCanBeReplaced(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.decide(0, "s", 20)
	first := topology.Change{Remove: "n0", Add: c.newNode()}
	c.changeUntil(0, first, begun)
	c.grant(0)
	c.stop(2)
	c.join(3, 0)
	c.replace(2, 1)
	c.changeUntil(1, first, done)
	c.stop(0, 1)
	c.challenge(3, "s", 20)
}

// The learner n3 reaches neither n1 nor n2, so only the map can tell it who has taken their seats.
func TestALearnerFindsTheHoldersThatHaveReplacedAllItsSources(t *testing.T) {
	c := newCluster(t, 3, 1)
	first := topology.Change{Remove: "n0", Add: c.newNode()}
	cut := func(i int, from ...topology.Node) {
		c.members[i].dial = func(address string) (net.Conn, error) {
			if slices.ContainsFunc(from, func(n topology.Node) bool { return n.PeerAddress() == address }) {
				return nil, net.ErrClosed
			}
			return net.Dial("tcp", address)
		}
	}
	cut(1, first.Add)
	cut(2, first.Add)
	cut(3, c.layout.Nodes[1:]...)
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	c.decide(0, "s", 20)
	c.changeUntil(0, first, begun)
	c.join(3, 0)
	c.awaitEach([]int{3}, "runs no learner", func(m *member) bool { return m.Replicas().Has(0) })
	c.replace(1, 0)
	c.replace(2, 0)
	c.changeUntil(0, first, done)
	c.challenge(3, "s", 20)
}

// The disk of the new node takes so many writes, and then no more.
func TestASeatMovesOnWheneverItsNewNodeDies(t *testing.T) {
	heavy.Skip(t)
	for writes := range int32(9) {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			c := startCluster(t, 3, 1)
			c.decide(0, "s", 20)
			c.changeUntil(1, topology.Change{Remove: "n0", Add: c.newNode()}, begun)
			var taken atomic.Int32
			c.beforeSync(3, func() error {
				if c.members[1].Connected(4) && taken.Add(1) > writes {
					return errors.New("the machine has died")
				}
				return nil
			})
			c.join(3, 1)
			c.awaitEach([]int{1}, "sees the move neither end nor fail", func(m *member) bool { return taken.Load() > writes || !m.Map().Moving() })
			c.stop(3)
			c.decide(1, "meanwhile", 20)
			c.replace(3, 1)
			c.stop(0, 1)
			c.challenge(4, "s", 20)
			c.challenge(4, "meanwhile", 20)
		})
	}
}

// The new node needs three other seats to copy from, and only two are left.
func TestAChangeThatTwoDeathsHaveStalledEndsOnceOneIsReplaced(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.decide(0, "before", 50)
	c.stop(3, 4)
	first := topology.Change{Remove: "n0", Add: c.newNode()}
	c.changeUntil(1, first, begun)
	c.join(5, 1)
	c.decide(5, "during", 50)

	second := topology.Change{Remove: "n4", Add: c.newNode()}
	c.changeUntil(1, second, begun)
	c.join(6, 1)
	c.changeUntil(1, first, done)
	c.stop(0, 1)
	c.challenge(2, "before", 50)
	c.challenge(2, "during", 50)
}

func TestALearnerIsDroppedAtNoCostToABareMajority(t *testing.T) {
	c := startCluster(t, 5, 12)
	c.changeUntil(0, topology.Change{Add: c.newNode()}, begun)
	c.stop(3, 4)
	c.changeUntil(0, topology.Change{Remove: "n5"}, done)
	c.decide(0, "s", 100)
	c.start(3, 4)
	c.settle(0, 1, 2, 3, 4)
}

func TestAnOldHolderDoesNotStartAfreshWhileItsGroupNeedsItsVote(t *testing.T) {
	c := startCluster(t, 5, 12)
	c.changeUntil(0, topology.Change{Add: c.newNode()}, begun)
	c.grant(0)
	c.stop(3, 4)
	c.changeUntil(0, topology.Change{Remove: "n5"}, begun)
	c.decide(0, "before", 100)
	c.stop(0, 1, 2)
	c.start(0, 1, 2)
	c.decide(0, "after", 30)
	c.start(3, 4)
	c.settle(0, 1, 2, 3, 4)
}

// seatless returns the node that holds no seat in a cluster of four with one group, and the others.
func (c *cluster) seatless() (i int, others []int) {
	i = slices.IndexFunc(c.layout.Nodes, func(n topology.Node) bool { return len(c.layout.GroupsOf(n.ID)) == 0 })
	return i, slices.Delete(c.all(), i, i+1)
}

func TestANodeWithoutSeatsIsReadyOnlyWhileItCanCheckItsMap(t *testing.T) {
	c := startCluster(t, 4, 1)
	i, others := c.seatless()
	c.stop(others...)
	if c.members[i].Replicas().Ready() == nil {
		t.Error("it is ready, though its disk may be from before it was given seats")
	}
}

// firstTags is the end of a link that hears which kinds of message come.
type firstTags chan byte

func (firstTags) Changed(uint32, bool) {}

func (tags firstTags) Receive(_ uint32, _ peer.Lane, messages [][]byte) {
	select {
	case tags <- messages[0][0]:
	default:
	}
}

// After a start on an old map, all the nodes that share a group with this one may be strangers to it.
func TestANodeTellsItsVersionToAStrangerThatConnects(t *testing.T) {
	c := newCluster(t, 4, 1)
	i, others := c.seatless()
	c.start(others[0])
	listener, err := net.Listen("tcp", c.layout.Nodes[i].PeerAddress())
	if err != nil {
		t.Fatal(err)
	}
	heard := make(firstTags, 1)
	stranger := peer.New(peer.Config{
		Levels:  peer.Levels{Reads: topology.Level},
		Cluster: c.layout.Cluster, Fingerprint: c.layout.Fingerprint(), Self: c.layout.Nodes[i].ID, Listener: listener, Handler: heard,
		Address: func(id uint32) (string, bool) { n, ok := c.layout.Node(id); return n.PeerAddress(), ok },
	})
	defer stranger.Close()
	stranger.Keep([]uint32{c.layout.Nodes[others[0]].ID})
	c.eventually(func() error {
		if len(heard) == 0 || <-heard != mesh.TagVersion {
			return errors.New("the stranger has heard no version")
		}
		return nil
	})
}

// The new node has copied n0 and n1, and waits for a third. By the time that comes, the group needs the old holder.
func TestANewNodeDoesNotEndAVoteThatTheGroupNeeds(t *testing.T) {
	heavy.Skip(t)
	t.Run("as a learner", func(t *testing.T) { keepsAVoteThatIsNeeded(t, false) })
	t.Run("as a new holder", func(t *testing.T) { keepsAVoteThatIsNeeded(t, true) })
}

func keepsAVoteThatIsNeeded(t *testing.T, granted bool) {
	c := startCluster(t, 5, 4)
	c.stop(3, 4)
	c.decide(0, "s", 50)
	c.changeUntil(0, topology.Change{Remove: "n2", Add: c.newNode()}, begun)
	if granted {
		c.grant(0)
	}
	c.join(5, 0)
	c.holds(50+uint64(c.members[0].Map().Version), 5) // with the map
	c.voters(2, 5)
	c.stop(0, 1)
	c.voters(0, 5)

	c.start(3, 4)
	c.voters(2, 5)
	c.ready(2, 3, 4)
	c.decide(2, "meanwhile", 50)
	c.start(0, 1)
	c.settle(0, 1, 3, 4, 5)
	c.challenge(5, "meanwhile", 50)
}

// voters waits until each replica of a node reaches so many that vote.
func (c *cluster) voters(want, at int) {
	c.t.Helper()
	c.eventually(func() error {
		for _, s := range c.members[at].Replicas().Status().Replicas {
			if s.Voters != want {
				return fmt.Errorf("node %d: %+v", at, s)
			}
		}
		return nil
	})
}

// stopAfterTheClaim has n3 claim the seat of n0, and stops it before it can vote: n0 and n1 cannot flush the claim till then.
func stopAfterTheClaim(t *testing.T) *cluster {
	c := newCluster(t, 3, 1)
	stallOld, stallOther := c.stallable(0), c.stallable(1)
	c.start(0, 1, 2)
	return c.claimAndStop(stallOld, stallOther)
}

func (c *cluster) claimAndStop(stallOld, stallOther func() func()) *cluster {
	c.ready(0, 1, 2)
	c.decide(0, "s", 20)
	c.changeUntil(0, topology.Change{Remove: "n0", Add: c.newNode()}, begun)
	c.grant(0)
	c.follow(2, 0, 1, 2)
	c.holds(22, 0, 1, 2) // with the map's own slot
	c.shareAnEpoch(0, 1, 2)
	mendOld, mendOther := stallOld(), stallOther()
	defer mendOld()
	defer mendOther()
	c.join(3, 0)
	c.eventually(func() error {
		if s, _ := c.members[0].Replicas().StatusOf(0); s.State != diagnosis.Retired {
			return errors.New("the old holder has not heard of the claim")
		}
		return nil
	})
	c.stop(3)
	mendOld()
	mendOther()
	c.retiresForGood(0, 0)
	return c
}

// shareAnEpoch waits until the nodes have flushed one epoch that lasts. A node renews its incarnation soon after a restart,
// and one that hears of that while its disk is stalled can no longer be copied.
func (c *cluster) shareAnEpoch(nodes ...int) {
	c.t.Helper()
	c.eventually(func() error {
		first, _ := c.members[nodes[0]].SettledEpoch(0)
		for _, i := range nodes {
			if epoch, settled := c.members[i].SettledEpoch(0); !settled || epoch != first {
				return fmt.Errorf("node %d has not settled in the epoch of the others", i)
			}
		}
		return nil
	})
}

// retiresForGood waits until a node has flushed the claim on its seat. Its status shows that earlier, and a stop does not flush it.
func (c *cluster) retiresForGood(i int, group uint32) {
	c.t.Helper()
	c.eventually(func() error {
		if h := c.members[i].Stored(group); h.Epoch[h.Seat].Term <= h.Term {
			return fmt.Errorf("node %d has not flushed the claim on its seat", i)
		}
		return nil
	})
}

func TestARebootWhileASeatChangesHandsNeedsNoOperator(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.stop(1)
	c.reboot(1, 3)
	c.start(1, 3)
	c.settle(1, 2, 3)
	c.challenge(3, "s", 20)
}

func TestANodeThatIsStoppedKeepsTheMapThatItHasJustLearned(t *testing.T) {
	c := newCluster(t, 3, 1)
	stall := c.stallable(0)
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	mend := stall()
	defer mend()
	for i, old := range []string{"n0", "n3"} { // its disk is busy with the first map when the second comes
		c.changeUntil(2, topology.Change{Remove: old, Add: c.newNode()}, begun)
		c.eventually(func() error {
			if version := c.members[0].Map().Version; version != uint32(i+1) {
				return fmt.Errorf("it has version %d", version)
			}
			return nil
		})
	}
	c.stop(1, 2)
	time.AfterFunc(50*time.Millisecond, mend)
	c.stop(0)
	c.start(0)
	c.eventually(func() error {
		if version := c.members[0].Map().Version; version != 2 {
			return fmt.Errorf("it starts again with version %d", version)
		}
		return nil
	})
}

// The emptied disks have copied the old holder, which dies before the new node first starts.
func TestWithTheOldHolderDeadEveryNodeAdvisesARecovery(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.decide(0, "s", 20)
	c.changeUntil(0, topology.Change{Remove: "n0", Add: c.newNode()}, begun)
	c.grant(0)
	c.layout = c.members[0].Map()
	c.holds(22, 0) // with the map's own slot
	c.stop(1, 2)
	c.wipe(1, 2)
	c.start(1, 2)
	c.holds(22, 1, 2)
	c.stop(0)
	c.start(3)
	for _, at := range []int{1, 2, 3} {
		c.eventually(func() error {
			if advice := c.members[at].Replicas().WhyUnavailable(0); !strings.Contains(advice, "verdict recover") {
				return fmt.Errorf("node %d says: %s", at, advice)
			}
			return nil
		})
	}
}

// So it is for a moment at a new node, whose status a script may be watching.
func TestTheStatusOfANodeWithoutReplicasHasAnEmptyList(t *testing.T) {
	c, empty := startCluster(t, 4, 1), 0
	for _, m := range c.members {
		if text, _ := json.Marshal(m.Replicas().Status()); strings.Contains(string(text), `"replicas":[]`) {
			empty++
		}
	}
	if empty != 1 {
		t.Errorf("one node has no seat, and %d have an empty list", empty)
	}
}

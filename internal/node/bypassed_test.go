package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node"
)

// plantLastCopy gives a stopped node the only copy of the decision of late0.
func (c *cluster) plantLastCopy(i int) {
	c.plant(i, map[string]paxos.Record{"late0": paxos.Decision(paxos.Proposal{Key: "first", Value: "late0"})})
}

// startSlowly starts a node that is in reach, but whose store does not open until mend is called.
func (c *cluster) startSlowly(i int) (mend func()) {
	mend = c.stallable(i)()
	c.t.Cleanup(mend)
	c.start(i)
	return mend
}

// acceptLossAt gives the word at each node, once that has a version of the map, reaches one node, and misses just those to do without.
func (c *cluster) acceptLossAt(nodes []int, version uint32, reached int, without ...string) {
	c.t.Helper()
	for _, i := range nodes {
		m := c.members[i]
		c.eventually(func() error {
			status := m.Replicas().Status()
			if m.Map().Version != version || !m.Connected(uint32(reached+1)) || !slices.Equal(status.OutOfReach, without) || m.Replicas().AcceptLoss(without) == 0 {
				return fmt.Errorf("node %d, at version %d, does not take the word: %+v", i, m.Map().Version, status)
			}
			return nil
		})
	}
}

// The first word is with the replicas, and waits for the slow old holder.
func TestALossKeepsWhatARemovedNewcomerHasThatIsStartedWhileItWaits(t *testing.T) {
	for name, again := range map[string]bool{"the word is given again": true, "it is not": false} {
		t.Run(name, func(t *testing.T) {
			c := loseAllWhoKnewOfANewcomer(t)
			c.plantLastCopy(3)
			c.start(3, 1, 2, 4)
			c.hasMap(2, 1, 2, 4)
			c.stop(3)
			mendOld := c.startSlowly(0)
			c.awaitDown(3, 1, 2)
			c.acceptLossAt([]int{1, 2}, 2, 0)

			mendNewcomer := c.startSlowly(3)
			if again {
				c.acceptLossAt([]int{1, 2}, 2, 3)
			}
			c.awaitUp(3, 1, 2)
			mendOld()
			c.keepsRefusing(1, "late0")
			c.refuses(1, read("late0"), "waits to copy n3")
			mendNewcomer()
			c.ready(1, 2, 4)
			c.challenge(1, "s", 20)
			c.challenge(2, "late", 1)
		})
	}
}

// The first word does without n4, and is still copying the old holder.
func TestARepeatedWordKeepsWhatARemovedNewcomerHasThatWasStartedSince(t *testing.T) {
	c := claimTwiceBehindTheOldHolder(t)
	c.plantLastCopy(3)
	c.start(0, 2)
	c.hasMap(2, 0)
	c.retiresForGood(0, 0)
	c.stop(2)
	c.wipe(1, 2)
	c.start(1, 2)
	for _, m := range c.members[1:3] {
		c.eventually(func() error {
			if !slices.Contains(m.Replicas().Status().OutOfReach, "n4") {
				return errors.New("an empty disk has not heard of the second newcomer")
			}
			return nil
		})
	}
	c.stop(0)
	mendOld := c.startSlowly(0)
	c.awaitDown(3, 1, 2)
	c.acceptLossAt([]int{1, 2}, 2, 0, "n4")

	c.start(3)
	c.acceptLossAt([]int{1, 2}, 2, 3, "n4")
	mendOld()
	c.ready(1, 2)
	c.challenge(1, "s", 20)
	c.challenge(2, "late", 1)
}

// The second newcomer cannot pass over a first whose disk was put back, and so never copies the old holder.
func TestALossKeepsWhatTheOldHolderHasBehindANewcomerThatHasForgotten(t *testing.T) {
	c := claimTwiceBehindTheOldHolder(t)
	before := c.snapshot(3)
	c.plant(3, map[string]paxos.Record{"forgotten": paxos.Decision(paxos.Proposal{Key: "first", Value: "v"})})
	c.setDisk(3, before)
	c.plantLastCopy(0)
	c.wipe(1, 2)
	c.start(3, 4, 1, 2)
	c.awaitEach([]int{1, 2}, "has not heard of the second newcomer", func(m *member) bool { return slices.Contains(m.Holders(0), 5) })
	c.start(0)
	c.acceptLossAt([]int{1, 2}, 2, 0)
	c.ready(1, 2, 4)
	c.challenge(1, "s", 20)
	c.challenge(2, "late", 1)
}

// It had copied the group, and was stopped before it could claim the seat. So it runs no replica.
func TestALossKeepsWhatARemovedNewcomerHasThatNeverClaimed(t *testing.T) {
	const more = 1500 // than a page holds
	c := startCluster(t, 3, 1)
	c.stop(0)
	c.changeUntil(2, topology.Change{Remove: "n0", Add: c.newcomer()}, begun)
	c.stop(1) // so that n3 cannot claim
	c.join(3, 2)
	c.holds(1, 3) // the map's own slot
	c.stop(3)
	c.start(1)
	c.changeUntil(2, topology.Change{Remove: "n3", Add: c.newcomer()}, begun)
	c.start(3)
	c.hasMap(2, 3)
	c.stop(1, 2, 3)
	records := map[string]paxos.Record{}
	for i := range more {
		slot := fmt.Sprint("late", i)
		records[slot] = paxos.Decision(paxos.Proposal{Key: "first", Value: slot})
	}
	c.plant(3, records)
	c.wipe(1, 2)
	c.start(3, 0, 1, 2)
	c.acceptLossAt([]int{1, 2}, 2, 3)
	c.join(4, 2) // the loss waits for the seat's heir
	c.ready(1, 2)
	c.challenge(2, "late", more)
}

// loseAllButSpareRecords decides a slot and hands a seat of its group over to a newcomer, while one node of the group is away. So
// the old holder keeps its records. The other disks that have the decision are then lost. It returns with every node stopped.
func loseAllButSpareRecords(t *testing.T, size int) (c *cluster, old, away int, lost []int, slot string) {
	c = startCluster(t, size, 2)
	founders := c.all()
	c.changeUntil(0, topology.Change{Add: c.newcomer()}, begun)
	c.follow(1, founders...)
	layout := c.members[0].Map()
	group := layout.Arrivals()[uint32(size+1)][0]
	for _, seat := range layout.Groups[group] {
		if lost = append(lost, int(seat.Node)-1); seat.Moving() {
			old = int(seat.From) - 1
		}
	}
	slices.Sort(lost)
	away, lost = lost[0], lost[1:]
	for i := 0; slot == "" || layout.Locate(slot).Group != group; i++ {
		slot = fmt.Sprint("late", i)
	}
	c.stop(away)
	c.stop(lost[0]) // the old holder's vote is now needed
	c.expect(old, propose(slot, "first", slot), node.Won, slot)
	c.start(lost[0])
	c.join(size, old)
	c.follow(2, append(lost, old)...)
	c.stop(c.all()...)
	c.wipe(lost...)
	return c, old, away, lost, slot
}

// acceptLossUntilReady gives the word, naming nobody, at each of the nodes until they are ready.
func (c *cluster) acceptLossUntilReady(nodes ...int) {
	c.t.Helper()
	c.eventually(func() (waits error) {
		for _, i := range nodes {
			c.members[i].Replicas().AcceptLoss(nil)
			waits = errors.Join(waits, c.members[i].Replicas().Ready())
		}
		return waits
	})
}

func TestALossKeepsWhatIsLeftOfASeatThatWasHandedOver(t *testing.T) {
	c, _, _, lost, slot := loseAllButSpareRecords(t, 5)
	c.start(c.all()...)
	c.hasMap(2, c.all()...)
	c.acceptLossUntilReady(lost...)
	c.expect(5, propose(slot, "rival", "other"), node.Lost, slot)
}

func TestALossKeepsWhatIsInTheDamagedFilesOfANodeWithoutASeat(t *testing.T) {
	for name, newFile := range map[string]bool{"its file has the new map": true, "its file still seats it": false} {
		t.Run(name, func(t *testing.T) {
			c, old, away, lost, slot := loseAllButSpareRecords(t, 5)
			c.start(old, away)
			c.hasMap(2, away)
			c.stop(old)
			c.loseManifests(old)
			if newFile {
				c.members[old].file = c.members[away].Map()
			}
			c.start(old)
			c.hasMap(2, old)
			c.start(lost...)
			c.hasMap(2, c.all()...)
			c.acceptLossUntilReady(append(lost, old)...)
			c.expect(5, propose(slot, "rival", "other"), node.Lost, slot)

			c.stop(old)
			c.start(old)
			c.ready(old)
			c.awaitEach([]int{old}, "keeps the records that it has salvaged", func(m *member) bool { return m.SpareGroups() == 0 })
		})
	}
}

// loseAllButAStrangersRecords starts every node. The old holder now shares no group with those that lost their disks.
func loseAllButAStrangersRecords(t *testing.T) (c *cluster, old int, lost []int, slot string) {
	c, old, _, lost, slot = loseAllButSpareRecords(t, 9)
	c.start(c.all()...)
	c.hasMap(2, c.all()...)
	for _, i := range lost {
		if slices.Contains(c.members[i].Map().Neighbours(uint32(i+1)), uint32(old+1)) {
			t.Fatalf("the old holder is a neighbour of node %d", i)
		}
	}
	c.awaitAnswer(old, lost...)
	return c, old, lost, slot
}

func TestALossKeepsWhatANodeHasThatSharesNoGroup(t *testing.T) {
	c, _, lost, slot := loseAllButAStrangersRecords(t)
	c.acceptLossUntilReady(lost...)
	c.expect(lost[0], propose(slot, "rival", "other"), node.Lost, slot)
	c.awaitEach(lost, "still watches its strangers", func(m *member) bool { return !m.WatchesStrangers() })
}

// The word is given once, so nothing but the links can show that the node is down. The other group decides the next map.
func TestALossDoesNotWaitForANodeThatSharesNoGroupAndIsDown(t *testing.T) {
	c := startCluster(t, 10, 2)
	whole, lost := c.layout.Locate(node.MapSlot(1)).Group, []int{}
	for _, seat := range c.layout.Groups[1-whole][1:] {
		lost = append(lost, int(seat.Node)-1)
	}
	stranger := c.layout.Groups[whole][0].Node
	if slices.Contains(c.layout.Neighbours(uint32(lost[0]+1)), stranger) {
		t.Fatal("the groups share a node")
	}
	c.stop(lost...)
	c.wipe(lost...)
	c.start(lost...)
	c.awaitAnswer(int(stranger)-1, lost...)
	c.stop(int(stranger) - 1)
	for _, i := range lost {
		c.members[i].Replicas().AcceptLoss(nil)
	}
	c.ready(lost...)
}

// The lost group is the one that decides the next map. The word is given once.
func TestALossThatCannotCheckItsMapWaitsForANodeThatSharesNoGroupAndIsDown(t *testing.T) {
	c, old, lost, slot := loseAllButAStrangersRecords(t)
	c.stop(old)
	for _, i := range lost {
		c.members[i].Replicas().AcceptLoss(nil)
	}
	c.refuses(lost[0], read(slot), fmt.Sprintf("waits for n%d, to which a later map", old))
	c.wipe(old)
	c.start(old)
	c.ready(lost...)
}

func TestALossWaitsForANodeThatSharesNoGroupAndFailsAfterTheWord(t *testing.T) {
	c, old, lost, slot := loseAllButAStrangersRecords(t)
	c.stop(old)
	mend := c.startSlowly(old)
	c.awaitAnswer(old, lost...)
	for _, i := range lost {
		c.members[i].Replicas().AcceptLoss(nil)
	}
	c.members[old].CutLinks()
	c.keepsRefusing(lost[0], slot)
	c.refuses(lost[0], read(slot), fmt.Sprint("waits to copy n", old))
	mend()
	c.stop(old)
	c.start(old)
	c.ready(lost...)
	c.expect(lost[0], propose(slot, "rival", "other"), node.Lost, slot)
}

// sparePull returns the next pull of an accepted loss that is wanted.
func (s *standIn) sparePull(c *cluster, wanted func(pull *replica.Message) bool) (pull replica.Message) {
	c.eventually(func() (err error) {
		for r := s.hears(node.TagRPCRequest); r != nil; r = s.hears(node.TagRPCRequest) {
			if _, topic, question := r.Word(), r.Text(), wire.NewReader([]byte(r.Text())); topic == "spare" {
				from, _ := question.Uint32(), question.Uint32()
				if pull, err = replica.DecodeMessage(from, 0, []byte(question.Text())); err != nil || wanted(&pull) {
					return err
				}
			}
		}
		return errUnheard
	})
	return pull
}

// A member without a seat is asked before an heir's claim and again after it, and then its first page arrives.
func TestALossDoesNotTakeALatePageForACopyThatWasMadeAfterAClaim(t *testing.T) {
	c := startCluster(t, 4, 1)
	seats := c.layout.Groups[0]
	old, lost, whole := int(seats[0].Node)-1, int(seats[1].Node)-1, int(seats[2].Node)-1
	spare := 0 + 1 + 2 + 3 - old - lost - whole
	c.stop(spare)
	c.changeUntil(whole, topology.Change{Remove: fmt.Sprint("n", old), Add: c.newcomer()}, begun)
	if heir := c.members[whole].Map().Groups[0][0].Node; int(heir) != spare+1 {
		t.Fatalf("the seat passes to node %d", heir)
	}
	c.stop(old, lost)
	c.wipe(lost)
	slow := (&cluster{t: t, layout: c.members[whole].Map()}).standIn(5)
	time.Sleep(time.Second) // a map is not sent to one node twice within half of that
	c.start(lost)
	c.acceptLossAt([]int{lost}, 1, whole, fmt.Sprint("n", old))
	answer := func(pull replica.Message) {
		page := replica.Message{Kind: replica.Page, Seat: pull.Seat, Epoch: pull.Epoch, Homes: pull.Homes, Pull: pull.Pull, Page: &replica.PullReply{}}
		page.Page.End = true
		slow.settle(c, lost, page.Append([]byte{node.TagReplica, 0, 0}))
	}
	afterClaim := func(pull *replica.Message) bool { return pull.Epoch[0].Term == 1 }
	counts := func(m *member) bool { return m.LossHasCopied(0, 5) || m.Replicas().Ready() == nil }
	early := slow.sparePull(c, func(*replica.Message) bool { return true })
	c.start(spare)
	slow.sparePull(c, afterClaim)
	for range 20 { // nor may it count when it comes twice
		answer(early)
		time.Sleep(50 * time.Millisecond)
		if counts(c.members[lost]) {
			t.Fatal("a page from before the claim counts as a copy from after it")
		}
	}
	answer(slow.sparePull(c, func(pull *replica.Message) bool { return pull.Pull.Boot != early.Pull.Boot }))
	c.awaitEach([]int{lost}, "does not count a page from after the claim", counts)
}

func (c *cluster) hasMap(version uint32, nodes ...int) {
	c.t.Helper()
	c.awaitEach(nodes, "lacks the map", func(m *member) bool { return m.Map().Version == version })
}

func (c *cluster) awaitUp(other int, nodes ...int) {
	c.t.Helper()
	c.awaitEach(nodes, "does not reach the node that was started", func(m *member) bool { return m.Connected(uint32(other + 1)) })
}

// awaitAnswer is awaitUp for a stranger, to which no link is kept.
func (c *cluster) awaitAnswer(other int, nodes ...int) {
	c.t.Helper()
	c.awaitEach(nodes, "gets no answer from the node that was started", func(m *member) bool { return m.Answers(uint32(other + 1)) })
}

func (c *cluster) awaitDown(other int, nodes ...int) {
	c.t.Helper()
	c.awaitEach(nodes, "reaches the node that was stopped", func(m *member) bool { return !m.Reaches(uint32(other + 1)) })
}

func (c *cluster) awaitEach(nodes []int, otherwise string, holds func(*member) bool) {
	c.t.Helper()
	for _, i := range nodes {
		c.eventually(func() error {
			if !holds(c.members[i]) {
				return fmt.Errorf("node %d %s", i, otherwise)
			}
			return nil
		})
	}
}

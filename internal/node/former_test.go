package node_test

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/store"
)

// seatToMove returns a slot of a group in which the change moves a seat, and the node that it is taken from.
func (c *cluster) seatToMove(change topology.Change) (slot string, from int) {
	next, err := c.layout.Begin(change)
	if err != nil {
		c.t.Fatal(err)
	}
	for i := 0; ; i++ {
		slot = fmt.Sprint("twice/", i)
		if formers := next.Formers(next.Locate(slot).Group); len(formers) > 0 {
			return slot, int(formers[0]) - 1
		}
	}
}

// plantRival gives a stopped node two decisions of a slot: the one that decide would make, and "other".
func (c *cluster) plantRival(i int, slot string) {
	m := c.members[i]
	s, err := store.Open(store.Options{Dir: "/data", Cluster: c.layout.Cluster, Node: uint32(i + 1), NodeName: fmt.Sprint("n", i), FS: m.fs, CounterDir: m.counterDir})
	if err != nil {
		c.t.Fatal(err)
	}
	defer s.Close()
	disk := s.Group(c.layout.Locate(slot).Group)
	was, err := disk.Record(slot)
	if err == nil {
		now := was.Merge(paxos.Decision(paxos.Proposal{Key: "first", Value: slot})).Merge(paxos.Decision(paxos.Proposal{Key: "second", Value: "other"}))
		err = s.Commit([]store.Update{{Group: disk, Batch: replica.Batch{Writes: []replica.Write{{Slot: slot, Was: was, Now: now}}}}})
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

// A member runs on, cut off, with one of two decisions. An add moves its seat, so the map no longer names it for the slot.
func TestASlotIsNotSettledWhileAMemberHoldsItByAnOlderMap(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, end := range []string{"returns", "returns with a hung disk", "is removed"} {
			t.Run(fmt.Sprint(size, " ", end), func(t *testing.T) {
				c := newCluster(t, size, 2)
				founders, add := c.all(), topology.Change{Add: c.newcomer()}
				slot, former := c.seatToMove(add)
				others := slices.DeleteFunc(c.all()[:size], func(i int) bool { return i == former })
				var cut atomic.Bool
				for i, m := range c.members {
					m.dial = func(address string) (net.Conn, error) {
						if cut.Load() && (i == former || address == c.layout.Nodes[former].PeerAddress()) {
							return nil, net.ErrClosed
						}
						return net.Dial("tcp", address)
					}
				}
				stall := c.stallable(former)
				c.start(founders...)
				c.ready(founders...)
				c.expect(former, propose(slot, "first", slot), node.Won, slot)
				c.expect(former, read(slot), node.Decided, slot)
				cut.Store(true)
				c.stop(others...) // which ends the open links
				for _, i := range others {
					c.plantRival(i, slot)
				}
				c.start(others...)
				at := others[0]
				c.changeUntil(at, add, begun)
				c.join(size, at)
				c.changeUntil(at, add, done)
				c.follow(2, append(others, size)...)

				settle := func() ([]string, error) {
					return c.members[at].Records().Settle(t.Context(), slot, func(p paxos.Proposal) bool { return p.Key == "second" })
				}
				name := fmt.Sprint("n", former)
				waitsForIt := func() error {
					awaited, err := settle()
					if err == nil {
						t.Fatalf("the slot was settled, and %s says %+v", name, c.do(former, read(slot)))
					} else if slices.Equal(awaited, []string{name}) {
						return nil
					}
					return err
				}
				c.eventually(waitsForIt)

				switch end {
				case "is removed":
					c.stop(former)
					c.changeUntil(at, topology.Change{Remove: name}, done)
				case "returns with a hung disk": // so it learns the map, and cannot follow it
					mend := stall()
					defer mend()
					cut.Store(false)
					c.hasMap(2, former)
					c.eventually(waitsForIt)
					mend()
				default:
					cut.Store(false)
				}
				c.eventually(func() error { _, err := settle(); return err })
				for i, m := range c.members {
					if m.Node != nil {
						c.expect(i, read(slot), node.Decided, "other")
					}
				}
			})
		}
	}
}

// Each was replaced while it was stopped, so no settlement since has waited for it.
func TestTwoReplacedNodesThatMeetTellNoDecision(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.decide(1, "s", 1)
	for old := range 2 {
		c.stop(old)
		change := topology.Change{Remove: fmt.Sprint("n", old), Add: c.newcomer()}
		c.changeUntil(2, change, begun)
		c.join(3+old, 2)
		c.changeUntil(2, change, done)
	}
	c.stop(c.all()...)
	c.start(1, 0)
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for _, i := range []int{1, 0} {
			if got := c.do(i, read("s0")); got.Outcome != node.Unavailable {
				t.Fatalf("n%d says %+v", i, got)
			}
		}
	}
}

package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// standIn takes the place of a node. It speaks the peer protocol, and says only what a test tells it to.
type standIn struct {
	*peer.Network
	t     testing.TB
	heard chan []byte
	pings uint64
	// frozen, while it is locked, keeps s from reading anything more, and so from echoing it.
	frozen sync.RWMutex
}

func (c *cluster) standIn(id uint32) *standIn {
	address := func(id uint32) (string, bool) {
		n, ok := c.layout.Node(id)
		return n.PeerAddress(), ok
	}
	own, _ := address(id)
	listener, err := net.Listen("tcp", own)
	if err != nil {
		c.t.Fatal(err)
	}
	s := &standIn{t: c.t, heard: make(chan []byte, 1<<16)}
	s.Network = peer.New(peer.Config{
		Levels:  peer.Levels{Reads: topology.Level},
		Cluster: c.layout.Cluster, Fingerprint: c.layout.Fingerprint(), Self: id, Listener: listener, Address: address, Handler: s,
	})
	c.t.Cleanup(s.Close)
	return s
}

func (s *standIn) Changed(uint32, bool) {}

func (s *standIn) Receive(_ uint32, _ peer.Lane, messages [][]byte) {
	s.frozen.RLock()
	defer s.frozen.RUnlock()
	for _, m := range messages {
		s.heard <- bytes.Clone(m)
	}
}

// tell sends messages to a member of the test's cluster.
func (s *standIn) tell(member int, messages ...[]byte) {
	for _, m := range messages {
		s.Send(uint32(member+1), peer.Urgent, m)
	}
	s.Flush(uint32(member + 1))
}

// hears returns the next message with the tag, or nil if none comes for a while. Any
// message may be lost, so a test that gets nil tries again.
func (s *standIn) hears(tag byte) *wire.Reader {
	for patience := time.After(time.Second); ; {
		select {
		case m := <-s.heard:
			if m[0] == tag {
				return new(wire.NewReader(m[1:]))
			}
		case <-patience:
			return nil
		}
	}
}

var errUnheard = errors.New("the stand-in did not hear what it waited for")

// forwarded returns the id under which a request for the slot was passed on to s.
func (s *standIn) forwarded(slot string) (id uint64, err error) {
	for r := s.hears(mesh.TagForward); r != nil; r = s.hears(mesh.TagForward) {
		if id := r.Word(); r.Text() == slot {
			return id, nil
		}
	}
	return 0, errUnheard
}

// settle returns once the member has handled all that s has told it.
func (s *standIn) settle(c *cluster, member int, messages ...[]byte) {
	c.eventually(func() error {
		_, err := s.ping(member, messages...)
		return err
	})
}

// ping sends messages and an RPC, and returns what s hears before the response. RPCs
// are numbered, or a response that came too late for one would be taken for that of the next.
func (s *standIn) ping(member int, messages ...[]byte) (before [][]byte, err error) {
	s.pings++
	s.tell(member, append(messages, append(wire.AppendWord([]byte{mesh.TagRPCRequest}, s.pings), 0, 0))...)
	pong := wire.AppendWord([]byte{mesh.TagRPCResponse}, s.pings)
	for patience := time.After(time.Second); ; {
		select {
		case m := <-s.heard:
			if bytes.HasPrefix(m, pong) {
				return before, nil
			}
			before = append(before, m)
		case <-patience:
			return before, errUnheard
		}
	}
}

func reply(id uint64, outcome replica.Outcome, value string) []byte {
	return wire.AppendString(wire.AppendUint(wire.AppendWord([]byte{mesh.TagReply}, id), uint64(outcome)), value)
}

// outsider is the member of a cluster of six nodes and one group that holds no seat.
const outsider = 5

// seatHolder returns the node that ranks at the given place for a slot.
func (c *cluster) seatHolder(slot string, rank int) uint32 {
	route := c.layout.Locate(slot)
	return c.layout.Groups[route.Group][route.Order[rank]].Node
}

// begin starts a request, and returns where its result will be.
func (c *cluster) begin(at int, req node.Request) <-chan node.Result {
	result := make(chan node.Result, 1)
	c.members[at].Submit(req, func(r node.Result) { result <- r })
	return result
}

func TestALateReplyToAnEarlierProcessAnswersNobody(t *testing.T) {
	c := newCluster(t, 6, 1)
	seat := c.standIn(1)
	firstRequest := func(slot string) (id uint64, result <-chan node.Result, err error) {
		c.stop(outsider)
		c.start(outsider)
		result = c.begin(outsider, read(slot))
		id, err = seat.forwarded(slot)
		return id, result, err
	}
	tries := 0
	c.eventually(func() error {
		tries++
		early, _, err := firstRequest(c.slotAt(1, fmt.Sprint("early/", tries)))
		if err != nil {
			return err
		}
		late, result, err := firstRequest(c.slotAt(1, fmt.Sprint("late/", tries)))
		if err != nil {
			return err
		}
		seat.tell(outsider, reply(early, replica.Chosen, "another slot's value"), reply(late, replica.Chosen, "its own value"))
		got := <-result
		if got.Outcome == node.Unavailable {
			return errors.New(got.Reason)
		}
		if got.Value != "its own value" {
			t.Errorf("got %+v", got)
		}
		return nil
	})
}

func TestAReplicaWhoseConnectionBrokeIsAskedAgainOnlyAfterTheOthers(t *testing.T) {
	c := newCluster(t, 6, 1)
	next, third := c.standIn(c.seatHolder("slot", 1)), c.standIn(c.seatHolder("slot", 2))
	c.eventually(func() error {
		home := c.standIn(c.seatHolder("slot", 0))
		c.start(outsider)
		defer c.stop(outsider)
		for _, s := range []*standIn{home, next, third} {
			s.settle(c, outsider)
		}
		c.begin(outsider, propose("slot", "key", "value"))
		_, err := home.forwarded("slot")
		if home.Close(); err != nil {
			return err
		}
		home = c.standIn(c.seatHolder("slot", 0))
		defer home.Close()
		home.settle(c, outsider)
		began := time.Now()
		if _, err := third.forwarded("slot"); err != nil || time.Since(began) > mesh.Patience*3/2 {
			return errors.New("the third replica has had to wait for the first twice")
		}
		return nil
	})
}

// slotAt returns a slot with the prefix whose home is the given node.
func (c *cluster) slotAt(home uint32, prefix string) string {
	for i := 0; ; i++ {
		if slot := fmt.Sprint(prefix, "/", i); c.seatHolder(slot, 0) == home {
			return slot
		}
	}
}

// A node that restarts at once is never silent for long, but has lost what it was asked.
func TestACallIsPassedOnAsSoonAsItsConnectionBreaks(t *testing.T) {
	c := newCluster(t, 6, 1)
	next := c.standIn(c.seatHolder("slot", 1))
	c.eventually(func() error {
		home := c.standIn(c.seatHolder("slot", 0))
		c.start(outsider)
		defer c.stop(outsider)
		home.settle(c, outsider)
		next.settle(c, outsider)
		began := time.Now()
		c.begin(outsider, read("slot"))
		_, err := home.forwarded("slot")
		if home.Close(); err != nil {
			return err
		}
		if _, err := next.forwarded("slot"); err != nil || time.Since(began) >= mesh.Patience {
			return errors.New("the call waited for a request that was lost")
		}
		return nil
	})
}

// With two more nodes down, suspicion moves no call, so only the break itself can.
func TestACallIsPassedOnAsSoonAsItsConnectionBreaksInABareMajority(t *testing.T) {
	c := newCluster(t, 5, 1)
	c.eventually(func() error {
		others := map[uint32]*standIn{2: c.standIn(2), 3: c.standIn(3)}
		c.start(0)
		defer c.stop(0)
		for _, s := range others {
			defer s.Close()
			s.settle(c, 0)
		}
		order := c.members[0].Candidates("slot") // its own replica comes first, and refuses
		if len(order) != 3 {
			return fmt.Errorf("a call would ask %v", order)
		}
		began := time.Now()
		c.begin(0, read("slot"))
		if _, err := others[order[1]].forwarded("slot"); err != nil {
			return err
		}
		others[order[1]].Close()
		if _, err := others[order[2]].forwarded("slot"); err != nil || time.Since(began) >= mesh.Patience {
			return errors.New("the call waited for a request that was lost")
		}
		return nil
	})
}

func TestACrowdAtANodeWithoutAMajorityIsServedByANeighbourThatHasOne(t *testing.T) {
	const crowd = 500
	c := newCluster(t, 5, 1)
	neighbour := c.standIn(2)
	c.start(0)
	// ask has a crowd read, and counts those that are served, those refused without a word to the neighbour, and those passed on to it.
	// The neighbour answers the calls as the node's window lets them through, but for the first few.
	ask := func(answer replica.Outcome, unanswered int) (served, turnedAway, passedOn int) {
		neighbour.settle(c, 0)
		var results []<-chan node.Result
		for i := range crowd {
			result := c.begin(0, read(fmt.Sprint("crowd/", i)))
			results, turnedAway = append(results, result), turnedAway+len(result)
		}
		for _, result := range results {
			for len(result) == 0 {
				for _, id := range neighbour.allForwarded(0) {
					if passedOn++; passedOn > unanswered {
						neighbour.tell(0, reply(id, answer, ""))
					}
				}
				time.Sleep(time.Millisecond)
			}
			if (<-result).Outcome == node.Undecided {
				served++
			}
		}
		return served, turnedAway, passedOn
	}
	c.eventually(func() error {
		began := time.Now()
		if served, _, passedOn := ask(replica.Refused, 0); served > 0 || time.Since(began) >= mesh.Patience {
			return errors.New("a whole crowd waits, though the neighbour has no majority either")
		} else if passedOn > crowd/2 {
			return fmt.Errorf("%d of %d were passed on, though the neighbour refuses them all", passedOn, crowd)
		}
		return nil
	})
	c.eventually(func() error {
		if served, turnedAway, _ := ask(replica.Undecided, 1); served < crowd-1 || turnedAway > 0 {
			return fmt.Errorf("%d of %d were served and %d turned away, though the neighbour answers all but one", served, crowd, turnedAway)
		}
		return nil
	})
}

// allForwarded returns the ids of the requests that the member has passed on to s so far.
func (s *standIn) allForwarded(member int) (ids []uint64) {
	heard, _ := s.ping(member)
	for _, m := range heard {
		if m[0] == mesh.TagForward {
			ids = append(ids, new(wire.NewReader(m[1:])).Word())
		}
	}
	return ids
}

// Otherwise a call would still be waiting at one dead node after another when the majority is back.
func TestACallAsksNoNodeThatIsKnownToBeDownUntilItIsBack(t *testing.T) {
	c := newCluster(t, 5, 1)
	asks := func(want int) func() error {
		return func() error {
			if got := c.members[0].Candidates("slot"); len(got) != want {
				return fmt.Errorf("a call would ask %v, want %d nodes", got, want)
			}
			return nil
		}
	}
	c.start(0)
	c.eventually(asks(1))
	c.start(1)
	c.eventually(asks(2))
}

// wasAsked reports whether s has been passed a request, and forgets all that it has heard.
func (s *standIn) wasAsked() (asked bool) {
	for len(s.heard) > 0 {
		asked = (<-s.heard)[0] == mesh.TagForward || asked
	}
	return asked
}

// A waiting read also asks again every second, so it would end without the wake-up, only late.
func TestANodeThatWatchesASlotIsWokenByItsDecision(t *testing.T) {
	c := newCluster(t, 6, 1)
	c.start(0, 1, 2, 3, 4)
	watcher, tries := c.standIn(outsider+1), 0
	c.eventually(func() error {
		tries++
		slot := fmt.Sprint("slot/", tries)
		watcher.settle(c, 0, wire.AppendString([]byte{mesh.TagWatch}, slot))
		c.expect(1, propose(slot, "key", "value"), node.Won, "value")
		if woken := watcher.hears(mesh.TagWake); woken == nil || woken.Text() != slot {
			return errUnheard
		}
		return nil
	})
}

func TestOnlyANewerMapOfTheSameClusterIsLearned(t *testing.T) {
	c := newCluster(t, 6, 1)
	c.start(0)
	stranger, _, err := topology.New(c.layout.Nodes, 1)
	if err != nil {
		t.Fatal(err)
	}
	other := c.standIn(outsider + 1)
	offer := func(m *topology.Map, want uint32) {
		t.Helper()
		const claimed = 100 // the file's own version is what counts
		other.settle(c, 0, wire.AppendString(wire.AppendUint([]byte{mesh.TagMap}, claimed), string(m.Marshal())))
		if got := c.members[0].Map(); got.Version != want || got.Cluster != c.layout.Cluster {
			t.Errorf("it has version %d of cluster %s, want %d of %s", got.Version, got.Cluster, want, c.layout.Cluster)
		}
	}
	offer(stranger.Raised(), 0)
	offer(c.layout.Raised().Raised(), 2)
	offer(c.layout.Raised(), 2)
}

func TestMessagesThatMakeNoSenseHarmNobody(t *testing.T) {
	c := newCluster(t, 6, 1)
	c.start(0, 1, 2, 3, 4)
	nonsense := [][]byte{{}}
	for tag := range mesh.TagDecisions + 2 {
		for size := range 40 {
			nonsense = append(nonsense, append([]byte{tag}, make([]byte, size)...), append([]byte{tag}, bytes.Repeat([]byte{0xff}, size)...))
		}
	}
	c.standIn(outsider+1).settle(c, 0, nonsense...)
	c.decide(0, "slot/", 10)
}

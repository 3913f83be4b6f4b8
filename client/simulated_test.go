package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// simulation is a client and some nodes that decide nothing, but take their time over it. It is
// for the clock of testing/synctest, so what it shows does not depend on the machine's speed.
type simulation struct {
	*Client
	layout *topology.Map

	mu    sync.Mutex
	nodes []*simulatedNode
	slots int
	// strict nodes refuse the calls of a group whose majority is down, which takes long where they hold no seat.
	strict bool
	// sheds has them shed those calls instead, as a node does whose line for the group stands.
	sheds bool
}

// behaviour is how a simulated node treats its client.
type behaviour struct {
	down     bool
	thaw     chan struct{}  // unless nil, the node is frozen until this is closed
	hangsUp  int            // on so many dials
	refusal  stream.Outcome // of every call, if it is Unavailable or Overloaded
	cost     time.Duration  // of processor time, for each call
	distance time.Duration  // which each call takes besides
	sync     time.Duration  // which each proposal takes besides
	lag      time.Duration  // for which everything queues, pings too
	room     time.Duration  // unless zero, a call that would queue for longer is shed after so long
	majority time.Duration  // the round trip to one, which a probe takes once, and a proposal twice
}

// usual nodes answer 2,000 calls a second each.
var usual = behaviour{cost: 500 * time.Microsecond, distance: time.Millisecond}

type simulatedNode struct {
	behaviour
	conn      *simulatedConn
	busyUntil time.Time
	tally
}

// tally is what a node has seen.
type tally struct {
	refused      int
	doomed       int // calls for groups without a majority
	pings, dials int
	served       []string // proposals, in their order
	longestQueue time.Duration
}

func simulate(t *testing.T, size int) *simulation {
	s := new(simulation)
	var nodes []topology.Node
	var addresses []string
	for i := range size {
		addresses = append(addresses, strconv.Itoa(i)+":1")
		nodes = append(nodes, topology.Node{Name: "n" + strconv.Itoa(i), Address: addresses[i]})
		s.nodes = append(s.nodes, &simulatedNode{behaviour: usual})
	}
	var err1, err2 error
	s.layout, _, err1 = topology.New(nodes, max(20, 2*size))
	s.Client, err2 = New(addresses, WithCluster(s.layout.Cluster.String()))
	if err := cmp.Or(err1, err2); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	s.dial = s.accept
	s.offer(1000, time.Second, time.Minute).Wait()
	s.tallies()
	return s
}

// balanceTo replaces the client with one that can reach only a load balancer, which leads to the given node.
func (s *simulation) balanceTo(t *testing.T, node int) {
	s.Close()
	var err error
	if s.Client, err = New([]string{"balancer:1"}, WithCluster(s.layout.Cluster.String())); err != nil {
		t.Fatal(err)
	}
	s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
		if address != "balancer:1" {
			return nil, access.Binding{}, errors.New("no route to host")
		}
		return s.accept(ctx, strconv.Itoa(node))
	}
}

// plain returns the lane of ordinary calls.
func (s *simulation) plain() *lane {
	s.lanes[plainLane].prepare()
	return &s.lanes[plainLane]
}

// asRequests has the client treat its proposals as it does claims.
func (s *simulation) asRequests() {
	s.Client.mu.Lock()
	defer s.Client.mu.Unlock()
	lane := s.plain() // whose links are open
	lane.kind = requestLane
	for _, l := range lane.links {
		l.queue = lane.newQueue()
	}
}

// set changes the given nodes, by default all.
func (s *simulation) set(b behaviour, nodes ...int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, n := range s.nodes {
		if nodes != nil && !slices.Contains(nodes, i) {
			continue
		}
		if n.behaviour = b; b.down && n.conn != nil {
			n.conn.Close()
		}
	}
}

// tallies returns what each node has seen since it was last asked.
func (s *simulation) tallies() (all []tally) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.nodes {
		all, n.tally = append(all, n.tally), tally{}
	}
	return all
}

// strays returns how many proposals were served by another node than their slot's home.
func (s *simulation) strays(tallies []tally) (n int) {
	for i, node := range tallies {
		for _, slot := range node.served {
			if route := s.layout.Locate(slot); s.layout.Groups[route.Group][route.Order[0]].Node != s.layout.Nodes[i].ID {
				n++
			}
		}
	}
	return n
}

// holders returns the nodes of the slot's group.
func (s *simulation) holders(slot string) (nodes []*simulatedNode) {
	for _, seat := range s.layout.Groups[s.layout.Locate(slot).Group] {
		nodes = append(nodes, s.nodes[seat.Node-1])
	}
	return nodes
}

// doomed reports whether the majority of the slot's group is down.
func (s *simulation) doomed(slot string) bool {
	return len(slices.DeleteFunc(s.holders(slot), func(n *simulatedNode) bool { return n.down })) < 3
}

// load is calls on their way, and what has come of those that have ended and were not doomed.
type load struct {
	sync.WaitGroup
	mu       sync.Mutex
	answered int
	late     int // for promise 4
	longest  time.Duration
}

// offer makes proposals at the given rate, and returns when it has begun the last.
func (s *simulation) offer(rate int, length, timeout time.Duration) *load {
	l := new(load)
	for range int(length.Seconds() * float64(rate)) {
		s.slots++
		slot := strconv.Itoa(s.slots)
		l.Go(func() {
			began := time.Now()
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			_, err := s.Propose(ctx, slot, nil, WithKey("key"))
			if s.strict && s.doomed(slot) {
				return
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			if l.longest = max(l.longest, time.Since(began)); err == nil {
				l.answered++
			}
			if time.Since(began) > 2*time.Second {
				l.late++
			}
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	return l
}

// drain returns how long it takes for the last call to end.
func (l *load) drain() time.Duration {
	began := time.Now()
	l.Wait()
	return time.Since(began)
}

// awake waits while the node is frozen, and reports whether ctx has lasted.
func (s *simulation) awake(ctx context.Context, n *simulatedNode) bool {
	s.mu.Lock()
	thaw := n.thaw
	s.mu.Unlock()
	if thaw == nil {
		return true
	}
	select {
	case <-thaw:
		return true
	case <-ctx.Done():
		return false
	}
}

func (s *simulation) accept(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
	number, _ := strconv.Atoi(strings.TrimSuffix(address, ":1"))
	n := s.nodes[number]
	if !s.awake(ctx, n) {
		return nil, access.Binding{}, ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if n.dials++; n.down {
		return nil, access.Binding{}, errors.New("connection refused")
	}
	if n.hangsUp > 0 {
		n.hangsUp--
		return nil, access.Binding{}, io.EOF
	}
	n.conn = &simulatedConn{simulation: s, node: n, replies: make(chan stream.Reply)}
	n.conn.open, n.conn.close = context.WithCancel(context.Background())
	return n.conn, access.Binding{Cluster: s.layout.Cluster.String(), Identity: "billing"}, nil
}

type simulatedConn struct {
	simulation *simulation
	node       *simulatedNode
	replies    chan stream.Reply
	open       context.Context
	close      func()
}

func (c *simulatedConn) Send(call stream.Call) {
	reply, delay := c.simulation.serve(c.node, call)
	c.simulation.mu.Lock()
	delay += c.node.lag
	c.simulation.mu.Unlock()
	time.AfterFunc(delay, func() {
		if !c.simulation.awake(c.open, c.node) {
			return
		}
		select {
		case c.replies <- reply:
		case <-c.open.Done():
		}
	})
}

func (c *simulatedConn) Receive() ([]stream.Reply, error) {
	select {
	case reply := <-c.replies:
		return []stream.Reply{reply}, nil
	case <-c.open.Done():
		return nil, errors.New("the connection was closed")
	}
}

func (c *simulatedConn) Space(time.Duration) {}
func (c *simulatedConn) Close()              { c.close() }

// serve returns a node's reply, and how long that takes. As in a real node, the
// queue is in front of the flushes, and a probe does not meet it.
func (s *simulation) serve(n *simulatedNode, call stream.Call) (stream.Reply, time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply := stream.Reply{ID: call.ID, MapVersion: s.layout.Version}
	if call.Kind == stream.Ping.Kind && call.Slot == stream.Ping.Slot {
		if n.pings++; time.Until(n.busyUntil) > 10*time.Millisecond {
			reply.Value = stream.Behind
		}
	}
	switch {
	case call.Kind == stream.GetMap:
		reply.Outcome, reply.Value = stream.Decided, string(s.layout.Marshal())
	case n.refusal != stream.Won:
		reply.Outcome = n.refusal
		n.refused++
	case s.strict && call.Slot != stream.Ping.Slot && s.doomed(call.Slot):
		n.doomed++
		if reply.Outcome = stream.Unavailable; !slices.Contains(s.holders(call.Slot), n) {
			if s.sheds {
				reply.Outcome = stream.Overloaded
				return reply, 850 * time.Millisecond
			}
			return reply, 1500 * time.Millisecond
		}
	case call.Kind == stream.Probe:
		if reply.Outcome = stream.Undecided; call.Slot != "" && n.majority > 0 {
			return reply, n.distance + n.majority
		}
	case call.Slot == "won before":
	case n.room > 0 && time.Until(n.busyUntil) > n.room:
		reply.Outcome = stream.Overloaded
		n.refused++
		return reply, n.room
	default:
		queue := max(time.Until(n.busyUntil), 0) + n.cost
		n.busyUntil, n.longestQueue = time.Now().Add(queue), max(n.longestQueue, queue)
		n.served = append(n.served, call.Slot)
		return reply, queue + n.distance + n.sync + 2*n.majority
	}
	return reply, max(n.distance, time.Millisecond)
}

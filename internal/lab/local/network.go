package local

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/sleep"
)

// Faults of the network are done by TCP proxies between the nodes, which need no privileges.
//
// They show an application what TCP would show it. Lost packets are a stall,
// never a gap. A cut is silence, never a reset: what was sent into it arrives
// if it heals, however stale, but only at TCP's next retransmission, which
// after a long cut is a long way off.

// Linux's bounds on the time between two retransmissions.
const (
	firstRetry = 200 * time.Millisecond
	lastRetry  = 120 * time.Second
)

// Link is the state of one direction between two nodes. The zero Link is perfect.
type Link struct {
	Cut   bool
	Delay time.Duration
	Loss  float64 // the share of packets that must be sent again
}

// Identify reads a connection's first bytes, and returns them with the node that dialled.
type Identify func(io.Reader) (node int, greeting []byte, err error)

type route struct{ from, to int }

// Network carries connections between numbered nodes.
type Network struct {
	identify Identify
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup

	mu    sync.RWMutex
	links map[route]Link
	open  map[net.Conn]route
}

// NewNetwork returns a perfect network with no nodes on it.
func NewNetwork(identify Identify) *Network {
	n := &Network{identify: identify, links: map[route]Link{}, open: map[net.Conn]route{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// Attach puts a node on the network: others dial public, and it listens on private.
func (n *Network) Attach(node int, public, private string) error {
	listener, err := net.Listen("tcp", public)
	if err != nil {
		return err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	n.running.Go(func() {
		for n.ctx.Err() == nil {
			conn, err := listener.Accept()
			if err != nil {
				lag(n.ctx, 10*time.Millisecond) // closed, or out of files for the moment
				continue
			}
			n.running.Go(func() { n.connect(conn, node, private) })
		}
	})
	return nil
}

// Set changes what happens to the bytes that one node sends to another.
func (n *Network) Set(from, to int, link Link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links[route{from, to}] = link
}

// Reset breaks all of a node's connections, and so loses what is in flight.
func (n *Network) Reset(node int) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for conn, r := range n.open {
		if r.from == node || r.to == node {
			conn.Close()
		}
	}
}

// Close ends every connection and frees the public addresses.
func (n *Network) Close() {
	n.cancel()
	n.running.Wait()
}

func (n *Network) link(r route) Link {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.links[r]
}

// connect joins a dialler to the node it wants, until either hangs up.
func (n *Network) connect(dialler net.Conn, to int, private string) {
	ctx, hangUp := context.WithCancel(n.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { dialler.Close() })

	from, greeting, err := n.identify(dialler)
	if err != nil {
		return
	}
	out, back := route{from, to}, route{to, from}
	if n.link(out).Cut {
		_, _ = io.Copy(io.Discard, dialler) // as if it had never been accepted
		return
	}
	callee, err := net.Dial("tcp", private)
	if err != nil {
		n.await(ctx, back) // even a refusal has to travel
		return
	}
	n.join(out, dialler, greeting, callee)
}

// Dial connects to an address of node to, for a client on the machine of node from.
func (n *Network) Dial(ctx context.Context, from, to int, address string) (net.Conn, error) {
	out, back := route{from, to}, route{to, from}
	if !n.await(ctx, out) || !n.await(ctx, back) || !lag(ctx, n.link(out).latency()+n.link(back).latency()) {
		return nil, ctx.Err()
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil || n.link(out) == (Link{}) {
		return callee, err
	}
	near, far := net.Pipe()
	n.running.Go(func() { n.join(out, far, nil, callee) })
	return near, nil
}

// join carries both directions of a connection, and closes it when either ends.
func (n *Network) join(out route, dialler net.Conn, greeting []byte, callee net.Conn) {
	ctx, hangUp := context.WithCancel(n.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { dialler.Close(); callee.Close() })
	defer n.track(out, dialler, callee)()

	n.running.Go(func() {
		defer hangUp()
		n.carry(ctx, route{out.to, out.from}, callee, dialler)
	})
	n.carry(ctx, out, io.MultiReader(bytes.NewReader(greeting), dialler), callee)
}

func (n *Network) track(r route, conns ...net.Conn) (forget func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, conn := range conns {
		n.open[conn] = r
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, conn := range conns {
			delete(n.open, conn)
		}
	}
}

// packet is some bytes on their way. One without any is the end of the stream.
type packet struct {
	data []byte
	due  time.Time
}

// carry moves one direction of a connection, and returns when its end has arrived.
func (n *Network) carry(ctx context.Context, r route, src io.Reader, dst io.Writer) {
	const window = 1024 // packets in flight, after which the sender is held up
	inFlight := make(chan packet, window)
	n.running.Go(func() {
		defer close(inFlight)
		buffer := make([]byte, 32<<10)
		for more := true; more; {
			size, _ := src.Read(buffer)
			more = size > 0
			select {
			case inFlight <- packet{bytes.Clone(buffer[:size]), time.Now().Add(n.link(r).latency())}:
			case <-ctx.Done():
				return
			}
		}
	})
	for p := range inFlight {
		if !lag(ctx, time.Until(p.due)) || !n.await(ctx, r) {
			return
		}
		// If the receiver is gone, the other direction tells of that in its own time.
		_, _ = dst.Write(p.data)
	}
}

func (l Link) latency() time.Duration {
	total := l.Delay
	for retry := firstRetry; retry < lastRetry && rand.Float64() < l.Loss; retry *= 2 {
		total += retry
	}
	return total
}

// await retransmits until the route is not cut, or ctx ends.
func (n *Network) await(ctx context.Context, r route) bool {
	for retry := firstRetry; n.link(r).Cut; retry = min(2*retry, lastRetry) {
		if !lag(ctx, retry) {
			return false
		}
	}
	return true
}

func lag(ctx context.Context, d time.Duration) bool {
	return d <= 0 || sleep.For(ctx, d)
}

package peer

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// dialTimeout bounds connecting, and again the hellos. It is short so that a
	// healed cut is found by a fresh attempt, not by a retransmission.
	dialTimeout = time.Second
	// acceptTimeout bounds how long a stranger can hold a connection open.
	acceptTimeout = 5 * time.Second
)

var errNoAddress = errors.New("its address is not in this node's map")

// conn is one TCP connection.
type conn struct {
	outlet *outlet
	// stream carries the hellos and frames. It is the outlet itself; anything
	// layered on that, such as TLS, inherits a Write that never blocks.
	stream net.Conn
	frames *frameReader
	close  func()

	dialler uint32
	opened  instant
	pulse   pulse // guarded by the link's lock
}

// newConn wraps a TCP connection, which has until the timeout to be established.
func (n *Network) newConn(tcp net.Conn, timeout time.Duration) *conn {
	c := &conn{outlet: newOutlet(tcp)}
	c.stream = c.outlet
	c.frames = newFrameReader(c.stream)
	c.stream.SetReadDeadline(time.Now().Add(timeout))
	n.metrics.connections.Inc()
	shut := sync.OnceFunc(func() {
		c.outlet.Close()
		n.metrics.connections.Dec()
	})
	release := context.AfterFunc(n.ctx, shut)
	c.close = func() { release(); shut() }
	return c
}

func (c *conn) establish(dialler uint32, now instant) {
	c.dialler, c.opened = dialler, now
	c.stream.SetReadDeadline(time.Time{})
}

// retire leaves a connection that lost to another just long enough to read
// what the other end has already sent on it.
func (c *conn) retire() { c.stream.SetReadDeadline(time.Now().Add(dialTimeout)) }

func (n *Network) hello(to uint32, lane Lane) hello {
	address, _ := n.config.Address(n.config.Self)
	return hello{n.config.Cluster, n.config.Fingerprint, n.config.Self, to, lane, address}
}

func (n *Network) dial(r *remote, lane Lane) (*conn, error) {
	address, ok := r.dialAddress()
	if !ok {
		return nil, errNoAddress
	}
	tcp, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(n.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := n.newConn(tcp, dialTimeout)
	if err := c.greet(n.hello(r.id, lane)); err != nil {
		n.reports.refused(tcp.RemoteAddr(), err)
		c.close()
		return nil, err
	}
	c.establish(n.config.Self, n.clock.now())
	return c, nil
}

func (c *conn) greet(ours hello) error {
	if _, err := c.stream.Write(ours.encode()); err != nil {
		return err
	}
	theirs, err := readHello(c.stream)
	if err != nil {
		return err
	}
	return agree(ours, theirs)
}

func (n *Network) accept() {
	for {
		tcp, err := n.config.Listener.Accept()
		switch {
		case err == nil:
			n.running.Go(func() { n.serve(tcp) })
		case errors.Is(err, net.ErrClosed) || n.ctx.Err() != nil:
			return
		default:
			n.reports.refused(n.config.Listener.Addr(), &refusal{"accept", err.Error() + "; check the limit on open files"})
			time.Sleep(Beat)
		}
	}
}

func (n *Network) serve(tcp net.Conn) {
	c := n.newConn(tcp, acceptTimeout)
	defer c.close()
	theirs, first, err := n.welcome(c)
	if err != nil {
		n.reports.refused(tcp.RemoteAddr(), err)
		return
	}
	if r := n.open(theirs.From); r != nil {
		r.address.Store(&theirs.Address)
		c.establish(theirs.From, n.clock.now())
		r.links[theirs.Lane].adopt(c)
		r.links[theirs.Lane].read(c, first)
	}
}

// welcome answers a hello, and waits for the first frame. That shows that the
// dialler heard us and is still there: after a pause the listener's queue is
// full of attempts long given up, which must not displace a live connection.
func (n *Network) welcome(c *conn) (theirs hello, first *received, err error) {
	theirs, err = readHello(c.stream)
	ours := n.hello(theirs.From, theirs.Lane)
	if !errors.Is(err, errGarbage) {
		// Even a dialler that will be refused is answered, so that it can say why.
		// If this fails, so does the read that follows.
		_, _ = c.stream.Write(ours.encode())
	}
	if err == nil {
		err = agree(ours, theirs)
	}
	if err == nil {
		first, err = c.frames.next()
	}
	return theirs, first, err
}

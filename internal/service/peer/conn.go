package peer

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/socket"
)

const (
	// dialTimeout bounds connecting, and again the hellos. It is short so that a
	// healed cut is found by a fresh attempt, not by a retransmission.
	dialTimeout = time.Second
	// acceptTimeout bounds how long a stranger can hold a connection open.
	acceptTimeout = 5 * time.Second
	// maxStrangers bounds how many can at once, so that the store is left its descriptors.
	maxStrangers = 1024
)

var errNoAddress = errors.New("its address is not in this node's map")

// conn is one TCP connection.
type conn struct {
	outlet *socket.Outlet
	// stream carries the hellos and frames. It is the outlet, or TLS on top of it.
	stream net.Conn
	chain  *access.Chain // the other end's, with TLS
	frames *frameReader
	close  func()

	dialler uint32
	opened  instant
	pulse   pulse // guarded by the link's lock
}

// newConn wraps a TCP connection, which has until the timeout to be established.
func (n *Network) newConn(tcp net.Conn, timeout time.Duration) *conn {
	c := &conn{outlet: socket.NewOutlet(tcp)}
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
	if err := n.greet(c, n.hello(r.id, lane)); err != nil {
		n.reports.refused(tcp.RemoteAddr(), err)
		c.close()
		return nil, err
	}
	c.establish(n.config.Self, n.clock.now())
	return c, nil
}

func (n *Network) greet(c *conn, ours hello) error {
	if err := n.secure(c, true); err != nil {
		return err
	}
	if _, err := c.stream.Write(ours.encode()); err != nil {
		return err
	}
	theirs, err := readHello(c.stream)
	if err != nil {
		return err
	}
	return cmp.Or(agree(ours, theirs), n.checkCertificate(c, theirs.From))
}

func (n *Network) accept() {
	strangers := make(chan struct{}, maxStrangers)
	for {
		tcp, err := n.config.Listener.Accept()
		switch {
		case err == nil:
			strangers <- struct{}{}
			n.running.Go(func() { n.serve(tcp, strangers) })
		case errors.Is(err, net.ErrClosed) || n.ctx.Err() != nil:
			return
		default:
			n.reports.refused(n.config.Listener.Addr(), &refusal{"accept", err.Error() + "; check the limit on open files"})
			time.Sleep(Beat)
		}
	}
}

func (n *Network) serve(tcp net.Conn, strangers <-chan struct{}) {
	c := n.newConn(tcp, acceptTimeout)
	defer c.close()
	theirs, first, err := n.welcome(c)
	if err != nil {
		n.reports.refused(tcp.RemoteAddr(), err)
		c.close() // before another stranger takes its place
		<-strangers
		return
	}
	<-strangers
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
	if err := n.secure(c, false); err != nil {
		return theirs, nil, err
	}
	theirs, err = readHello(c.stream)
	ours := n.hello(theirs.From, theirs.Lane)
	if err == nil {
		if err := n.checkCertificate(c, theirs.From); err != nil {
			return theirs, nil, err // unanswered, or it would take this node to be up
		}
		err = agree(ours, theirs)
	}
	if !errors.Is(err, errGarbage) {
		// Even a dialler that will be refused is answered, so that it can say why.
		// If this fails, so does the read that follows.
		_, _ = c.stream.Write(ours.encode())
	}
	if err == nil {
		first, err = c.frames.next()
	}
	return theirs, first, err
}

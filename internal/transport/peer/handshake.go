package peer

import (
	"cmp"
	"errors"
	"net"
	"time"
)

// How a connection begins, at the end that dials and at the end that accepts.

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
	c.establish(n.config.Self, n.now())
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
		c.establish(theirs.From, n.now())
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

package peer

import (
	"net"
	"testing"
)

// dialled is a connection that leaves the unverified set when it is closed, as one that is served does.
type dialled struct {
	net.Conn
	host   net.IP
	place  *unverifiedConn
	closed bool
}

func (c *dialled) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.host} }

func (c *dialled) Close() error {
	c.closed = true
	c.place.leave()
	return nil
}

func TestAFloodDisplacesItsOwnConnections(t *testing.T) {
	const room = 128
	for name, c := range map[string]struct {
		host        byte
		node, flood stage
	}{
		"a node on another host":               {2, silent, silent},
		"a node on another host, amid hellos":  {2, greeted, greeted},
		"a node that has spoken, amid silence": {1, greeted, silent},
		"a node that has only just arrived":    {1, silent, greeted},
		"a node that has shown its credential": {1, certified, greeted},
	} {
		all := newUnverifiedSet()
		all.places = make(chan struct{}, room)
		dial := func(host byte, to stage) *dialled {
			conn := &dialled{host: net.IPv4(192, 0, 2, host)}
			conn.place = all.admit(conn)
			conn.place.reach(to)
			return conn
		}
		node := dial(c.host, c.node)
		for range 50 * room {
			dial(1, c.flood)
		}
		if node.closed || len(all.waiting) != room {
			t.Errorf("%s: displaced is %v, and %d are waiting", name, node.closed, len(all.waiting))
		}
	}
}

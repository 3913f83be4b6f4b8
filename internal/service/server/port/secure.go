package port

import (
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/server/reply"
	"github.com/verdict-project/verdict/internal/service/socket"
)

// maxUnsent is the backlog at which a secureConn stops reading. TLS answers some
// records by itself, and a client could send those for ever and take nothing.
const maxUnsent = 256 << 10

// secureConn is a client's connection with TLS. It lies on an outlet, so that the
// fast path can answer without blocking or waking a goroutine.
type secureConn struct {
	*tls.Conn
	outlet *socket.Outlet
	chain  *access.Chain // nil if the client showed no certificate
}

var errNeedsTLS = reply.BadRequest.Because("this node speaks only TLS; use https://, or give a command --ca and --credential")

// handshake makes conn a secureConn, unless the port has no TLS.
func (p *Port) handshake(conn net.Conn) (net.Conn, error) {
	if p.cfg.TLS == nil {
		return conn, nil
	}
	taker := newTurnTaker(conn, p.handshakes)
	c := &secureConn{Conn: tls.Server(taker, p.cfg.TLS), outlet: taker.Outlet}
	conn.SetDeadline(time.Now().Add(RequestTimeout))
	defer conn.SetDeadline(time.Time{})
	err := c.Handshake()
	taker.finish()
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		conn.Write(errNeedsTLS.HTTP.Last())
		_ = Linger(conn)
	}
	c.chain = access.NewChain(c.ConnectionState().PeerCertificates)
	return c, err
}

func (c *secureConn) Read(b []byte) (int, error) {
	if c.outlet.Backlog() > maxUnsent {
		c.outlet.Wait()
	}
	return c.Conn.Read(b)
}

// Write blocks as any connection's does. If it fails meanwhile, the next call says so.
func (c *secureConn) Write(b []byte) (int, error) {
	defer c.outlet.Wait()
	return c.Conn.Write(b)
}

// TryWrite writes to a client without blocking. Unless it has finished, the
// caller must Write the rest, even if that is empty. An error will come again then.
func TryWrite(conn net.Conn, b []byte) (rest []byte, finished bool) {
	switch conn := conn.(type) {
	case *socket.Conn:
		written, _ := conn.TryWrite(b)
		return b[written:], written == len(b)
	case *secureConn:
		written, err := conn.Conn.Write(b)
		return b[written:], err == nil && conn.outlet.Backlog() == 0
	}
	return b, false
}

// ChainOf returns the certificates that the client at conn has shown, or nil.
func ChainOf(conn net.Conn) *access.Chain {
	switch conn := conn.(type) {
	case *secureConn:
		return conn.chain
	case *freshConn:
		return ChainOf(conn.Conn)
	case *passedConn:
		return ChainOf(conn.Conn)
	}
	return nil
}

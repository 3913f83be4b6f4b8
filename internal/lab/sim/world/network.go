package main

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/sleep"
)

// The network is TCP as a program sees it: each connection delivers its bytes in order, late
// or never, and a full window blocks the writer. Nothing in this package takes a lock, since
// its goroutines change places only where they block.

// firstRetransmission is how long TCP waits to send a lost segment again. It doubles with each try.
const firstRetransmission = 200 * time.Millisecond

// link returns the state of the way between two machines. Clients have no machine, and a sound link to each.
func (w *world) link(from, to *machine) local.Link {
	if from == nil || to == nil || w.record == nil {
		return local.Link{}
	}
	return w.record.State()[from.number].Links[to.number]
}

func (w *world) passes(from, to *machine) bool {
	return !w.link(from, to).Cut && (to == nil || !to.off) && (from == nil || !from.off)
}

// sent returns when so many bytes will have left, behind those that the connection has yet to send. Each connection has
// a speed of its own. The tests in internal/node/links_test.go have cards that connections share.
func (c *conn) sent(size int) time.Time {
	now, speed := time.Now(), c.world.setup.Bandwidth
	if c.process.machine == nil || c.peer.process.machine == nil || speed == 0 {
		return now
	}
	c.free = now.Add(max(c.free.Sub(now), 0) + time.Duration(size)*time.Second/time.Duration(speed))
	return c.free
}

// transit draws how long a segment is under way.
func (w *world) transit(from, to *machine) time.Duration {
	link, base := w.link(from, to), w.setup.Latency
	took := link.Delay + base + time.Duration(w.random.Int64N(int64(base/2)))
	if from != nil && to != nil && from.zone != to.zone {
		took += w.setup.Far
	}
	if w.random.IntN(500) == 0 {
		took += time.Duration(w.random.Int64N(int64(min(10*base, 100*time.Millisecond))))
	}
	for wait := firstRetransmission; link.Loss > 0 && w.random.Float64() < link.Loss; wait *= 2 {
		took += wait
	}
	return took
}

// signal wakes a goroutine that waits for a condition or a deadline. It may wake one for nothing.
type signal struct {
	woken    chan struct{}
	timer    *time.Timer
	deadline time.Time
}

func newSignal() signal { return signal{woken: make(chan struct{}, 1), timer: time.NewTimer(0)} }

func (s *signal) wake() {
	select {
	case s.woken <- struct{}{}:
	default:
	}
}

func (s *signal) expired() bool { return !s.deadline.IsZero() && !time.Now().Before(s.deadline) }

// wait returns at a wake, at the deadline, or at another time unless that is zero.
func (s *signal) wait(until time.Time) {
	if until.IsZero() || !s.deadline.IsZero() && s.deadline.Before(until) {
		until = s.deadline
	}
	if until.IsZero() {
		<-s.woken
		return
	}
	s.timer.Reset(time.Until(until))
	select {
	case <-s.woken:
	case <-s.timer.C:
	}
}

// segment is some bytes, or else the error with which the stream ends.
type segment struct {
	arrives time.Time
	data    []byte
	end     error
}

// conn is one end of a connection.
type conn struct {
	world   *world
	process *process
	address *net.TCPAddr
	peer    *conn

	inbox  []segment // under way to this end, or arrived
	unsent []segment // lost on the way from this end, and waiting to be sent again
	unread int       // bytes written here that the peer has not read
	last   time.Time // when the last segment from this end arrives
	free   time.Time // when it will have left
	heard  time.Time // when the last segment that was read here had arrived
	closed bool
	broken error // by a reset

	reader, writer signal
}

// longestSegment lets a large write arrive bit by bit over a slow link.
const longestSegment = 8 << 10

func (c *conn) Write(b []byte) (int, error) {
	for c.process.compute(c.world.prices.Packet, false); ; {
		stuck := len(c.unsent) > 0 || len(c.peer.inbox) > 0 && !c.peer.inbox[0].arrives.After(time.Now())
		switch {
		case c.closed:
			return 0, c.fail("write", net.ErrClosed)
		case c.broken != nil:
			return 0, c.fail("write", c.broken)
		case c.writer.expired():
			return 0, c.fail("write", os.ErrDeadlineExceeded)
		case stuck && c.unread > c.world.setup.Window:
			c.writer.wait(time.Time{})
		default:
			c.world.note(b)
			c.unread += len(b)
			data := slices.Clone(b)
			if loss := c.world.link(c.process.machine, c.peer.process.machine).Loss; loss > 0 && len(b) > 0 && c.world.random.Float64() < loss {
				data[c.world.random.IntN(len(b))] ^= 1 << c.world.random.IntN(8) // a bad link also garbles what TCP's checksum misses
			}
			for ; c.world.setup.Bandwidth > 0 && len(data) > longestSegment; data = data[longestSegment:] {
				c.send(segment{data: data[:longestSegment]})
			}
			c.send(segment{data: data})
			return len(b), nil
		}
	}
}

func (c *conn) send(s segment) {
	if len(c.unsent) == 0 && c.world.passes(c.process.machine, c.peer.process.machine) {
		c.deliver(s)
	} else if c.unsent = append(c.unsent, s); len(c.unsent) == 1 {
		c.world.kernel(c.retransmit)
	}
}

func (c *conn) retransmit() {
	for wait := firstRetransmission; len(c.unsent) > 0 && wait < 2*time.Minute; wait *= 2 {
		if time.Sleep(wait); c.world.passes(c.process.machine, c.peer.process.machine) {
			for _, s := range c.unsent {
				c.deliver(s)
			}
			c.unsent = nil
			c.writer.wake()
			return
		}
	}
	c.reset(syscall.ETIMEDOUT)
}

func (c *conn) deliver(s segment) {
	from, to := c.process.machine, c.peer.process.machine
	if c.peer.closed {
		if s.end == nil && c.world.passes(to, from) {
			c.peer.deliver(segment{end: syscall.ECONNRESET})
		}
		return
	}
	if s.arrives = c.sent(len(s.data)).Add(c.world.transit(from, to)); s.arrives.Before(c.last) {
		s.arrives = c.last
	}
	c.last = s.arrives
	if c.peer.inbox = append(c.peer.inbox, s); len(c.peer.inbox) == 1 {
		c.peer.reader.wake()
	}
}

func (c *conn) Read(b []byte) (int, error) {
	for woken, running := false, false; ; woken = true {
		switch {
		case c.closed:
			return 0, c.fail("read", net.ErrClosed)
		case c.broken != nil:
			return 0, c.fail("read", c.broken)
		case c.reader.expired():
			return 0, c.fail("read", os.ErrDeadlineExceeded)
		case len(c.inbox) == 0:
			c.reader.wait(time.Time{})
		case c.inbox[0].arrives.After(time.Now()):
			c.reader.wait(c.inbox[0].arrives)
		case c.inbox[0].end == io.EOF:
			return 0, io.EOF
		case c.inbox[0].end != nil:
			c.reset(c.inbox[0].end)
		case !running:
			c.process.compute(c.world.prices.Packet, woken)
			running = true
		default:
			return c.take(b), nil
		}
	}
}

// take copies what has arrived into b, and now and then only a part of it.
func (c *conn) take(b []byte) (n int) {
	if len(b) > 1 && c.world.random.IntN(32) == 0 {
		b = b[:1+c.world.random.IntN(min(len(b), 64))]
	}
	for now := time.Now(); n < len(b) && len(c.inbox) > 0 && c.inbox[0].end == nil && !c.inbox[0].arrives.After(now); {
		head := &c.inbox[0]
		copied := copy(b[n:], head.data)
		c.heard = head.arrives
		if n, head.data = n+copied, head.data[copied:]; len(head.data) == 0 {
			c.inbox = c.inbox[1:]
		}
	}
	c.peer.unread -= n
	c.peer.writer.wake()
	return n
}

// silence returns how long ago the latest data arrived.
func (c *conn) silence() time.Duration {
	last, now := c.heard, time.Now()
	for i := 0; i < len(c.inbox) && !c.inbox[i].arrives.After(now); i++ {
		last = c.inbox[i].arrives
	}
	return now.Sub(cmp.Or(last, now))
}

func (c *conn) Close() error {
	if c.closed {
		return c.fail("close", net.ErrClosed)
	}
	if len(c.inbox) > 0 && c.inbox[0].end == nil && c.peer.unread > c.world.setup.Window {
		c.world.kernel(func() {
			time.Sleep(c.world.setup.Latency)
			c.peer.reset(syscall.ECONNRESET) // its writer would otherwise wait for ever
		})
	}
	c.send(segment{end: io.EOF})
	c.vanish()
	return nil
}

// vanish closes this end without a word to the other, as a loss of power does.
func (c *conn) vanish() {
	c.closed, c.inbox = true, nil
	delete(c.process.conns, c)
	c.reader.wake()
	c.writer.wake()
}

func (c *conn) reset(err error) {
	c.broken, c.unsent = err, nil
	c.reader.wake()
	c.writer.wake()
}

func (c *conn) fail(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Addr: c.peer.address, Err: err}
}

func (c *conn) LocalAddr() net.Addr  { return c.address }
func (c *conn) RemoteAddr() net.Addr { return c.peer.address }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetWriteDeadline(t)
	return c.SetReadDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.reader.deadline = t
	c.reader.wake()
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.writer.deadline = t
	c.writer.wake()
	return nil
}

// listener takes connections even while its process is frozen, as a kernel does.
type listener struct {
	world   *world
	process *process
	address *net.TCPAddr
	backlog []*conn
	closed  bool
	waiter  signal
}

func (l *listener) Accept() (net.Conn, error) {
	for ; !l.closed; l.waiter.wait(time.Time{}) {
		if len(l.backlog) > 0 {
			c := l.backlog[0]
			l.backlog = l.backlog[1:]
			return c, nil
		}
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	if p := l.process; p.machine.harm.mayExit && !p.leaving {
		p.leaving = true
		l.world.strike("leave", p.machine)
	}
	for _, c := range l.backlog {
		_ = c.Close()
	}
	l.closed, l.backlog = true, nil
	l.waiter.wake()
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }

// Machine N has the address 10.0.0.N+1, and all clients share one of their own.

func addressOf(m *machine, port int) *net.TCPAddr {
	if m == nil {
		return &net.TCPAddr{IP: net.IPv4(10, 0, 1, 1), Port: port}
	}
	return &net.TCPAddr{IP: net.IPv4(10, 0, 0, byte(m.number+1)), Port: port}
}

func (w *world) listen(address string) (net.Listener, error) {
	_, digits, _ := net.SplitHostPort(address)
	port, err := strconv.Atoi(digits)
	p := w.caller()
	p.listeners[port] = &listener{world: w, process: p, address: addressOf(p.machine, port), waiter: newSignal()}
	return p.listeners[port], err
}

func (w *world) dial(ctx context.Context, address string) (net.Conn, error) {
	target, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	p, to, port := w.caller(), w.machines[target.Addr().As4()[3]-1], int(target.Port())
	fail := func(err error) (net.Conn, error) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: addressOf(to, port), Err: err}
	}
	for wait := time.Second; !w.passes(p.machine, to) || !w.passes(to, p.machine); wait *= 2 {
		if !sleep.For(ctx, wait) {
			return fail(ctx.Err())
		}
	}
	if !sleep.For(ctx, w.transit(p.machine, to)+w.transit(to, p.machine)) {
		return fail(ctx.Err())
	}
	if to.process == nil || to.process.listeners[port] == nil || to.process.listeners[port].closed {
		return fail(syscall.ECONNREFUSED)
	}
	l := to.process.listeners[port]
	near, far := p.newConn(w, 32768+w.random.IntN(28000)), to.process.newConn(w, port)
	near.peer, far.peer = far, near
	l.backlog = append(l.backlog, far)
	l.waiter.wake()
	return near, nil
}

func (p *process) newConn(w *world, port int) *conn {
	c := &conn{world: w, process: p, address: addressOf(p.machine, port), reader: newSignal(), writer: newSignal()}
	p.conns[c] = true
	return c
}

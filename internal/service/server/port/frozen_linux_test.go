package port

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// frozenPort takes no connection until it wakes, so its clients gather in the kernel's backlog.
type frozenPort struct {
	*Port
	t        *testing.T
	computed atomic.Int64  // how many hellos it has begun to answer
	proceed  chan struct{} // each of those holds its turn until this is closed
}

func freeze(t *testing.T) *frozenPort {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := &frozenPort{t: t, proceed: make(chan struct{})}
	p.Port = New(Config{Listener: listener, MaxConns: 1 << 16, TLS: &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			p.computed.Add(1)
			<-p.proceed
			return nil, errors.New("that is far enough")
		},
	}})
	p.handshakes = newTurnstile(1)
	return p
}

func (p *frozenPort) wake() (stop func()) {
	stopping, cancel := context.WithCancel(p.t.Context())
	var accepting sync.WaitGroup
	accepting.Go(func() { p.Accept(stopping) })
	stop = func() {
		cancel()
		p.cfg.Listener.Close()
		accepting.Wait()
	}
	p.t.Cleanup(stop)
	return stop
}

// deaf lets a TLS client say hello, and no more.
type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, context.Canceled }

func (p *frozenPort) hello() *net.TCPConn {
	conn, err := net.Dial("tcp", p.cfg.Listener.Addr().String())
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	if err := tls.Client(deaf{conn}, &tls.Config{ServerName: "node"}).Handshake(); !errors.Is(err, context.Canceled) {
		p.t.Fatal(err)
	}
	return conn.(*net.TCPConn)
}

// crowd has so many clients say hello, and tells of each whose connection ends.
func (p *frozenPort) crowd(size int) <-chan struct{} {
	ended := make(chan struct{}, size)
	for range size {
		conn := p.hello()
		go func() {
			io.Copy(io.Discard, conn)
			ended <- struct{}{}
		}()
	}
	return ended
}

func TestNothingIsComputedForAClientThatHasGone(t *testing.T) {
	p := freeze(t)
	close(p.proceed)
	gone, waiting := p.hello(), p.hello()
	gone.CloseWrite()
	time.Sleep(patience) // so that its end has surely arrived
	p.wake()
	io.Copy(io.Discard, gone)
	io.Copy(io.Discard, waiting)
	if computed := p.computed.Load(); computed != 1 {
		t.Errorf("%d hellos were answered, want only that of the client which waited", computed)
	}
}

func TestJustAfterARestartOnlyAFewHandshakesMayWait(t *testing.T) {
	const room, excess = 1 + shortQueue/rushShare, 20
	p := freeze(t)
	p.cfg.Back = time.Now().Add(time.Hour) // however slow the machine, its grace is not over
	ended := p.crowd(room + excess)
	p.wake()
	for range excess {
		<-ended
	}
	close(p.proceed)
	for range room {
		<-ended
	}
	if computed := p.computed.Load(); computed != room {
		t.Errorf("%d hellos were answered, want %d", computed, room)
	}
}

// mostServed is a short queue, and those that may stay until the spell ends.
const mostServed = 1 + shortQueue + (1+shortQueue)/stayShare

func TestAfterAFreezeACrowdIsSentAwayWithoutWaitingForATurn(t *testing.T) {
	const excess = 50
	p := freeze(t)
	ended := p.crowd(mostServed + excess)
	time.Sleep(patience + patience/10)
	p.wake()
	for range excess {
		<-ended
	}
	close(p.proceed)
	for range mostServed {
		<-ended
	}
	if computed := p.computed.Load(); computed <= shortQueue || computed > mostServed {
		t.Errorf("%d hellos were answered, want only those of a short queue", computed)
	}
}

func TestTheLobbyServesThoseThatFitAndGivesEveryPlaceBack(t *testing.T) {
	p := freeze(t)
	close(p.proceed)
	gone, waiting := p.hello(), p.hello()
	gone.CloseWrite()
	p.handshakes.observe(time.Minute)
	stop := p.wake()
	io.Copy(io.Discard, gone)
	io.Copy(io.Discard, waiting)
	p.hello()
	if stop(); p.Conns() != 0 || p.computed.Load() == 0 {
		t.Errorf("%d hellos were answered, and %d connections are still counted", p.computed.Load(), p.Conns())
	}
}

func TestTheLobbyAdmitsAllThatFitAndDoesNotSendTheRestAwayTogether(t *testing.T) {
	const room, excess = mostServed, 50
	p := freeze(t)
	ended := p.crowd(room + excess)
	began := time.Now()
	p.handshakes.observe(time.Minute)
	p.wake()
	for range excess {
		<-ended
	}
	// However slow the machine, this can only be longer.
	if took := time.Since(began); took < Grace/2 {
		t.Errorf("the last was sent away after %v, of a spell of %v", took, Grace)
	}
	close(p.proceed)
	for range room {
		<-ended
	}
	if computed := p.computed.Load(); computed != room {
		t.Errorf("%d hellos were answered, want %d", computed, room)
	}
}

// A reset that is lost is not repeated, and its client would wait for its own time-out.
func TestTheLobbySendsAClientAwayWithoutAReset(t *testing.T) {
	p := freeze(t)
	conn := p.hello()
	p.handshakes.observe(time.Minute)
	p.handshakes.underWay.Store(2 * shortQueue)
	p.wake()
	if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the client is told %v", err)
	}
}

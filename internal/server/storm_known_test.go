//go:build known

package server

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// dials is a listener whose backlog never drops one, which is kinder than the kernel in a storm.
type dials struct {
	net.Listener
	waiting chan net.Conn
}

func (l dials) Accept() (net.Conn, error) {
	if c, open := <-l.waiting; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l dials) Close() error { return nil }

// On a node of one core, a tenant makes 1,000 requests a second and 200 handshakes, and draws each of those out.
func TestKnownIssueATenantsStormKeepsOtherClientsOut(t *testing.T) {
	guard, certificate, tomorrow := issue(t)
	othersWait := func(hold time.Duration) (waited time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(tomorrow) - time.Hour)
			listener := dials{waiting: make(chan net.Conn, 1<<12)}
			a := newAcceptor(listener, guard, 1<<12, slog.New(slog.DiscardHandler))
			a.handshakes, a.conns.storm.cores = newHandshakeLimit(1), 1
			a.tls.GetConfigForClient = a.handshakes.admit
			var running sync.WaitGroup
			running.Go(a.run)
			dial := func(hold time.Duration) {
				near, far := net.Pipe()
				listener.waiting <- near
				client := tls.Client(far, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate},
					CurvePreferences: []tls.CurveID{tls.X25519}, VerifyConnection: func(tls.ConnectionState) error { time.Sleep(hold); return nil }})
				client.Handshake()
				running.Go(func() { io.Copy(io.Discard, far) })
			}
			for step := range 1000 {
				if step == 600 {
					running.Go(func() {
						began := time.Now()
						dial(0)
						waited = time.Since(began)
					})
				}
				a.conns.storm.begun.Add(5)
				a.conns.storm.ended.Add(5)
				running.Go(func() { dial(hold) })
				time.Sleep(5 * time.Millisecond)
			}
			time.Sleep(time.Minute)
			close(listener.waiting)
			a.Close()
			running.Wait()
		})
		return waited
	}
	if waited := othersWait(0); waited > 0 {
		t.Fatalf("beside prompt handshakes, another client waited for %v", waited)
	}
	var broken error
	if waited := othersWait(500 * time.Millisecond); waited > 2*time.Second {
		broken = fmt.Errorf("another client waited for %v to connect to an idle node", waited)
	}
	known.Issue(t, broken)
}

// A node learns who a client is only from the handshake, so it cannot tell whose hello to prefer.
func TestKnownIssueAFloodOfHellosKeepsOtherClientsOut(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		offer := []string{"h2", "http/1.1"}
		flood := (&crowd{dials: 9000, accepted: true, offer: offer}).arrive()
		synctest.Wait()
		c, began := flood.set.add(nil), time.Now()
		if _, err := flood.limit.admit(&tls.ClientHelloInfo{Conn: c, SupportedProtos: offer}); err != nil || time.Since(began) > 2*time.Second {
			broken = fmt.Errorf("another client's handshake waited for %v, and got %v", time.Since(began), err)
		}
		c.yieldHandshake()
		<-flood.gone
	})
	known.Issue(t, broken)
}

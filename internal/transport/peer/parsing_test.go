package peer

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestOnlyAFewStrangersAreParsedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, parsed := newUnverifiedSet(), make(chan struct{})
		var parsing atomic.Int64
		for range 100 {
			near, far := net.Pipe()
			go func() { far.Write([]byte("hello")); far.Close() }()
			go func() {
				c, b := &handshakeConn{Conn: near, room: maxClientHello, turns: all.turns}, make([]byte, 5)
				_, _ = c.Read(b)
				parsing.Add(1)
				<-parsed
				_, _ = c.Read(b) // which ends its turn
			}()
		}
		if synctest.Wait(); parsing.Load() != maxParsing {
			t.Errorf("%d are parsed at once, want %d", parsing.Load(), maxParsing)
		}
		close(parsed)
		if synctest.Wait(); parsing.Load() != 100 {
			t.Errorf("only %d of 100 have had a turn", parsing.Load())
		}
	})
}

func TestAStrangerThatIsClosedWaitsForNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, stopping := newUnverifiedSet(), make(chan struct{})
		for range maxParsing {
			all.turns <- struct{}{}
		}
		var left atomic.Int64
		for range 2 {
			near, far := net.Pipe()
			s := all.admit(near)
			go far.Write([]byte("hello"))
			go func() {
				c := &handshakeConn{Conn: near, room: maxClientHello, turns: all.turns, displaced: s.displaced, stopping: stopping}
				if n, err := c.Read(make([]byte, 5)); n == 0 && err != nil {
					left.Add(1)
				}
			}()
		}
		synctest.Wait()
		all.displace(func(*unverifiedConn) bool { return true })
		if synctest.Wait(); left.Load() != 1 {
			t.Errorf("%d have left once one was displaced", left.Load())
		}
		close(stopping)
		if synctest.Wait(); left.Load() != 2 {
			t.Errorf("%d of 2 have left once the node stops", left.Load())
		}
	})
}

package peer

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestOnlyAFewStrangersAreParsedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, parsed := newStrangers(), make(chan struct{})
		var parsing atomic.Int64
		for range 100 {
			near, far := net.Pipe()
			go func() { far.Write([]byte("hello")); far.Close() }()
			go func() {
				c, b := &handshakeConn{Conn: near, room: maxClientHello, turns: all.turns}, make([]byte, 5)
				c.Read(b)
				parsing.Add(1)
				<-parsed
				c.Read(b) // which ends its turn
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

package server_test

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// lateConn holds back each write, while there is a delay.
type lateConn struct {
	net.Conn
	delay *atomic.Int64
}

func (c lateConn) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(c.delay.Load()))
	return c.Conn.Write(b)
}

func TestACallOfOnceHasOneDeadlineForAllItsSteps(t *testing.T) {
	t.Parallel()
	var delay atomic.Int64
	members := layOut(t)
	for _, m := range members {
		m.cfg.Node.Dial = func(address string) (net.Conn, error) {
			conn, err := net.Dial("tcp", address)
			return lateConn{conn, &delay}, err
		}
		m.start()
	}
	a := members[0]
	a.bootstrap(a.client)
	a.awaitReady(200)
	// To withdraw a claim takes five rounds, each of which is in time by itself.
	var calls []*conn
	for i := range 12 {
		eventually(t, "the name is claimed", func() bool { return a.begin(fmt.Sprint(i, "?token=", aToken)).StatusCode == 201 })
		calls = append(calls, a.dial())
	}
	delay.Store(int64(650 * time.Millisecond))
	for i, c := range calls {
		c.send(head("DELETE", fmt.Sprint("/v1/once/", i, "?token=", aToken)))
	}
	for _, c := range calls {
		if r := c.receive(); r.StatusCode != 503 && r.StatusCode != 429 { // such links can pass for an overload
			t.Errorf("got %d, which must have come late, and want a refusal", r.StatusCode)
		}
	}
	delay.Store(0)
	eventually(t, "a repeat ends it", func() bool { return a.withdraw("0", aToken).StatusCode == 204 })
	eventually(t, "the name is free", func() bool { return a.look("0").says(`"released"`) })
}

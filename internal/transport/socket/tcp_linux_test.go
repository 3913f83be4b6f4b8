package socket_test

import (
	"math"
	"net"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

func TestAShortBacklogDropsDialsUntilItIsLongAgain(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dial := func(patience time.Duration) (connected int) {
		for ; connected < 20; connected++ {
			c, err := net.DialTimeout("tcp", listener.Addr().String(), patience)
			if err != nil {
				break
			}
			t.Cleanup(func() { c.Close() })
		}
		return connected
	}
	socket.SetBacklog(listener, 2)
	if connected := dial(100 * time.Millisecond); connected == 20 {
		t.Error("the kernel took every dial")
	}
	socket.SetBacklog(listener, math.MaxInt32)
	if connected := dial(time.Minute); connected < 20 {
		t.Errorf("the kernel took only %d dials", connected)
	}
}

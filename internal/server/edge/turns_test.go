package edge

import (
	"log/slog"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// talker is a socket that always has a request to be read.
type talker struct{ net.Conn }

var someRequest = strings.Repeat("x", 256)

func (talker) Read(b []byte) (int, error) { return copy(b, someRequest), nil }

// After an outage thousands of connections have input at once. A goroutine that finishes calls must get the processor
// after every few of their requests, and not once for all of them. With one thread the order does not depend on the machine.
func TestACrowdsRequestsDoNotStandAheadOfTheNodesOwnWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const crowd, requests = 4000, 200_000
	set := newConnSet(slog.New(slog.DiscardHandler))
	set.memoryIsShort = func() bool { return false }
	var served atomic.Int64
	var clients sync.WaitGroup
	for range crowd {
		c := set.add(talker{})
		c.served = &servedConn{}
		clients.Go(func() {
			for buffer := make([]byte, 1024); served.Add(1) < requests; runtime.Gosched() {
				if _, err := c.Read(buffer); err != nil {
					t.Error(err)
				}
			}
		})
	}
	passes := 0
	for ; served.Load() < requests; passes++ {
		runtime.Gosched()
	}
	clients.Wait()
	if each := requests / passes; each > crowd/8 {
		t.Errorf("%d requests were let in for each time that another goroutine ran", each)
	}
}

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

func TestALargeValueIsAFractionOfATurnAndBuysLittleForSmallRequests(t *testing.T) {
	const value = 64 << 10
	set := newConnSet(slog.New(slog.DiscardHandler))
	c := set.add(talker{})
	// counted returns how much of a read counts towards a turn. It stays in unpaid, since no turn can end.
	counted := func(n int) int {
		c.midTurn, c.unpaid = true, -n
		c.awaitTurn(n, true)
		return c.unpaid + n
	}
	if c.NoteValue(len(someRequest)); counted(turnBytes) != turnBytes {
		t.Error("small requests did not count in full")
	}
	c.NoteValue(value)
	if got := counted(value); got == 0 || got > turnBytes/4 {
		t.Errorf("a value of 64 KiB counted as %d bytes", got)
	}
	for range 100 {
		c.NoteValue(value)
	}
	if got := counted(100 * value); got < 99*value {
		t.Errorf("after many values, %d bytes were read for nothing", 100*value-got)
	}
}

// With one thread the order does not depend on the machine.
func TestAllStrangersTogetherGetTheTurnsOfOneCaller(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const strangers, requests = 200, 200_000
	set := newConnSet(slog.New(slog.DiscardHandler))
	set.guarded = true
	var all, own atomic.Int64
	var clients sync.WaitGroup
	for i := range 1 + strangers {
		c := set.add(talker{})
		c.identified.Store(i == 0)
		clients.Go(func() {
			for all.Add(1) < requests {
				if c.awaitTurn(1024, true); i == 0 {
					own.Add(1)
				}
			}
		})
	}
	if clients.Wait(); own.Load() < requests/4 {
		t.Errorf("beside %d connections without a credential, a caller had %d reads of %d", strangers, own.Load(), requests)
	}
}

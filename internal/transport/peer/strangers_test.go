package peer_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/peer"
)

func TestSilentStrangersAreBoundedAndSentAway(t *testing.T) {
	t.Parallel()
	const limit, mostLinks = 1024, 4 // a lane may briefly have one from each end
	b := new(book)
	one, two := neighbours(t, b)
	var first net.Conn
	for range limit + 50 {
		stranger, err := net.Dial("tcp", one.address)
		if err != nil {
			t.Fatal(err)
		}
		defer stranger.Close()
		if first == nil {
			first = stranger
		}
	}
	two.tell(1, peer.Urgent, "through the crowd")
	one.expect(t, message{2, peer.Urgent, "through the crowd"})

	sentAway := make(chan struct{})
	go func() {
		io.Copy(io.Discard, first)
		close(sentAway)
	}()
	eventually(t, "the first stranger is sent away", func() bool {
		if open := one.metric("connections"); open > limit+mostLinks {
			t.Fatalf("%v connections are open", open)
		}
		select {
		case <-sentAway:
			return true
		default:
			return false
		}
	})

	three := start(t, b, 3)
	three.Keep([]uint32{1})
	three.sees(t, 1, true)
}

func TestANodeConnectsThroughACrowdOfStrangersThatIsKeptFull(t *testing.T) {
	b := new(book)
	one := start(t, b, 1)
	ctx, leave := context.WithCancel(t.Context())
	var strangers sync.WaitGroup
	defer strangers.Wait()
	defer leave()
	var dials atomic.Int64
	for i := range 2200 {
		strangers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if stranger, err := new(net.Dialer).DialContext(ctx, "tcp", one.address); err == nil {
					dials.Add(1)
					keep := context.AfterFunc(ctx, func() { stranger.Close() })
					io.WriteString(stranger, "VERD"[:i%5])
					io.Copy(io.Discard, stranger)
					keep()
					stranger.Close()
				}
			}
		})
	}
	eventually(t, "the crowd has come", func() bool { return dials.Load() >= 2200 })
	two := start(t, b, 2)
	two.Keep([]uint32{1})
	two.sees(t, 1, true)
}

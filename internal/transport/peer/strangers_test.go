package peer_test

import (
	"io"
	"net"
	"testing"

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

package peer_test

import (
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/peer"
	"github.com/verdict-project/verdict/internal/transport/socket"
	"github.com/verdict-project/verdict/internal/transport/socket/sockettest"
)

// placed notes whether the last messages were handled by a loop.
type placed struct {
	peer.Handler
	inLoop atomic.Bool
}

func (p *placed) Receive(from uint32, lane peer.Lane, messages [][]byte) {
	p.inLoop.Store(strings.Contains(string(debug.Stack()), "(*Loop).read"))
	p.Handler.Receive(from, lane, messages)
}

func TestALinkIsReadInTheRoundsOfALoopOnlyWhileThatLeadsAndLosesNothing(t *testing.T) {
	var b book
	rhythm, handler := &socket.Rhythm{Beat: func() time.Duration { return 0 }}, new(placed)
	sender := start(t, &b, 1)
	reader := start(t, &b, 2, func(c *peer.Config) { handler.Handler, c.Handler, c.Rhythm = c.Handler, handler, rhythm })
	passes := func(text string, inLoop bool) func() bool {
		return func() bool {
			sender.tell(2, peer.Urgent, text)
			reader.expect(t, message{1, peer.Urgent, text})
			return handler.inLoop.Load() == inLoop
		}
	}
	leave := sockettest.Lead(t, rhythm)
	eventually(t, "the loop reads the link", passes("a", true))
	passes(strings.Repeat("longer than a socket holds", 1<<17), false)()
	eventually(t, "the loop reads it again", passes("b", true))
	leave()
	eventually(t, "the loop stops leading", func() bool { return !rhythm.Leads() })
	if !passes("c", false)() {
		t.Error("the link has stayed in the loop")
	}
}

package peer_test

import (
	"testing"

	"github.com/verdict-project/verdict/internal/transport/peer"
)

func TestASecondProcessOfANodeGetsNoLinkWhileTheFirstAnswers(t *testing.T) {
	t.Parallel()
	b := new(book)
	one, two := neighbours(t, b)
	second := start(t, b, 1)
	b.Store(uint32(1), one.address)
	second.tell(2, peer.Bulk, "from the second")
	second.Keep([]uint32{2})
	eventually(t, "the second process says why it has no link", func() bool { return second.logged("another process of node 1") > 0 })

	one.tell(2, peer.Bulk, "from the first")
	two.expect(t, message{1, peer.Bulk, "from the first"})
	two.tell(1, peer.Urgent, "to the first")
	one.expect(t, message{2, peer.Urgent, "to the first"})

	one.Close()
	second.sees(t, 2, true)
}

func TestANewProcessGetsTheLinkOfOneThatWentSilent(t *testing.T) {
	t.Parallel()
	// Every connection of the first process goes through the cable, so that it cannot speak on a new one either.
	var wire cable
	b, ofTheFirst := new(book), new(book)
	two := start(t, b, 2)
	ofTheFirst.Store(uint32(2), two.address)
	wire.inFrontOf(t, ofTheFirst, 2)
	one := start(t, b, 1, func(c *peer.Config) { c.Address = ofTheFirst.address })
	wire.inFrontOf(t, b, 1)
	one.Keep([]uint32{2})
	two.Keep([]uint32{1})
	one.sees(t, 2, true)
	two.sees(t, 1, true)

	wire.mute.Store(1)
	second := start(t, b, 1)
	second.Keep([]uint32{2})
	second.sees(t, 2, true)
}

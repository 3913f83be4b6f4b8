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

func TestAProcessThatOneNeighbourTurnsAwayTakesNoLinkWithAnother(t *testing.T) {
	t.Parallel()
	b := new(book)
	one, _ := neighbours(t, b)
	three := start(t, b, 3, func(c *peer.Config) { c.Address = new(book).address }) // it cannot reach node 1
	three.Keep([]uint32{1})
	second := start(t, b, 1)
	b.Store(uint32(1), one.address)
	ofOldMachines := new(book)
	ofOldMachines.Store(uint32(1), second.address)
	start(t, ofOldMachines, 4).Keep([]uint32{1})
	second.sees(t, 4, true)
	second.Keep([]uint32{2, 4})
	second.sees(t, 2, false)

	second.Keep([]uint32{2, 3, 4})
	eventually(t, "the dial of node 3 has ended", func() bool { return second.Down(3) || second.Connected(3) })
	if second.Connected(3) || three.Connected(1) {
		t.Fatal("the second process has a link with node 3, while node 2 is connected to the first")
	}

	one.Close()
	second.sees(t, 2, true)
	second.sees(t, 3, true)
}

func TestAProcessThatIsTurnedAwayTakesLinksOnceItIsDialled(t *testing.T) {
	t.Parallel()
	b := new(book)
	neighbours(t, b)
	three, second := start(t, b, 3), start(t, b, 1)
	second.Keep([]uint32{2})
	second.sees(t, 2, false)
	second.Keep([]uint32{2, 3})
	second.sees(t, 3, false)

	three.Keep([]uint32{1})
	second.sees(t, 3, true)
	second.tell(3, peer.Bulk, "on a lane that it dials itself")
	three.expect(t, message{1, peer.Bulk, "on a lane that it dials itself"})
}

func TestANeighbourThatTurnsAProcessAwayAndDiesDoesNotKeepItOut(t *testing.T) {
	t.Parallel()
	b := new(book)
	_, two := neighbours(t, b)
	start(t, b, 3)
	second := start(t, b, 1)
	second.Keep([]uint32{2})
	second.sees(t, 2, false)
	two.Close()
	second.Keep([]uint32{2, 3})
	second.sees(t, 3, true)
}

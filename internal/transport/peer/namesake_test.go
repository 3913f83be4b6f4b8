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
	b := new(book)
	one, two := neighbours(t, b)
	one.stall[peer.Urgent].Lock()
	defer one.stall[peer.Urgent].Unlock()
	second := start(t, b, 1)
	two.tell(1, peer.Urgent, "the first reads nothing after this")
	second.Keep([]uint32{2})
	second.sees(t, 2, true)
}

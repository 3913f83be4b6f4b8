package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/transport/peer"
)

func TestSmallMessagesPassLargeOnesThatWaitAndNothingIsSentTwiceOnItsWay(t *testing.T) {
	var book book
	a, b := start(t, &book, 1), start(t, &book, 2)
	a.Keep([]uint32{2})
	a.sees(t, 2, true)
	large := func(i int) string { return fmt.Sprint(i, strings.Repeat(".", 64<<10)) }
	for _, text := range []string{large(0), large(1), large(0), large(1), large(2), "small"} {
		a.Send(2, peer.Urgent, []byte(text))
	}
	if load := a.Load(2); load.Large < 3 || load.Large > 4 {
		t.Errorf("three windows wait, and the load is %+v", load)
	}
	a.Flush(2)
	for _, text := range []string{large(0), "small", large(1), large(2)} {
		b.expect(t, message{1, peer.Urgent, text})
	}

	// Its receiver may have dropped it, so one that has arrived can be sent again.
	eventually(t, "all is echoed", func() bool { return a.Load(2).Large == 0 })
	a.tell(2, peer.Urgent, large(0))
	b.expect(t, message{1, peer.Urgent, large(0)})
}

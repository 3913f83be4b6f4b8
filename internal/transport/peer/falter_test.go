package peer

import (
	"testing"
	"time"
)

func TestALinkFaltersOnThroughAStallAndANewConnection(t *testing.T) {
	at := func(seconds time.Duration) instant { return instant(seconds * time.Second) }
	var d detector
	expect := func(seconds time.Duration, want bool) {
		t.Helper()
		if d.isLossy(at(seconds)) != want {
			t.Errorf("after %d s, want faltering to be %t", seconds, want)
		}
	}
	d.reconnected(at(1))
	expect(1, false)

	d.lossyAt.Store(int64(at(2)))
	d.probed.Store(int64(at(5)))
	expect(8, true)
	d.probed.Store(0)
	expect(8, false)

	d.reconnected(at(9))
	expect(12, true)
	expect(13, false)
	d.reconnected(at(20))
	expect(20, false)
}

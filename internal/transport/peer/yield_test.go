package peer_test

import "testing"

func TestNeighboursThatHaveBothYieldedConnectAgain(t *testing.T) {
	t.Parallel()
	b := new(book)
	one, two := start(t, b, 1), start(t, b, 2)
	if !one.Yield() || !two.Yield() || one.Yield() {
		t.Fatal("a first Yield must take effect, and one just after it none")
	}
	one.Keep([]uint32{2})
	two.Keep([]uint32{1})
	one.sees(t, 2, false)
	one.sees(t, 2, true)
}

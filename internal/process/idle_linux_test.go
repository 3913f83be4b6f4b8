package process

import "testing"

func TestIdleCountsOnlyTheProcesssCores(t *testing.T) {
	const stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 5 5 5 5 5 5 5 5 5 5\ncpu1 1 0 2 10 20 0 0 100 7 7\nintr 1 2 3\n"
	if idle, stolen, all := idleIn(stat, func(core int) bool { return core == 1 }); idle != 30 || stolen != 100 || all != 133 {
		t.Errorf("%d of %d ticks are idle, and %d stolen", idle, all, stolen)
	}
}

package process

import "testing"

func TestMemoryIsDividedByWhatTheProcessHas(t *testing.T) {
	for mib, want := range map[memory]struct{ usual, crowded, filters, conns int64 }{
		256:   {192, 192, 32, 3072},
		1024:  {768, 768, 128, 12288},
		2048:  {768, 1024, 768, 18432},
		16384: {768, 3072, 11520, 104448},
	} {
		m, got := mib<<20, want
		got.usual, got.crowded, got.filters, got.conns = m.limitFor(4000)>>20, m.limitFor(61440)>>20, m.forFilters()>>20, int64(m.maxConns())
		if got != want {
			t.Errorf("%d MiB are divided into %+v, want %+v", mib, got, want)
		}
	}
	if FilterMemory() <= 0 {
		t.Error("this machine's memory is unknown")
	}
}

func TestOnlyACrowdGetsMoreRoomForGarbageAndNeverUpToTheLimit(t *testing.T) {
	for _, c := range []struct {
		conns           int
		live, collectAt int64 // in MiB, of a limit of 768
	}{
		{0, 96, 192}, {999, 96, 192},
		{4000, 96, 480}, {4000, 144, 576}, {4000, 288, 576},
		{4000, 400, 800}, // as without a crowd, so the limit decides
	} {
		if got := c.live + c.live*int64(garbagePercent(c.conns, c.live<<20, MemoryLimit))/100; got != c.collectAt {
			t.Errorf("with %d connections and %d MiB live, Go would collect at %d MiB, want %d", c.conns, c.live, got, c.collectAt)
		}
	}
}

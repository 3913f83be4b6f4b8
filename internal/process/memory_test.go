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

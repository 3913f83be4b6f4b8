package process

import "testing"

func TestFiltersGetMostOfWhatTheRestOfANodeLeaves(t *testing.T) {
	for limitMiB, wantMiB := range map[int64]int64{0: 0, 512: 64, 1024: 128, 2048: 896, 16384: 13440} {
		if got := filterMemoryWithin(limitMiB<<20) >> 20; got != wantMiB {
			t.Errorf("within %d MiB, filters may take %d MiB, want %d", limitMiB, got, wantMiB)
		}
	}
	if FilterMemory() <= 0 {
		t.Error("this machine's memory is unknown")
	}
}

package node

import (
	"testing"
	"time"
)

func TestTheFeedsPagesShrinkUntilTheyComeInTimeAndThenGrowBack(t *testing.T) {
	var p pageLimit
	fetch := func(perRecord time.Duration) (failed bool) {
		limit := p.Load()
		took := perRecord * time.Duration(limit)
		if limit == 0 {
			took = perRecord * 1000
		}
		p.follow(limit, min(took, 2*time.Second), took > 2*time.Second)
		return took > 2*time.Second
	}
	for i := range 20 {
		if fetch(time.Second) && i >= 2 {
			t.Fatalf("page %d fails on a link that carries one record a second", i)
		}
	}
	for range 6 {
		fetch(time.Microsecond)
	}
	if p.follow(p.Load(), 0, true); p.Load() != 0 {
		t.Errorf("on a quick link the limit stays at %d", p.Load())
	}
}

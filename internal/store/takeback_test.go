package store_test

import (
	"testing"
	"testing/synctest"

	"github.com/verdict-project/verdict/internal/core/seal"
)

func TestASpanThatIsTakenBackIsEmptyAndTakesNewRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, span := newNode(t), seal.Before("orders/", decision(100).Slot)
		n.decide(0, 200)
		must(t, n.FlushTables())
		n.mark(seal.Retired, span, 0, 1)
		n.mark(seal.Closed, seal.Prefix("day/"), 0)
		var none *seal.Markers
		must(t, n.TakeBack(t.Context(), none.With(seal.Marker{Span: span, Stage: seal.Retired})))
		n.decide(0, 10)
		for range 2 {
			n.expectDecided(0, 10)
			if left := n.Group(0).Markers().Merge(n.Group(1).Markers()); left.Len() != 1 || left.Stage("day/1") != seal.Closed {
				t.Errorf("the markers are %v", left.List())
			}
			if count := n.Group(0).Count(); count != 110 || n.record(0, decision(50).Slot).Decided || n.Erasing() {
				t.Errorf("it counts %d records, shows an erased one, or has more to erase", count)
			}
			must(t, n.Scrub(t.Context(), 0))
			n.crash().open()
		}
	})
}

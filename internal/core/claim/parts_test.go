package claim

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func emptyWorld() *world {
	return &world{scenario: &scenario{}, slots: map[string]string{}, hurried: true}
}

func (w *world) settle(t *testing.T, c task) Outcome {
	t.Helper()
	a, err := c.claim().Settle(direct{w, false, new(int)})
	if err != nil {
		t.Fatal(err)
	}
	return a.Outcome
}

// copied returns the slots that a copy loads. It sees each of them so many times.
func copied(slots map[string]string, times int, from Origin, retired bool) map[string]string {
	var parts Parts
	for range times {
		for slot, value := range slots {
			parts.Count(slot, value)
		}
	}
	for i := 0; i < times && parts.InDoubt(); i++ {
		for slot, value := range slots {
			parts.Gather(slot, value, from)
		}
	}
	kept := maps.Clone(slots)
	for _, part := range parts.Late(func(string) bool { return retired }) {
		for _, slot := range part.Slots() {
			delete(kept, slot)
		}
	}
	return kept
}

func TestACopyWithAnyOfAClaimsSlotsHoldsAllItsNamesOrNone(t *testing.T) {
	old := emptyWorld()
	old.settle(t, "A:xyz")
	all := slices.Sorted(maps.Keys(old.slots))
	for set := range 1 << len(all) {
		some := map[string]string{}
		for i, slot := range all {
			if set&(1<<i) != 0 {
				some[slot] = old.slots[slot]
			}
		}
		kept := copied(some, 1, Origin{Native: true}, false)
		for _, rival := range []task{"B:x", "B:y", "B:z", "A:xyz"} {
			w, held := emptyWorld(), 0
			w.slots = maps.Clone(kept)
			w.settle(t, rival)
			for _, name := range []string{"x", "y", "z"} {
				if a, _ := Holder(direct{w, false, new(int)}, name); a.Owner == "A" {
					held++
				}
			}
			if retry := w.settle(t, "A:xyz"); !(held == 3 && retry == Won || held == 0 && retry == Lost) {
				t.Errorf("of %q, and after %s, the claim holds %d names, and its retry is told %q", slices.Sorted(maps.Keys(some)), rival, held, retry)
			}
		}
	}
}

func TestACopyKeepsEachClaimThatMayHaveBeenToldBeforeItsTime(t *testing.T) {
	old := emptyWorld()
	old.settle(t, "A:xyz")
	for name, c := range map[string]struct {
		lacks   func(slot string) bool
		from    Origin
		retired bool
	}{
		"a whole one":           {lacks: func(string) bool { return false }, from: Origin{Native: true}},
		"a voided holder":       {lacks: func(slot string) bool { return slot == holderSlot("y") }, from: Origin{Native: true}},
		"a retired name":        {lacks: func(slot string) bool { return slot[0] == 'y' }, from: Origin{Native: true}, retired: true},
		"a copy of one prefix":  {lacks: func(slot string) bool { return slot[0] != 'x' }, from: Origin{Native: true, Prefix: "x"}},
		"a part of former days": {lacks: func(slot string) bool { return !strings.HasPrefix(slot, "x") }},
	} {
		some := maps.Clone(old.slots)
		maps.DeleteFunc(some, func(slot, _ string) bool { return c.lacks(slot) })
		for _, times := range []int{1, 2} {
			if kept := copied(some, times, c.from, c.retired); !maps.Equal(kept, some) {
				t.Errorf("of %s, only %q is kept", name, kept)
			}
		}
	}
}

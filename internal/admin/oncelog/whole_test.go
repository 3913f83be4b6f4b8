package oncelog

import (
	"math"
	"strconv"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
)

func long(string) ([]paxos.Proposal, error) { return []paxos.Proposal{{Value: "once/2 claim"}}, nil }

func TestASpanIsRefusedJustIfItHoldsPartOfALongLog(t *testing.T) {
	names := []string{"", "pay", "pay/once", "pay/once/", "pay/once/0", "pay/once/1", "pay/once/17", "pay/once/017", "pay/once/9", "pay/once/99",
		"pay/once/1x", "pay/once/9x", "pay/once/-", "pay/once/x", "pay/once/1/", "pay/once/1/once/", "pay/once/1/once/1", "pay/once0", "/once/1", "q"}
	var spans []seal.Span
	for _, name := range names {
		spans = append(spans, seal.Slot(name), seal.Prefix(name), seal.Dated(name, math.MaxUint64).Strict())
		for _, bound := range names {
			if span := seal.Before(name, bound); span.Kind == seal.KindBefore && span.Bound != name {
				spans = append(spans, span)
			}
		}
	}
	for _, span := range spans {
		cuts := false
		for _, log := range []string{"pay/once/", "pay/once/1/once/"} {
			held := 0
			for n := range 1000 {
				if span.Contains(log + strconv.Itoa(n)) {
					held++
				}
			}
			cuts = cuts || held > 0 && held < 1000
		}
		if err := CheckWhole(span, long); cuts != (err != nil) {
			t.Errorf("%v: cuts a log is %t, and the error is %v", span, cuts, err)
		}
	}
	for prefix, cuts := range map[string]bool{"pay/": false, "pay/once/": true, "pay/once/1": true, "pay/once/1/": false} {
		if err := CheckWhole(seal.Compact(prefix, math.MaxUint64).Strict(), long); cuts != (err != nil) {
			t.Errorf("YYYYMMDD under %q: cuts a log is %t, and the error is %v", prefix, cuts, err)
		}
	}
}

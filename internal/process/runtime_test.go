package process

import "testing"

func TestANodeShrinksOnceAfterEachBusySpellAndNeverDuringOne(t *testing.T) {
	const mib = 1 << 20
	var before, shrunk usage
	for _, period := range []struct {
		what    string
		usage   usage
		shrinks bool
	}{
		{"starting", usage{30 * mib, 40}, false},
		{"at rest", usage{30*mib + 1000, 40}, true},
		{"still at rest", usage{30*mib + 2000, 40}, false},
		{"busy", usage{500 * mib, 300}, false},
		{"at rest, with connections open", usage{500*mib + 1000, 300}, true},
		{"a few have closed", usage{500*mib + 2000, 295}, false},
		{"all have closed", usage{500*mib + 3000, 40}, true},
	} {
		if got := period.usage.callsForShrinking(before, shrunk); got != period.shrinks {
			t.Errorf("%s: shrinks is %v", period.what, got)
		}
		if before = period.usage; period.shrinks {
			shrunk = period.usage
		}
	}
}

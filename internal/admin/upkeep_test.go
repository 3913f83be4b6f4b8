package admin

import (
	"strings"
	"testing"
	"testing/synctest"
)

func TestADrainIsRefusedOnlyForWhatLasts(t *testing.T) {
	// Each letter is the node that one survey misses, and a dot is none.
	for missed, want := range map[string]string{".": "", "a.": "", "abab.": "", "abb": "Node b", "abababa": "Node a"} {
		synctest.Test(t, func(t *testing.T) {
			left := missed
			survey := func() Overview {
				view := Overview{Nodes: []Node{{Name: left[:1], State: NodeDown}}}
				left = left[1:]
				return view
			}
			why := lastingObjection(t.Context(), survey(), survey, []string{"a", "b"})
			if who, _, _ := strings.Cut(why, " does not answer"); who != want || left != "" {
				t.Errorf("%s: it says %q with %d surveys left", missed, why, len(left))
			}
		})
	}
}

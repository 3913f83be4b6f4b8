package feed

import (
	"slices"
	"strconv"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
)

func TestASlotIsNewsOnlyOnceHoweverLongItsList(t *testing.T) {
	for count := range 70 {
		var all, even, odd []string
		var entries []replica.Entry
		for i := range count {
			given, other := strconv.Itoa(2*i), strconv.Itoa(2*i+1)
			all, even, odd = append(all, given, other), append(even, given), append(odd, other)
			entries = append(entries, replica.Entry{Slot: given}, replica.Entry{Slot: even[i/2]})
		}
		r := recent{limit: 50}
		if news := r.admit(entries); !slices.EqualFunc(news, even, func(e replica.Entry, slot string) bool { return e.Slot == slot }) {
			t.Errorf("of %d slots, the news are %v", count, news)
		}
		if lacked := r.lacking(all); !slices.Equal(lacked, odd) {
			t.Errorf("after %d slots it lacks %v", count, lacked)
		}
	}
}

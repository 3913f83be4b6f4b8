package chains

import (
	"context"
	"strings"
	"testing"
	"unsafe"

	"github.com/verdict-project/verdict/internal/core/chain"
)

func TestAHintKeepsNoPartOfARequestOrOfTheStore(t *testing.T) {
	k := &Keeper{cfg: Config{Slots: func(context.Context) chain.Slots { return nil }}, hints: map[string]hint{}}
	large := strings.Repeat("x", 1<<20)
	for _, index := range []uint64{0, 1, 1, 2} {
		_ = k.With(t.Context(), large[:8], func(c *chain.Chain, _ chain.Slots) error {
			if index > 0 {
				c.Head = chain.Batch{Index: index, After: index, Entries: []chain.Entry{{Key: large[:16], Owner: large[:4], Value: large[:32]}}}
			}
			return nil
		})
		for name, h := range k.hints {
			kept := []string{name, h.Name}
			for _, e := range h.Head.Entries {
				kept = append(kept, e.Key, e.Owner, e.Value)
			}
			for _, text := range kept {
				if unsafe.StringData(text) == unsafe.StringData(large) {
					t.Errorf("with batch %d, a string of %d bytes keeps %d in memory", index, len(text), len(large))
				}
			}
			if h.Head.Index != index || k.hintBytes != h.size() {
				t.Errorf("after batch %d it has batch %d, and counts %d bytes of %d", index, h.Head.Index, k.hintBytes, h.size())
			}
		}
	}
}

package stream

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/seal"
)

func TestAnUndatedNameMayHaveBeenDeletedJustIfALooseRetirementWouldHoldIt(t *testing.T) {
	const endOfMarch1 = 1_709_337_600_000 // in 2024
	spans := []seal.Span{seal.Prefix("q/"), seal.Slot("r/2024/03/01"), seal.Before("r/", "r/2024/03/01A")}
	for _, prefix := range []string{"", "r", "r/", "r/2024/03/01HR/"} {
		for _, mark := range []uint64{endOfMarch1 - 1, endOfMarch1, endOfMarch1 + 1} {
			spans = append(spans, seal.Dated(prefix, mark), seal.Dated(prefix, mark).Strict(), seal.Compact(prefix, mark).Strict())
		}
	}
	for _, span := range spans {
		set := SetOf([]Span{{span}}, seal.Retired).With(seal.Marker{Span: seal.Prefix(""), Stage: seal.Sealed})
		for _, name := range []string{"r/x", "r/2024/03/01HR", "2024-03-01x", "r2024-03-01T", "r/2024/03/02HR", "r/20240301Tx", "r/20240301x", "r/2024/03/01HR/2024-03-01x", "r/2024/03/01/1"} {
			want := span.Loose().Contains(name)
			if got := MayHaveBeenDeleted(name, set); got != want && !span.Contains(name) || got && !IsUndated(name) {
				t.Errorf("%s beside retired %v: %t", name, span, got)
			}
		}
	}
}

// A replica asks this while its group waits, for each request that it answers with sealed.
func BenchmarkASealedNameBesideManyRetirements(b *testing.B) {
	spans := []Span{{seal.Dated("r/", 1_800_000_000_000).Strict()}}
	for i := range 5000 {
		spans = append(spans, Span{seal.Slot(fmt.Sprint("payment/", i))})
	}
	set := SetOf(spans, seal.Retired)
	for _, name := range []string{"batch/2027-01-07/payment-123456789", "r/2024/03/01HR1Z16RYQ4T8N2W7XKJ5C3VD"} {
		b.Run(name[:5], func(b *testing.B) {
			for b.Loop() {
				_ = IsUndated(name) && MayHaveBeenDeleted(name, set)
			}
		})
	}
}

func TestNoSlotOfAChainMayHaveBeenDeleted(t *testing.T) {
	const name = "inv/2025/01/01HQ3V"
	if slot := (&chain.Chain{Name: name}).NextSlot(); !IsUndated(name) || IsUndated(slot) {
		t.Errorf("the name is undated: %t, and its chain's slot: %t", IsUndated(name), IsUndated(slot))
	}
}

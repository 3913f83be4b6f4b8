package topology

import "github.com/verdict-project/verdict/internal/core/chain"

// CheckStored is [CheckName] for a slot that is listed, exported or imported, which may also be one of a chain.
func CheckStored(slot string) error {
	if chain.IsSlot(slot) {
		slot, _ = chain.NameOf(slot)
	}
	return CheckName(slot)
}

// MaxStored returns the most bytes in the value of such a slot.
func MaxStored(slot string) int {
	if chain.IsSlot(slot) {
		return chain.MaxBatch
	}
	return MaxValue
}

package chain

import (
	"cmp"
	"strings"
)

// OwnedBy returns a slot's value with an identity as the owner of each entry that has none. It changes only the batches of a chain,
// and not those of an election, whose keys no caller repeats. It is false if the result would not fit into a slot.
func OwnedBy(identity, slot, value string) (_ string, fits bool) {
	name, _ := NameOf(slot)
	b, err := decodeBatch(0, value)
	if err != nil || !strings.HasPrefix(slot, name+batchTag) {
		return value, true
	}
	for i := range b.Entries {
		b.Entries[i].Owner = cmp.Or(b.Entries[i].Owner, identity)
	}
	owned := b.encode()
	return owned, len(owned) <= MaxBatch
}

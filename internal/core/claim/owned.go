package claim

import "github.com/verdict-project/verdict/internal/core/chain"

// OwnedBy returns a slot's value with an identity as that of its win, if it is a holder, a fate or a proof that has none.
func OwnedBy(identity, slot, value string) string {
	name, _ := chain.NameOf(slot)
	win, err := recordIn(chain.Slot{State: chain.Decided, Value: value})
	if err != nil || win.Outcome != Won || win.Identity != "" || slot != holderSlot(name) && idIn(slot) == "" {
		return value
	}
	win.Identity = identity
	return win.encode()
}

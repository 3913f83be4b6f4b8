package claim

import (
	"errors"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/chain"
)

// A seal can void the slot of a holder whose claim wins. The holder then follows from the name's last intent and its fate. So whoever
// lists or counts slots settles each sealed name that has intents and no holder, and adds the holder if there is one. All get the same
// result for good: a sealed name gets no further intent, its open fate is made to yield, and that fate lasts as long as the name.

// LacksHolder reports whether a slot is the first intent of a name without a holder, given the decided slot before it.
func LacksHolder(before, slot string) bool {
	name, ofRecipe := chain.NameOf(slot)
	return ofRecipe && len(slot) == len(name)+len(chain.ClaimTag)+indexDigits && strings.HasPrefix(slot[len(name):], chain.ClaimTag) && before < holderSlot(name)
}

// MissingHolders returns the holders that must be added to a page, which has its slots in order, and follows the slot after. Each
// holder's key is the slot before which it belongs.
//
// The wins of release 0.4.0 are left out, since its seals have not counted them. But if the page is to be exported without the proofs
// of those, it gets the holders that need one.
func MissingHolders(s Slots, after string, page []string, withoutProofs bool) (map[string]chain.Op, error) {
	var all names
	first := map[string]string{}
	for _, slot := range page {
		if text, _ := chain.NameOf(slot); LacksHolder(after, slot) {
			all, first[text] = append(all, &name{name: text}), slot
		}
		after = slot
	}
	missing := map[string]chain.Op{}
	for some := range slices.Chunk(all, MaxNames) {
		if err := some.settleSealed(s); err != nil {
			return nil, err
		}
		for _, n := range some {
			if n.sealed && n.stands.Outcome == Won && (n.stands.Name > 0 || withoutProofs && n.needsProof()) {
				missing[first[n.name]] = chain.Op{Slot: holderSlot(n.name), Value: n.stands.encode()}
			}
		}
	}
	return missing, nil
}

// settleSealed finds how the sealed names stand. A damaged one has no holder, and must not keep the others from being listed.
func (ns names) settleSealed(s Slots) error {
	_, err := ns.readHolders(s)
	if err == nil {
		err = ns.open(true).look(s)
	}
	if !errors.Is(err, ErrDamaged) {
		return err
	} else if len(ns) == 1 {
		ns[0].stands = record{}
		return nil
	}
	return errors.Join(ns[:len(ns)/2].settleSealed(s), ns[len(ns)/2:].settleSealed(s))
}

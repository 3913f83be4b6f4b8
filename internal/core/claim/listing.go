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
		if err := some.settle(s, true); err != nil {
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

// settle finds how the sealed names stand, or the others. A damaged one has no holder, and must not keep the others from being listed.
func (ns names) settle(s Slots, sealed bool) error {
	_, err := ns.readHolders(s)
	if err == nil {
		err = ns.open(sealed).look(s)
	}
	if !errors.Is(err, ErrDamaged) {
		return err
	} else if len(ns) == 1 {
		ns[0].stands = record{}
		return nil
	}
	return errors.Join(ns[:len(ns)/2].settle(s, sealed), ns[len(ns)/2:].settle(s, sealed))
}

// A feed has only stored slots. So it must not pass an intent until the name's holder is stored, the attempt can no longer win, or it has
// added the holder that a seal has voided.

// IntentIn returns the name of a slot that has an intent, and the slot of its attempt's fate. For any other slot the fate is "".
func IntentIn(slot, value string) (name, fate string) {
	name, _ = chain.NameOf(slot)
	if fate, _ = splitIntent(value); !LacksHolder("", slot) || idIn(fate) == "" {
		return name, ""
	}
	return name, fate
}

// Intent is one that a feed has shown without a holder. If it is Overdue, its attempt is made to yield.
type Intent struct {
	Name, Fate string
	Overdue    bool
}

// Follow returns the holders that a feed must add, by their names, and the fates that are still open. Nothing more can come of the other intents.
func Follow(s Slots, intents []Intent) (voided map[string]chain.Op, open map[string]bool, _ error) {
	var ops []chain.Op
	places := map[string]int{}
	for _, in := range intents {
		if _, known := places[in.Fate]; !known {
			places[in.Fate], ops = len(ops), append(ops, chain.Op{Slot: in.Fate})
		}
		if in.Overdue {
			ops[places[in.Fate]].Value = yield
		}
	}
	found, err := s.Do(ops...)
	if err != nil {
		return nil, nil, err
	}
	var won names
	voided, open = map[string]chain.Op{}, map[string]bool{}
	for _, in := range intents {
		if fate, _ := recordIn(found[places[in.Fate]]); found[places[in.Fate]].State == chain.Undecided {
			open[in.Fate] = true
		} else if fate.Outcome == Won {
			won = append(won, &name{name: in.Name})
		}
	}
	for _, sealed := range []bool{false, true} { // the first stores each holder, unless a seal comes before that
		if err := won.settle(s, sealed); err != nil {
			return nil, nil, err
		}
	}
	for _, n := range won {
		if n.sealed && n.stands.Outcome == Won {
			voided[n.name] = chain.Op{Slot: holderSlot(n.name), Value: n.stands.encode()}
		}
	}
	return voided, open, nil
}

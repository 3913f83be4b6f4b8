// Package claim gives several names to one claim, all or none, in write-once slots. journal/claims.md has the design.
//
//   - format.go: a name has a row of intents and a holder, and each attempt of a claim has a fate
//   - claim.go: the attempts of a claim
//   - names.go: going along the intents of some names
//   - sealed.go: keeping a win that a seal has overtaken
//
// An intent points to the fate of an attempt. An attempt wins only if it has an intent on every name, and an intent is proposed
// only after all earlier ones of its name have failed. So no two claims win one name. An attempt that is in the way is made to yield,
// and its claim goes on with the next attempt. So a claim loses only to a holder.
//
// Nobody is told of a holder before the name's own slot for that has it, or the name is sealed and has a proof. So a name has one
// holder even if a restore has lost some of these slots, and keeps it until that name is retired.
//
// Any number of nodes may work on one claim at once. All they share is the slots.
package claim

import (
	"errors"
	"slices"

	"github.com/verdict-project/verdict/internal/core/chain"
)

// MaxNames is the most names in a claim.
const MaxNames = 1000

// Slots is the way to the cluster. After an error, a proposal may still win at any later time.
type Slots interface {
	// Do carries out ops in any order, and each linearizably.
	Do(ops ...chain.Op) ([]chain.Slot, error)
	// Await gives a rival some time to decide a slot. It may return at any moment. An error says that the call has no such time left.
	Await(slot string) error
}

// ErrDamaged can only follow an import of lines that no cluster wrote.
var ErrDamaged = errors.New("a slot of a claim has a value that no node writes; retire that name")

// Claim asks for at least one name. The same Key, Owner and set of Names make the same claim.
type Claim struct {
	Key, Owner string
	Identity   string // which is empty without TLS
	Names      []string
	SHA256     func([]byte) [32]byte // which the core may not import
}

// Answer is an Outcome, the Name that has caused a refusal, and the Owner of the claim that holds it.
type Answer struct {
	Outcome     Outcome
	Name, Owner string
}

// Settle takes the claim to its end, from wherever any copy of it has stopped.
func (c Claim) Settle(s Slots) (Answer, error) {
	sorted := slices.Compact(slices.Sorted(slices.Values(c.Names)))
	all, last := namesOf(sorted...), sorted[len(sorted)-1]
	win := record{Outcome: Won, Claim: c.id(sorted), Owner: c.Owner, Identity: c.Identity}
	for attempt := uint32(0); ; attempt++ {
		slot := fateSlot(last, win.Claim, attempt)
		if attempt > 0 { // so that a retry passes its old attempts without reading every name
			if found, err := s.Do(chain.Op{Slot: slot}); err != nil {
				return Answer{}, err
			} else if found[0].Value == yield {
				continue
			}
		}
		found, err := all.readHolders(s, chain.Op{Slot: slot})
		if err == nil && found[0].State == chain.Undecided {
			found, err = all.try(s, slot, win)
		}
		if err != nil {
			return Answer{}, err
		}
		switch fate, err := recordIn(found[0]); {
		case err != nil:
			return Answer{}, err
		case fate.Outcome == yielded:
		case fate.Outcome == Won:
			return c.confirm(s, all, fate)
		case !slices.ContainsFunc(all, func(n *name) bool { return n.stands.Claim != win.Claim }): // a restore has lost only its fate
			return c.confirm(s, all, all[0].stands)
		case found[0].State == chain.Gone:
			return Answer{Outcome: Retired, Name: last}, nil
		case found[0].State == chain.Void: // so the last name is sealed, and gives every copy the same answer
			return all.refuse(s, win.Claim, Answer{Outcome: Sealed, Name: last})
		case fate.Name >= len(all):
			return Answer{}, ErrDamaged
		default:
			return all.refuse(s, win.Claim, Answer{Outcome: fate.Outcome, Name: sorted[fate.Name]})
		}
	}
}

// try puts an attempt's intents on the names, proposes its fate, and returns what that slot then holds.
func (all names) try(s Slots, slot string, win record) (_ []chain.Slot, err error) {
	stops := func(n *name) bool { return n.stands.Outcome != Free && n.stands.Claim != win.Claim }
	err = all.open(true).look(s) // an intent from before a seal must not win after it
	for left := all.open(false); err == nil && len(left) > 0 && !slices.ContainsFunc(all, stops); {
		left, err = left.step(s, slot+win.Owner)
	}
	if err != nil {
		return nil, err
	}
	fate := win
	if stop := slices.IndexFunc(all, stops); stop >= 0 {
		if fate = (record{Outcome: all[stop].stands.Outcome, Name: stop}); fate.Outcome == Won {
			fate.Outcome = Lost
		} else if fate.Outcome == CutShort {
			fate.Outcome = Sealed
		}
	} else if own := all.heldBy(win.Claim); own >= 0 { // it has won before, perhaps as another identity
		fate = all[own].stands
	}
	return s.Do(chain.Op{Slot: slot, Value: fate.encode()})
}

// refuse completes the answer to a claim that has failed. It first looks at the free names, which releases the claim's intents.
func (all names) refuse(s Slots, id string, refusal Answer) (Answer, error) {
	if err := all.open(false).look(s); err != nil {
		return Answer{}, err
	}
	switch now, err := Holder(s, refusal.Name); {
	case err != nil:
		return Answer{}, err
	case all.heldBy(id) >= 0: // it had won before a restore, so it must not be told that it holds none
	case now.Outcome == Won:
		return Answer{Lost, now.Name, now.Owner}, nil
	case refusal.Outcome == Sealed && now.Outcome != Retired:
		return refusal, nil
	}
	return Answer{Outcome: Retired, Name: refusal.Name}, nil
}

// confirm makes a claim that has won the holder of each name. It trusts no name to be so already.
func (c Claim) confirm(s Slots, all names, win record) (Answer, error) {
	open := slices.Concat(all.open(false), all.open(true))
	for _, n := range open {
		n.stands = win
	}
	if err := open.writeHolders(s); err != nil {
		return Answer{}, err
	}
	if err := slices.DeleteFunc(open, func(n *name) bool { return !n.sealed }).look(s); err != nil {
		return Answer{}, err
	}
	for _, n := range all {
		if n.stands.Outcome == CutShort {
			return Answer{Outcome: CutShort, Name: n.name}, nil
		} else if n.stands != win {
			return Answer{Outcome: Retired, Name: n.name}, nil
		}
	}
	switch {
	case win.Identity == c.Identity || win.Identity == "": // as with a slot, a key from before TLS belongs to whoever has it
		return Answer{Outcome: Won, Owner: win.Owner}, nil
	case c.Identity == "":
		return Answer{Outcome: KeyReused}, nil
	}
	return Answer{Lost, all[0].name, win.Owner}, nil
}

// Holder says how a name stood at some time during the call: Free, Won, Sealed, CutShort or Retired.
func Holder(s Slots, name string) (Answer, error) {
	one := namesOf(name)
	_, err := one.readHolders(s)
	if err == nil {
		err = one.open(one[0].sealed).look(s)
	}
	return Answer{one[0].stands.Outcome, name, one[0].stands.Owner}, err
}

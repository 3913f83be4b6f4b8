// Package claim gives several names to one claim, all or none, in write-once slots. journal/claims.md has the design.
//
//   - format.go: a name has a row of intents and a holder, and each attempt of a claim has a fate
//   - claim.go: the attempts of a claim
//   - names.go: going along the intents of some names
//   - row.go: finding the last of many intents or attempts
//   - sealed.go: keeping a win that a seal has overtaken
//   - listing.go: showing such a win in listings
//   - parts.go: leaving out of a restore or an import the claims of which it has only a part
//
// An intent points to the fate of an attempt. An attempt wins only if it has an intent on every name, and an intent is proposed
// only after all earlier ones of its name have failed. So no two claims win one name. An attempt that is in the way is made to yield,
// and its claim goes on with the next attempt. So a claim loses only to a holder.
//
// A fate is shared: it is under a name that is sealed or retired only with all the claim's names. So it decides for each of them,
// whatever happens to the others. A refusal rests on what cannot change, so it needs no such place, and is kept under the last name.
//
// Nobody is told of a holder before the name's own slot for that has it, or the name is sealed and its win will last. So a name has one
// holder even if a restore has lost some of these slots, and keeps it until that name is retired.
//
// Any number of nodes may work on one claim at once. All they share is the slots.
package claim

import (
	"errors"
	"slices"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// MaxNames is the most names in a claim.
const MaxNames = 1000

// Slots is the way to the cluster. After an error, a proposal may still win at any later time.
type Slots interface {
	// Do carries out ops in any order, and each linearizably.
	Do(ops ...chain.Op) ([]chain.Slot, error)
	// Await gives a rival some time to decide a slot. It may return at any moment. An error says that the call has no such time left.
	Await(slot string) error
	// Queue lets a claim that is at work on one of the names go first. If it has waited for one, it returns the index of that name. It may
	// return at any moment, and is only there to spare rivals from making each other yield.
	Queue(id string, names []string) (shared int, waited bool)
	// Leave tells those who queue that the claim has won.
	Leave()
}

// ErrDamaged can only follow an import of lines that no cluster wrote.
var ErrDamaged = errors.New("a slot of a claim has a value that no node writes; retire that name")

// ErrSealing says that a seal has reached a claim's fate, and will soon reach its names.
var ErrSealing = errors.New("the names of this claim are being sealed")

// Claim asks for at least one name. The same Key, Owner and set of Names make the same claim.
type Claim struct {
	Key, Owner string
	Identity   string // which is empty without TLS
	Names      []string
	Shares     bool                  // every node can read a shared fate; otherwise it is put under the last name
	SHA256     func([]byte) [32]byte // which the core may not import
}

// Answer is an Outcome, the Name that has caused a refusal, and the Owner of the claim that holds it.
type Answer struct {
	Outcome     Outcome
	Name, Owner string
}

// UnknownOwner stands for the rival of a claim that has lost, if a restore lacks that rival.
const UnknownOwner = "an unknown owner"

// call is one copy of a claim at work.
type call struct {
	Claim // with its names sorted
	slots Slots
	all   names
	win   record
	// ending has the refusal, under the last name. It also has the fates, unless those are shared.
	ending, fate *attempts
}

// attempts are the slots of a claim under one name. All before next have yielded.
type attempts struct {
	name, id string
	next     uint32
}

func (a *attempts) slotOf(attempt uint32) string { return fateSlot(a.name, a.id, attempt) }
func (a *attempts) slot() string                 { return a.slotOf(a.next) }

func hasYielded(fate chain.Slot) bool { return fate.Value == yield }

// pass goes on from an attempt that has yielded to the first that has not.
func (a *attempts) pass(s Slots) error {
	r := &row{slot: a.slotOf, last: a.next}
	err := seek(s, hasYielded, r)
	a.next = r.last + 1
	return err
}

// Settle takes the claim to its end, from wherever any copy of it has stopped.
func (c Claim) Settle(s Slots) (Answer, error) {
	c.Names = slices.Compact(slices.Sorted(slices.Values(c.Names)))
	id, last := c.id(c.Names), c.Names[len(c.Names)-1]
	k := call{Claim: c, slots: s, all: namesOf(c.Names...), ending: &attempts{name: last, id: id},
		win: record{Outcome: Won, Claim: id, Owner: c.Owner, Identity: c.Identity}}
	if c.Shares {
		k.win.Name = len(c.Names)
	}
	if k.fate = k.ending; c.Shares && len(c.Names) > 1 {
		k.fate = &attempts{name: sharedName(c.Names[0], last, id), id: id}
	}
	for awaited := false; ; {
		ending, fate, err := k.read()
		if err == nil && ending.State == chain.Undecided && fate.State == chain.Undecided {
			ending, fate, err = k.try()
		}
		switch {
		case err != nil:
		case hasYielded(ending):
			err = k.ending.pass(s)
		case fate.State == chain.Decided && !hasYielded(fate):
			return k.conclude(fate)
		case ending.State != chain.Undecided:
			return k.conclude(ending)
		case hasYielded(fate):
			err = k.fate.pass(s)
		case fate.State == chain.Gone:
			return k.conclude(fate)
		case fate.State == chain.Void && awaited:
			err = ErrSealing
		case fate.State == chain.Void: // only the last name's seal gives every copy the same answer
			err, awaited = s.Await(k.ending.slot()), true
		}
		if err != nil {
			return Answer{}, err
		}
	}
}

// read learns the holders, and the slots of the current attempt.
func (k *call) read() (ending, fate chain.Slot, _ error) {
	found, err := k.all.readHolders(k.slots, slices.Compact([]chain.Op{{Slot: k.ending.slot()}, {Slot: k.fate.slot()}})...)
	if err != nil {
		return ending, fate, err
	}
	return found[0], found[len(found)-1], nil
}

// try puts an attempt's intents on the names, and proposes its fate or a refusal. It returns what it has learnt of those two slots,
// which is nothing if it has waited for another claim.
func (k *call) try() (ending, fate chain.Slot, err error) {
	s, all := k.slots, k.all
	stops := func(n *name) bool { return n.stands.Outcome != Free && n.stands.Claim != k.win.Claim }
	err = all.open(true).look(s) // an intent from before a seal must not win after it
	left := all.open(false)
	begins := err == nil && len(left) > 0 && !slices.ContainsFunc(all, stops)
	if begins {
		if shared, waited := s.Queue(k.win.Claim, k.Names); waited {
			return ending, fate, k.concede(shared)
		}
	}
	for err == nil && len(left) > 0 && !slices.ContainsFunc(all, stops) {
		left, err = left.step(s, k.fate.slot()+k.Owner)
	}
	if err != nil {
		return ending, fate, err
	}
	var ops []chain.Op
	if stop := slices.IndexFunc(all, stops); stop >= 0 {
		refusal := record{Outcome: all[stop].stands.Outcome, Name: stop}
		if refusal.Outcome == Won {
			refusal.Outcome = Lost
		} else if refusal.Outcome == CutShort {
			refusal.Outcome = Sealed
		}
		if ops = append(ops, chain.Op{Slot: k.ending.slot(), Value: refusal.encode()}); begins && k.fate != k.ending {
			ops = append(ops, chain.Op{Slot: k.fate.slot(), Value: yield}) // so that nobody waits for its intents
		}
	} else {
		win := k.win
		if own := all.heldBy(win.Claim); own >= 0 { // it has won before, perhaps as another identity
			win = all[own].stands
		}
		if k.fate != k.ending {
			win.Owner = "" // which is erased with the names
		}
		ops = append(ops, chain.Op{Slot: k.fate.slot(), Value: win.encode()})
	}
	found, err := s.Do(ops...)
	for i, slot := range found {
		if ops[i].Slot == k.ending.slot() {
			ending = slot
		}
		if ops[i].Slot == k.fate.slot() {
			fate = slot
		}
	}
	return ending, fate, err
}

// concede stores the refusal if a rival has won one of the names. It does so while that rival still writes its holders, or the losers
// would be a flush later than the winner.
func (k *call) concede(index int) error {
	fate, err := lastFate(k.slots, k.Names[index])
	if err == nil && fate.Outcome == Won && fate.Claim != k.win.Claim {
		_, err = k.slots.Do(chain.Op{Slot: k.ending.slot(), Value: record{Outcome: Lost, Name: index}.encode()})
	}
	return err
}

// conclude returns the answer that follows from the slot that has ended the claim.
func (k *call) conclude(end chain.Slot) (Answer, error) {
	switch fate, err := recordIn(end); {
	case err != nil:
		return Answer{}, err
	case fate.Outcome == Won:
		k.slots.Leave()
		fate.Owner = k.Owner
		return k.confirm(k.slots, k.all, fate)
	case !slices.ContainsFunc(k.all, func(n *name) bool { return n.stands.Claim != k.win.Claim }): // a restore has lost only its fate
		return k.confirm(k.slots, k.all, k.all[0].stands)
	case end.State == chain.Gone:
		return Answer{Outcome: Retired, Name: k.ending.name}, nil
	case end.State == chain.Void: // so the last name is sealed, and gives every copy the same answer
		last, err := standing(k.slots, k.ending.name)
		if err != nil {
			return Answer{}, err
		} else if last.Claim == k.win.Claim {
			return k.confirm(k.slots, k.all, last)
		}
		k.all[len(k.all)-1].stands = last
		return k.refuse(Sealed, k.all[len(k.all)-1])
	case fate.Name >= len(k.all):
		return Answer{}, ErrDamaged
	default:
		return k.refuse(fate.Outcome, k.all[fate.Name])
	}
}

// refuse completes the answer to a claim that has failed. It first looks at the free names, which releases the intents that need it.
func (k *call) refuse(why Outcome, cause *name) (_ Answer, err error) {
	err = k.all.open(false).look(k.slots)
	now := cause.stands
	if err == nil && now.Outcome != Won {
		now, err = standing(k.slots, cause.name)
	}
	switch {
	case err != nil:
		return Answer{}, err
	case k.all.heldBy(k.win.Claim) >= 0 || now.Claim == k.win.Claim: // it had won before a restore, so it must not be told that it holds none
	case now.Outcome == Won:
		return Answer{Lost, cause.name, now.Owner}, nil
	case why == Lost && (now.Outcome == Free || now.Outcome == Sealed): // a restore has lost the rival, and another may yet take the name
		return Answer{Lost, cause.name, UnknownOwner}, nil
	case why == Sealed && now.Outcome != Retired:
		return Answer{Outcome: Sealed, Name: cause.name}, nil
	}
	return Answer{Outcome: Retired, Name: cause.name}, nil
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
	switch paxos.Whose(c.Identity, win.Identity) {
	case paxos.Own:
		return Answer{Outcome: Won, Owner: win.Owner}, nil
	case paxos.Unknown:
		return Answer{Outcome: KeyReused}, nil
	default:
		return Answer{Lost, all[0].name, win.Owner}, nil
	}
}

// Holder says how a name stood at some time during the call: Free, Won, Sealed, CutShort or Retired.
func Holder(s Slots, name string) (Answer, error) {
	stands, err := standing(s, name)
	return Answer{stands.Outcome, name, stands.Owner}, err
}

func standing(s Slots, name string) (record, error) {
	one := namesOf(name)
	_, err := one.readHolders(s)
	if err == nil {
		err = one.open(one[0].sealed).look(s)
	}
	return one[0].stands, err
}

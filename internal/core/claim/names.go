package claim

import (
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/core/chain"
)

// name is what one call has learnt of a name.
type name struct {
	name   string
	stands record // its holder, or why it can have none
	sealed bool   // the slot of its holder is void
	next   uint32 // the intents before this one have failed,
	unsure bool   // unless the last of them has a retired fate. Only a further intent can then show that it has failed.
	after  uint32 // the index after the caller's latest intent, or 0
}

type names []*name

func namesOf(list ...string) (all names) {
	for _, text := range list {
		all = append(all, &name{name: text})
	}
	return all
}

func (ns names) with(o Outcome) names {
	return slices.DeleteFunc(slices.Clone(ns), func(n *name) bool { return n.stands.Outcome != o })
}

// do carries out an op for each name, and then any more.
func (ns names) do(s Slots, op func(*name) chain.Op, more ...chain.Op) ([]chain.Slot, error) {
	ops := make([]chain.Op, len(ns), len(ns)+len(more))
	for i, n := range ns {
		ops[i] = op(n)
	}
	return s.Do(append(ops, more...)...)
}

// readHolders forgets how the names stood, and returns the results of the further ops.
func (ns names) readHolders(s Slots, more ...chain.Op) ([]chain.Slot, error) {
	found, err := ns.do(s, func(n *name) chain.Op { n.stands = record{}; return chain.Op{Slot: holderSlot(n.name)} }, more...)
	if err != nil {
		return nil, err
	}
	return found[len(ns):], ns.takeHolders(found)
}

// writeHolders proposes that each name is held as it stands, and believes the slot.
func (ns names) writeHolders(s Slots) error {
	found, err := ns.do(s, func(n *name) chain.Op { return chain.Op{Slot: holderSlot(n.name), Value: n.stands.encode()} })
	if err != nil {
		return err
	}
	return ns.takeHolders(found)
}

func (ns names) takeHolders(found []chain.Slot) (err error) {
	for i, n := range ns {
		if n.sealed = found[i].State == chain.Void; !n.sealed {
			if n.stands, err = recordIn(found[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// look finds how the names stand by their intents.
func (ns names) look(s Slots) (err error) {
	for len(ns) > 0 && err == nil {
		ns, err = ns.step(s, "")
	}
	return err
}

// step proposes an intent for each name, or only reads if mine is empty. It returns the names whose intent there has failed.
func (ns names) step(s Slots, mine string) (left names, _ error) {
	found, err := ns.do(s, func(n *name) chain.Op {
		if n.unsure {
			return chain.Op{Slot: intentSlot(n.name, n.next)}
		}
		return chain.Op{Slot: intentSlot(n.name, n.next), Value: mine}
	})
	if err != nil {
		return nil, err
	}
	rivals := map[string]names{}
	for i, n := range ns {
		switch n.stands = (record{}); {
		case found[i].State != chain.Decided && n.unsure:
			n.stands.Outcome = Retired
		case found[i].State != chain.Decided:
			n.stands, _ = recordIn(found[i]) // only a value can be damaged
		case found[i].Value == mine:
			n.after, n.unsure = n.next+1, false
		case found[i].Value == released:
			n.next, n.unsure, left = n.next+1, false, append(left, n)
		default:
			rivals[found[i].Value] = append(rivals[found[i].Value], n)
		}
	}
	slots := slices.Sorted(maps.Keys(rivals))
	// A reader leaves an open attempt alone, unless it must say whether a sealed name will ever be held.
	if found, err = fates(s, slots, mine, mine != "" || ns[0].sealed); err != nil {
		return nil, err
	}
	var held names
	for i, slot := range slots {
		fate, err := recordIn(found[i])
		if err != nil {
			return nil, err
		}
		for _, n := range rivals[slot] {
			if fate.Outcome == Won {
				n.stands, held = fate, append(held, n)
			} else if fate.Outcome != Free {
				n.next, n.unsure, left = n.next+1, found[i].State == chain.Gone, append(left, n)
			}
		}
	}
	return left, held.writeHolders(s)
}

// fates reads the fates of rivals, and with force makes the open ones yield. The claim with the lowest id is given time first,
// so among live rivals that one is not stopped.
func fates(s Slots, slots []string, mine string, force bool) ([]chain.Slot, error) {
	ops := make([]chain.Op, len(slots))
	for i, slot := range slots {
		if id, _ := attemptOf(slot); id == "" {
			return nil, ErrDamaged
		}
		ops[i].Slot = slot
	}
	found, err := s.Do(ops...)
	if err != nil || !force || !slices.Contains(found, chain.Slot{}) {
		return found, err
	}
	first := ""
	lowest, attempt := attemptOf(mine)
	for i, slot := range slots {
		if found[i].State == chain.Undecided {
			ops[i].Value = record{Outcome: yielded}.encode()
			if id, its := attemptOf(slot); id <= lowest { // which may be a later attempt of the caller's own claim
				first, lowest, attempt = slot, id, its
			}
		}
	}
	if first != "" {
		s.Await(first, attempt)
	}
	return s.Do(ops...)
}

// release follows the intents of a claim that has failed, so that their names stay free when its fate is retired.
func (ns names) release(s Slots) {
	ns = slices.DeleteFunc(ns.with(Free), func(n *name) bool { return n.after == 0 })
	_, _ = ns.do(s, func(n *name) chain.Op { return chain.Op{Slot: intentSlot(n.name, n.after), Value: released} }) // the answer stands without it
}

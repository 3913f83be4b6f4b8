package claim

import (
	"cmp"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/core/chain"
)

// name is what one call has learnt of a name.
type name struct {
	name   string
	stands record // its holder, or why it can have none
	sealed bool   // the slot of its holder is void
	proof  string // the slot that shows the win, if an intent has led to it
	next   uint32 // the intents before this one have failed,
	unsure bool   // unless the last of them has a retired fate. Only a further intent can then show that it has failed.
	owed   bool   // The last of them has failed, and its fate may be retired before this name.
}

type names []*name

func namesOf(list ...string) (all names) {
	for _, text := range list {
		all = append(all, &name{name: text})
	}
	return all
}

// open returns the names that seem free, and are sealed or not.
func (ns names) open(sealed bool) names {
	return slices.DeleteFunc(slices.Clone(ns), func(n *name) bool { return n.stands.Outcome != Free || n.sealed != sealed })
}

// heldBy returns the index of a name that a claim holds, or -1.
func (ns names) heldBy(id string) int {
	return slices.IndexFunc(ns, func(n *name) bool { return n.stands.Claim == id })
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
		if n.sealed = found[i].State == chain.Void; n.sealed {
			n.next, n.unsure, n.owed = 0, false, false // so that every call reads its intents alike, even past a gap
		} else if n.stands, err = recordIn(found[i]); err != nil {
			return err
		}
	}
	return nil
}

// look finds how the names stand by their intents. All of them must be sealed, or none. It puts a release after a failed intent
// whose fate is not shared, so that the name stays free when that fate is retired.
func (ns names) look(s Slots) (err error) {
	for len(ns) > 0 && err == nil {
		ns, err = ns.step(s, "")
	}
	return err
}

// step proposes an intent for each name, or only looks if mine is empty. It returns the names whose intent there has failed.
func (ns names) step(s Slots, mine string) (left names, _ error) {
	found, err := ns.do(s, func(n *name) chain.Op {
		op := chain.Op{Slot: intentSlot(n.name, n.next)}
		if mine != "" && !n.unsure {
			op.Value = mine
		} else if n.owed {
			op.Value = released
		}
		return op
	})
	if err != nil {
		return nil, err
	} else if err := ns.skip(s, found, mine); err != nil {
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
			n.unsure, n.owed = false, false
		case found[i].Value == released:
			n.next, n.unsure, n.owed, left = n.next+1, false, false, append(left, n)
		default:
			rivals[found[i].Value] = append(rivals[found[i].Value], n)
		}
	}
	intents := slices.Sorted(maps.Keys(rivals))
	slots, owners := make([]string, len(intents)), make([]string, len(intents))
	for i, intent := range intents {
		slots[i], owners[i] = splitIntent(intent)
	}
	mine, _ = splitIntent(mine)
	// A reader leaves an open attempt alone, unless it must say whether a sealed name will ever be held.
	if found, err = fates(s, slots, mine, mine != "" || ns[0].sealed); err != nil {
		return nil, err
	} else if found, err = withProofs(s, slots, found); err != nil {
		return nil, err
	}
	var held names
	for i, slot := range slots {
		fate, err := recordIn(found[i])
		if err != nil {
			return nil, err
		}
		for _, n := range rivals[intents[i]] {
			if fate.Outcome == Won {
				fate.Owner = cmp.Or(fate.Owner, owners[i])
				n.stands, n.proof, held = fate, slot, append(held, n)
			} else if fate.Outcome != Free {
				n.unsure = found[i].State == chain.Gone
				n.next, n.owed, left = n.next+1, !n.unsure && !isShared(slot), append(left, n)
			}
		}
	}
	if err := held.writeHolders(s); err != nil {
		return nil, err
	} else if err := held.writeProofs(s); err != nil {
		return nil, err
	}
	return left, nil
}

// skip takes the names at which another's intent was found to their last intents, and changes found to match.
func (ns names) skip(s Slots, found []chain.Slot, mine string) error {
	decided := func(slot chain.Slot) bool { return slot.State == chain.Decided }
	var rows []*row
	var places []int
	for i, n := range ns {
		if decided(found[i]) && found[i].Value != mine {
			slot := func(index uint32) string { return intentSlot(n.name, index) }
			rows, places = append(rows, &row{slot: slot, last: n.next, found: found[i]}), append(places, i)
		}
	}
	err := seek(s, decided, rows...)
	for j, i := range places {
		ns[i].next, found[i] = rows[j].last, rows[j].found
	}
	return err
}

// lastFate only reads. It returns the fate of a name's last intent, or nothing. Most names have one intent, so it tries that first.
func lastFate(s Slots, name string) (fate record, _ error) {
	found, err := s.Do(chain.Op{Slot: intentSlot(name, 0)})
	for again := false; err == nil; again = true {
		if slot, _ := splitIntent(found[0].Value); idIn(slot) != "" {
			end, err := s.Do(chain.Op{Slot: slot})
			if err != nil {
				return fate, err
			} else if fate, err = recordIn(end[0]); err != nil || fate.Outcome == Won {
				return fate, err
			}
		}
		if again {
			break
		}
		err = namesOf(name).skip(s, found, "")
	}
	return record{}, err
}

// fates reads the fates of rivals, and with force makes the open ones yield. The claim with the lowest id is given time first,
// so among live rivals that one is not stopped. Nobody is forced once the caller's own attempt has ended.
func fates(s Slots, slots []string, mine string, force bool) ([]chain.Slot, error) {
	var ops []chain.Op
	for _, slot := range slots {
		if idIn(slot) == "" {
			return nil, ErrDamaged
		}
		ops = append(ops, chain.Op{Slot: slot})
	}
	if mine != "" && len(slots) > 0 {
		ops = append(ops, chain.Op{Slot: mine})
	}
	for awaited := ""; ; {
		found, err := s.Do(ops...)
		if err != nil || !force || !slices.Contains(found[:len(slots)], chain.Slot{}) || mine != "" && found[len(slots)].State != chain.Undecided {
			return found, err
		}
		first, lowest, forced := "", idIn(mine), slices.Clone(ops[:len(slots)])
		for i, slot := range slots {
			if found[i].State == chain.Undecided {
				forced[i].Value = yield
				if id := idIn(slot); id < lowest {
					first, lowest = slot, id
				}
			}
		}
		if first == "" || first == awaited {
			return s.Do(forced...)
		} else if err := s.Await(first); err != nil {
			return nil, err
		}
		awaited = first
	}
}

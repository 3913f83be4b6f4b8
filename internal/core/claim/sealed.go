package claim

import (
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// A seal can come between a name's intent and its holder. The claim may still win, and only its fate shows that. A shared fate lasts as
// long as the name. But release 0.4.0 put every fate under the claim's last name, as this one does until the map allows shared fates.
// Before anybody is told of such a win, its fate is copied to a slot that outlives that name: its proof. A proof has no owner, since it is
// not erased with the names. The intent has that. If the proof's slot is sealed too, nobody is ever told of that holder.

// Strands reports whether to retire a span could take the fates or proofs of names that stay, or only some slots of a name. Such an
// order must be refused.
func Strands(span seal.Span) bool {
	return strings.Contains(span.Prefix, chain.ClaimTag) || span != seal.Prefix("") && span.Contains(holderSlot(proofName)) || Blocks(span)
}

// Blocks reports whether a span could hold shared fates without their names. To seal it must be refused too.
func Blocks(span seal.Span) bool {
	_, rest, reserved := strings.Cut(span.Prefix, lastCharacter)
	return reserved && strings.HasPrefix(proofName, lastCharacter+rest) || strings.Contains(span.Prefix, proofName)
}

// needsProof reports whether only a slot that may be retired before the name shows its win.
func (n *name) needsProof() bool {
	return n.sealed && n.proof != "" && !strings.HasPrefix(n.proof, holderSlot(n.name)) && !isShared(n.proof)
}

// writeProofs takes names whose intents have won, and leaves none of them held without the proof that it needs.
func (ns names) writeProofs(s Slots) error {
	var ops []chain.Op
	needs := map[string]names{}
	for _, n := range ns {
		if slot, win := proofSlot(n.proof), n.stands; n.needsProof() {
			if win.Owner = ""; needs[slot] == nil {
				ops = append(ops, chain.Op{Slot: slot, Value: win.encode()})
			}
			needs[slot] = append(needs[slot], n)
		}
	}
	found, err := s.Do(ops...)
	if err != nil {
		return err
	}
	for i, op := range ops {
		for _, n := range needs[op.Slot] {
			if found[i].State != chain.Decided {
				n.stands, n.proof = record{Outcome: [...]Outcome{chain.Void: CutShort, chain.Gone: Retired}[found[i].State]}, ""
			}
		}
	}
	return nil
}

// withProofs returns found with a proof in place of each retired fate that has one. It changes slots to match.
func withProofs(s Slots, slots []string, found []chain.Slot) ([]chain.Slot, error) {
	var ops []chain.Op
	var retired []int
	for i, slot := range slots {
		if found[i].State == chain.Gone {
			ops, retired = append(ops, chain.Op{Slot: proofSlot(slot)}), append(retired, i)
		}
	}
	proofs, err := s.Do(ops...)
	found = slices.Clone(found)
	for j, proof := range proofs {
		if proof.State == chain.Decided {
			slots[retired[j]], found[retired[j]] = ops[j].Slot, proof
		}
	}
	return found, err
}

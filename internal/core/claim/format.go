package claim

import (
	"fmt"
	"strings"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// The names and values of the slots of claims. They are stored, and must never change.

// Outcome is how a claim or an attempt has ended, or how a name stands.
type Outcome string

// All but Free are final, until a name is retired.
const (
	Free      Outcome = ""           // the name has no holder now
	Won       Outcome = "won"        // the claim holds every name, or the name is held
	Lost      Outcome = "lost"       // it holds none, since one has another holder
	Sealed    Outcome = "sealed"     // it holds none, since one is sealed without a holder
	Retired   Outcome = "retired"    // what it holds is not known, since a name is retired, or was lost and then taken
	CutShort  Outcome = "cut-short"  // a name's win has no proof, and can get none: nobody holds that name, and the claim is of no use
	KeyReused Outcome = "key-reused" // an identity has won with this key, and the caller has no identity to compare
	yielded   Outcome = "yielded"    // the next attempt decides
)

// released is an intent that has no attempt. It shows that the intent before it has failed.
const released = "released"

// yield is the value of a fate that has yielded.
var yield = record{Outcome: yielded}.encode()

// record is the value of a fate, or of a holder.
type record struct {
	Outcome                Outcome
	Claim, Owner, Identity string // of a win; Claim is its id
	Name                   int    // of a refusal: which of the sorted names has caused it; of a win: how many there are, or 0 unless Claim.Shares
}

func (r record) encode() string {
	text := wire.AppendString(wire.AppendString(nil, string(r.Outcome)), r.Claim)
	return string(wire.AppendUint(wire.AppendString(wire.AppendString(text, r.Owner), r.Identity), uint64(r.Name)))
}

// recordIn returns what the slot of a fate or a holder says. Its Outcome is Free if the slot is undecided.
func recordIn(slot chain.Slot) (record, error) {
	if slot.State != chain.Decided {
		return record{Outcome: [...]Outcome{chain.Void: Sealed, chain.Gone: Retired}[slot.State]}, nil
	}
	from := wire.NewSharingReader([]byte(slot.Value), slot.Value)
	r := record{Outcome(from.Text()), from.Text(), from.Text(), from.Text(), int(from.UpTo(MaxNames))}
	if from.Finish() != nil || r.Outcome == Free {
		return r, ErrDamaged
	}
	return r, nil
}

// id needs the claim's names sorted, and each once.
func (c Claim) id(names []string) string {
	text := wire.AppendString(wire.AppendString(nil, c.Key), c.Owner)
	for _, name := range names {
		text = wire.AppendString(text, name)
	}
	hash := c.SHA256(text)
	return fmt.Sprintf("%x", hash[:chain.KeyBytes])
}

func holderSlot(name string) string { return name + chain.ClaimTag }

func intentSlot(name string, index uint32) string {
	return fmt.Sprintf("%s%s%08x", name, chain.ClaimTag, index)
}

func fateSlot(last, id string, attempt uint32) string {
	return fmt.Sprintf("%s%s%s%08x", last, chain.ClaimTag, id, attempt)
}

// sharedName returns the name under which a claim's attempts have their fates. It is the part that the first and the last of its
// names have in common, and then a suffix that sorts after them all. So a span holds it only if it holds every one of those names,
// and no intent outlives its fate. The common part ends in no time, since the names may go on in a way that makes it none.
func sharedName(first, last, id string) string {
	n := 0
	for n < min(len(first), len(last)-1, maxCommon) && first[n] == last[n] {
		n++
	}
	for n > 0 && (last[n]&0xc0 == 0x80 || last[n:] >= proofName || endsInTime(last[:n])) {
		n-- // the first test keeps a character of UTF-8 whole
	}
	return last[:n] + proofName + id[:spreadDigits]
}

// maxCommon keeps a shared name within the length of a name, and spreadDigits spread those of one prefix over the groups.
const maxCommon, spreadDigits = 256, 4

// endsInTime reports whether some span by date could read a time that ends just where text does.
func endsInTime(text string) bool {
	const longestTime = 36 // a UUID
	dated, compact := seal.Dated("", 0), seal.Compact("", 0)
	for _, span := range [...]seal.Span{dated, dated.Strict(), compact, compact.Strict()} {
		for i := max(len(text)-longestTime, 0); i < len(text); i++ {
			if _, length := span.TimeOf(text[i:]); i+length == len(text) {
				return true
			}
		}
	}
	return false
}

// isShared reports whether the slot of a fate is under a [sharedName].
func isShared(fate string) bool {
	name, _ := chain.NameOf(fate)
	return strings.HasSuffix(name, proofName+idIn(fate)[:spreadDigits])
}

// proofName has the proofs of wins that a seal has overtaken: see sealed.go. It begins with the last character of Unicode,
// so that no ordinary prefix or bound covers it.
const proofName = lastCharacter + "verdict-claims"

const lastCharacter = "\U0010FFFF"

func proofSlot(fate string) string { return holderSlot(proofName) + fate[len(fate)-fateDigits:] }

// indexDigits end the name of an intent's slot, and fateDigits, which are an id and an attempt, that of a fate's.
const indexDigits, fateDigits = 8, 2*chain.KeyBytes + 8

// splitIntent returns the two parts of an intent: the slot of an attempt's fate, and the owner of its claim.
func splitIntent(intent string) (fate, owner string) {
	end := min(strings.Index(intent, chain.ClaimTag)+len(chain.ClaimTag)+fateDigits, len(intent))
	return intent[:end], intent[end:]
}

// idIn returns the id in the name of a fate's slot, or "" for any other slot.
func idIn(slot string) string {
	if _, digits, _ := strings.Cut(slot, chain.ClaimTag); len(digits) == fateDigits && chain.IsSlot(slot) {
		return digits[:2*chain.KeyBytes]
	}
	return ""
}

package claim

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/verdict-project/verdict/internal/core/chain"
)

// A backup or an export has all that was decided before some time, and any of what followed. So it can have a part of a later claim, which
// would keep some names for ever while rivals take the others. No record lists those others, so only its own retry could complete it.
//
// Such a claim is therefore copied without its holders and its fate. That leaves an attempt whose claimant has died: its retry can win
// again, and a rival can make it yield. This loses nothing that the copy promises to have. A claim that was won before that time has all
// its intents and its fate in the copy, unless some are retired, lie outside the copy's prefix, or never were in that cluster.

// Parts finds such claims in two passes over a copy's decisions. They may come in any order, and more than once. The zero value is ready.
type Parts struct {
	// The slots of a whole claim add up to zero in its bucket. So memory is needed only for the claims of the other buckets.
	sums  []uint64
	parts map[string]*Part // by id
}

const buckets = 1 << 20

// Part is what a copy has of one claim.
type Part struct {
	Owner string
	// Held has the names whose holders are in the copy, and Names is how many the claim has.
	Held  []string
	Names int
	// Place is the least of those of its holders and its fate.
	Place int

	fate    string              // the slot of the attempt that has won
	intents map[string][]string // the names, by the slots of their fates
	common  string              // the prefix of all its names, as far as that is known
	copied  string              // the shortest prefix of the copies that have it
	stays   bool
}

// Origin is what is known of a decision in a copy.
type Origin struct {
	// Native says that the cluster which was copied has made the decision itself, and that the copy lacks only later ones under Prefix.
	Native bool
	Prefix string
	Place  int // any number
}

// piece is a slot of a claim that has a shared fate.
type piece struct {
	record            // of a holder or a fate
	name, fate string // an intent has both
}

func pieceIn(slot, value string) (p piece, is bool) {
	name, _ := chain.NameOf(slot)
	if !strings.HasPrefix(slot[len(name):], chain.ClaimTag) {
		return p, false
	} else if len(slot) == len(name)+len(chain.ClaimTag)+indexDigits {
		p.fate, p.Owner = splitIntent(value)
		p.name, p.Claim = name, idIn(p.fate)
		return p, p.Claim != "" && isShared(p.fate)
	}
	var err error
	if p.record, err = recordIn(chain.Slot{State: chain.Decided, Value: value}); slot == holderSlot(name) {
		p.name = name
	} else {
		p.fate = slot
	}
	return p, err == nil && p.Outcome == Won && p.Name > 1 && len(p.Claim) == 2*chain.KeyBytes
}

// place returns a claim's bucket, and the weight of each of its names.
func (p piece) place() (bucket, weight uint64) {
	bucket, _ = strconv.ParseUint(p.Claim[:chain.KeyBytes], 16, 64) // any number will do for a damaged id
	weight, _ = strconv.ParseUint(p.Claim[chain.KeyBytes:], 16, 64)
	return bucket % buckets, weight | 1
}

// Count takes a decision in the first pass. That needs only the decisions that may be later than the copy's time.
func (ps *Parts) Count(slot, value string) {
	p, is := pieceIn(slot, value)
	if !is || p.Outcome != Won {
		return
	} else if ps.sums == nil {
		ps.sums = make([]uint64, buckets)
	}
	if bucket, weight := p.place(); p.name == "" {
		ps.sums[bucket] += weight * uint64(p.Name)
	} else {
		ps.sums[bucket] -= weight
	}
}

// InDoubt reports whether the second pass is needed.
func (ps *Parts) InDoubt() bool {
	return slices.ContainsFunc(ps.sums, func(sum uint64) bool { return sum != 0 })
}

// Gather takes a decision in the second pass, which must have them all. It keeps none of the strings.
func (ps *Parts) Gather(slot, value string, from Origin) {
	p, is := pieceIn(slot, value)
	if !is || ps.sums == nil {
		return
	} else if bucket, _ := p.place(); ps.sums[bucket] == 0 {
		return
	} else if ps.parts == nil {
		ps.parts = map[string]*Part{}
	}
	part := ps.parts[p.Claim]
	if part == nil {
		part = &Part{intents: map[string][]string{}, copied: from.Prefix, Place: math.MaxInt}
		ps.parts[strings.Clone(p.Claim)] = part
	}
	name, fate := strings.Clone(p.name), strings.Clone(p.fate)
	switch {
	case p.Outcome != Won:
		part.intents[fate] = append(part.intents[fate], name)
	case name == "":
		part.fate, part.Place = fate, min(part.Place, from.Place)
	default:
		part.Held, part.Place = append(part.Held, name), min(part.Place, from.Place)
	}
	if end := strings.LastIndex(fate, proofName); end >= 0 {
		part.common = fate[:end]
	}
	if len(from.Prefix) < len(part.copied) {
		part.copied = from.Prefix
	}
	part.Owner, part.Names, part.stays = cmp.Or(part.Owner, strings.Clone(p.Owner)), max(part.Names, p.Name), part.stays || !from.Native
}

// Late returns the claims to leave out. It asks whether any name with some prefix may be retired.
func (ps *Parts) Late(mayBeRetired func(prefix string) bool) (late []Part) {
	for _, id := range slices.Sorted(maps.Keys(ps.parts)) {
		p := *ps.parts[id]
		p.Held = slices.Compact(slices.Sorted(slices.Values(p.Held)))
		shown := slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.Held, p.intents[p.fate]))))
		if len(shown) >= p.Names || p.stays || !strings.HasPrefix(p.common, p.copied) {
			continue
		} else if p.fate == "" || !mayBeRetired(p.common) { // a fate is retired only with every name
			late = append(late, p)
		}
	}
	return late
}

// Slots returns those to leave out.
func (p Part) Slots() (slots []string) {
	for _, name := range p.Held {
		slots = append(slots, holderSlot(name))
	}
	if p.fate != "" {
		slots = append(slots, p.fate)
	}
	return slots
}

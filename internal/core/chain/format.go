package chain

import (
	"fmt"
	"strings"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// The names and values of a chain's slots. They are stored, and must never change.

const (
	// separator follows the chain's name. No client can spell it, and it sorts before every byte that a client can.
	// So a prefix or a bound that has no separator holds all the slots of a chain, or none.
	separator = "\x1f"
	batchTag  = separator + "b"
	keyTag    = separator + "k"
	termsTag  = separator + "t"
	// ClaimTag follows a name in the slots of package claim, which are stored and carried as those of a chain are.
	ClaimTag = separator + "c"

	// KeyBytes is the size of the hash that stands for a key.
	KeyBytes = 16
	// MaxBatch is the most bytes in a batch. It has room for one entry with the largest value that a slot takes.
	MaxBatch = 65 << 10
	// MaxNumber is the highest number of an entry or index of a batch. JSON's numbers are exact up to here.
	MaxNumber = 1<<53 - 1

	batchFormat = 1
	headerBytes = 16 // at most, before the entries of a batch
)

// Terms returns the name of the chain that has an election's terms. No client can spell it.
func Terms(election string) string { return election + termsTag }

// Of returns the name of the chain to which a slot belongs, if it is one of a chain.
func Of(slot string) (name string, ok bool) {
	i := strings.LastIndex(slot, separator)
	return slot[:max(i, 0)], i >= 0
}

// NameOf returns the name by which clients know a slot's chain or election. For any other slot it returns that slot, and false.
func NameOf(slot string) (name string, ok bool) {
	if i := strings.IndexByte(slot, separator[0]); i >= 0 {
		return slot[:i], true
	}
	return slot, false
}

// IsSlot reports whether slot has the form of a batch, of a key record or of a slot of a claim. It does not check the chain's name.
func IsSlot(slot string) bool {
	name, _ := NameOf(slot)
	isHexAfter := func(tag string, length int) bool {
		digits, tagged := strings.CutPrefix(strings.TrimPrefix(slot[len(name):], termsTag), tag)
		return tagged && len(digits) == length && strings.Trim(digits, "0123456789abcdef") == ""
	}
	return isHexAfter(batchTag, 16) || isHexAfter(keyTag, 2*KeyBytes) ||
		isHexAfter(ClaimTag, 0) || isHexAfter(ClaimTag, 8) || isHexAfter(ClaimTag, 2*KeyBytes+8)
}

// IsTrim reports whether a span has the form that [Chain.Trim] gives it.
func IsTrim(s seal.Span) bool {
	name, _ := NameOf(s.Prefix)
	return s.Kind == seal.KindBefore && s.Prefix == name+batchTag && strings.HasPrefix(s.Bound, s.Prefix) && IsSlot(s.Bound)
}

// Cuts reports whether a span is one slot of a chain or an election. Without its head a chain passes for retired at some nodes,
// and without a key's record an entry could be repeated.
func Cuts(s seal.Span) bool {
	return s.Kind == seal.KindSlot && IsSlot(s.Prefix) && !strings.Contains(s.Prefix, ClaimTag)
}

func (c *Chain) batchSlot(index uint64) string {
	return fmt.Sprintf("%s%s%016x", c.Name, batchTag, index)
}

func (c *Chain) keySlot(key string) string { return fmt.Sprintf("%s%s%x", c.Name, keyTag, key) }

// indexIn returns the index in the name of a batch's slot, or 0 for the empty name.
func (c *Chain) indexIn(slot string) (index uint64) {
	for _, digit := range strings.TrimPrefix(slot, c.Name+batchTag) {
		index = index<<4 | uint64(strings.IndexRune("0123456789abcdef", digit))
	}
	return index
}

// Entry is what one append adds.
type Entry struct {
	Key   string // the hash of its key, in KeyBytes
	Owner string // its identity, which is empty without TLS
	Value string
}

// Size is no less than the entry's share of a batch.
func (e Entry) Size() int { return len(e.Key) + len(e.Owner) + len(e.Value) + 16 }

// Batch is the entries of one slot. The zero Batch stands before the first.
type Batch struct {
	Index   uint64
	After   uint64 // the number of the entry before its first
	Entries []Entry
}

// Last returns the number of the batch's last entry.
func (b Batch) Last() uint64 { return b.After + uint64(len(b.Entries)) }

func (b Batch) encode() string {
	text := wire.AppendUint(wire.AppendUint([]byte{batchFormat}, b.After), uint64(len(b.Entries)))
	for _, e := range b.Entries {
		text = wire.AppendString(wire.AppendString(wire.AppendString(text, e.Key), e.Owner), e.Value)
	}
	return string(text)
}

func decodeBatch(index uint64, value string) (Batch, error) {
	r := wire.NewSharingReader([]byte(value), value)
	format, b := r.Uint(), Batch{Index: index, After: r.UpTo(MaxNumber)}
	b.Entries = make([]Entry, r.Count())
	for i := range b.Entries {
		b.Entries[i] = Entry{r.Text(), r.Text(), r.Text()}
	}
	if r.Finish() != nil || format != batchFormat || len(b.Entries) == 0 {
		return Batch{}, ErrDamaged
	}
	return b, nil
}

func encodeKeyRecord(index uint64) string { return string(wire.AppendUint(nil, index)) }

// decodeKeyRecord returns 0, which is the index of no batch, for what is not a record.
func decodeKeyRecord(value string) uint64 {
	r := wire.NewReader([]byte(value))
	return r.UpTo(MaxNumber)
}

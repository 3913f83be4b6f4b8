package evidence

import (
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Stamp names one commit in one history of a store.
type Stamp struct {
	// Lineage is a random id that is drawn each time the store is opened. A restored copy therefore starts a
	// branch of its own, and counts of flushes are compared only within one lineage.
	Lineage uint64
	Flushes uint64
}

// Append appends the stamp's encoding to b.
func (s Stamp) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendWord(b, s.Lineage), s.Flushes)
}

// ReadStamp decodes what Stamp.Append wrote.
func ReadStamp(r *wire.Reader) Stamp { return Stamp{r.Word(), r.Uint()} }

// Position is stored with every commit.
type Position struct {
	Stamp
	// judged is the value of the rollback counter that Open compared the store with. It is set only in the first
	// commit after Open. After a crash between that commit and the update of the counter, it shows the next Open
	// that the store is not an old copy.
	judged Stamp
	doubts doubts
}

// Words returns the position's fields, in the order in which they are stored.
func (p *Position) Words() [6]*uint64 {
	return [...]*uint64{&p.Lineage, &p.Flushes, &p.judged.Lineage, &p.judged.Flushes, &p.doubts.unknownAt, &p.doubts.behindAt}
}

// ReplaceDamaged marks a new store as one that takes the place of damaged files.
func (p *Position) ReplaceDamaged() { p.doubts.behindAt = 1 }

// doubts holds the last flush at which Open found each kind of doubt, or 0.
// A doubt applies to every group whose header is older.
type doubts struct {
	unknownAt, behindAt uint64
}

// BehindAt returns the last flush at which Open found the store to be behind, or 0.
func (p *Position) BehindAt() uint64 { return p.doubts.behindAt }

// Standing returns that of a group whose header was written by the given flush. The doubts do not change while a store
// is open, so this may be called during a commit.
func (p *Position) Standing(headerFlush uint64) replica.Standing {
	switch d := p.doubts; {
	case d.behindAt > headerFlush:
		return replica.Behind
	case d.unknownAt > headerFlush:
		return replica.Unknown
	}
	return replica.Current
}

// History is what a store remembers of its earlier lineages. It is stored once in each lineage.
type History struct {
	ancestry  ancestry
	accounted accounted
	// partings are the lineages of the ancestry whose rollback counter the next Open did not find. That counter may
	// come back after more starts than the ancestry keeps.
	partings ancestry
}

// Includes reports whether the store descends from a commit that some store has synced.
func (h *History) Includes(commit Stamp) bool { return h.ancestry.includes(commit) }

// At names a commit of the present lineage.
func (h *History) At(flush uint64) Stamp { return Stamp{h.ancestry.present, flush} }

// descendsFrom reports whether a commit is in an earlier lineage of the store.
func (h *History) descendsFrom(commit Stamp) bool {
	return h.ancestry.includes(commit) || h.partings.includes(commit)
}

// Encode returns the history's parts, each of which is stored under a key of its own.
func (h *History) Encode() [3][]byte {
	return [...][]byte{h.ancestry.append(nil), h.accounted.append(nil), h.partings.append(nil)}
}

// Decoders returns what reads each of the parts that Encode returns.
func (h *History) Decoders() [3]func([]byte) error {
	return [...]func([]byte) error{h.ancestry.decode, h.accounted.decode, h.partings.decode}
}

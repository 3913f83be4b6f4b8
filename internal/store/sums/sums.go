// Package sums adds up a group's records, so that two replicas can tell how they differ without reading any.
package sums

import (
	"maps"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Sums is what a group knows of all its records without reading them.
//
// No commit waits for them. A background goroutine takes in a group's decisions some dozens at a time. An undecided
// record is taken in only if it is still its slot's last when somebody asks for the sums, so a vote that is soon decided
// costs them nothing.
type Sums struct {
	Digest iblt.Digest
	sketch iblt.Sketch // it may lack unripe decisions: see wholeSketch
	// The set hash of all the records is that of the ripe ones, plus that of each second in unripe: see ripe.go.
	unripe    []*second
	ripenedAt int64 // when Ripen was last called, by the node's own clock
	Undecided Names // see isUnfinished. An ordinary promise can decide nothing, and nothing would ever remove its name
	// few has the hash of each record, in no order, and is stored in place of the sketch. It is nil once there have been
	// more than fewRecords, and must be set to nil by whatever changes the sketch other than by add.
	few  []iblt.Digest
	ripe iblt.SetHash // last, since a recent record does not touch it
}

// fewRecords have hashes that take much less room than a sketch.
const fewRecords = 128

// New returns the sums of no records.
func New() Sums { return Sums{sketch: iblt.New(iblt.Full), few: []iblt.Digest{}} }

// Add takes in a record, in place of the one with the hash was, or of none if that is zero. It returns the record's hash.
func (s *Sums) Add(slot string, record []byte, t codec.Traits, was iblt.Digest) iblt.Digest {
	now := iblt.Hash(slot, record)
	s.addTo(nil, slot, record, t, was, now)
	return now
}

// AddRecent is Add for a record with the hash now, which was written just after a point, and may be unripe at present.
func (s *Sums) AddRecent(slot string, record []byte, t codec.Traits, was, now iblt.Digest, after changelog.Point, present *Present) {
	s.addTo(s.secondOf(record, after, present), slot, record, t, was, now)
}

// addTo is Add for a record of an unripe second, or for a ripe one if that is nil.
func (s *Sums) addTo(sec *second, slot string, record []byte, t codec.Traits, was, now iblt.Digest) {
	s.edit(was, now, sec, t)
	if t&codec.Decided == 0 || was != (iblt.Digest{}) {
		s.Undecided.Set(slot, t&codec.Decided == 0 && isUnfinished(record))
	}
}

// isUnfinished reports whether an undecided record may yet lead to a decision, sealed or not.
func isUnfinished(encoded []byte) bool {
	r := wire.NewSharingReader(encoded, codec.TextOf(encoded))
	record := paxos.ReadRecord(&r)
	return replica.Unfinished(record, seal.Open) || replica.Unfinished(record, seal.Sealed)
}

// Replace is Add for a ripe record of which only the hash is known. It leaves Undecided as it is.
func (s *Sums) Replace(was, now iblt.Digest) { s.edit(was, now, nil, 0) }

func (s *Sums) edit(was, now iblt.Digest, sec *second, t codec.Traits) {
	if was != (iblt.Digest{}) {
		s.remove(was)
	}
	s.Digest = s.Digest.Plus(now)
	s.putIn(now, sec, t)
	if i := slices.Index(s.few, was); i >= 0 {
		s.few[i] = now
	} else if s.few != nil && len(s.few) < fewRecords {
		s.few = append(s.few, now)
	} else {
		s.few = nil
	}
}

func (s *Sums) remove(was iblt.Digest) {
	s.Digest = s.Digest.Minus(was)
	s.sketch.Remove(was)
	s.takeOut(was).Remove(was)
}

// Plus takes in the sums of records of other slots.
func (s *Sums) Plus(other *Sums) {
	s.Digest, s.few = s.Digest.Plus(other.Digest), nil
	s.sketch.Plus(other.wholeSketch())
	s.ripe.Plus(other.setHash())
	for slot := range other.Undecided {
		s.Undecided.Set(slot, true)
	}
}

// Minus takes out the hashes of some of the records. It does not know their seconds, so all seconds become ripe.
func (s *Sums) Minus(part *Sums) {
	s.wholeSketch().Minus(part.wholeSketch())
	s.Digest, s.few, s.ripe, s.unripe = s.Digest.Minus(part.Digest), nil, *s.setHash(), nil
	s.ripe.Minus(part.setHash())
}

// Append appends an encoding in which all the records are ripe.
func (s *Sums) Append(b []byte) []byte {
	if b = wire.AppendBool(s.Undecided.Append(b), s.few != nil); s.few == nil {
		b = slices.Grow(b, iblt.EncodedBytes)
		return s.setHash().Append(s.wholeSketch().Append(s.Digest.Append(b)))
	}
	b = wire.AppendUint(b, uint64(len(s.few)))
	for _, hash := range s.few {
		b = hash.Append(b)
	}
	return b
}

// Read decodes what Sums.Append wrote.
func Read(r *wire.Reader) Sums {
	undecided := ReadNames(r)
	if !r.Bool() {
		return Sums{Undecided: undecided, Digest: iblt.ReadDigest(r), sketch: iblt.Read(r), ripe: iblt.ReadSetHash(r)}
	}
	s := New()
	s.Undecided = undecided
	for range r.Count() {
		s.edit(iblt.Digest{}, iblt.ReadDigest(r), nil, 0)
	}
	return s
}

// Names is a set of slots. The nil set is empty.
type Names map[string]struct{}

// Set adds a copy of a slot, or removes the slot.
func (n *Names) Set(slot string, member bool) {
	if _, was := (*n)[slot]; was && !member {
		delete(*n, slot)
	} else if member && !was {
		if *n == nil {
			*n = Names{}
		}
		(*n)[strings.Clone(slot)] = struct{}{}
	}
}

// Append appends the set's encoding.
func (n Names) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(n)))
	for slot := range n {
		b = wire.AppendString(b, slot)
	}
	return b
}

// ReadNames decodes what Names.Append wrote.
func ReadNames(r *wire.Reader) (n Names) {
	for range r.Count() {
		n.Set(r.Text(), true)
	}
	return n
}

// After returns the slots that sort after one, in no order.
func (n Names) After(slot string) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(n)), func(name string) bool { return name <= slot })
}

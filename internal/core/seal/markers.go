package seal

import (
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Stage is how far a span has been closed at one replica. It only rises, and the numbers are stored.
type Stage uint8

const (
	// Open: no marker covers the name.
	Open Stage = iota
	// Closed: the replica helps no new proposal to win. A half-done vote may still be finished.
	Closed
	// Sealed: the replica has also voted that whatever it does not hold as decided is void.
	Sealed
	// Retired: the replica knows nothing of the names any more, and may delete their records.
	Retired
)

func (s Stage) String() string { return [...]string{"open", "closed", "sealed", "retired"}[s] }

// Marker says that a span has reached a stage.
type Marker struct {
	Span  Span
	Stage Stage
}

func (m Marker) String() string { return m.Stage.String() + " " + m.Span.String() }

// Append appends the marker's encoding to b.
func (m Marker) Append(b []byte) []byte { return m.Span.Append(append(b, byte(m.Stage))) }

// ReadMarker decodes what Marker.Append wrote.
func ReadMarker(r *wire.Reader) Marker {
	return Marker{Stage: Stage(r.UpTo(uint64(Retired))), Span: ReadSpan(r)}
}

// Markers is a set of markers, none of which covers another. It never changes, so goroutines may share it. The empty
// set is nil, on which every method works.
type Markers struct {
	root   *tree
	size   int
	digest Digest
	// stage is that of all the markers, or Open if they differ. In that case only has each stage's markers by themselves.
	stage Stage
	only  [Retired + 1]*Markers
}

func (s *Markers) tree() *tree {
	if s == nil {
		return nil
	}
	return s.root
}

// Stage returns the highest stage of the markers that hold a name.
func (s *Markers) Stage(name string) Stage {
	if s == nil {
		return Open
	}
	return s.root.stage(name)
}

// HalfRetired reports whether a name may have been deleted, though no retirement holds it: see HalfRetiredSpans.
func (s *Markers) HalfRetired(name string) bool {
	return slices.ContainsFunc(s.HalfRetiredSpans(name), func(span Span) bool { return span.Contains(name) })
}

// HalfRetiredSpans returns the loose spans that are closed and whose strict parts are retired, if their prefixes begin a text.
// That is what an import or a recovery makes of a retirement which reached only some groups: the other groups' decisions stand, but
// a name without one may have had one. Such a span need not have a marker of its own, since a later loose seal replaces those that it covers.
// A seal of another kind does so too, but is no sign of a loose step: counting it would retire names that every step has kept.
func (s *Markers) HalfRetiredSpans(text string) (spans []Span) {
	for t := s.Retired().tree(); t != nil; t = t.towards(text) {
		for _, retired := range t.here {
			loose := retired.Span.Loose()
			if !loose.IsLoose() || !strings.HasPrefix(text, loose.Prefix) {
				continue
			}
			if s.hasLooseOver(loose) {
				spans = append(spans, loose)
				continue
			}
			for _, m := range s.root.under(loose.Prefix).here {
				if m.Span.IsLoose() && loose.Includes(m.Span) {
					spans = append(spans, m.Span)
				}
			}
		}
	}
	return spans
}

// hasLooseOver reports whether a loose marker includes the whole of a span.
func (s *Markers) hasLooseOver(span Span) bool {
	for t := s.tree(); t != nil; t = t.towards(span.Prefix) {
		if slices.ContainsFunc(t.here, func(m Marker) bool { return m.Span.IsLoose() && m.Span.Includes(span) }) {
			return true
		}
	}
	return false
}

// StageOf returns the highest stage of the markers that include the whole of a span.
func (s *Markers) StageOf(span Span) Stage { return s.tree().stageOf(span) }

// With returns the set with markers added, and without those that are then covered. It returns s itself if that covers
// them all. Each new marker takes time in proportion to the markers under its own prefix, however large the set.
func (s *Markers) With(markers ...Marker) *Markers {
	if len(markers) == 0 {
		return s
	}
	whole := draftOf(s)
	parts := [...]draft{Closed: draftOf(s.part(Closed)), Sealed: draftOf(s.part(Sealed)), Retired: draftOf(s.part(Retired))}
	change := func(m Marker, by int) {
		hash := m.hash()
		shared := parts[m.Stage].root == whole.root
		if whole.change(whole.root.toggled(m), hash, by); shared {
			parts[m.Stage].change(whole.root, hash, by)
		} else {
			parts[m.Stage].change(parts[m.Stage].root.toggled(m), hash, by)
		}
	}
	for _, m := range markers {
		if m.Span.Kind == 0 || whole.root.stageOf(m.Span) >= m.Stage {
			continue
		}
		whole.root.under(m.Span.Prefix).each(func(old Marker) bool {
			if old.Stage <= m.Stage && m.Span.Includes(old.Span) {
				change(old, -1)
			}
			return true
		})
		change(m, +1)
	}
	if !whole.changed {
		return s
	}
	var only [Retired + 1]*Markers
	for stage := Closed; stage <= Retired; stage++ {
		if only[stage] = parts[stage].set(stage); only[stage].Len() == whole.size {
			return only[stage]
		}
	}
	mixed := whole.set(Open)
	mixed.only = only
	return mixed
}

// draft is a set while With changes it.
type draft struct {
	was     *Markers
	root    *tree
	size    int
	changed bool
	sums    [buckets]uint64 // once changed
}

func draftOf(s *Markers) draft { return draft{was: s, root: s.tree(), size: s.Len()} }

// change takes in a tree that has one marker more, or with by at -1 one fewer.
func (d *draft) change(root *tree, hash uint64, by int) {
	if !d.changed {
		d.changed, d.sums = true, d.was.Digest().sums()
	}
	d.root, d.size = root, d.size+by
	d.sums[hash%buckets] += hash * uint64(by)
}

func (d *draft) set(stage Stage) *Markers {
	switch {
	case !d.changed:
		return d.was
	case d.root == nil:
		return nil
	}
	return &Markers{root: d.root, size: d.size, digest: digestOf(&d.sums), stage: stage}
}

// Merge is With for all the markers of another set.
func (s *Markers) Merge(other *Markers) *Markers {
	if s == nil {
		return other
	}
	return s.With(other.tree().appendUncovered(nil, s.root)...)
}

// Since returns the markers that another set does not cover. It is quick if s was made from that set.
func (s *Markers) Since(before *Markers) (added *Markers) {
	return added.With(s.tree().appendUncovered(nil, before.tree())...)
}

// Len returns the number of markers.
func (s *Markers) Len() int {
	if s == nil {
		return 0
	}
	return s.size
}

// All yields the markers in order of prefix.
func (s *Markers) All(yield func(Marker) bool) { s.tree().each(yield) }

// List returns the markers in order of prefix.
func (s *Markers) List() []Marker {
	if s == nil {
		return nil
	}
	return slices.AppendSeq(make([]Marker, 0, s.size), s.All)
}

// Closed returns the markers whose seals have yet to be finished.
func (s *Markers) Closed() *Markers { return s.part(Closed) }

// Retired returns the markers of that stage. With keeps the very same result, unless it retires more.
func (s *Markers) Retired() *Markers { return s.part(Retired) }

func (s *Markers) part(stage Stage) *Markers {
	if s == nil || s.stage == stage {
		return s
	}
	return s.only[stage]
}

// WithoutSealed returns the markers of the other stages.
func (s *Markers) WithoutSealed() *Markers { return s.Retired().Merge(s.Closed()) }

// WithoutRecords returns what the set means to a disk that lacks some of the records stored with it. A Sealed marker
// speaks of those records, and so is only Closed there.
func (s *Markers) WithoutRecords() (weaker *Markers) {
	markers := s.List()
	for i := range markers {
		if markers[i].Stage == Sealed {
			markers[i].Stage = Closed
		}
	}
	return weaker.With(markers...)
}

// Digest stands for a set of markers: it has a sum of hashes for each bucket that is not empty. Two sets share a digest
// about as seldom as two boots share an id.
type Digest string

// buckets is how many parts of a set are compared separately. One new marker among thousands then costs a page a small
// part of them.
const buckets = 32

func (m Marker) hash() (h uint64) {
	for _, b := range m.Append(make([]byte, 0, 64)) {
		h = paxos.Mix(h + uint64(b) + 1)
	}
	return h
}

func digestOf(sums *[buckets]uint64) Digest {
	var b []byte
	for bucket, sum := range sums {
		if sum != 0 {
			b = wire.AppendWord(append(b, byte(bucket)), sum)
		}
	}
	return Digest(b)
}

func (d Digest) sums() (sums [buckets]uint64) {
	for r := wire.NewReader([]byte(d)); r.Len() > 0; {
		bucket := r.UpTo(buckets - 1)
		sums[bucket] = r.Word()
	}
	return sums
}

// Digest returns the set's digest, which is empty for the empty set.
func (s *Markers) Digest() Digest {
	if s == nil {
		return ""
	}
	return s.digest
}

// Beyond returns the markers that the set with the given digest may lack.
func (s *Markers) Beyond(theirs Digest) (beyond *Markers) {
	switch theirs {
	case s.Digest():
		return nil
	case "":
		return s
	}
	here, there := s.Digest().sums(), theirs.sums()
	return beyond.With(slices.DeleteFunc(s.List(), func(m Marker) bool {
		bucket := m.hash() % buckets
		return here[bucket] == there[bucket]
	})...)
}

// Append appends the set's encoding to b.
func (s *Markers) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(s.Len()))
	for m := range s.All {
		b = m.Append(b)
	}
	return b
}

// ReadMarkers decodes what Markers.Append wrote.
func ReadMarkers(r *wire.Reader) (s *Markers) {
	var markers []Marker
	for range r.Count() {
		markers = append(markers, ReadMarker(r))
	}
	return s.With(markers...)
}

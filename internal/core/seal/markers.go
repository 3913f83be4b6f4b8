package seal

import (
	"cmp"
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
	list   []entry // in order of prefix
	digest Digest
	// only has the markers of Closed and of Retired by themselves, if the set has several stages.
	only  [Retired + 1]*Markers
	mixed bool
}

type entry struct {
	Marker
	// outer is the last earlier entry whose prefix begins this one's, or -1.
	outer int32
	hash  uint64
}

func compareEntries(a, b entry) int {
	return cmp.Or(a.Span.compare(b.Span), cmp.Compare(a.Stage, b.Stage))
}

// index makes a set of sorted entries, without its parts by stage.
func index(list []entry) *Markers {
	if len(list) == 0 {
		return nil
	}
	var sums [buckets]uint64
	for i := range list {
		outer := int32(i) - 1
		for outer >= 0 && !strings.HasPrefix(list[i].Span.Prefix, list[outer].Span.Prefix) {
			outer = list[outer].outer
		}
		list[i].outer = outer
		sums[list[i].hash%buckets] += list[i].hash
	}
	return &Markers{list: slices.Clip(list), digest: digestOf(&sums)}
}

func (s *Markers) entries() []entry {
	if s == nil {
		return nil
	}
	return s.list
}

func (s *Markers) filter(keep func(*entry) bool) (kept []entry) {
	for i := range s.entries() {
		if keep(&s.list[i]) {
			kept = append(kept, s.list[i])
		}
	}
	return kept
}

// setOf is index with the parts by stage. It takes over those of was that have not changed.
func setOf(list []entry, was *Markers) *Markers {
	s := index(list)
	if !slices.ContainsFunc(list, func(e entry) bool { return e.Stage != list[0].Stage }) {
		return s
	}
	s.mixed = true
	for _, stage := range [...]Stage{Closed, Retired} {
		s.only[stage] = index(s.filter(func(e *entry) bool { return e.Stage == stage }))
		if old := was.part(stage); slices.Equal(old.entries(), s.only[stage].entries()) {
			s.only[stage] = old
		}
	}
	return s
}

// search returns the last entry whose prefix is at most name. Every entry whose prefix begins name is that entry, or
// is reached from it through outer.
func (s *Markers) search(name string) int32 {
	low, high := 0, len(s.entries())
	for low < high {
		if middle := (low + high) / 2; s.list[middle].Span.Prefix <= name {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return int32(low) - 1
}

// Stage returns the highest stage of the markers that hold a name.
func (s *Markers) Stage(name string) Stage {
	if s == nil {
		return Open
	}
	return s.stage(name)
}

func (s *Markers) stage(name string) (stage Stage) {
	for i := s.search(name); i >= 0; i = s.list[i].outer {
		if e := &s.list[i]; e.Stage > stage && e.Span.Contains(name) {
			stage = e.Stage
		}
	}
	return stage
}

// StageOf returns the highest stage of the markers that include the whole of a span.
func (s *Markers) StageOf(span Span) Stage { return s.stageOf(span, nil) }

func (s *Markers) stageOf(span Span, except *entry) (stage Stage) {
	for i := s.search(span.Prefix); i >= 0; i = s.list[i].outer {
		if e := &s.list[i]; e != except && e.Stage > stage && e.Span.Includes(span) {
			stage = e.Stage
		}
	}
	return stage
}

// With returns the set with markers added, and without those that are then covered. It returns s itself if that covers
// them all. Otherwise it takes time in proportion to the set.
func (s *Markers) With(markers ...Marker) *Markers {
	var list []entry
	for _, m := range markers {
		if m.Span.Kind != 0 && s.StageOf(m.Span) < m.Stage {
			list = append(list, entry{Marker: m, hash: m.hash()})
		}
	}
	if len(list) == 0 {
		return s
	}
	slices.SortFunc(list, compareEntries)
	added := index(slices.Compact(list))
	news := added.filter(func(e *entry) bool { return added.stageOf(e.Span, e) < e.Stage })
	list = make([]entry, 0, s.Len()+len(news))
	for _, old := range s.entries() {
		for len(news) > 0 && compareEntries(news[0], old) < 0 {
			list, news = append(list, news[0]), news[1:]
		}
		if added.StageOf(old.Span) < old.Stage {
			list = append(list, old)
		}
	}
	return setOf(append(list, news...), s)
}

// Merge is With for all the markers of another set.
func (s *Markers) Merge(other *Markers) *Markers { return s.With(other.List()...) }

// Len returns the number of markers.
func (s *Markers) Len() int { return len(s.entries()) }

// All yields the markers in order of prefix.
func (s *Markers) All(yield func(Marker) bool) {
	for i := 0; i < s.Len() && yield(s.list[i].Marker); i++ {
	}
}

// List returns the markers in order of prefix.
func (s *Markers) List() []Marker {
	if s == nil {
		return nil
	}
	return slices.Collect(s.All)
}

// Closed returns the markers whose seals have yet to be finished.
func (s *Markers) Closed() *Markers { return s.part(Closed) }

// Retired returns the markers of that stage. With keeps the very same result, unless it retires more.
func (s *Markers) Retired() *Markers { return s.part(Retired) }

func (s *Markers) part(stage Stage) *Markers {
	if s == nil || !s.mixed && s.list[0].Stage == stage {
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
	for _, b := range m.Append(nil) {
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
func (s *Markers) Beyond(theirs Digest) *Markers {
	switch theirs {
	case s.Digest():
		return nil
	case "":
		return s
	}
	here, there := s.Digest().sums(), theirs.sums()
	return setOf(s.filter(func(e *entry) bool { return here[e.hash%buckets] != there[e.hash%buckets] }), nil)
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

package sums

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Under load two replicas never hold the same, since some decisions are always on their way. But a proposal bears the
// time at which it was made, which is the same on every replica. So they can compare just their ripe records: those
// from before some second, a few seconds ago. In a healthy group these are equal, whatever the load.
//
// For that, the sums keep the records of each recent second apart. clocks.go says which are recent. No answer rests on
// that: if two replicas leave out different records, the comparison shows a difference.

const (
	// RipeSeconds is how old a proposal must be, at least, to be ripe. By then its call has ended.
	RipeSeconds = 2
	// keptSeconds is how far from the present a second is kept apart. The rest of it is for clocks that differ.
	keptSeconds = 5
)

// second is the records whose proposals were made in one second.
type second struct {
	unix int64
	last int64 // when the last of them came, by the node's own clock
	// since is a point of the change log before all their writes.
	since              changelog.Point
	digest             iblt.Digest
	decided, undecided []iblt.Digest
	sketched           int // how many of decided the sketch has
	hash               iblt.SetHash
}

var spareSeconds = sync.Pool{New: func() any { return new(second) }}

// putIn adds a record to the set hash of its second, or of the ripe records if that is nil, and sooner or later to the sketch.
func (s *Sums) putIn(hash iblt.Digest, sec *second, t codec.Traits) {
	if sec == nil {
		s.ripe.Add(hash)
		s.sketch.Add(hash)
		return
	}
	sec.hash.Add(hash)
	if sec.digest = sec.digest.Plus(hash); t&codec.Decided != 0 {
		sec.decided = append(sec.decided, hash)
	} else {
		sec.undecided = append(sec.undecided, hash)
		s.sketch.Add(hash)
	}
}

// sketchSecond adds a second's decisions to the sketch. A node has hundreds of sketches, so each cell misses the
// processor's cache, unless many records are added at once.
func (s *Sums) sketchSecond(sec *second) {
	for _, hash := range sec.decided[sec.sketched:] {
		s.sketch.Add(hash)
	}
	sec.sketched = len(sec.decided)
}

// wholeSketch returns the sketch of all the records.
func (s *Sums) wholeSketch() iblt.Sketch {
	for _, sec := range s.unripe {
		s.sketchSecond(sec)
	}
	return s.sketch
}

// proposedIn returns the second of an encoded record's proposal. Its time in milliseconds is the record's last field, and
// takes six bytes from 1971 to 2109. Any other record gives a second at random, but the same one on every replica.
func proposedIn(record []byte, now int64) int64 {
	if record[0] != codec.DecidedByte && record[len(record)-1] == 0 {
		return now // a promise bears no time
	}
	at, _ := binary.Uvarint(record[max(0, len(record)-6):])
	return int64(at / 1000)
}

// secondOf returns the second of a record that was written just after a point, or nil if that is not recent.
func (s *Sums) secondOf(record []byte, after changelog.Point, now *Present) *second {
	unix := proposedIn(record, now.Unix)
	if !now.isRecent(unix) {
		return nil
	}
	for _, sec := range slices.Backward(s.unripe) {
		if sec.unix == unix && now.own-sec.last <= apartSeconds {
			if sec.last = now.own; after.Seq < sec.since.Seq { // a vote is summed after the decisions that follow it
				sec.since = after
			}
			return sec
		}
	}
	sec := spareSeconds.Get().(*second)
	*sec = second{unix: unix, last: now.own, since: after, decided: sec.decided[:0]}
	if n := len(s.unripe); n > 0 {
		sec.decided = slices.Grow(sec.decided, len(s.unripe[n-1].decided)*5/4)
	}
	s.unripe = append(s.unripe, sec)
	return sec
}

// Ripen stops keeping apart the seconds that are no longer recent.
func (s *Sums) Ripen(now *Present) {
	if now.own == s.ripenedAt {
		return
	}
	s.ripenedAt = now.own
	s.unripe = slices.DeleteFunc(s.unripe, func(sec *second) bool {
		if now.isRecent(sec.unix) {
			return false
		}
		s.ripe.Plus(&sec.hash)
		s.sketchSecond(sec)
		spareSeconds.Put(sec)
		return true
	})
}

// takeOut forgets a record that is replaced, and returns the set hash to remove it from. A decision is replaced only by
// a conflict, and is not looked for. Until its second ripens, comparisons of the ripe records may then fail.
func (s *Sums) takeOut(hash iblt.Digest) *iblt.SetHash {
	for _, sec := range s.unripe {
		if i := slices.Index(sec.undecided, hash); i >= 0 {
			sec.undecided[i] = sec.undecided[0]
			sec.undecided, sec.digest = sec.undecided[1:], sec.digest.Minus(hash)
			return &sec.hash
		}
	}
	return &s.ripe
}

// setHash returns the set hash of all the records.
func (s *Sums) setHash() *iblt.SetHash {
	all := s.ripe
	for _, sec := range s.unripe {
		all.Plus(&sec.hash)
	}
	return &all
}

// Part is a group's records, without those of some recent seconds.
type Part struct {
	Count  uint64
	digest iblt.Digest
	hash   iblt.SetHash
	sketch iblt.Sketch // nil if none was asked for
	// UpTo is a point after which every record that is left out was written: the head, if none is.
	UpTo changelog.Point
}

// Part returns the records that a cut leaves, with a sketch of some width unless that is 0.
// The sums must be those of the count records that the group holds at head.
func (s *Sums) Part(cut Cut, width iblt.Width, count uint64, head changelog.Point) Part {
	p := Part{Count: count, digest: s.Digest, hash: s.ripe, UpTo: head}
	if width > 0 {
		p.sketch = s.wholeSketch().Fold(width)
	}
	for _, sec := range s.unripe {
		if !cut.leavesOut(sec.unix, s.ripenedAt-sec.last) {
			p.hash.Plus(&sec.hash)
			continue
		}
		if sec.since.Seq < p.UpTo.Seq {
			p.UpTo = sec.since
		}
		p.leaveOut(sec)
	}
	return p
}

func (p *Part) leaveOut(sec *second) {
	p.Count, p.digest = p.Count-uint64(len(sec.decided)+len(sec.undecided)), p.digest.Minus(sec.digest)
	if p.sketch != nil {
		for _, hash := range slices.Concat(sec.decided, sec.undecided) {
			p.sketch.Remove(hash)
		}
	}
}

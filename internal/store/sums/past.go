package sums

import (
	"maps"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Past is some Sums as they were at one moment. It keeps the edits since then, and undoes them on demand, since a copy
// of the sums of 10,000 groups takes 160 MB. Until Detach, every change of the sums must be an edit that it is told of.
type Past struct {
	present   *Sums // nil once the past is encoded
	undecided Names
	edits     [][2]iblt.Digest
	encoded   []byte
	room      *encoding // of encoded, if that is from spareEncodings
}

type encoding [iblt.EncodedBytes + 64]byte // with a few undecided names

// spareEncodings are for busy groups, each of which detaches at every checkpoint.
var spareEncodings = sync.Pool{New: func() any { return new(encoding) }}

// MaxEdits take less room than an encoding.
const MaxEdits = 256

// Remember returns the sums as they are now.
func (s *Sums) Remember() *Past {
	if s.few != nil {
		return &Past{encoded: s.Append(nil)}
	}
	return &Past{present: s, undecided: maps.Clone(s.Undecided)}
}

// Edited takes note of a record that the sums have just taken in, in place of another or of none.
func (p *Past) Edited(was, now iblt.Digest) {
	if p.present == nil {
		return
	}
	if p.edits = append(p.edits, [2]iblt.Digest{was, now}); len(p.edits) == MaxEdits {
		p.Detach()
	}
}

// Detach copies the past, after which the sums may change in any way.
func (p *Past) Detach() {
	if p.present != nil {
		room := spareEncodings.Get().(*encoding)
		*p = Past{encoded: p.Append(room[:0]), room: room}
	}
}

// Append appends what Sums.Append would have at that moment, and ends the use of p.
func (p *Past) Append(b []byte) []byte {
	defer func() { *p = Past{} }()
	if p.present == nil {
		if b = append(b, p.encoded...); p.room != nil {
			spareEncodings.Put(p.room)
		}
		return b
	}
	s := Sums{Digest: p.present.Digest, sketch: p.present.wholeSketch(), ripe: *p.present.setHash(), Undecided: p.undecided}
	if len(p.edits) > 0 {
		s.sketch = slices.Clone(s.sketch)
	}
	for _, e := range p.edits {
		if was, now := e[0], e[1]; was == (iblt.Digest{}) {
			s.remove(now)
		} else {
			s.Replace(now, was)
		}
	}
	return s.Append(b)
}

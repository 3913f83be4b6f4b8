package store

import (
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// summary is what one replica tells another of a part of its records. A replica.Summary is one or two of them. The first
// is the part in which the caller wants to hold all that the source does.
type summary struct {
	before int64 // as for partBefore
	digest iblt.Digest
	count  uint64
	sketch iblt.Sketch // nil in a probe
	check  string      // of the set hash
	// deleted stands for the retired spans that the counts leave out. Replicas delete at different moments, and one that
	// is ahead must not be taken to lag. Until they are even, a copy follows the change log.
	deleted uint64
}

// deletedTag is 0 if nothing has been deleted. The caller holds g.mu.
func (g *Group) deletedTag() uint64 {
	if g.deleted == nil {
		return 0
	}
	return xxhash.Sum64String(string(g.deleted.Digest()))
}

// everything is the second that all records are before.
const everything = math.MaxInt64

func ripeBefore() int64 { return time.Now().Unix() - ripeSeconds }

// Summary implements replica.Disk. Its sketches are as wide as the source asked. It describes the ripe records too,
// which give the caller a place in the source's log even when more is on its way than a sketch can decode.
func (g *Group) Summary(after replica.Cursor, probe bool) replica.Summary {
	return g.summarize(after, probe, everything, ripeBefore())
}

// RipeSummary is Summary for a caller who wants only the ripe records, since the others are probably on their way.
// Changes then sends nothing beyond a cursor that is Level.
func (g *Group) RipeSummary(after replica.Cursor, probe bool) replica.Summary {
	return g.summarize(after, probe, ripeBefore())
}

func (g *Group) summarize(after replica.Cursor, probe bool, seconds ...int64) replica.Summary {
	var width iblt.Width
	if !probe {
		width = decodeCursor(after).width
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	var b []byte
	for _, before := range seconds {
		p := g.partBefore(before, width)
		b = wire.AppendUint(p.digest.Append(wire.AppendUint(b, uint64(before))), p.count)
		if b = wire.AppendBool(b, !probe); !probe {
			b = p.sketch.Append(b)
		}
		b = wire.AppendUint(wire.AppendString(b, p.hash.Check()), g.deletedTag())
	}
	return replica.Summary(b)
}

// decodeSummary takes what it cannot read for a replica that holds nothing.
func decodeSummary(encoded replica.Summary) (parts []summary) {
	r := wire.NewReader([]byte(encoded))
	for len(parts) == 0 || len(parts) == 1 && r.Len() > 0 {
		s := summary{before: int64(r.Uint()), digest: iblt.ReadDigest(&r), count: r.Uint()}
		if r.Bool() {
			s.sketch = iblt.Read(&r)
		}
		s.check, s.deleted = r.Text(), r.Uint()
		parts = append(parts, s)
	}
	if r.Finish() != nil {
		return []summary{{before: everything}}
	}
	return parts
}

// against returns how a part differs from the caller's, if that can be told and the summary's check bears it out.
func (ours *part) against(have *summary) (d iblt.Difference, known bool) {
	if have.digest == ours.digest && have.count == ours.count && ours.hash.Confirms(d, have.check) {
		return d, true
	}
	if ours.sketch == nil {
		return d, false
	}
	d, known = ours.sketch.Against(have.sketch)
	return d, known && have.count+uint64(len(d.Ours)) == ours.count+uint64(len(d.Theirs)) && ours.hash.Confirms(d, have.check)
}

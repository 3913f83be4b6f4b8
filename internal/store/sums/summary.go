package sums

import (
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Summary is what one replica tells another of a part of its records. A replica.Summary is one or two of them. The first
// is the part in which the caller wants to hold all that the source does.
type Summary struct {
	Cut    Cut
	digest iblt.Digest
	Count  uint64
	Sketch iblt.Sketch // nil in a probe
	check  string      // of the set hash
	// Deleted stands for the retired spans that the counts leave out. Replicas delete at different moments, and one that
	// is ahead must not be taken to lag. Until they are even, a copy follows the change log.
	Deleted uint64
}

// AppendSummary appends the summary of the part that a cut has left.
func (p *Part) AppendSummary(b []byte, cut Cut, deleted uint64) []byte {
	b = wire.AppendUint(p.digest.Append(cut.append(b)), p.Count)
	if b = wire.AppendBool(b, p.sketch != nil); p.sketch != nil {
		b = p.sketch.Append(b)
	}
	return wire.AppendUint(wire.AppendString(b, p.hash.Check()), deleted)
}

// DecodeSummary takes what it cannot read for a replica that holds nothing.
func DecodeSummary(encoded replica.Summary) (parts []Summary) {
	r := wire.NewReader([]byte(encoded))
	for len(parts) == 0 || len(parts) == 1 && r.Len() > 0 {
		s := Summary{Cut: readCut(&r), digest: iblt.ReadDigest(&r), Count: r.Uint()}
		if r.Bool() {
			s.Sketch = iblt.Read(&r)
		}
		s.check, s.Deleted = r.Text(), r.Uint()
		parts = append(parts, s)
	}
	if r.Finish() != nil {
		return []Summary{{Cut: Everything}}
	}
	return parts
}

// Against returns how a part differs from the caller's, if that can be told and the summary's check bears it out.
func (p *Part) Against(have *Summary) (d iblt.Difference, known bool) {
	if have.digest == p.digest && have.Count == p.Count && p.hash.Confirms(d, have.check) {
		return d, true
	}
	if p.sketch == nil {
		return d, false
	}
	d, known = p.sketch.Against(have.Sketch)
	return d, known && have.Count+uint64(len(d.Ours)) == p.Count+uint64(len(d.Theirs)) && p.hash.Confirms(d, have.check)
}

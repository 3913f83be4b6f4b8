package store

import (
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/cursor"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// A caller whose cursor has left the change log has to scan its source, though it may hold nearly all the same records.
// So before each page it reads its own next records, and sends their hashes: as a sketch, or as a list if they are few.
// The source reads the same range of names, and sends the records whose hashes the caller lacks.
//
// That is the page of a plain scan, less some records that would have changed nothing:
//
//   - A record is left out only if the caller held the very same bytes when it read the range. A replica's records only
//     grow, or give way to a marker, so it still holds them when the page arrives. A Range must not outlive its replica.
//   - The source compares and sends from one snapshot, which is no older than the cursor's point. What either of the two
//     writes meanwhile is just one more difference, and the change log names what the source writes later.
//   - The cursor passes a name only if all that the snapshot has before it was sent or left out. If a sketch cannot be
//     decoded in full, the cursor stays, and the caller tries a shorter range. A list never fails.
//
// The hashes have a salt that is drawn for each range, so no client can choose records whose hashes cancel.
// journal/comparing-ranges.md has the odds of a false match.

const (
	// A range ends at either of these, so that it is a few milliseconds of work at each end.
	rangeRecords = 32 << 10
	rangeBytes   = 2 << 20
	// listedRecords have hashes that take less room than the widest sketch.
	listedRecords = 512
	// rangeTag begins a summary that has a range. No other begins so, and release 0.3.0 takes it for that of an empty disk.
	rangeTag = "\x00"
)

// Range describes the records that a group held from the name at which a scan goes on.
type Range struct {
	// Last is the greatest slot that was read, or "" if the group held none from there on.
	Last string

	from, to string // to is not included, and "" is no bound
	salt     iblt.Digest
	count    int
	sketch   iblt.Sketch // nil if the hashes are listed
	listed   []iblt.Digest
	expected Density
	name     []byte // for hash
}

// Density is how many differences a scan expects for each record of its caller. It is advice.
type Density float64

func (r *Range) hash(slot, record []byte) iblt.Digest {
	r.name = append(r.salt.Append(r.name[:0]), slot...)
	return iblt.Hash(codec.TextOf(r.name), record)
}

// HasBegunScan reports whether a source has said that the copy with a cursor has to scan.
func HasBegunScan(encoded replica.Cursor) bool { return cursor.Decode(encoded).Scanning }

// ReadRange reads the records that follow a cursor, as far as their differences will probably fit a page. It calls pause every few
// dozen microseconds.
func (g *Group) ReadRange(after replica.Cursor, expected Density, pause func()) (*Range, error) {
	fit, fewest := 0.75*Density(g.store.limits.pageEntries), max(1, listedRecords/32)
	expected = min(expected, fit/Density(fewest))
	most := max(fewest, int(min(Density(rangeRecords), fit/expected)))
	r := &Range{from: cursor.Decode(after).From, salt: iblt.Digest{rand.Uint64(), rand.Uint64()}, expected: expected}
	sketch := iblt.New(iblt.Full)
	err := g.store.use(func() error {
		return g.iterate(r.from, func(held *records) error {
			var last []byte
			held.pause = pause
			for bytes := 0; r.to == "" && held.Next(); {
				if last = append(last[:0], held.Slot()...); r.count == most || bytes >= rangeBytes {
					r.to = string(last)
					continue
				}
				hash := r.hash(held.Slot(), held.Value())
				if sketch.Add(hash); r.count < listedRecords {
					r.listed = append(r.listed, hash)
				}
				r.count, bytes = r.count+1, bytes+len(last)+len(held.Value())
			}
			r.Last = string(last)
			return nil
		})
	})
	if r.count > len(r.listed) {
		r.sketch, r.listed = sketch.Fold(iblt.WidthFor(int(expected*Density(r.count)))), nil
	}
	return r, err
}

// Expect returns what to expect of the next range, by the page that has answered this one.
func (r *Range) Expect(page *replica.Changes) Density {
	next, count := cursor.Decode(page.Next), Density(max(1, r.count))
	switch {
	case next.Scanning && next.From == r.from: // the sketch could not be decoded
		return max(4*Density(r.sketch.Width().Capacity())/count, 2*r.expected)
	case next.Scanning && next.From != r.to: // the page was full
		return max(Density(iblt.Full.Capacity())/count, 2*r.expected)
	}
	return max(Density(len(page.Entries))/count, r.expected/2)
}

// AddTo returns a summary of the same group, with the range. A nil Range adds nothing.
func (r *Range) AddTo(summary replica.Summary) replica.Summary {
	if r == nil {
		return summary
	}
	b := r.salt.Append(wire.AppendString(wire.AppendString([]byte(rangeTag), r.from), r.to))
	if b = wire.AppendBool(wire.AppendUint(b, uint64(r.count)), r.sketch != nil); r.sketch != nil {
		b = r.sketch.Append(b)
	}
	for _, hash := range r.listed {
		b = hash.Append(b)
	}
	return replica.Summary(append(b, summary...))
}

// HasRange reports whether a page for a summary may be long work.
func HasRange(summary replica.Summary) bool { return strings.HasPrefix(string(summary), rangeTag) }

// splitRange undoes AddTo. It takes what it cannot read for a replica that holds nothing.
func splitRange(summary replica.Summary) (*Range, replica.Summary) {
	if !HasRange(summary) {
		return nil, summary
	}
	in := wire.NewReader([]byte(summary[len(rangeTag):]))
	r := &Range{from: in.Text(), to: in.Text(), salt: iblt.ReadDigest(&in), count: int(in.Uint32())}
	if in.Bool() {
		r.sketch = iblt.Read(&in)
	}
	for r.sketch == nil && len(r.listed) < r.count && in.Len() > 0 {
		r.listed = append(r.listed, iblt.ReadDigest(&in))
	}
	if in.Len() == 0 || r.to != "" && r.to <= r.from { // a reader that has failed has nothing left
		return nil, ""
	}
	return r, summary[len(summary)-in.Len():]
}

// hashed is a record of the source. Its bytes are valid until the next is read.
type hashed struct {
	slot, value []byte
	hash        iblt.Digest
}

// scanRange adds the records of the caller's range that it lacks.
func (p *page) scanRange(held *records) error {
	theirs := p.theirs
	held.pause = p.pause
	lacking := func(yield func(hashed) bool) {
		listed := make(map[iblt.Digest]bool, len(theirs.listed))
		for _, hash := range theirs.listed {
			listed[hash] = true
		}
		for held.Next() && (theirs.to == "" || string(held.Slot()) < theirs.to) {
			if h := (hashed{held.Slot(), held.Value(), theirs.hash(held.Slot(), held.Value())}); !listed[h.hash] && !yield(h) {
				return
			}
		}
	}
	if theirs.sketch != nil {
		kept := spareRanges.Get().(*keptRange)
		defer spareRanges.Put(kept)
		if lacking = kept.against(theirs, lacking); lacking == nil {
			return nil
		}
	}
	for h := range lacking {
		if p.full() {
			p.at.From = string(h.slot)
			return nil
		}
		record, err := codec.DecodeRecord(h.value)
		if err != nil {
			return err
		}
		p.add(string(h.slot), record)
	}
	if p.at.From = theirs.to; theirs.to == "" {
		p.at.MoveTo(p.at.Point)
	}
	return nil
}

// keptRange holds the source's records of a range, since a sketch tells only their hashes, and only at the end.
type keptRange struct {
	bytes  []byte
	hashes []iblt.Digest
}

var spareRanges = sync.Pool{New: func() any { return new(keptRange) }}

// against returns those of the records that the caller's sketch lacks, or nil if that cannot be told.
func (k *keptRange) against(theirs *Range, ours iter.Seq[hashed]) iter.Seq[hashed] {
	k.bytes, k.hashes = k.bytes[:0], k.hashes[:0]
	sketch := iblt.New(theirs.sketch.Width())
	for h := range ours {
		if len(k.hashes) > theirs.count+len(sketch) || len(k.bytes) > 2*rangeBytes {
			return nil
		}
		sketch.Add(h.hash)
		k.bytes, k.hashes = codec.AppendBytes(codec.AppendBytes(k.bytes, h.slot), h.value), append(k.hashes, h.hash)
	}
	difference, decoded := sketch.Against(theirs.sketch)
	var lacking []hashed
	for i, r := 0, wire.NewReader(k.bytes); i < len(k.hashes) && len(lacking) < len(difference.Ours); i++ {
		if h := (hashed{r.Bytes(), r.Bytes(), k.hashes[i]}); difference.Ours[h.hash] {
			lacking = append(lacking, h)
		}
	}
	if !decoded || len(lacking) < len(difference.Ours) {
		return nil
	}
	return slices.Values(lacking)
}

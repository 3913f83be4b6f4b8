// Package usage estimates what a store holds, with few reads, for an operator.
package usage

import (
	"cmp"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store"
)

// Size is an amount of records, decided or not.
type Size struct {
	Records uint64 `json:"records"`
	Bytes   uint64 `json:"bytes"`
}

// Plus returns the sum.
func (s Size) Plus(other Size) Size { return Size{s.Records + other.Records, s.Bytes + other.Bytes} }

func (s Size) scaled(by float64) Size {
	return Size{uint64(float64(s.Records) * by), uint64(float64(s.Bytes) * by)}
}

func sizeOf(e *replica.Entry) Size {
	return Size{1, uint64(len(e.Slot) + len(e.Record.Append(nil)))}
}

// A range is read up to exactRecords or exactBytes. Beyond that, the indexes say how much it holds.
const exactRecords, exactBytes = 2000, 1 << 20

func (s Size) large() bool { return s.Records >= exactRecords || s.Bytes >= exactBytes }

// measured returns what the indexes say of a range, of which some has been read.
func measured(g *store.Group, r seal.Range, read Size) Size {
	records, bytes := g.Measure(r)
	return Size{max(uint64(records), read.Records), max(uint64(bytes), read.Bytes)}
}

// partsOf returns a span's ranges, split where each notation reaches the watermark. The first names of a part are then
// typical of it. For example, 2027-06-01 sorts before 2027/01/01, and so lies in the range up to that date.
func partsOf(span seal.Span) (parts []seal.Range) {
	if !span.IsDated() {
		return span.Ranges(0)
	}
	const day = 24 * 60 * 60 * 1000
	var ends []string
	for _, watermark := range []uint64{span.Watermark, span.Watermark / day * day} {
		for _, r := range (seal.Span{Kind: span.Kind, Prefix: span.Prefix, Watermark: watermark}).Ranges(max(watermark, 1) - 1) {
			ends = append(ends, r.To)
		}
	}
	slices.Sort(ends)
	for _, r := range span.Ranges(0) {
		for _, end := range ends {
			if r.From < end && end < r.To {
				parts, r.From = append(parts, seal.Range{From: r.From, To: end}), end
			}
		}
		parts = append(parts, r)
	}
	return parts
}

// maxSamples bounds the reads in one range.
const maxSamples = 32

// Estimate returns about how much a group holds in a span. It is shown before a deletion, so where the names that it has read
// say nothing of the rest of a range, it counts all of that.
func Estimate(g *store.Group, span seal.Span) (total Size, err error) {
	for _, r := range partsOf(span) {
		for samples := 0; r.From != "" && err == nil; samples++ {
			var inside Size
			if samples < maxSamples {
				inside, r.From, err = estimateStart(g, span, r)
			} else {
				inside, r.From = measured(g, r, Size{Records: 1}), ""
			}
			total = total.Plus(inside)
		}
	}
	return total, err
}

// estimateStart reads the first names of a range, and estimates as much of it as they are typical of. It returns where the rest begins, if any is left.
func estimateStart(g *store.Group, span seal.Span, r seal.Range) (inside Size, rest string, err error) {
	var read, undated Size
	var last, notation string // of the last name that is too young
	err = g.ScanFrom(r.From, func(e replica.Entry) bool {
		if r.To != "" && e.Slot >= r.To {
			return false
		}
		if read, last = read.Plus(sizeOf(&e)), e.Slot; span.Contains(e.Slot) {
			inside = inside.Plus(sizeOf(&e))
		} else if _, length := span.TimeOf(strings.TrimPrefix(e.Slot, span.Prefix)); length == 0 {
			undated = undated.Plus(sizeOf(&e))
		} else {
			notation = notationOf(e.Slot[len(span.Prefix):][:length])
		}
		return !read.large()
	})
	if !read.large() {
		return inside, "", err
	} else if notation == "" {
		return measured(g, r, read), "", err
	}
	// Young names of one notation may sort before old ones of another, as the ULID 01MB... does before the UUIDv7 01a0...
	alike, _ := seal.Prefix(span.Prefix + notation).Range()
	if end := max(alike.To, last+"\x00"); end < r.To {
		r.To, rest = end, end
	}
	return measured(g, r, read).scaled(float64(inside.Records) / float64(read.Records-undated.Records)), rest, err
}

// notationOf returns as much of the start of a time as tells it from the times in other notations: 01M, 01a0 or 2027-.
func notationOf(time string) string {
	const ulidBytes, uuidBytes = 26, 36
	switch len(time) {
	case ulidBytes:
		return time[:3]
	case uuidBytes:
		return time[:4]
	}
	return time[:5]
}

// Prefix is how much lies under a first segment of names, such as "batch/". The empty prefix stands for all the rest.
type Prefix struct {
	Prefix string `json:"prefix"`
	Size
}

const (
	// mostPrefixes are listed.
	mostPrefixes = 32
	// Names are spread evenly over the groups, so ByPrefix stops after the group in which it has read this much.
	sampleRecords, sampleBytes = 20_000, 16 << 20
)

// ByPrefix returns about how much of a store each first segment of clients' names takes, the largest first.
func ByPrefix(s *store.Store) (list []Prefix, err error) {
	sample := sample{sizes: map[string]Size{}}
	var all, sampled uint64
	for _, id := range s.Groups() {
		g := s.Group(id)
		count := g.Count()
		if all += count; !sample.hasRead(1) {
			sampled, err = sampled+count, cmp.Or(err, sample.add(g))
		}
	}
	for prefix, size := range sample.sizes {
		list = append(list, Prefix{prefix, size.scaled(float64(max(all, 1)) / float64(max(sampled, 1)))})
	}
	return largest(list), err
}

// largest sorts a list, and adds what does not fit to the rest.
func largest(list []Prefix) (kept []Prefix) {
	order := func(a, b Prefix) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), strings.Compare(a.Prefix, b.Prefix))
	}
	slices.SortFunc(list, order)
	var rest Prefix
	for _, p := range list {
		if p.Prefix == "" || len(kept) == mostPrefixes-1 {
			rest.Size = rest.Plus(p.Size)
		} else {
			kept = append(kept, p)
		}
	}
	if rest.Records > 0 {
		kept = append(kept, rest)
	}
	slices.SortFunc(kept, order)
	return kept
}

type sample struct {
	sizes map[string]Size
	read  Size
}

func (s *sample) hasRead(times uint64) bool {
	return s.read.Records >= times*sampleRecords || s.read.Bytes >= times*sampleBytes
}

// add reads a group, and skips to the end of each prefix that turns out to be large.
func (s *sample) add(g *store.Group) (err error) {
	clients, _ := seal.Prefix("").Range()
	for from := clients.From; from != "" && err == nil; {
		var prefix, first, last string
		var read Size
		err = g.ScanFrom(from, func(e replica.Entry) bool {
			if next := e.Slot[:strings.IndexByte(e.Slot, '/')+1]; next != prefix || first == "" {
				s.sizes[prefix] = s.sizes[prefix].Plus(read)
				prefix, first, read = next, e.Slot, Size{}
			}
			size := sizeOf(&e)
			last, read, s.read = e.Slot, read.Plus(size), s.read.Plus(size)
			return !read.large() && !s.hasRead(5)
		})
		if from = ""; s.hasRead(5) { // there are too many prefixes to tell apart
			prefix, read = "", measured(g, seal.Range{From: first}, read)
		} else if read.large() {
			skipped, _ := seal.Prefix(cmp.Or(prefix, last[:1])).Range()
			from, read = skipped.To, measured(g, seal.Range{From: first, To: skipped.To}, read)
		}
		s.sizes[prefix] = s.sizes[prefix].Plus(read)
	}
	return err
}

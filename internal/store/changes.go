package store

import (
	"maps"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Changes implements replica.Disk, in the cheapest of three ways that works:
//
//   - If the caller's summary shows which records it lacks, and they were written
//     lately, it sends just those. That needs no cursor, and no pause in the writes,
//     so it also keeps every cursor fresh.
//   - It follows the change log from the cursor.
//   - It scans the group, and then follows the log from where the scan began.
//
// A client can choose records whose digests and sketches cancel, so no record is left out on their word alone. A
// summary is believed if its check confirms it, and a cursor if its origin is in this store's ancestry.
func (g *Group) Changes(after replica.Cursor, summary replica.Summary, probe bool) (replica.Changes, error) {
	return g.beginPage(after, summary).finish(probe)
}

func (g *Group) beginPage(after replica.Cursor, summary replica.Summary) *page {
	p := &page{group: g, at: decodeCursor(after), have: decodeSummary(summary)}
	if !p.at.hasOrigin() || !g.store.history.Includes(p.at.origin) {
		p.at = cursor{width: p.at.width}
	}
	p.began = p.at
	p.compare()
	if p.compared && len(p.lacks.Ours) == 0 {
		p.at.moveTo(p.head)
	}
	return p
}

func (p *page) finish(probe bool) (replica.Changes, error) {
	err := p.group.store.use(func() error {
		if probe || p.askForWider() || p.done() {
			return nil
		}
		return p.fill()
	})
	if err != nil {
		return replica.Changes{}, err
	}
	p.at.lagging = p.have.count > p.count+uint64(iblt.Full.Capacity())
	p.at.origin = p.nextOrigin()
	return replica.Changes{Entries: p.entries, Next: p.at.encode(), End: p.done()}, nil
}

// nextOrigin returns the origin of the cursor that the page ends with.
func (p *page) nextOrigin() evidence.Stamp {
	switch {
	case p.at == noCursor:
		return evidence.Stamp{}
	case p.at.point == p.began.point && p.began.hasOrigin(): // the caller stores each cursor that differs
		return p.began.origin
	}
	return p.origin
}

// page is the state of one call of Changes.
type page struct {
	group  *Group
	head   point
	count  uint64         // of the records at the head
	origin evidence.Stamp // a commit by which the log had its head
	have   summary
	// If compared is set, the caller holds every record at the log's head but those in lacks.
	compared bool
	lacks    iblt.Difference
	// lacking has the slots of those records, or is nil unless pick has found them all.
	lacking map[string]bool

	began, at cursor
	entries   []replica.Entry
	bytes     int
}

func (p *page) done() bool { return p.at.point == p.head && !p.at.scanning }

func (p *page) full() bool {
	limits := &p.group.store.limits
	return len(p.entries) >= limits.pageEntries || p.bytes >= limits.pageBytes
}

func (p *page) add(slot string, record paxos.Record) {
	p.entries = append(p.entries, replica.Entry{Slot: slot, Record: record})
	p.bytes += sizeOfRecord(slot, record)
}

// askForWider chooses the width of the sketch that the caller should send next. It reports whether to send no
// records until then, because a wider sketch will probably show exactly which are missing.
func (p *page) askForWider() bool {
	have := &p.have
	gap := max(have.count, p.count) - min(have.count, p.count)
	switch {
	case p.compared:
		p.at.width = iblt.WidthFor(len(p.lacks.Ours) + len(p.lacks.Theirs))
	case gap > uint64(iblt.Full.Capacity()+p.group.store.limits.pageEntries):
		p.at.width = iblt.Narrow // no sketch can decode so large a difference, so ask for the cheapest
	case gap > uint64(iblt.Full.Capacity()):
		p.at.width = iblt.Full // a page ahead: under load, an empty page would let the gap grow too large again
	default:
		p.at.width = iblt.Full
		return have.sketch != nil && have.sketch.Width() < iblt.Full
	}
	return false
}

func (p *page) fill() error {
	if p.compared {
		if err := p.pick(); err != nil || p.done() {
			return err
		}
	}
	limit := 2 * p.group.store.limits.pageEntries
	if p.at.scanning {
		limit = 1
	}
	changes, valid := p.group.since(p.at.point, limit)
	if !valid || p.at.seq > p.head.seq {
		p.at.moveTo(p.head)
		p.at.scanning = true
	}
	if p.at.scanning {
		return p.group.iterate(p.at.from, p.scan)
	}
	return p.follow(changes)
}

// pick adds exactly the records that the sketches showed the caller to lack, and moves the cursor to the head of
// the log. Sketches give only hashes, so it searches the log backwards for their slots. If it cannot find them
// all, or they do not fit a page, it adds nothing. A record that was written again since the head is sent as it is
// now, which includes all that it held then.
func (p *page) pick() error {
	g, unnamed := p.group, maps.Clone(p.lacks.Ours)
	var slots []string
	g.backwards(p.head, func(c change) bool {
		if unnamed[c.hash] {
			delete(unnamed, c.hash)
			slots = append(slots, c.slot)
		}
		return len(unnamed) > 0 && p.head.seq-c.seq < g.store.limits.searchChanges
	})
	if len(unnamed) > 0 {
		return nil
	}
	p.lacking = map[string]bool{}
	for _, slot := range slots {
		p.lacking[slot] = true
	}
	for _, slot := range slots {
		record, err := g.lookUp(slot)
		if err != nil || p.bytes >= g.store.limits.pageBytes {
			p.entries, p.bytes = nil, 0
			return err
		}
		p.add(slot, record)
	}
	p.at.moveTo(p.head)
	return nil
}

// scan adds the next records in order of slot. It skips those that the sketches showed the caller to hold, unless
// the group was written since the comparison: the iterator may then show newer records.
func (p *page) scan(records *records) error {
	sift := p.compared && records.head == p.head
	read := 0
	for records.Next() {
		slot := string(records.Slot())
		if read++; p.full() || read > p.group.store.limits.siftRecords {
			p.at.from = slot
			return nil
		}
		if sift && !p.lacks.Ours[iblt.Hash(slot, records.Value())] {
			continue
		}
		record, err := decodeRecord(records.Value())
		if err != nil {
			return err
		}
		p.add(slot, record)
	}
	p.at.moveTo(p.at.point)
	return nil
}

// follow adds the present record of each slot that was written after p.at, unless the caller is known to hold the
// record at the log's head, which includes every earlier one. Otherwise a slot that is often written would be sent for
// each of its changes, which a slow link may never keep up with.
func (p *page) follow(changes []change) error {
	added := map[string]bool{}
	for i := 0; i < len(changes) && !p.full() && !p.done(); i++ {
		if slot := changes[i].slot; !added[slot] && (p.lacking == nil || p.lacking[slot]) {
			record, err := p.group.lookUp(slot)
			if err != nil {
				return err
			}
			added[slot] = true
			p.add(slot, record)
		}
		p.at.point = changes[i].point
	}
	return nil
}

// cursor stands for the records that a group held at a point or, while
// scanning, for those of them that sort before the slot from.
//
// A cursor is honoured only if this store descends from its origin, and the change log has that mark at that seq.
// The disk then held exactly that set of records, and since records only grow (paxos.Record.Merge), its present
// records include them. So a cursor outlasts a restart of its source, but not a rollback to before its origin.
type cursor struct {
	point
	// origin is a commit by which the source had reached the point. A cursor without one stands for nothing.
	origin   evidence.Stamp
	scanning bool
	from     string
	// width is that of the sketch which the source would like next. It is only advice.
	width iblt.Width
	// lagging says that the source held far fewer records than the caller. It too is only advice.
	lagging bool
}

var noCursor = cursor{width: iblt.Narrow}

func (c cursor) hasOrigin() bool { return c.origin != evidence.Stamp{} }

func (c cursor) encode() replica.Cursor {
	if c == noCursor {
		return ""
	}
	b := wire.AppendString(wire.AppendBool(c.point.append(nil), c.scanning), c.from)
	if b = wire.AppendBool(wire.AppendUint(b, uint64(c.width)), c.lagging); c.hasOrigin() {
		b = c.origin.Append(b)
	}
	return replica.Cursor(b)
}

// decodeCursor takes what it cannot read to stand for nothing.
func decodeCursor(encoded replica.Cursor) cursor {
	r := wire.NewReader([]byte(encoded))
	c := cursor{point: readPoint(&r), scanning: r.Bool(), from: r.Text(), width: iblt.ReadWidth(&r), lagging: r.Bool()}
	if r.Len() > 0 {
		c.origin = evidence.ReadStamp(&r)
	}
	if r.Finish() != nil {
		return noCursor
	}
	return c
}

// moveTo makes the cursor stand for all the records at a point.
func (c *cursor) moveTo(p point) { *c = cursor{point: p, width: c.width} }

// Scanning reports whether a cursor, of any store, has no place in a change log yet.
func Scanning(encoded replica.Cursor) bool {
	c := decodeCursor(encoded)
	return c.scanning || c.seq == 0
}

// AheadOfScan reports whether scan is a cursor that is Scanning, and the other has come further. They may be of any stores.
func AheadOfScan(other, scan replica.Cursor) bool {
	return Scanning(scan) && (!Scanning(other) || decodeCursor(other).from > decodeCursor(scan).from)
}

// Lagging reports whether the replica that returned the cursor then held far fewer records than the caller: more
// than a sketch can decode. Copying from that replica is mostly wasted until it has caught up.
func Lagging(encoded replica.Cursor) bool { return decodeCursor(encoded).lagging }

// summary is what one replica tells another of its records.
type summary struct {
	digest iblt.Digest
	count  uint64
	sketch iblt.Sketch // nil in a probe
	check  string      // of the set hash
}

// Summary implements replica.Disk. Its sketch is as wide as the source asked.
func (g *Group) Summary(after replica.Cursor, probe bool) replica.Summary {
	at := decodeCursor(after)
	g.mu.Lock()
	defer g.mu.Unlock()
	sums := g.settle()
	b := wire.AppendUint(sums.digest.Append(nil), g.count)
	if !probe {
		b = sums.sketch.Sketch().Fold(at.width).Append(b)
	}
	return replica.Summary(wire.AppendString(b, sums.sketch.SetHash().Check()))
}

// decodeSummary takes what it cannot read for a replica that holds nothing.
func decodeSummary(encoded replica.Summary) summary {
	r := wire.NewReader([]byte(encoded))
	s := summary{digest: iblt.ReadDigest(&r), count: r.Uint()}
	if r.Len() > 1+iblt.CheckBytes {
		s.sketch = iblt.Read(&r)
	}
	if s.check = r.Text(); r.Finish() != nil {
		return summary{}
	}
	return s
}

// compare notes the group's head, and how its records there differ from the summary's if that can be told.
func (p *page) compare() {
	g, have := p.group, &p.have
	var ours iblt.Sketch
	g.mu.Lock()
	sums := g.settle()
	if p.head, p.count, p.origin = g.head, g.count, g.store.history.At(g.flush); have.sketch != nil {
		ours = sums.sketch.Sketch().Fold(have.sketch.Width())
	}
	digest, hash := sums.digest, *sums.sketch.SetHash()
	g.mu.Unlock()
	if p.compared = have.digest == digest && have.count == p.count && have.confirms(p.lacks, &hash); p.compared || ours == nil {
		return
	}
	d, known := ours.Against(have.sketch)
	p.lacks, p.compared = d, known && have.count+uint64(len(d.Ours)) == p.count+uint64(len(d.Theirs)) && have.confirms(d, &hash)
}

// confirms reports whether the summary's check bears out a difference from the set with that hash.
func (s *summary) confirms(d iblt.Difference, ours *iblt.SetHash) bool {
	return ours.Confirms(d, s.check)
}

package store

import (
	"fmt"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Changes implements replica.Disk, in the cheapest of three ways that works:
//
//   - If the caller's summary shows which records it lacks, and they were written
//     lately, it sends just those. That needs no cursor, and no pause in the writes,
//     so it also keeps every cursor fresh.
//   - It follows the change log from the cursor.
//   - It scans the group, and then follows the log from where the scan began.
func (g *Group) Changes(after replica.Cursor, summary replica.Summary, probe bool) (replica.Changes, error) {
	return g.beginPage(after, summary).finish(probe)
}

func (g *Group) beginPage(after replica.Cursor, summary replica.Summary) *page {
	p := &page{group: g, at: decodeCursor(after), have: decodeSummary(summary)}
	p.log, p.lacks, p.compared = g.compare(p.have)
	if p.compared && len(p.lacks.Ours) == 0 {
		p.at.moveTo(p.log.head.point)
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
	p.at.lagging = p.have.count > p.log.head.count+uint64(iblt.Full.Capacity())
	return replica.Changes{Entries: p.entries, Next: p.at.encode(), End: p.done()}, nil
}

// page is the state of one call of Changes.
type page struct {
	group *Group
	log   changeLog
	have  summary
	// If compared is set, the caller holds every record at the log's head but those in lacks.
	compared bool
	lacks    iblt.Difference

	at      cursor
	entries []replica.Entry
	bytes   int
}

func (p *page) done() bool { return p.at.point == p.log.head.point && !p.at.scanning }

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
	gap := max(have.count, p.log.head.count) - min(have.count, p.log.head.count)
	switch {
	case p.compared:
		p.at.width = iblt.WidthFor(len(p.lacks.Ours) + p.lacks.Theirs)
	case gap > uint64(iblt.Full.Capacity()):
		p.at.width = iblt.Narrow // no sketch can decode so large a difference, so ask for the cheapest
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
	valid, err := p.inLog(p.at.point)
	if err != nil {
		return err
	}
	if !valid {
		p.at.moveTo(p.log.head.point)
		p.at.scanning = true
	}
	if p.at.scanning {
		return p.group.store.iterate(groupBounds(recordSpace, p.group.id), p.scan)
	}
	return p.follow()
}

// pick adds exactly the records that the sketches showed the caller to lack, and moves the cursor to the head of
// the log. Sketches give only hashes, so it searches the log backwards for their slots. If it cannot find them
// all, or they do not fit a page, it adds nothing. A record that was written again since the head is sent as it is
// now, which includes all that it held then.
func (p *page) pick() error {
	g, unnamed := p.group, maps.Clone(p.lacks.Ours)
	var slots []string
	err := p.log.backwards(g.store, g.id, func(c change) bool {
		if unnamed[c.hash] {
			delete(unnamed, c.hash)
			slots = append(slots, c.slot)
		}
		return len(unnamed) > 0 && p.log.head.seq-c.seq < g.store.limits.searchChanges
	})
	if err != nil || len(unnamed) > 0 {
		return err
	}
	for _, slot := range slots {
		record, err := g.lookUp(slot)
		if err != nil || p.bytes >= g.store.limits.pageBytes {
			p.entries, p.bytes = nil, 0
			return err
		}
		p.add(slot, record)
	}
	p.at.moveTo(p.log.head.point)
	return nil
}

func (p *page) inLog(at point) (bool, error) {
	changes, err := p.log.since(p.group.store, p.group.id, at.seq, 1)
	return len(changes) > 0 && changes[0].point == at, err
}

// scan adds the next records in order of slot. It skips those that the sketches showed the caller to hold, unless
// the group was written since the comparison: the iterator may then show newer records.
func (p *page) scan(records *pebble.Iterator) error {
	sift := p.compared && p.group.lastStaged.Load() == p.log.head.seq
	read := 0
	for ok := records.SeekGE(recordKey(nil, p.group.id, p.at.from)); ok; ok = records.Next() {
		slot := slotOf(records.Key())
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

// follow adds the present record of each slot that was written after p.at.
// If that point has just been pruned it adds nothing, and the next page scans.
func (p *page) follow() error {
	changes, err := p.log.since(p.group.store, p.group.id, p.at.seq, 2*p.group.store.limits.pageEntries)
	added := map[string]bool{}
	for i := 1; i < len(changes) && !p.full(); i++ {
		if slot := changes[i].slot; !added[slot] {
			record, err := p.group.lookUp(slot)
			if err != nil {
				return err
			}
			added[slot] = true
			p.add(slot, record)
		}
		p.at.point = changes[i].point
	}
	return err
}

// cursor stands for the records that a group held at a point or, while
// scanning, for those of them that sort before the slot from.
//
// A cursor is honoured only if this disk's change log has that digest at that seq. The disk then held exactly that
// set of records, and since records only grow (paxos.Record.Merge), its present records include them. So a cursor
// need not name a disk or a boot, and a rollback of the disk invalidates just those cursors that it should.
type cursor struct {
	point
	scanning bool
	from     string
	// width is that of the sketch which the source would like next. It is only advice.
	width iblt.Width
	// lagging says that the source held far fewer records than the caller. It too is only advice.
	lagging bool
}

var noCursor = cursor{width: iblt.Narrow}

func (c cursor) encode() replica.Cursor {
	if c == noCursor {
		return ""
	}
	b := wire.AppendString(wire.AppendBool(c.point.append(nil), c.scanning), c.from)
	return replica.Cursor(wire.AppendBool(wire.AppendUint(b, uint64(c.width)), c.lagging))
}

// decodeCursor takes what it cannot read to stand for nothing.
func decodeCursor(encoded replica.Cursor) cursor {
	r := wire.NewReader([]byte(encoded))
	c := cursor{point: readPoint(&r), scanning: r.Bool(), from: r.Text(), width: iblt.ReadWidth(&r), lagging: r.Bool()}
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

// Lagging reports whether the replica that returned the cursor then held far fewer records than the caller: more
// than a sketch can decode. Copying from that replica is mostly wasted until it has caught up.
func Lagging(encoded replica.Cursor) bool { return decodeCursor(encoded).lagging }

// Each group keeps a sketch of its synced records in memory. Now and then it is
// stored, and Open brings it up to date from the change log.

// summary is what one replica tells another of its records.
type summary struct {
	digest iblt.Digest
	count  uint64
	sketch iblt.Sketch // nil in a probe
}

// Summary implements replica.Disk. Its sketch is as wide as the source asked.
func (g *Group) Summary(after replica.Cursor, probe bool) replica.Summary {
	g.mu.Lock()
	defer g.mu.Unlock()
	head := &g.synced.log.head
	b := wire.AppendUint(head.digest.Append(nil), head.count)
	if !probe {
		b = g.sketch.Sketch().Fold(decodeCursor(after).width).Append(b)
	}
	return replica.Summary(b)
}

// decodeSummary takes what it cannot read for a replica that holds nothing.
func decodeSummary(encoded replica.Summary) summary {
	r := wire.NewReader([]byte(encoded))
	s := summary{digest: iblt.ReadDigest(&r), count: r.Uint()}
	if r.Len() > 0 {
		s.sketch = iblt.Read(&r)
	}
	if r.Finish() != nil {
		return summary{}
	}
	return s
}

// compare returns the synced log, and how the records at its head differ from
// the summary's if that can be told.
func (g *Group) compare(have summary) (log changeLog, d iblt.Difference, known bool) {
	var ours iblt.Sketch
	g.mu.Lock()
	if log = g.synced.log; have.sketch != nil {
		ours = g.sketch.Sketch().Fold(have.sketch.Width())
	}
	g.mu.Unlock()
	if have.digest == log.head.digest && have.count == log.head.count {
		return log, d, true
	}
	if ours == nil {
		return log, d, false
	}
	d, known = ours.Against(have.sketch)
	return log, d, known && have.count+uint64(len(d.Ours)) == log.head.count+uint64(d.Theirs)
}

// storeSketch stores the sketch of a group's records at a point.
func (st *stager) storeSketch(g *Group, at point, s iblt.Sketch) {
	st.value = s.Append(at.append(st.value[:0]))
	set(st.batch, groupKey(st.key[:0], sketchSpace, g.id), st.value)
	g.sketched = at.seq
}

// loadSketch reads the stored sketch, if any, and applies the changes since to it and to the roll.
func (g *Group) loadSketch() error {
	var at point
	err := g.store.get(groupKey(nil, sketchSpace, g.id), func(b []byte) error {
		r := wire.NewReader(b)
		at, g.sketch = readPoint(&r), iblt.NewLive(iblt.Read(&r))
		return r.Finish()
	})
	if err != nil {
		return err
	}
	log := &g.staged.log
	changes, err := log.since(g.store, g.id, at.seq+1, int(log.head.seq))
	if err != nil {
		return err
	}
	g.sketched = at.seq
	for _, c := range changes {
		e := iblt.Edit{Was: at.digest.Plus(c.hash).Minus(c.digest), Now: c.hash}
		if g.sketch.Apply(e); e.Was == (iblt.Digest{}) {
			g.noteNewSlot(c.slot)
		}
		at = c.point
	}
	g.opened = slotListTotal{g.sketched, log.head.count - uint64(len(g.newSlots)/fingerprintBytes)}
	if s := g.sketch.Sketch(); at != log.head.point || s.Width() != iblt.Full || !s.SumsTo(at.digest) {
		return fmt.Errorf("%w: the sketch of group %d does not match its change log", ErrDamaged, g.id)
	}
	return nil
}

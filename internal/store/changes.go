package store

import (
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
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

// page is an answer to Changes in the making.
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

// askForWider chooses the width of the caller's next sketch, and reports whether
// that is worth waiting for.
func (p *page) askForWider() bool {
	have := &p.have
	gap := max(have.count, p.log.head.count) - min(have.count, p.log.head.count)
	switch {
	case p.compared:
		p.at.width = iblt.WidthFor(len(p.lacks.Ours) + p.lacks.Theirs)
	case gap > uint64(iblt.Full.Capacity()):
		p.at.width = iblt.Narrow // none would do, so the cheapest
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

// pick adds all that the caller lacks and moves it to the head, or does nothing.
// A record that has changed since the head covers what it was then.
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

// scan adds the next records, but for those that the caller is known to hold. That
// is known only of the records at the head, so only if the iterator shows no later.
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

package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// cursor stands for the records that a group held at a point or, while
// scanning, for those of them that sort before the slot from.
//
// It is honoured only if this disk's log has that digest at that seq. The disk
// then held that very set, and since records only grow, whatever it holds for
// a slot now covers what it held then. So a cursor needs no tie to a disk or a
// boot, and a rollback makes it invalid exactly when it has to.
type cursor struct {
	point
	scanning bool
	from     string
}

func (c cursor) encode() replica.Cursor {
	if c.seq == 0 {
		return ""
	}
	b := appendDigest(wire.AppendUint(nil, c.seq), c.digest)
	return replica.Cursor(wire.AppendString(wire.AppendBool(b, c.scanning), c.from))
}

// decodeCursor takes what it cannot read to stand for nothing.
func decodeCursor(encoded replica.Cursor) cursor {
	r := wire.NewReader([]byte(encoded))
	c := cursor{point: point{r.Uint(), readDigest(&r)}, scanning: r.Bool(), from: r.Text()}
	if r.Finish() != nil {
		return cursor{}
	}
	return c
}

// Scanning reports whether a cursor, of any store, is in the middle of a scan.
func Scanning(c replica.Cursor) bool { return decodeCursor(c).scanning }

// Changes implements replica.Disk. It follows the change log from the later of
// after and have. If neither is in the log it scans the group, and then follows
// the log from where the scan began.
func (g *Group) Changes(after replica.Cursor, have replica.Digest, probe bool) (replica.Changes, error) {
	log, held := g.locate(have)
	p := page{group: g, log: log, at: decodeCursor(after)}
	if held == log.head.point || probe && held.seq > p.at.seq {
		p.at = cursor{point: held}
	}
	err := g.store.use(func() error {
		if probe {
			return nil // probes are many, and under load most miss, so they never read the disk
		}
		return p.fill(held)
	})
	if err != nil {
		return replica.Changes{}, err
	}
	return replica.Changes{Entries: p.entries, Next: p.at.encode(), End: p.done()}, nil
}

// locate returns the synced log, and the recent point with the given digest or
// else the zero point.
func (g *Group) locate(digest replica.Digest) (log changeLog, found point) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.IndexFunc(g.recent[:], func(p point) bool { return p.digest == digest }); i >= 0 {
		found = g.recent[i]
	}
	return g.synced.log, found
}

// page is an answer to Changes in the making.
type page struct {
	group   *Group
	log     changeLog
	at      cursor
	entries []replica.Entry
	bytes   int
}

func (p *page) done() bool { return p.at == cursor{point: p.log.head.point} }

func (p *page) full() bool {
	limits := &p.group.store.limits
	return len(p.entries) >= limits.pageEntries || p.bytes >= limits.pageBytes
}

func (p *page) add(slot string, record paxos.Record) {
	p.entries = append(p.entries, replica.Entry{Slot: slot, Record: record})
	p.bytes += sizeOfRecord(slot, record)
}

// fill advances the page, given a point whose records the caller holds.
func (p *page) fill(held point) error {
	if p.done() {
		return nil
	}
	valid, err := p.inLog(p.at.point)
	if err != nil {
		return err
	}
	if !valid || p.at.scanning || held.seq > p.at.seq {
		shortcut, err := p.inLog(held)
		if err != nil {
			return err
		}
		if shortcut {
			p.at, valid = cursor{point: held}, true
		}
	}
	if !valid {
		p.at = cursor{point: p.log.head.point, scanning: true}
	}
	if p.at.scanning {
		return p.group.store.iterate(groupBounds(recordSpace, p.group.id), p.scan)
	}
	return p.follow()
}

func (p *page) inLog(at point) (bool, error) {
	changes, err := p.log.since(p.group.store, p.group.id, at.seq, 1)
	return len(changes) > 0 && changes[0].point == at, err
}

func (p *page) scan(records *pebble.Iterator) error {
	for ok := records.SeekGE(recordKey(nil, p.group.id, p.at.from)); ok; ok = records.Next() {
		slot := slotOf(records.Key())
		if p.full() {
			p.at.from = slot
			return nil
		}
		record, err := decodeRecord(records.Value())
		if err != nil {
			return err
		}
		p.add(slot, record)
	}
	p.at = cursor{point: p.at.point}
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

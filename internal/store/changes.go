package store

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/paxos"
	"github.com/verdict-project/verdict/internal/replica"
	"github.com/verdict-project/verdict/internal/wire"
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

// Changes implements replica.Disk. It follows the change log from the later of
// after and have. If neither is in the log it scans the group, and then follows
// the log from where the scan began.
func (g *Group) Changes(after replica.Cursor, have replica.Digest, probe bool) (replica.Changes, error) {
	head, held := g.locate(have)
	p := page{group: g, head: head, at: decodeCursor(after)}
	if held == head || p.done() {
		return replica.Changes{Next: cursor{point: head}.encode(), End: true}, g.store.usable()
	}
	err := g.store.use(func() error {
		return g.store.iterate(groupBounds(logSpace, g.id), func(log *pebble.Iterator) error {
			return p.fill(log, held, probe)
		})
	})
	if err != nil {
		return replica.Changes{}, err
	}
	return replica.Changes{Entries: p.entries, Next: p.at.encode(), End: p.done()}, nil
}

// locate returns the synced head, and the recent point with the given digest
// or else the zero point.
func (g *Group) locate(digest replica.Digest) (head, found point) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.IndexFunc(g.recent, func(p point) bool { return p.digest == digest }); i >= 0 {
		found = g.recent[i]
	}
	return g.synced.head.point, found
}

// page is an answer to Changes in the making.
type page struct {
	group   *Group
	head    point // the log may go further, but is not synced there
	at      cursor
	entries []replica.Entry
	bytes   int
}

func (p *page) done() bool { return p.at == cursor{point: p.head} }

func (p *page) full() bool {
	limits := &p.group.store.limits
	return len(p.entries) >= limits.pageEntries || p.bytes >= limits.pageBytes
}

func (p *page) add(slot string, record paxos.Record) {
	p.entries = append(p.entries, replica.Entry{Slot: slot, Record: record})
	p.bytes += sizeOfRecord(slot, record)
}

// fill advances the page, given a point whose records the caller holds.
func (p *page) fill(log *pebble.Iterator, held point, probe bool) error {
	valid, err := p.inLog(log, p.at.point)
	if err != nil {
		return err
	}
	if !valid || p.at.scanning || held.seq > p.at.seq {
		shortcut, err := p.inLog(log, held)
		if err != nil {
			return err
		}
		if shortcut {
			p.at, valid = cursor{point: held}, true
		}
	}
	if probe {
		return nil
	}
	if !valid {
		p.at = cursor{point: p.head, scanning: true}
	}
	if p.at.scanning {
		return p.group.store.iterate(groupBounds(recordSpace, p.group.id), p.scan)
	}
	return p.follow(log)
}

func (p *page) inLog(log *pebble.Iterator, at point) (bool, error) {
	if at.seq == 0 || at.seq > p.head.seq {
		return false, nil
	}
	if !log.SeekGE(logKey(nil, p.group.id, at.seq)) {
		return false, log.Error()
	}
	c, err := changeAt(log)
	return c.point == at, err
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
func (p *page) follow(log *pebble.Iterator) error {
	added := map[string]bool{}
	// A slot may have been written any number of times, so the work needs a bound of its own.
	last := min(p.head.seq, p.at.seq+4*uint64(p.group.store.limits.pageEntries))
	for ok := log.SeekGE(logKey(nil, p.group.id, p.at.seq+1)); p.at.seq < last && !p.full(); ok = log.Next() {
		if !ok || seqOf(log.Key()) != p.at.seq+1 {
			return fmt.Errorf("%w: group %d lacks change %d", ErrDamaged, p.group.id, p.at.seq+1)
		}
		c, err := changeAt(log)
		if err != nil {
			return err
		}
		if !added[c.slot] {
			record, err := p.group.lookUp(c.slot)
			if err != nil {
				return err
			}
			added[c.slot] = true
			p.add(c.slot, record)
		}
		p.at.point = c.point
	}
	return nil
}

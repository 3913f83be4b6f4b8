package store

import (
	"maps"
	"math/bits"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/cursor"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// Changes implements replica.Disk, in the cheapest of three ways that works:
//
//   - If the caller's summary shows which records it lacks, and they were written
//     lately, it sends just those. That needs no cursor, and no pause in the writes,
//     so it also keeps every cursor fresh.
//   - It follows the change log from the cursor.
//   - It scans the group, and then follows the log from where the scan began. The scan leaves out what the caller
//     shows that it holds: see ranges.go.
//
// A client can choose records whose digests and sketches cancel, so no record is left out on their word alone. A
// summary is believed if its check confirms it, and a cursor if its origin is in this store's ancestry.
func (g *Group) Changes(after replica.Cursor, summary replica.Summary, probe bool) (replica.Changes, error) {
	return g.ReadPage(after, summary, probe, func() {})
}

// ReadPage is Changes, and calls pause every few dozen microseconds while it compares a range.
func (g *Group) ReadPage(after replica.Cursor, summary replica.Summary, probe bool, pause func()) (replica.Changes, error) {
	return g.beginPage(after, summary, pause).finish(probe)
}

func (g *Group) beginPage(after replica.Cursor, summary replica.Summary, pause func()) *page {
	p := &page{group: g, at: g.store.honour(after), pause: pause, room: g.store.limits.pageEntries, roomBytes: g.store.limits.pageBytes}
	p.began = p.at
	p.theirs, summary = splitRange(summary)
	p.summaryBytes = len(summary)
	if p.compare(sums.DecodeSummary(summary)); p.compared && len(p.lacks.Ours) == 0 {
		p.reach()
	}
	return p
}

// compare notes the group's head, and how its records there differ from the first of the caller's parts for which that can be told.
func (p *page) compare(have []sums.Summary) {
	g, ours := p.group, [2]sums.Part{}
	g.mu.Lock()
	for i := range have {
		ours[i] = g.part(have[i].Cut, have[i].Sketch.Width())
	}
	p.head, p.origin = g.head, g.store.history.At(g.flush)
	p.deleted = g.deletedTag()
	g.mu.Unlock()
	p.have, p.count = have[0], ours[0].Count
	// If most of the records are unripe, a scan costs less than the log from where those begin.
	for i := 0; i < len(have) && !p.compared && ours[i].Count >= p.count/2; i++ {
		p.lacks, p.compared = ours[i].Against(&have[i])
		p.upTo, p.wanted = ours[i].UpTo, p.compared && i == 0
	}
}

// reach notes that the caller holds all of the part that was compared.
func (p *page) reach() {
	if p.reached = true; p.gainsByReaching() {
		p.at.MoveTo(p.upTo)
	}
}

func (p *page) gainsByReaching() bool {
	return p.upTo == p.head || p.upTo.Seq > p.at.Seq || p.at.Scanning && p.upTo.Seq > 0
}

func (p *page) finish(probe bool) (replica.Changes, error) {
	err := p.group.store.use(func() error {
		if probe || p.askForWider() || p.level() {
			return nil
		}
		return p.fill()
	})
	if err != nil {
		return replica.Changes{}, err
	}
	p.at.Lagging = p.have.Deleted == p.deleted && p.have.Count > p.count+uint64(iblt.Full.Capacity())
	p.at.Large, p.at.Level = p.count >= p.have.Count+p.group.store.limits.shipRecords, p.level() && !p.done()
	if !p.at.Scanning && p.at.Seq > 0 && p.at.Seq <= p.head.Seq {
		p.at.Backlog = uint64(bits.Len64((p.head.Seq - p.at.Seq) / uint64(p.group.store.limits.pageEntries)))
	}
	p.at.Origin = p.nextOrigin()
	return replica.Changes{Entries: p.entries, Next: p.at.Encode(), End: p.done()}, nil
}

// nextOrigin returns the origin of the cursor that the page ends with.
func (p *page) nextOrigin() evidence.Stamp {
	switch {
	case p.at == cursor.None:
		return evidence.Stamp{}
	case p.at.Point == p.began.Point && p.at.Scanning == p.began.Scanning && p.at.From == p.began.From && p.began.HasOrigin():
		return p.began.Origin // the caller stores each cursor that differs
	}
	return p.origin
}

// page is the state of one call of Changes.
type page struct {
	group   *Group
	head    changelog.Point
	origin  evidence.Stamp // a commit by which the log had its head
	have    sums.Summary   // of the part that the caller asks about
	count   uint64         // of that part here
	deleted uint64         // as in a summary
	// If compared is set, the caller holds every record at the log's head but those in lacks, and those written after upTo.
	compared bool
	lacks    iblt.Difference
	upTo     changelog.Point
	// wanted is set if that was the part that the caller asks about, and reached once it has those in lacks too.
	wanted, reached bool
	theirs          *Range // nil unless the summary has one
	pause           func()

	began, at cursor.Cursor
	entries   []replica.Entry
	bytes     int
	// room and roomBytes are how much it may hold, and summaryBytes what the caller has sent for it.
	room, roomBytes, summaryBytes int
}

func (p *page) done() bool { return p.at.Point == p.head && !p.at.Scanning }

// level reports whether the caller has all that it asks for, or all of that which the log names before the rest.
func (p *page) level() bool {
	return p.done() || p.wanted && (p.reached || !p.at.Scanning && p.at.Seq >= p.upTo.Seq && p.at.Seq > 0)
}

func (p *page) full() bool {
	return len(p.entries) >= p.room || p.bytes >= p.roomBytes
}

func (p *page) add(slot string, record paxos.Record) {
	if record == (paxos.Record{}) {
		return // it has been retired
	}
	p.entries = append(p.entries, replica.Entry{Slot: slot, Record: record})
	p.bytes += sizeOfRecord(slot, record)
}

// askForWider chooses the width of the sketch that the caller should send next. It reports whether to send no
// records until then, because a wider sketch will probably show exactly which are missing. If many are
// known to be missing, it makes room for them all in this page.
func (p *page) askForWider() bool {
	have := &p.have
	gap := max(have.Count, p.count) - min(have.Count, p.count)
	switch {
	case p.wanted:
		p.at.Width = iblt.WidthFor(len(p.lacks.Ours) + len(p.lacks.Theirs))
		if p.at.Width == iblt.Full {
			// Each further page would cost the widest sketch, which a slow link may carry no faster than the group writes.
			p.room, p.roomBytes = max(p.room, len(p.lacks.Ours)), max(p.roomBytes, p.summaryBytes)
		}
	case gap > uint64(iblt.Full.Capacity()+p.group.store.limits.pageEntries):
		p.at.Width = iblt.Narrow // no sketch can decode so large a difference, so ask for the cheapest
	case gap > uint64(iblt.Full.Capacity()):
		p.at.Width = iblt.Full // a page ahead: under load, an empty page would let the gap grow too large again
	default:
		p.at.Width = iblt.Full
		return have.Sketch != nil && have.Sketch.Width() < iblt.Full
	}
	return false
}

func (p *page) fill() error {
	if p.compared && !p.reached && (p.wanted || p.gainsByReaching()) {
		if err := p.pick(); err != nil || p.reached {
			return err
		}
	}
	limit := 2 * p.room
	if p.at.Scanning {
		limit = 1
	}
	changes, valid := p.group.since(p.at.Point, limit)
	if !valid || p.at.Seq > p.head.Seq {
		p.at.MoveTo(p.head)
		p.at.Scanning = true
		if !p.compared && min(p.count, p.have.Count) > uint64(p.group.store.limits.pageEntries) {
			return nil // the caller probably holds the first page, and can show that once it knows of the scan
		}
	}
	if p.at.Scanning && p.theirs != nil && p.theirs.from == p.at.From {
		return p.group.iterate(p.at.From, p.scanRange)
	}
	if p.at.Scanning {
		return p.group.iterate(p.at.From, p.scan)
	}
	return p.follow(changes)
}

// pick adds exactly the records that the sketches showed the caller to lack, and moves the cursor past
// them. Sketches give only hashes, so it searches the log backwards for their slots. If it cannot find them
// all, or they do not fit a page, it adds nothing. A record that was written again since the head is sent as it is
// now, which includes all that it held then.
func (p *page) pick() error {
	g, unnamed := p.group, maps.Clone(p.lacks.Ours)
	var slots []string
	g.backwards(p.head, func(c changelog.Change) bool {
		if unnamed[c.Hash] {
			delete(unnamed, c.Hash)
			slots = append(slots, c.Slot)
		}
		return len(unnamed) > 0 && p.head.Seq-c.Seq < g.store.limits.searchChanges
	})
	if len(unnamed) > 0 {
		return nil
	}
	picked := 0
	err := g.lookUpEach(slots, func(record paxos.Record) bool {
		if p.bytes >= g.store.limits.pageBytes {
			return false
		}
		p.add(slots[picked], record)
		picked++
		return true
	})
	if picked < len(slots) {
		p.entries, p.bytes = nil, 0
		return err
	}
	p.reach()
	return nil
}

// scan adds the next records in order of slot. It skips those that the sketches showed the caller to hold, unless
// the group was written since the comparison: the iterator may then show newer records.
func (p *page) scan(records *records) error {
	sift := p.compared && records.head == p.head && p.at.Seq <= p.upTo.Seq
	read := 0
	for records.Next() {
		slot := string(records.Slot())
		if read++; p.full() || read > p.group.store.limits.siftRecords {
			p.at.From = slot
			return nil
		}
		if sift && !p.lacks.Ours[iblt.Hash(slot, records.Value())] {
			continue
		}
		record, err := codec.DecodeRecord(records.Value())
		if err != nil {
			return err
		}
		p.add(slot, record)
	}
	p.at.MoveTo(p.at.Point)
	return nil
}

// follow adds the present record of each slot that was written after p.at, if the caller may lack it.
func (p *page) follow(changes []changelog.Change) error {
	var slots []string
	named, wanted := map[string]bool{}, make([]bool, len(changes))
	for i := range changes {
		if slot := changes[i].Slot; !named[slot] && p.mayLack(&changes[i]) {
			named[slot], wanted[i], slots = true, true, append(slots, slot)
		}
	}
	next := 0
	// skip moves past the changes that need no record, and reports whether the page then takes another.
	skip := func() bool {
		for ; next < len(changes) && !p.full() && !p.level(); next++ {
			if wanted[next] {
				return true
			}
			p.at.Point = changes[next].Point
		}
		return false
	}
	if !skip() {
		return nil
	}
	return p.group.lookUpEach(slots, func(record paxos.Record) bool {
		p.add(changes[next].Slot, record)
		p.at.Point, next = changes[next].Point, next+1
		return skip()
	})
}

// mayLack is false for a change whose record the caller is known to hold, or that a later change has replaced. Otherwise a
// slot that is often written would be sent for each of its changes, which a slow link may never keep up with.
func (p *page) mayLack(c *changelog.Change) bool {
	return !p.compared || c.Seq > p.upTo.Seq || p.lacks.Ours[c.Hash]
}

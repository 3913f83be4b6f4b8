package host

import (
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/core/byslot"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/copying"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/node/reading"
	"github.com/verdict-project/verdict/internal/store"
)

// A replica runs under its group's lock, on a goroutine that others wait for, so it must never read the disk: one
// read that hung would stop the node's heartbeats, and every request that the node could have forwarded. It reads
// from [memory] instead. An event that needs a record which is not there is postponed until a [reader] has loaded
// it.

// memory is the replica.Disk of a group, and never blocks. The group must be entered.
type memory struct {
	disk *store.Group
	// hint, if set, names the slot that is about to enter a run.
	hint *store.Hint
	// pins are the slots that are open, or that a postponed event needs.
	pins byslot.Table[*pin]
	// last is the record that store.Group.Recall returned last. It is kept because the store's cache may evict it
	// at any time, even between inMemory and the event that relies on that.
	last replica.Entry
	// ripeOnly says that the next pull leaves out the last few seconds.
	ripeOnly bool
	// held, if set, goes with that pull.
	held *store.Range
	// loading, if set, is a restored table on its way to the disk: see restoring.go.
	loading *store.Filling
}

// pin keeps a slot's record in memory. Every flush of the slot updates it, and the result of a disk read is used
// only if no flush has done so meanwhile, so it is never stale.
type pin struct {
	slot   string
	users  int
	known  bool
	record paxos.Record
}

func newMemory(disk *store.Group) *memory { return &memory{disk: disk} }

// Record implements replica.Disk.
func (m *memory) Record(slot string) (paxos.Record, error) {
	if m.isLoading(slot) {
		return paxos.Record{}, replica.ErrCold
	}
	if m.hint != nil && m.hint.Slot() == slot {
		if record, ok := m.hint.Recall(); ok {
			return record, nil
		}
	}
	if slot == m.last.Slot && slot != "" {
		return m.last.Record, nil
	}
	if p := m.pins.Get(slot); p != nil && p.known {
		return p.record, nil
	}
	record, ok := m.disk.Recall(slot)
	if !ok {
		return record, replica.ErrCold
	}
	m.last = replica.Entry{Slot: strings.Clone(slot), Record: record}
	return record, nil
}

// Summary implements replica.Disk.
func (m *memory) Summary(after replica.Cursor, probe bool) replica.Summary {
	if m.ripeOnly {
		return m.held.AddTo(m.disk.RipeSummary(after, probe))
	}
	return m.held.AddTo(m.disk.Summary(after, probe))
}

// Changes implements replica.Disk. Only a probe can be answered from memory. For any other pull it returns an
// empty page, which blankPage fills from the disk before it is sent. The caller's summary, which blankPage needs,
// travels in the field Next.
func (m *memory) Changes(after replica.Cursor, have replica.Summary, probe bool) (replica.Changes, error) {
	if probe {
		return m.disk.Changes(after, have, probe)
	}
	return replica.Changes{Next: replica.Cursor(have)}, nil
}

// flushed takes in a batch that is durable. It must come before the replica's EndFlush.
func (m *memory) flushed(batch *replica.Batch) {
	m.last = replica.Entry{}
	if m.pins.Len() == 0 {
		return
	}
	for i := range batch.Writes {
		if p := m.pins.Get(batch.Writes[i].Slot); p != nil {
			p.record, p.known = batch.Writes[i].Now, true
		}
	}
	for _, w := range batch.InRuns {
		if p := m.pins.Get(w.Slot.LentName()); p != nil {
			p.record, p.known = w.Write().Now, true
		}
	}
}

// forget reports whether memory now holds no record, which is so unless one is pinned.
func (m *memory) forget() bool {
	m.last = replica.Entry{}
	return m.pins.Len() == 0
}

// inMemory reports whether an event for the slot can run now. That holds until
// the group is left.
func (g *group) inMemory(slot string) bool {
	_, ok := g.replica.Record(slot)
	return ok
}

// pin keeps the slot's record in memory until unpin, from now or from when it is read.
// That may be an unflushed record, but the replica looks here only once it is flushed.
func (g *group) pin(slot string) *pin {
	p := g.memory.pins.Get(slot)
	if p == nil {
		p = &pin{slot: slot}
		g.memory.pins.Add(slot, p)
	}
	if p.users++; !p.known {
		p.record, p.known = g.replica.Record(slot)
	}
	return p
}

func (g *group) unpin(p *pin) {
	if p.users--; p.users == 0 {
		g.memory.pins.Delete(p.slot)
	}
}

// A group gives two kinds of task to a reader: a lookup loads the records that an event needs, and a blankPage
// those of a page. To the protocol, either is merely a message that was delayed or lost.

// lookup is an event that waits for records.
type lookup struct {
	group *group
	event func(*mesh.Batch) // runs with the group entered
	then  func(*mesh.Batch) // if set, follows likewise, even if the event does not run
	asker mesh.Ticket       // if set, is refused should the event never run
	// needed is set if no other replica can take this one's place, so that a late result is better than none.
	needed bool

	pins []*pin
	cold []coldRecord
	err  error
}

type coldRecord struct {
	pin    *pin
	record paxos.Record
}

// lookUp pins the slots of an event. The group must be entered.
func (g *group) lookUp(event func(*mesh.Batch), slots ...string) *lookup {
	l := &lookup{group: g, event: event, pins: make([]*pin, len(slots))}
	for i, slot := range slots {
		if l.pins[i] = g.pin(slot); !l.pins[i].known {
			l.cold = append(l.cold, coldRecord{pin: l.pins[i]})
		}
	}
	return l
}

// start runs the event now if it lacks nothing, and otherwise leaves it to r.
// The group must be entered.
func (l *lookup) start(out *mesh.Batch, r *reading.Pool) {
	if len(l.cold) == 0 || !r.Add(l, l.needed) {
		l.conclude(out, len(l.cold) == 0)
	}
}

func (l *lookup) Read() {
	slots := make([]string, len(l.cold))
	for i := range l.cold {
		slots[i] = l.cold[i].pin.slot
	}
	records, err := l.group.disk.Records(slots)
	for i := range records {
		l.cold[i].record = records[i]
	}
	if l.err = err; err != nil {
		l.group.host.fail(err)
	}
}

func (l *lookup) Finish(out *mesh.Batch) {
	if !l.group.enter() {
		l.refuse(out)
		return
	}
	defer l.group.leave(out)
	for _, c := range l.cold {
		if l.err == nil && !c.pin.known { // or else a flush has ended with a newer record
			c.pin.record, c.pin.known = c.record, true
		}
	}
	l.conclude(out, l.err == nil)
}

func (l *lookup) conclude(out *mesh.Batch, found bool) {
	if found {
		l.event(out)
	} else {
		l.refuse(out)
	}
	for _, p := range l.pins {
		l.group.unpin(p)
	}
	if l.then != nil {
		l.then(out)
	}
}

func (l *lookup) refuse(out *mesh.Batch) {
	if l.asker.To != nil {
		out.Answer(l.asker, replica.Refused, "")
	}
}

// withRecords runs an event once it has read the slots' records, and reports whether
// it did. It waits for the disk, so it is for a goroutine that nobody waits for.
func (g *group) withRecords(event func(), slots ...string) (ran bool) {
	out := g.node.Outbox.Begin()
	defer out.End()
	if !g.enter() {
		return false
	}
	l := g.lookUp(func(*mesh.Batch) { event(); ran = true }, slots...)
	g.mu.Unlock()
	l.Read()
	l.Finish(out)
	return ran
}

func slotsOf(entries []replica.Entry) []string {
	slots := make([]string, len(entries))
	for i := range entries {
		slots[i] = entries[i].Slot
	}
	return slots
}

// blankPage is a page that the replica has sent, and whose records are still to be read. It must show all that was
// flushed when the replica made it. A later read does show that, because records only grow for as long as their
// replica runs, or give way to markers, which are added afterwards.
type blankPage struct {
	group *group
	replica.Message
	joined bool // it may hold several of the store's pages
	err    error

	have   replica.Summary
	chase  chase
	before int // the pages of its train that have gone
}

// A replica fetches one page at a time. If its group decides more in that time than a page holds, as in an overload or
// over a long link, it never reaches the end of its source's change log, and so never votes. Such a replica is
// therefore sent up to joinedPages as one, as far as they fit into the bytes of one and are read within joinPatience.
// Both bounds at least double while the group writes more than half as fast as the replica copies. A scan's pages are then joined too,
// since new names may sort last. A wide page leaves room for the other pages in the link's queue. Beyond mostWidening, see pagetrain.go.
const (
	joinedPages  = 16
	joinedBytes  = 256 << 10
	joinPatience = 100 * time.Millisecond
	mostWidening = 8
)

// isAwaited reports whether a catch-up, a move or a seal waits for the copy that a pull belongs to.
func (g *group) isAwaited(page *replica.Message) bool {
	epoch := g.replica.Epoch()
	for seat, incarnation := range epoch[:epoch.Size()] {
		if incarnation.Holder == page.To {
			return !g.copying.MayVote(paxos.Seat(seat)) || page.Pull.Closed != nil
		}
	}
	return true // it is a learner
}

// chase is what a source remembers of a node's last fetch.
type chase struct {
	at, head uint64 // how far that node had come in the change log, and where the log ended
	sent     int    // entries
	widening int    // by which the bounds of the page were multiplied
}

// next returns the state for the following fetch.
func (c chase) next(at, head uint64) chase {
	copied := uint64(c.sent)
	if c.at > 0 && at > c.at {
		copied = at - c.at
	}
	if written := head - c.head; copied > 0 && 2*written > copied {
		c.widening *= int(min(2+written/copied, mostWidening))
	}
	return chase{at: at, head: head, widening: min(max(c.widening, 1), mostWidening*longestTrain)}
}

func (p *blankPage) Read() { p.read(func() {}) }

func (p *blankPage) read(pause func()) {
	g, page, began := p.group, &p.Page.Changes, time.Now()
	p.have = replica.Summary(page.Next)
	if *page, p.err = g.disk.ReadPage(p.Pull.After, p.have, false, pause); p.err == nil && p.joined {
		if stored, _ := g.chases.LoadAndDelete(p.To); p.before == 0 {
			last, _ := stored.(chase)
			p.chase = last.next(g.disk.PlaceInLog(p.Pull.After))
		}
		if p.join(p.have, min(p.chase.widening, mostWidening), began); !page.End {
			p.chase.sent += len(page.Entries)
			g.chases.Store(p.To, p.chase)
		}
	}
	if p.err != nil {
		g.host.fail(p.err)
	}
}

// join adds the store's next pages to the first.
func (p *blankPage) join(have replica.Summary, widening int, began time.Time) {
	page, bytes, after := &p.Page.Changes, joinedBytes, p.Pull.After
	if widening > 1 {
		bytes = max(bytes, min(widening*joinedBytes, mostWidening*joinedBytes-p.group.node.Links.BulkBacklog(p.To)))
	}
	for count, size := 1, sizeOf(page.Entries); p.err == nil && count < widening*joinedPages; count++ {
		if !p.getsOn(after) || size+size/count > bytes || page.End || widening == 1 && store.Scanning(page.Next) || time.Since(began) > joinPatience {
			break
		}
		var next replica.Changes
		next, p.err = p.group.disk.Changes(page.Next, have, false)
		if size += sizeOf(next.Entries); size > bytes {
			break
		}
		next.Entries = append(page.Entries, next.Entries...)
		after, *page = page.Next, next
	}
}

// getsOn reports whether the page has records, or has at least passed over changes after a cursor that its receiver does not need.
func (p *blankPage) getsOn(after replica.Cursor) bool {
	if len(p.Page.Entries) > 0 {
		return true
	}
	was, _ := p.group.disk.PlaceInLog(after)
	now, _ := p.group.disk.PlaceInLog(p.Page.Next)
	return was > 0 && now > was
}

// sizeOf returns about how many bytes some entries take in a page.
func sizeOf(entries []replica.Entry) (size int) {
	const ballots = 32
	for i := range entries {
		p := &entries[i].Record.Proposal
		size += len(entries[i].Slot) + len(p.Owner) + len(p.Key) + len(p.Value) + len(entries[i].Record.Dispute) + ballots
	}
	return size
}

func (p *blankPage) Finish(out *mesh.Batch) {
	if p.err != nil {
		return
	}
	next := p.follower() // while the page has all its markers
	if !p.group.enter() {
		return
	}
	p.group.replica.CompletePage(p.Page)
	p.group.mu.Unlock()
	p.group.splitMarkers(&p.Message)
	copying.Car{Follows: p.before > 0, Followed: next != nil}.Label(&p.Message)
	if transmit(out, p.group.id, &p.Message); next != nil && p.group.enter() { // so its host has yet to wait for its tasks
		p.group.host.Go(next.sendWhenRoom)
		p.group.mu.Unlock()
	}
}

const (
	// recordReaders is how many look-ups may be at the disk at once. If all are busy and the queue is older than
	// recordPatience, further ones are refused, since the other replicas will be quicker.
	recordReaders  = 32
	recordPatience = 250 * time.Millisecond
	// pageReaders are fewer, since a page takes more of the processor and no caller waits.
	pageReaders = 4
)

package host

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
)

const (
	// probeInterval is how often a voting replica compares itself with each other.
	probeInterval = 5 * time.Second
	// busyProbeInterval replaces probeInterval while many calls are in flight. Replicas then always differ by the
	// messages in transit, so each probe leads to a fetch, and those take a tenth of a small node's processor. It
	// must stay well below syncLasts.
	busyProbeInterval = 2 * probeInterval
	// reprobeDelay is how soon a seat that differs is probed again, while it waits to be fetched from. The delay
	// doubles up to maxReprobeDoublings times.
	reprobeDelay        = 100 * time.Millisecond
	maxReprobeDoublings = 4
	// fewEntries is the size up to which a fetch is small. After a larger one the replica waits for a flush, so
	// that its summary shows the new records and the next seat does not send them again.
	fewEntries = 16
	// entryBytes is how much of their names and values counts as one more entry there.
	entryBytes = 1 << 10
	// pullTimeout is how long a node may take to send a page. The time that the page then spends on a slow link does
	// not count: to take it for lost would copy its records twice, and make the other pages later still.
	pullTimeout = time.Second
	// slowLasts is how long a node is the last choice to fetch from, after a page of its was late.
	slowLasts = time.Minute
	// maxReturns is how often in a row a fetch goes back to a copy that was cut short, without getting a page there.
	maxReturns = 2
	// probeTimeout replaces pullTimeout for the probes of a replica that cannot vote. A node whose store is still
	// opening drops them, and the group's majority may depend on this replica's catching up.
	probeTimeout = pullTimeout / 5
)

// Two words are used here for a pull. A probe only finds out whether a seat holds
// anything that this replica lacks, and a fetch brings it.

// copying schedules one replica's pulls. It probes every seat, but fetches from only one at a time, since the
// others mostly hold the same records.
type copying struct {
	seats    [paxos.MaxSeats]source
	fetching *source
	brought  int       // the entries of this fetch so far
	notUntil time.Time // the next fetch waits for the last to be flushed, and so to show in a summary
	race     race
	dropped  time.Time // when a vote or a decision was last dropped, because the disk was behind
	// terms is the sum of the seats' terms, and handedOver when that last changed.
	terms      uint64
	handedOver time.Time
	// linked is since when an heir that has yet to claim has had a link to each seat's holder, or zero.
	linked [paxos.MaxSeats]time.Time
}

// source is another seat, as seen through its pages.
type source struct {
	asked  time.Time      // zero if no pull is out
	after  replica.Cursor // of the latest pull
	due    time.Time
	misses int // probes that found a difference, since the last end
	synced syncTimes
	// returns is above zero while a copy of it is under way, and worth going back to.
	returns int
	// unanswered is when the oldest pull was sent that may still be answered. A page shows the seat as of no earlier.
	unanswered time.Time
	behind     time.Time // when a page last showed that it does not vote, or lags far behind this replica

	heard    time.Time
	joined   bool
	standing replica.Standing
	heir     bool // it has claimed the seat from an earlier holder, and has yet to vote
	// succession says what an heir has inherited.
	succession replica.Succession
}

func (s *source) voting() bool { return s.joined && s.standing == replica.Current }

// canWait reports whether a probe may be put off on a busy node: the seat votes, and this replica was in sync with
// it a short while ago.
func (s *source) canWait(now time.Time) bool {
	return s.voting() && s.misses == 0 && now.Sub(s.synced.reached) < busyProbeInterval
}

func (s *source) lost() bool { return !s.joined || s.standing == replica.Behind }

// tick sends the pulls that are due, and returns how soon the group needs another
// tick. The group must be entered.
func (g *group) tick(now time.Time) (next time.Duration) {
	c, header := &g.copying, g.replica.Header()
	if g.replica.Retired() {
		g.stopFetching()
		return idleTick
	}
	g.noteHandOver(&header.Epoch, now)
	next = idleTick
	for seat := range paxos.Seat(header.Epoch.Size()) {
		s := &c.seats[seat]
		if !g.replica.Copies(seat) {
			g.giveUp(s)
			*s = source{}
			continue
		}
		if !s.heard.IsZero() && !g.heardFrom(seat) {
			s.heard, s.joined, s.due = time.Time{}, false, time.Time{}
		}
		if g.node.Up(g.replica.Holder(seat)) {
			next = min(next, g.tickSource(seat, now))
		} else {
			g.giveUp(s)
			s.due, s.synced = time.Time{}, syncTimes{} // whatever cut it off, one of the two has missed something
		}
	}
	g.beginFetch(now)
	g.tellUnfit(now)
	g.replica.TryEndCatchUp()
	return next
}

// heardFrom reports whether there is a page from a seat that still describes it. Its holder may have restarted if
// the link has broken since, and its replica has if it has closed its store.
func (g *group) heardFrom(seat paxos.Seat) bool {
	heard, holder := g.copying.seats[seat].heard, g.replica.Holder(seat)
	return !heard.IsZero() && !g.node.Links.BrokeWithin(holder, time.Since(heard)) && !g.node.abstentions.of(holder).closed.After(heard)
}

// needs reports whether catching up has yet to copy the seat to its end.
func (g *group) needs(seat paxos.Seat) bool {
	return g.replica.CatchingUp() && g.replica.Missing().Has(seat)
}

// tickSource pulls from one seat if that is due, with a result as for tick.
func (g *group) tickSource(seat paxos.Seat, now time.Time) (next time.Duration) {
	c, urgent := &g.copying, g.replica.CatchingUp()
	s := &c.seats[seat]
	if !s.asked.IsZero() && now.Sub(s.asked) > g.timeoutFor(s) && !g.awaitsPage(seat, now) {
		g.giveUp(s)
	}
	if s.misses > 0 && s.voting() && c.fetching != s && g.makesWay() {
		return idleTick
	}
	due := !now.Before(s.due) && (urgent || !s.canWait(now) || !s.synced.reached.After(c.handedOver) || !g.node.cfg.Calls.Busy())
	if s.asked.IsZero() && (c.fetching == s || due || g.needs(seat) && s.misses == 0 && !g.unfitForClaim(now).Has(seat)) {
		g.pull(seat, now)
	}
	switch {
	case s.asked.IsZero() && g.replica.AwaitsPermit():
		return idleTick // it may wait for days, and its permit wakes the loop
	case urgent:
		return busyTick
	case s.misses > 0 || !s.voting():
		return reprobeDelay
	}
	return idleTick
}

// awaitsPage reports whether the page for a pull that is overdue is still on its way, and worth the wait.
//
// It is not if the fetch has only begun, and another seat that has the records may be quicker. But the slow link may be
// this node's own. So the other node counts as slow too, and no further fetch moves there, until it has won the race.
func (g *group) awaitsPage(seat paxos.Seat, now time.Time) bool {
	c, repair, holder := &g.copying, g.host.repair, g.replica.Holder(seat)
	s := &c.seats[seat]
	if !g.node.Links.Underway(holder, s.asked, g.timeoutFor(s)) {
		return false
	}
	if c.fetching != s {
		return true
	}
	repair.late.Store(holder, now)
	best, found := g.bestSource(now)
	if c.brought > 0 || !found || !c.seats[best].asked.IsZero() || repair.slow(g.replica.Holder(best), now) {
		return true
	}
	repair.late.Store(g.replica.Holder(best), now)
	c.race = race{left: holder, received: g.node.Links.BulkReceived(holder)}
	return false
}

// race compares a fetch with the one that was given up for it.
type race struct {
	left     uint32 // the node that was left, or 0
	received int64  // from there, at the time
}

// judgeRace takes in the size of a page. Its sender has won if the node that was left has sent far less meanwhile.
func (g *group) judgeRace(from uint32, size int) {
	r := &g.copying.race
	if r.left != 0 && r.left != from && int64(size) > 4*(g.node.Links.BulkReceived(r.left)-r.received) {
		g.host.repair.late.Delete(from)
	}
	*r = race{}
}

func (g *group) timeoutFor(s *source) time.Duration {
	if g.replica.Voting() || g.copying.fetching == s {
		return pullTimeout
	}
	return probeTimeout
}

// makesWay reports whether the replica should leave a difference alone for now. No answer waits for its copying, and
// in a backlog most of what it lacks is on its way. But a hand-over does wait for it.
func (g *group) makesWay() bool {
	return g.host.repair.backlogged.Load() && g.replica.Voting() && !g.replica.CatchingUp() &&
		!slices.ContainsFunc(g.node.Map().Groups[g.id], topology.Seat.Moving)
}

// beginFetch fetches from the best seat that differs, if there is room.
func (g *group) beginFetch(now time.Time) {
	c, repair := &g.copying, g.host.repair
	if c.fetching != nil || now.Before(c.notUntil) || g.makesWay() {
		return
	}
	seat, found := g.bestSource(now)
	if found && g.replica.Voting() && g.node.MajorityNeeds(g.node.Map().Groups[g.id], mesh.Queues) {
		return // most of what it lacks is in those queues
	}
	for other := range paxos.Seat(len(c.seats)) {
		if found && g.sparesScan(other, &c.seats[seat]) {
			seat = other
		}
	}
	if found && c.seats[seat].asked.IsZero() && repair.mayFetch(g.replica.CatchingUp()) && repair.beginFetch(g.replica.Voting()) {
		c.fetching, c.brought = &c.seats[seat], 0
		c.fetching.returns = max(0, c.fetching.returns-1)
		g.pull(seat, now)
	}
}

// sparesScan reports whether a seat differs whose copy was cut short, and is further on than a scan of the other would
// be. Each seat has its own cursor, so a copy that stayed with whichever answered first after a break might never end.
func (g *group) sparesScan(seat paxos.Seat, other *source) bool {
	c := &g.copying
	s := &c.seats[seat]
	if s.returns == 0 || s.misses == 0 || s.lost() || g.replica.CatchingUp() && !g.needs(seat) {
		return false
	}
	header := g.replica.Header()
	if seat == header.Seat || store.Lagging(header.Cursors[seat]) {
		return false
	}
	for i := range c.seats {
		if &c.seats[i] == other {
			return store.AheadOfScan(header.Cursors[seat], header.Cursors[i])
		}
	}
	return false
}

// bestSource chooses which of the seats that differ to fetch from. It prefers one whose change log can be followed
// to one that may have to be scanned. Last comes a seat that has lost its data and is itself catching up: it
// differs in much, and has little to give. A voting replica does not fetch from such a seat at all, nor from one
// that lags far behind. It waits for those to copy first. Among equals, it prefers one whose pages have not been late.
//
// Above all, a catch-up prefers a seat that it has yet to copy to its end. Under load the others soon differ again.
func (g *group) bestSource(now time.Time) (best paxos.Seat, found bool) {
	const follow, scan, filling, copied, none = 0, 2, 4, 6, 12
	least := none
	for seat, cursor := range g.replica.Header().Cursors {
		s, cost := &g.copying.seats[seat], follow
		switch lost := s.lost(); {
		case s.misses == 0, (lost || store.Lagging(cursor)) && g.replica.Voting():
			cost = none
		case lost:
			cost = filling
		case store.Scanning(cursor):
			cost = scan
		}
		if cost < none && g.host.repair.slow(g.replica.Holder(paxos.Seat(seat)), now) {
			cost++
		}
		if g.replica.CatchingUp() && !g.needs(paxos.Seat(seat)) {
			cost += copied
		}
		if cost < least {
			best, least = paxos.Seat(seat), cost
		}
	}
	return best, least < none
}

// pull probes the seat, or fetches from it if it has its turn and there is room.
func (g *group) pull(seat paxos.Seat, now time.Time) {
	c, urgent := &g.copying, g.replica.CatchingUp()
	s := &c.seats[seat]
	if c.fetching == s && !g.host.repair.mayFetch(urgent) {
		if !urgent {
			g.stopFetching() // the cursor keeps the place
		}
		return
	}
	s.asked, s.after = now, g.replica.Header().Cursors[seat]
	if s.unanswered.IsZero() || g.brokeSince(seat, s.unanswered) {
		s.unanswered = now
	}
	g.replica.Pull(seat, c.fetching != s)
}

func (g *group) giveUp(s *source) {
	s.asked, s.misses = time.Time{}, 0
	if g.copying.fetching == s {
		g.stopFetching()
	}
}

func (g *group) stopFetching() {
	if g.copying.fetching != nil {
		g.copying.fetching = nil
		g.host.repair.endFetch()
	}
}

// takePage hands a page to the replica, and plans the next pull from its seat.
func (g *group) takePage(out *mesh.Batch, m *replica.Message) {
	if !g.replica.Copies(m.Seat) {
		// The page is from an earlier holder of this replica's own seat, with an old map or a late reply. It must
		// not start a fetch, which would never end: no pull goes there now.
		g.deliver(m)
		return
	}
	c, repair, now := &g.copying, g.host.repair, time.Now()
	// The answer to an earlier pull must not lead to another, or two pulls would be out from then on.
	earlier := c.fetching == &c.seats[m.Seat] && (m.Pull.Probe || m.Pull.After != c.seats[m.Seat].after)
	c.seats[m.Seat].synced.flushed = g.syncedWith(m.Seat) // before its cursor moves
	merges := m.Pull.After == g.replica.Header().Cursors[m.Seat]
	g.tellUnfit(now) // the replica may claim at the end of this page
	g.deliver(m)
	learned := g.apply(out)
	if entries := int64(len(m.Page.Entries)); entries > 0 {
		g.host.flusher.backlog.Add(entries * writeOverhead)
		repair.copied.Add(entries)
		size := 0
		for i := range m.Page.Entries {
			size += len(m.Page.Entries[i].Slot) + len(m.Page.Entries[i].Record.Proposal.Value)
		}
		c.brought += int(entries) + size/entryBytes
		g.judgeRace(m.From, size)
		if !g.replica.CatchingUp() && !m.Page.End {
			repair.charge(entries-int64(learned), store.Scanning(m.Page.Next))
		}
	}

	if learned > fewEntries && !m.Page.End {
		for i := range c.seats {
			c.seats[i].synced = syncTimes{}
		}
	}

	s := &c.seats[m.Seat]
	voted := s.voting()
	if !earlier || m.Page.End {
		s.asked = time.Time{}
	}
	s.heard, s.joined, s.standing = now, m.Page.Joined, m.Page.Standing
	s.heir, s.succession = m.Page.Heir, m.Page.Succession
	if !voted && s.voting() {
		g.solicitAgain() // it has dropped what it was asked until now
	}
	if !s.voting() || store.Lagging(m.Page.Next) {
		s.behind = now
	}
	synced := m.Page.End && merges && s.voting() && !s.unanswered.IsZero() && !g.brokeSince(m.Seat, s.unanswered)
	if synced {
		s.synced.reached = s.unanswered
	}
	if !earlier {
		s.unanswered = time.Time{}
	}
	if c.fetching == s && len(m.Page.Entries) > 0 {
		s.returns = maxReturns
	}
	switch {
	case m.Page.End:
		if g.reachedEnd(s, now); !synced || s.synced.reached.Before(c.handedOver) {
			s.due = now.Add(2 * reprobeDelay)
		}
	case earlier:
	case c.fetching != s:
		s.due = now.Add(reprobeDelay << min(s.misses, maxReprobeDoublings))
		if s.misses++; g.sparesScan(m.Seat, c.fetching) {
			g.stopFetching()
		}
	case store.Scanning(m.Page.Next) && !store.Scanning(m.Pull.After):
		g.stopFetching() // another seat may spare it the scan
	case m.Seat == g.replica.Header().Seat:
		g.stopFetching() // a long copy of the former holder must not hold up the others, which are mostly enough
	default:
		g.pull(m.Seat, now)
	}
	g.beginFetch(now)
	if c.fetching == nil && s.misses == 1 && !g.makesWay() {
		repair.wake() // the repair loop may be asleep for idleTick, and this seat has records to fetch
	}
}

// reachedEnd notes that a seat holds nothing more to copy.
func (g *group) reachedEnd(s *source, now time.Time) {
	c, flusher := &g.copying, g.host.flusher
	s.misses, s.returns, s.due = 0, 0, now.Add(probeInterval/2+rand.N(probeInterval))
	if g.replica.CatchingUp() || !s.voting() {
		s.due = now.Add(2 * reprobeDelay) // a change of standing is worth knowing soon
	}
	if c.fetching != s {
		return
	}
	g.stopFetching()
	if c.brought > fewEntries {
		flusher.Wake()
		// The last flush stands for the next two, unless it took so long that the disk must have hung.
		c.notUntil = now.Add(reprobeDelay/2 + 2*min(time.Duration(flusher.took.Load()), mesh.Patience))
	}
}

// The rest of this file tracks whether a voting replica is a full copy: whether it has every decision of its
// group. No answer to a client depends on that. The status shows an estimate (isFullCopy). A node that is about to
// delete records asks for more: a copy that began after it first asked (copiedSince).

// syncLasts is how long a replica counts as a full copy after it has copied another to its end.
const syncLasts = 3 * probeInterval

// syncTimes says as of when this replica holds all of a voter's records: in memory, and as far as is known to
// be flushed. Both are zero if it has missed much since.
type syncTimes struct{ reached, flushed time.Time }

// syncedWith returns when the disk last held all that a seat did. It relies on a
// cursor's being flushed with the records that it stands for.
func (g *group) syncedWith(seat paxos.Seat) time.Time {
	saved, _ := g.disk.Saved()
	if saved.Cursors[seat] == g.replica.Header().Cursors[seat] {
		return g.copying.seats[seat].synced.reached
	}
	return g.copying.seats[seat].synced.flushed
}

// isFullCopy reports whether the disk has recently been in sync with a majority, and is not known to have missed
// anything since.
func (g *group) isFullCopy(now time.Time) bool {
	return g.syncedWithMajority(func(seat paxos.Seat, at time.Time) bool {
		return now.Sub(at) < syncLasts && !g.brokeSince(seat, at) && !g.missedSince(at)
	})
}

// copiedSince reports whether the disk has every decision that was made before a moment.
func (g *group) copiedSince(moment time.Time) bool {
	if !g.enter() {
		return false
	}
	defer g.mu.Unlock()
	return g.syncedWithMajority(func(_ paxos.Seat, at time.Time) bool { return at.After(moment) })
}

// noteHandOver has every seat compared anew once one has changed hands.
func (g *group) noteHandOver(epoch *replica.Epoch, now time.Time) {
	c, terms := &g.copying, uint64(0)
	for _, incarnation := range epoch {
		terms += uint64(incarnation.Term)
	}
	if terms != c.terms {
		c.terms, c.handedOver = terms, now
		for i := range c.seats {
			c.seats[i].due = time.Time{}
		}
	}
}

// syncedWithMajority reports whether the syncs that count are with enough voters to make a majority with this
// replica. Every decision has a vote on some member of a majority, so the disk then has all that are older.
func (g *group) syncedWithMajority(counts func(seat paxos.Seat, at time.Time) bool) bool {
	header, count := g.replica.Header(), 1
	for seat := range paxos.Seat(header.Epoch.Size()) {
		if seat != header.Seat && g.copying.seats[seat].voting() && counts(seat, g.syncedWith(seat)) {
			count++
		}
	}
	return count >= paxos.Majority(header.Epoch.Size())
}

// missedSince reports whether decisions that were sent to this replica after a moment may be missing from its disk:
// it has dropped some, or a seat is back after a break and has yet to be compared. One such seat is enough, since a
// node that wakes from a freeze finds its links broken one by one.
func (g *group) missedSince(moment time.Time) bool {
	header := g.replica.Header()
	for seat := range paxos.Seat(header.Epoch.Size()) {
		back := seat != header.Seat && g.brokeSince(seat, moment) && g.node.Up(g.replica.Holder(seat))
		if back && g.brokeSince(seat, g.syncedWith(seat)) && g.brokeSince(seat, g.copying.seats[seat].behind) {
			return true
		}
	}
	return g.copying.dropped.After(moment)
}

func (g *group) brokeSince(seat paxos.Seat, moment time.Time) bool {
	return g.node.Links.BrokeWithin(g.replica.Holder(seat), time.Since(moment))
}

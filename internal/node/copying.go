package node

import (
	"math/rand/v2"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

const (
	// probeInterval is how often a voting replica compares itself with each other.
	probeInterval = 5 * time.Second
	// busyProbeInterval replaces it while many calls are in flight. Replicas then always
	// differ by what is on its way, and to find that out takes a tenth of a small node.
	// It must stay well short of levelLasts.
	busyProbeInterval = 2 * probeInterval
	// reprobeDelay follows a probe that found a difference, if the seat must wait
	// for its turn to be fetched. It doubles up to maxReprobeDoublings times.
	reprobeDelay        = 100 * time.Millisecond
	maxReprobeDoublings = 4
	// fewEntries are quicker fetched from each seat than flushed after the first.
	fewEntries = 16
	// pullTimeout is when a pull is taken for lost.
	pullTimeout = time.Second
	// probeTimeout replaces it for the probes of a replica that cannot vote. A node whose
	// store is still opening drops them, and the majority may be waiting for just that one.
	probeTimeout = pullTimeout / 5
	// unreachableAfter is how long a link must stay down before a replica is told of it. A node
	// that starts at the same moment as this one connects within openPatience, whatever its store.
	unreachableAfter = openPatience + time.Second
)

// Two words are used here for a pull. A probe only finds out whether a seat holds
// anything that this replica lacks, and a fetch brings it.

// copying is the pace of one replica's pulls. It probes every seat, and fetches
// from one at a time: what the first brings, the others mostly need not.
type copying struct {
	seats    [paxos.MaxSeats]source
	fetching *source
	brought  int       // the entries of this fetch so far
	notUntil time.Time // the next fetch waits for the last to be flushed, and so to show in a summary
	// loss is set from an operator's acceptance of a loss until the replica votes.
	loss *acceptedLoss
}

// source is another seat, as seen through its pages.
type source struct {
	asked  time.Time // zero if no pull is out
	due    time.Time
	misses int // probes that found a difference, since the last end
	level  level

	heard    time.Time
	joined   bool
	standing replica.Standing
}

func (s *source) voting() bool { return s.joined && s.standing == replica.Current }

// canWait reports whether a probe would be mere routine: the seat votes, and was level a short while ago.
func (s *source) canWait(now time.Time) bool {
	return s.voting() && s.misses == 0 && now.Sub(s.level.reached) < busyProbeInterval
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
	next = idleTick
	for seat := range paxos.Seat(header.Epoch.Size()) {
		if seat == header.Seat {
			continue
		}
		s := &c.seats[seat]
		if g.node.Up(header.Epoch[seat].Holder) {
			next = min(next, g.tickSource(seat, now))
		} else {
			g.giveUp(s)
			s.due, s.level = time.Time{}, level{} // whatever cut it off, one of the two has missed something
		}
	}
	g.beginFetch(now)
	g.replica.SetUnreachable(g.unreachable(now))
	g.replica.Settle()
	g.applyAcceptedLoss()
	return next
}

// unreachable returns the seats whose holders' links have stayed down. It must not look at
// pulls or pages: how soon those come depends on this node's own pace, and on the other's load.
func (g *group) unreachable(now time.Time) (seats paxos.Seats) {
	if now.Sub(g.host.began) < unreachableAfter {
		return 0
	}
	epoch := g.replica.Header().Epoch
	for seat, incarnation := range epoch[:epoch.Size()] {
		if g.node.Down(incarnation.Holder) && now.Sub(g.node.LastUp(incarnation.Holder)) >= unreachableAfter {
			seats = seats.With(paxos.Seat(seat))
		}
	}
	return seats
}

// needs reports whether catching up has yet to copy the seat to its end.
func (g *group) needs(seat paxos.Seat) bool {
	missing, _ := g.replica.Missing()
	return g.replica.CatchingUp() && missing.Has(seat)
}

// tickSource pulls from one seat if that is due, with a result as for tick.
func (g *group) tickSource(seat paxos.Seat, now time.Time) (next time.Duration) {
	c, urgent := &g.copying, g.replica.CatchingUp()
	s := &c.seats[seat]
	if !s.asked.IsZero() && now.Sub(s.asked) > g.timeoutFor(s) {
		g.giveUp(s)
	}
	due := !now.Before(s.due) && (urgent || !s.canWait(now) || !g.node.Busy())
	if s.asked.IsZero() && (c.fetching == s || due || g.needs(seat) && s.misses == 0) {
		g.pull(seat, now)
	}
	switch {
	case urgent:
		return busyTick
	case s.misses > 0 || !s.voting():
		return reprobeDelay
	}
	return idleTick
}

func (g *group) timeoutFor(s *source) time.Duration {
	if g.replica.Voting() || g.copying.fetching == s {
		return pullTimeout
	}
	return probeTimeout
}

// beginFetch fetches from the best seat that differs, if there is room.
func (g *group) beginFetch(now time.Time) {
	c, repair := &g.copying, g.host.repair
	if c.fetching != nil || now.Before(c.notUntil) {
		return
	}
	seat, found := g.bestSource()
	if found && c.seats[seat].asked.IsZero() && repair.mayFetch(g.replica.CatchingUp()) && repair.beginFetch(g.replica.Voting()) {
		c.fetching, c.brought = &c.seats[seat], 0
		g.pull(seat, now)
	}
}

// bestSource prefers a seat whose change log can be followed to one that may
// have to be scanned. A seat that is itself being filled comes last, and a voter
// leaves it alone: until it is full it differs in much, and has little to give.
// So it does with a voter that lags. That one copies first, and then differs in little.
func (g *group) bestSource() (best paxos.Seat, found bool) {
	const follow, scan, filling, none = 0, 1, 2, 3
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
	s.asked = now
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
func (g *group) takePage(out *OutputBatch, m *replica.Message) {
	if m.Seat == g.replica.Header().Seat {
		// An earlier holder, with an old map or a late reply. No pull goes to this seat,
		// so a fetch from it would never end.
		g.replica.Receive(m)
		return
	}
	c, repair, now := &g.copying, g.host.repair, time.Now()
	c.seats[m.Seat].level.flushed = g.levelWith(m.Seat) // before its cursor moves
	g.replica.Receive(m)
	learned := g.apply(out)
	if entries := int64(len(m.Page.Entries)); entries > 0 {
		g.host.flusher.backlog.Add(entries * writeOverhead)
		repair.copied.Add(entries)
		c.brought += int(entries)
		if !g.replica.CatchingUp() && !m.Page.End {
			repair.charge(entries-int64(learned), store.Scanning(m.Page.Next))
		}
	}

	if learned > fewEntries && !m.Page.End {
		for i := range c.seats {
			c.seats[i].level = level{}
		}
	}

	s := &c.seats[m.Seat]
	s.asked, s.heard, s.joined, s.standing = time.Time{}, now, m.Page.Joined, m.Page.Standing
	switch {
	case m.Page.End:
		g.reachedEnd(s, now)
	case c.fetching != s:
		s.due = now.Add(reprobeDelay << min(s.misses, maxReprobeDoublings))
		s.misses++
	case store.Scanning(m.Page.Next) && !store.Scanning(m.Pull.After):
		g.stopFetching() // another seat may spare it the scan
	default:
		g.pull(m.Seat, now)
	}
	g.beginFetch(now)
	if c.fetching == nil && s.misses == 1 {
		repair.wake() // it may be idling, and this seat waits
	}
}

// reachedEnd notes that a seat holds nothing more to copy.
func (g *group) reachedEnd(s *source, now time.Time) {
	c, flusher := &g.copying, g.host.flusher
	s.misses, s.level.reached, s.due = 0, now, now.Add(probeInterval/2+rand.N(probeInterval))
	if g.replica.CatchingUp() || !s.voting() {
		s.due = now.Add(2 * reprobeDelay) // a change of standing is worth knowing soon
	}
	if c.fetching != s {
		return
	}
	g.stopFetching()
	if c.brought > fewEntries {
		flusher.Wake()
		c.notUntil = now.Add(reprobeDelay/2 + 2*time.Duration(flusher.took.Load()))
	}
}

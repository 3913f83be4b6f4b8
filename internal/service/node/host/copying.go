package host

import (
	"math/rand/v2"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/node/turn"
	"github.com/verdict-project/verdict/internal/service/store"
)

const (
	// probeInterval is how often a voting replica compares itself with each other.
	probeInterval = 5 * time.Second
	// reprobeDelay follows a probe that found a difference. Mostly that is a write
	// in flight, which the next probe no longer finds.
	reprobeDelay = 100 * time.Millisecond
	// missesBeforeFetch is how many such probes in a row start a fetch.
	missesBeforeFetch = 3
	// maxReprobeDoublings slows the probes of a seat that waits for its turn to be fetched.
	maxReprobeDoublings = 4
	// pullTimeout is when a pull is taken for lost.
	pullTimeout = time.Second
	// sourcePatience is how long a seat must be silent to be left out of a
	// catch-up that could use it.
	sourcePatience = time.Second
	// consentLasts is how long an operator's acceptance of loss stays in force.
	consentLasts = 10 * time.Minute
)

// copying is the pace of one replica's pulls. It probes every seat, and fetches
// from one at a time: what the first brings, the others mostly need not.
type copying struct {
	seats    [paxos.MaxSeats]source
	fetching *source
	pages    int       // of this fetch so far
	since    time.Time // of the first tick
	// lossAccepted is when an operator accepted the loss of what cannot be copied.
	lossAccepted time.Time
}

// source is another seat, as seen through its pages.
type source struct {
	asked  time.Time // zero if no pull is out
	due    time.Time
	misses int

	heard    time.Time
	joined   bool
	standing replica.Standing
}

func (s *source) voting() bool { return s.joined && s.standing == replica.Current }

// tick sends the pulls that are due, and returns how soon the group needs another
// tick. The group must be entered.
func (g *group) tick(now time.Time) (next time.Duration) {
	c, header := &g.copying, g.replica.Header()
	if g.replica.Retired() {
		g.stopFetching()
		return idleTick
	}
	if c.since.IsZero() {
		c.since = now
	}
	next, awaited := idleTick, false
	for seat := range paxos.Seat(header.Epoch.Size()) {
		if seat == header.Seat {
			continue
		}
		s := &c.seats[seat]
		if g.needs(seat) && min(now.Sub(s.heard), now.Sub(c.since)) < sourcePatience {
			awaited = true
		}
		if g.node.Up(header.Epoch[seat].Holder) {
			next = min(next, g.tickSource(seat, now))
		} else {
			g.giveUp(s)
			s.due = time.Time{} // whatever cut it off, one of the two has missed something
		}
	}
	if g.replica.CatchingUp() && !awaited {
		g.replica.Settle()
		if now.Sub(c.lossAccepted) < consentLasts && g.host.salvaged.Load() {
			g.replica.AcceptLoss()
		}
	}
	return next
}

// needs reports whether catching up has yet to copy the seat to its end.
func (g *group) needs(seat paxos.Seat) bool {
	return g.replica.CatchingUp() && !g.replica.Copied().Has(seat)
}

func (g *group) tickSource(seat paxos.Seat, now time.Time) (next time.Duration) {
	c, repair, urgent := &g.copying, g.host.repair, g.replica.CatchingUp()
	s := &c.seats[seat]
	if !s.asked.IsZero() && now.Sub(s.asked) > pullTimeout {
		g.giveUp(s)
	}
	if s.asked.IsZero() {
		if c.fetching == nil && s.misses >= missesBeforeFetch && repair.mayFetch(urgent) && repair.beginFetch(g.replica.Voting()) {
			c.fetching, c.pages = s, 0
		}
		if c.fetching == s || !now.Before(s.due) || g.needs(seat) && s.misses == 0 {
			g.pull(seat, now)
		}
	}
	switch {
	case urgent:
		return busyTick
	case s.misses > 0 || !s.voting():
		return reprobeDelay
	}
	return idleTick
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
	s.asked = time.Time{}
	if g.copying.fetching == s {
		g.stopFetching()
		s.misses = 0
	}
}

func (g *group) stopFetching() {
	if g.copying.fetching != nil {
		g.copying.fetching = nil
		g.host.repair.endFetch()
	}
}

// takePage hands a page to the replica, and plans the next pull from its seat.
func (g *group) takePage(t *turn.Turn, m *replica.Message) {
	c, repair, now := &g.copying, g.host.repair, time.Now()
	g.replica.Receive(m)
	learned := g.apply(t)
	if entries := int64(len(m.Page.Entries)); entries > 0 {
		g.host.flusher.backlog.Add(entries * writeOverhead)
		repair.copied.Add(entries)
		if !g.replica.CatchingUp() {
			repair.charge(entries-int64(learned), store.Scanning(m.Page.Next))
		}
	}

	s := &c.seats[m.Seat]
	s.asked, s.heard, s.joined, s.standing = time.Time{}, now, m.Page.Joined, m.Page.Standing
	switch {
	case m.Page.End:
		g.reachedEnd(s, now)
	case c.fetching == s:
		c.pages++
		g.pull(m.Seat, now)
	case m.Page.Next != m.Pull.After && !g.replica.CatchingUp():
		g.reachedEnd(s, now) // it held all that the seat did a moment ago
	default:
		s.misses++
		s.due = now.Add(reprobeDelay << min(max(0, s.misses-missesBeforeFetch), maxReprobeDoublings))
		if s.misses == 1 {
			repair.wake()
		}
	}
}

func (g *group) reachedEnd(s *source, now time.Time) {
	c := &g.copying
	s.misses, s.due = 0, now.Add(probeInterval/2+rand.N(probeInterval))
	if g.replica.CatchingUp() || !s.voting() {
		s.due = now.Add(2 * reprobeDelay) // a change of standing is worth knowing soon
	}
	if c.fetching != s {
		return
	}
	g.stopFetching()
	if c.pages == 0 && g.replica.CatchingUp() {
		return // so little is quicker fetched again than compared
	}
	for i := range c.seats {
		if other := &c.seats[i]; other.misses > 0 {
			other.misses, other.due = 1, now.Add(reprobeDelay)
		}
	}
}

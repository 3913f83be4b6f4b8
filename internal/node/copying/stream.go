package copying

import (
	"sync"
	"sync/atomic"
	"time"
)

// All that a node fetches from one other node, for any group, makes one stream. The stream has credit for a few pages or
// pieces of a table. Each fetch spends one, and its answer gives that back. So a quick source serves many groups while a
// slow one serves few, and a slow link holds little.

const (
	// The credit grows by one with each full page that is prompt, so that a distant source can fill its link, and falls
	// by one with each that is late. maxCredit full pages must fit the queue of a link.
	firstCredit = 4
	maxCredit   = 16
	// briefCredit replaces it for the fetches of Group.isBrief.
	briefCredit = 64
	// latePage is how much longer than a round trip a page may take, and still be prompt.
	latePage = 250 * time.Millisecond
	// A stream is slow once its pages have been late for slowAfter, and until one is prompt or slowLasts has passed.
	slowAfter = time.Second
	slowLasts = time.Minute
	// farQuicker is the ratio of two slow streams' rates that is worth a change of source, which may begin a scan again.
	farQuicker = 8
	// trickle is a rate, in bytes a second, that heartbeats and probes alone may make.
	trickle = 2 << 10
)

// stream is the fetches from one node.
type stream struct {
	repair *Repair
	node   uint32
	wanted atomic.Bool // a replica that is catching up has found no credit

	mu            sync.Mutex
	credit, spent int
	// lateSince and lateUntil span the latest run of late pages, and rate is how fast bytes arrived during the last.
	lateSince, lateUntil time.Time
	rate                 float64
	prompt               time.Time // when a full page was last prompt
}

// stream returns the stream from a node.
func (r *Repair) stream(node uint32) *stream {
	s, ok := r.streams.Load(node)
	if !ok {
		s, _ = r.streams.LoadOrStore(node, &stream{repair: r, node: node, credit: firstCredit})
	}
	return s.(*stream)
}

// fetch is one credit of a stream, in use.
type fetch struct {
	*stream
	asked    time.Time
	received int64 // on the link, by then
}

// hasCredit reports whether a replica may fetch. Those that vote leave half of the credit to those that cannot.
func (s *stream) hasCredit(voting bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spent < s.credit && (!voting || 2*s.spent < s.credit)
}

// load returns how many fetches are out.
func (s *stream) load() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spent
}

// spend begins a fetch. Two groups may do so for one credit, which does no harm.
func (s *stream) spend(now time.Time) *fetch {
	s.mu.Lock()
	s.spent++
	s.mu.Unlock()
	return s.timed(now)
}

// timed returns a fetch that is only measured, such as one of many under a credit.
func (s *stream) timed(now time.Time) *fetch {
	return &fetch{stream: s, asked: now, received: s.repair.node.Links.BulkReceived(s.node)}
}

// release gives the credit of a fetch back.
func (f *fetch) release() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.spent--
}

// offerCredit has the groups that found no credit try again, if there is some now.
func (s *stream) offerCredit() {
	if s.hasCredit(false) && s.wanted.Swap(false) {
		s.repair.Wake()
	}
}

// measure takes in how long a fetch has taken, or has waited so far. Only a full answer can show that a stream is quick.
func (f *fetch) measure(now time.Time, full bool) {
	links, took := f.repair.node.Links, now.Sub(f.asked)
	late, received := took > latePage+links.RoundTrip(f.node), links.BulkReceived(f.node)
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case late:
		if f.asked.Sub(f.lateUntil) > slowAfter {
			f.lateSince = f.asked
		}
		f.lateUntil, f.rate = now, float64(max(0, received-f.received))/took.Seconds()
		if full {
			f.credit = max(1, f.credit-1)
		}
	case full:
		f.lateSince, f.lateUntil, f.prompt = time.Time{}, time.Time{}, now
		f.credit = min(f.credit+1, maxCredit)
	}
}

// pace is what is known of a stream's speed. One that has not been tried lately is neither quick nor slow.
type pace struct {
	quick, slow bool
	rate        float64 // of a slow one
}

func (s *stream) pace(now time.Time) pace {
	s.mu.Lock()
	since, until, p := s.lateSince, s.lateUntil, pace{quick: now.Sub(s.prompt) < slowLasts, rate: s.rate}
	s.mu.Unlock()
	// Pages that were late because the link was about to break say nothing of the new link.
	p.slow = until.Sub(since) >= slowAfter && now.Sub(until) < slowLasts && !s.repair.node.Links.BrokeWithin(s.node, now.Sub(until))
	p.quick = p.quick && !p.slow
	return p
}

// outpaces reports whether a copy should leave the other stream for this one. If several streams are slow, the cause is
// probably this node's own link. It is then not worth trying a further one, unless the other delivers nothing.
func (p pace) outpaces(other pace, severalSlow bool) bool {
	switch {
	case !other.slow:
		return false
	case p.slow:
		return p.rate > trickle && p.rate > farQuicker*other.rate
	}
	return p.quick || !severalSlow || other.rate < trickle
}

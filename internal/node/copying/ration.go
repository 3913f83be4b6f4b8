package copying

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A node that returns with a current disk votes at once, and its callers come back at once. If it then fetched all that
// it missed with the full credit of every stream, dozens of pages would queue for its core ahead of those callers, who
// would wait for up to a second. No answer waits for that copy. So while a node has callers, its voting replicas
// together have one full page in flight, and rest after it for as long as it took. The busier the two nodes are, the longer
// a page takes, and the fewer are asked for.

const (
	// callersLinger is for how long after a request the node counts as having callers.
	callersLinger = 100 * time.Millisecond
	// pageWork is about how long a core takes for a full page. A distant source may have one on its way for each
	// pageWork of the round trip.
	pageWork = 3 * time.Millisecond
	// longestRest leaves even a full node some 8,000 records a second.
	longestRest = 10 * time.Millisecond
	// Each page of up to lightPage entries lets one more fetch be in flight, up to mostLight, until a larger page comes.
	lightPage = 64
	mostLight = 4
	// A starved node rests for starvedRest times as long as a page has taken. It does not stop, since its copy may be the only other one.
	starvedRest, longestStarvedRest = 9, 250 * time.Millisecond
)

// ration bounds the fetches of a node's voting replicas.
type ration struct {
	spareCores int           // the node's, beyond the first. Each adds a page in flight, and shortens the rest.
	asked      atomic.Bool   // a request has come since the last look
	starved    atomic.Bool   // the node is, as of the last tick
	freed      chan struct{} // a fetch has ended while groups wait

	mu      sync.Mutex
	askedAt time.Time
	out     []*fetch
	light   int
	rested  time.Time // when the rest after the last full page ends
	line    []*Group  // that wait to fetch, the longest first
}

// noteCaller is on the path of every burst of requests.
func (r *ration) noteCaller() {
	if !r.asked.Load() { // a store would cost every core its copy
		r.asked.Store(true)
	}
}

func (r *ration) hasCallers(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asked.Swap(false) {
		r.askedAt = now
	}
	return now.Sub(r.askedAt) <= callersLinger
}

// allows reports whether a fetch may begin, from a source at some distance. A fetch that is busyTick overdue no longer
// counts, so that a slow source does not hold up the others.
func (r *ration) allows(now time.Time, roundTrip time.Duration) bool {
	idle := !r.hasCallers(now)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out = slices.DeleteFunc(r.out, func(f *fetch) bool { return now.Sub(f.asked) > roundTrip+busyTick })
	if r.starved.Load() {
		return !now.Before(r.rested) && len(r.out) == 0
	}
	return idle || !now.Before(r.rested) && len(r.out) <= r.spareCores+r.light+int(roundTrip/pageWork)
}

func (r *ration) begin(f *fetch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out = append(r.out, f)
}

// end takes in that a fetch has brought some entries, from a source at some distance.
func (r *ration) end(f *fetch, entries int, now time.Time, roundTrip time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out = slices.DeleteFunc(r.out, func(other *fetch) bool { return other == f })
	if r.light = min(r.light+1, mostLight); entries > lightPage {
		r.light = 0
	}
	if r.starved.Load() {
		r.rested = now.Add(min(starvedRest*(now.Sub(f.asked)-roundTrip), longestStarvedRest))
	} else if len(r.line) == 0 {
		return // a group that is alone does not rest, since it may have to outrun all of the node's writes
	} else if entries > lightPage {
		r.rested = now.Add(min(now.Sub(f.asked)-roundTrip, longestRest) / time.Duration(1+r.spareCores))
	}
	select {
	case r.freed <- struct{}{}:
	default:
	}
}

// joinLine has the group try again in its turn. The group must be entered.
func (g *Group) joinLine(s *source) {
	if r := &g.repair.ration; g.inLineFor == nil {
		r.mu.Lock()
		if g.fetching == s { // a copy that has begun goes on, so that its group is soon done
			r.line = slices.Insert(r.line, 0, g)
		} else {
			r.line = append(r.line, g)
		}
		r.mu.Unlock()
	}
	g.inLineFor = s
}

// rest returns a channel that delivers when the present rest ends, or nil if there is none.
func (r *ration) rest() <-chan time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	if left := time.Until(r.rested); left > 0 {
		return time.After(left)
	}
	return nil
}

// next takes the first group out of the line, or returns nil.
func (r *ration) next() (g *Group) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.line) > 0 {
		g, r.line[0] = r.line[0], nil
		r.line = r.line[1:]
	}
	return g
}

// putFirst gives a group that has joined the line again the place from which next took it.
func (r *ration) putFirst(g *Group) {
	r.mu.Lock()
	defer r.mu.Unlock()
	copy(r.line[1:], r.line[:slices.Index(r.line, g)])
	r.line[0] = g
}

// serveLine lets the waiting groups fetch, until one of them has to wait again.
func (r *Repair) serveLine() {
	out := r.node.Outbox.Begin()
	defer out.End()
	for g := r.ration.next(); g != nil; g = r.ration.next() {
		if !g.owner.Enter() {
			continue
		}
		g.inLineFor = nil
		g.fetchNext(time.Now())
		waits := g.inLineFor != nil
		if g.owner.Leave(out); waits {
			r.ration.putFirst(g)
			return
		}
	}
}

// rationed reports whether the replica's next fetch from a seat may wait for the node's callers. That of a replica
// which cannot vote may not, nor one that another node waits for.
func (g *Group) rationed(s *source) bool { return g.replica.Voting() && !g.isDemanded(s) }

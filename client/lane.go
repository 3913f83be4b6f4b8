package client

import (
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The records of Once are urgent. If a claim or a renewal is late, a live owner is taken for dead and its action runs
// twice. If the end of a run is late, its result is lost. So they never wait for the client's other calls:
//
//   - They have streams of their own. On a shared one, megabytes of values may stand before a call or before its reply.
//   - Each is hedged by a timer of its own, and goes on to the next replica if a node sheds it.
//   - A node lets them in though the identity's other calls have used up its rate (server/tenant).
const (
	plainLane = iota
	urgentLane
	largeUrgentLane // so that the results of some runs do not hold up the renewals of others
	laneCount
)

// A lane is the client as its calls and links see it. Lanes share no stream, window, queue or opinion of a node.
// The client's lock guards them all.
type lane struct {
	*Client

	links          map[string]*link // by address
	endpoints      []*link
	connections    int          // links that are open or opening
	opened         atomic.Int64 // streams, so far
	layout         *layout      // nil until the client has a map
	latency        latency      // of all nodes
	backoffs       map[int]*backoff
	turns          []*backoff    // the same, in the order of their next trials
	turnGap        time.Duration // zero unless a timer will run takeTurn
	turnsPlanned   int
	relayed        *call // the one trial that may ask nodes without a seat, since relayedAt
	relayedAt      time.Time
	hedges, probes budget
	answeredAt     time.Time // when a node last answered a call

	ends endQueue // has a lock of its own
}

// laneFor returns the lane of a proposal that is no part of a batch.
func (c *Client) laneFor(value string) *lane {
	switch {
	case !stream.IsUrgent(value):
		return &c.lanes[plainLane]
	case len(value) > stream.MaxSmallRecord:
		return &c.lanes[largeUrgentLane]
	}
	return &c.lanes[urgentLane]
}

func (c *lane) urgent() bool { return c != &c.lanes[plainLane] }

func (c *lane) prepared() bool { return c.links != nil }

// prepare makes the links at the lane's first call. Most clients use only one lane, and a cluster may have 1,000 nodes.
func (c *lane) prepare() {
	if c.prepared() {
		return
	}
	c.links, c.backoffs = map[string]*link{}, map[int]*backoff{}
	for _, address := range c.addresses {
		c.endpoints = append(c.endpoints, c.linkTo(address))
	}
	if c.latest != nil {
		c.routeBy(c.latest)
	}
}

// hedgeWhenLate does not wait for the turn of the attempt among those that its link watches.
func (l *link) hedgeWhenLate(a *attempt) {
	l.client.after(l.hedgeDelay, func() {
		if !a.withdrawn() && !a.late {
			a.call.hedge(a, time.Since(a.since))
			l.hedgeWhenLate(a)
		}
	})
}

package client

import (
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Calls that must not wait behind each other have different lanes. Under a rate limit a node stops reading a connection,
// and on a slow link megabytes may stand in one.
const (
	plainLane = iota
	probeLane // for Ping

	// These carry requests of the HTTP interface.
	requestLane
	pageLane // for listings and the entries of chains, whose answers may be large

	// The requests of these go ahead of the client's others at a node.
	endLane     // for the ends and withdrawals of runs, and resignations
	beatLane    // for the heartbeat
	renewalLane // for terms

	laneCount
)

// leastHedgeDelays is longer for requests, whose costs differ widely, and a copy of which may repeat the work of many slots.
// That of beats and renewals lets the shortest term outlast two frozen nodes.
var leastHedgeDelays = [laneCount]time.Duration{minHedgeDelay, minHedgeDelay,
	300 * time.Millisecond, 500 * time.Millisecond, 300 * time.Millisecond, 100 * time.Millisecond, 100 * time.Millisecond}

// twins is how many more links a lane of requests has to an endpoint that may be a balancer. Each may lead to another node,
// so a request can be hedged though the nodes' own addresses are out of reach.
const twins = maxAttempts - 1

// A lane is the client as its calls and links see it. Lanes share no stream, window, queue or opinion of a node.
// The client's lock guards them all.
type lane struct {
	*Client
	kind int // such as plainLane

	links          map[string]*link // by address
	endpoints      []*link
	tended         []*link      // see tend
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
	backlog        backlog
	answeredAt     time.Time // when a node last answered a call
}

func (c *lane) prepared() bool { return c.links != nil }

func (c *lane) carriesRequests() bool { return c.kind >= requestLane }

// connectFor opens the links that a call for the slot would use, ahead of time. An action may leave no free descriptor,
// and a short lease no time for a handshake.
func (c *lane) connectFor(slot string) {
	c.mu.Lock()
	defer c.unlock()
	c.prepare()
	(&call{client: c, request: stream.Call{Slot: slot}}).choose(nil)
}

// prepare makes the links at the lane's first call. Most clients use only one lane, and a cluster may have 1,000 nodes.
func (c *lane) prepare() {
	if c.prepared() {
		return
	}
	c.links, c.backoffs = map[string]*link{}, map[int]*backoff{}
	for _, address := range c.addresses {
		c.endpoints = append(c.endpoints, c.linkTo(address))
	}
	for i := 0; c.carriesRequests() && len(c.addresses) <= maxBalancers && i < twins*len(c.addresses); i++ {
		c.endpoints = append(c.endpoints, c.newLink(c.addresses[i%len(c.addresses)]))
	}
	if c.latest != nil {
		c.routeBy(c.latest)
	}
}

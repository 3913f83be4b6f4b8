package client

import (
	"sync/atomic"
	"time"
)

// Ping's probes have a lane of their own, since megabytes of the client's own calls may stand before them on a shared stream.
const (
	plainLane = iota
	probeLane
	laneCount
)

// A lane is the client as its calls and links see it. Lanes share no stream, window, queue or opinion of a node.
// The client's lock guards them all.
type lane struct {
	*Client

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
	answeredAt     time.Time // when a node last answered a call
}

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

package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/topology"
)

const (
	// shunTime is how long a node that failed a call goes to the back of the line.
	shunTime = 5 * time.Second

	// The map is fetched again when a call finds it older than mapLifetime, or
	// fails at some node; but at most once in refreshGap.
	mapLifetime = time.Minute
	refreshGap  = time.Second
)

// target is a node to ask, and how.
type target struct {
	address string
	cluster string // empty until the map is known
	direct  bool   // the node is to serve the request, rather than forward it
}

// router chooses the nodes to ask about a slot.
type router struct {
	endpoints []string // shuffled, so that clients with one list spread over it
	stale     chan struct{}

	mu      sync.Mutex
	layout  *topology.Map // nil until fetched
	cluster string
	fetched time.Time
	shunned map[string]time.Time // until when
}

func newRouter(endpoints []string) *router {
	r := &router{endpoints: slices.Clone(endpoints), stale: make(chan struct{}, 1), shunned: map[string]time.Time{}}
	rand.Shuffle(len(endpoints), func(i, j int) { r.endpoints[i], r.endpoints[j] = r.endpoints[j], r.endpoints[i] })
	return r
}

// targets returns the slot's replicas in their order and then the endpoints,
// with the nodes that have failed lately moved to the end. All clients rank the
// replicas alike, so rivals meet at one replica, which merges them.
func (r *router) targets(slot string) []target {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if now.Sub(r.fetched) > mapLifetime {
		r.wantMap()
	}
	var healthy, shunned []target
	add := func(address string, direct bool) {
		list := &healthy
		if now.Before(r.shunned[address]) {
			list = &shunned
		}
		if !slices.ContainsFunc(*list, func(t target) bool { return t.address == address }) {
			*list = append(*list, target{address: address, cluster: r.cluster, direct: direct})
		}
	}
	if r.layout != nil {
		route := r.layout.Locate(slot)
		for _, seat := range route.Order[:route.Size] {
			node, _ := r.layout.Node(r.layout.Groups[route.Group][seat].Node)
			add(node.Address, true)
		}
	}
	for _, endpoint := range r.endpoints {
		add(endpoint, false)
	}
	return append(healthy, shunned...)
}

// shun records that the node failed a call. It may have left the cluster.
func (r *router) shun(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shunned[address] = time.Now().Add(shunTime)
	r.wantMap()
}

func (r *router) wantMap() {
	select {
	case r.stale <- struct{}{}:
	default:
	}
}

// adopt takes m as the map unless it is older than the present one. The first
// map fixes the cluster: another one's decisions are no answer to our questions.
func (r *router) adopt(m *topology.Map) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.layout != nil && (m.Cluster != r.layout.Cluster || m.Version < r.layout.Version) {
		return false
	}
	r.layout, r.cluster, r.fetched = m, m.Cluster.String(), time.Now()
	return true
}

// keepMap fetches the map whenever the router wants it. No call waits for that.
func (c *Client) keepMap() {
	for {
		select {
		case <-c.router.stale:
			c.refreshMap()
		case <-c.open.Done():
			return
		}
		select {
		case <-time.After(refreshGap):
		case <-c.open.Done():
			return
		}
	}
}

func (c *Client) refreshMap() {
	// Any node will do, and a random slot's replicas spread the cost over all.
	for _, target := range c.router.targets(time.Now().String()) {
		ctx, cancel := context.WithTimeout(c.open, maxAttemptTimeout)
		m, err := c.fetchMap(ctx, target.address)
		cancel()
		if err == nil && c.router.adopt(m) {
			return
		}
	}
}

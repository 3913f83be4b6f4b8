package client

import (
	"crypto/rand"
	"fmt"
	"iter"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
	"github.com/verdict-project/verdict/internal/service/topology"
)

const (
	// spareConnections beyond the limit may go to endpoints, so that every slot
	// stays in reach when the limit has been spent on replicas of others.
	spareConnections = 2

	// The map is fetched again when a reply tells of a newer one, and after
	// mapLifetime, because addresses may be edited within a version.
	mapLifetime = time.Minute
	refetchGap  = time.Second
)

// links holds a client's links, and the map that says which lead to a slot.
type links struct {
	client    *Client
	endpoints []*link // shuffled, so that clients with one list spread over it

	layout      atomic.Pointer[layout] // nil until fetched
	fetching    atomic.Bool
	newsChannel atomic.Pointer[chan struct{}]
	outages     sync.Map     // by group
	sittingOut  atomic.Int64 // the calls in them
	refusal     recollection // in any group
	shelved     atomic.Int64 // connections, which must not keep others from being opened

	mu          sync.Mutex
	byAddress   map[string]*link
	cluster     string // that of the first node reached
	connections int    // open or opening
	running     sync.WaitGroup
}

// layout is a map, and the link to the holder of each seat of each group.
type layout struct {
	*topology.Map
	holders [][]*link
	expired atomic.Bool
}

func newLinks(c *Client, endpoints []string) *links {
	ls := &links{client: c, byAddress: map[string]*link{}}
	for _, i := range mathrand.Perm(len(endpoints)) {
		ls.endpoints = append(ls.endpoints, ls.to(endpoints[i]))
	}
	ls.newsChannel.Store(new(make(chan struct{}, 1)))
	return ls
}

func (ls *links) to(address string) *link {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.byAddress[address] == nil {
		ls.byAddress[address] = &link{client: ls.client, address: address}
	}
	return ls.byAddress[address]
}

// candidates yields the slot's replicas in their order and then the endpoints,
// each with whether it is given as an endpoint.
func (ls *links) candidates(slot string) iter.Seq2[*link, bool] {
	return func(yield func(*link, bool) bool) {
		if m := ls.layout.Load(); m != nil {
			route := m.Locate(slot)
			for _, seat := range route.Order[:route.Size] {
				if !yield(m.holders[route.Group][seat], false) {
					return
				}
			}
		}
		for _, l := range ls.endpoints {
			if !yield(l, true) {
				return
			}
		}
	}
}

// unusedSlot returns a name that nobody has proposed for, in a group in which l
// holds a seat if there is one, and for choice in the group of the given slot.
func (ls *links) unusedSlot(l *link, like string) string {
	prefix := stream.ProbePrefix + rand.Text()
	m := ls.layout.Load()
	if m == nil {
		return prefix
	}
	group := int(m.Locate(like).Group)
	if !slices.Contains(m.holders[group], l) {
		group = slices.IndexFunc(m.holders, func(holders []*link) bool { return slices.Contains(holders, l) })
	}
	for i := 0; ; i++ {
		if slot := prefix + strconv.Itoa(i); group < 0 || int(m.Locate(slot).Group) == group {
			return slot
		}
	}
}

// start runs the life of one connection, unless there are too many.
func (ls *links) start(isEndpoint bool, run func()) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	limit := ls.client.maxConnections
	if isEndpoint {
		limit += spareConnections
	}
	if ls.connections-int(ls.shelved.Load()) >= limit || ls.client.open.Err() != nil {
		return false
	}
	ls.connections++
	ls.running.Go(func() {
		run()
		ls.mu.Lock()
		defer ls.mu.Unlock()
		ls.connections--
	})
	return true
}

// wait returns when the connections of a closed client have ended.
func (ls *links) wait() {
	ls.wakeAll() // after its lock, a start that saw the client open has counted itself
	ls.running.Wait()
}

// news returns a channel that tells the calls in an outage when to look for a link again.
func (ls *links) news() <-chan struct{} { return *ls.newsChannel.Load() }

// wakeAll is for a link that has opened at the first try, which every call may want.
func (ls *links) wakeAll() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	close(*ls.newsChannel.Swap(new(make(chan struct{}, 1))))
}

// wakeOne is for any other dial. One call is enough to try the next
// address, and in an outage there may be tens of thousands.
func (ls *links) wakeOne() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	select {
	case *ls.newsChannel.Load() <- struct{}{}:
	default:
	}
}

// admit keeps the client to one cluster. An address may lead to another from
// where the client stands, and that one's decisions are no answer to its calls.
func (ls *links) admit(cluster string) error {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.cluster != "" && ls.cluster != cluster {
		return fmt.Errorf("it belongs to cluster %s, and this client to %s; check the endpoints", cluster, ls.cluster)
	}
	ls.cluster = cluster
	return nil
}

// refreshMap fetches the map of a node that has the given version, if that is
// worth having. No call waits for it.
func (ls *links) refreshMap(from *link, version uint32) {
	if m := ls.layout.Load(); m != nil && (version < m.Version || version == m.Version && !m.expired.Load()) {
		return
	}
	if !ls.fetching.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer time.AfterFunc(refetchGap, func() { ls.fetching.Store(false) })
		// Without a map the client only loses time, and the next reply brings it back here.
		if reply, err := from.exchange(stream.Call{Kind: stream.GetMap}); err == nil {
			if m, err := topology.Parse([]byte(reply.Value)); err == nil {
				ls.adopt(m)
			}
		}
	}()
}

func (ls *links) adopt(m *topology.Map) {
	next := &layout{Map: m, holders: make([][]*link, len(m.Groups))}
	for group, seats := range m.Groups {
		for _, seat := range seats {
			node, _ := m.Node(seat.Node)
			next.holders[group] = append(next.holders[group], ls.to(node.Address))
		}
	}
	time.AfterFunc(mapLifetime, func() { next.expired.Store(true) })
	ls.layout.Store(next)
}

package peer

import (
	"net"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

// maxUnverified bounds the connections that have been accepted, and have not yet shown that they are a node's.
const maxUnverified = 1024

// maxClaiming bounds those of them that have sent a node's certificate, which is public, and not yet its signature.
// Parsed, the certificates that came with it may take over a MiB. A node sends both together.
const maxClaiming = 64

// maxParsing bounds those whose bytes are being parsed. A parse that is preempted keeps what it has made so far,
// so on a busy node all of them would hold a MiB before any counted as claiming.
const maxParsing = 16

// unverifiedSet is those connections. When there is no room, a new one displaces another: if it had to wait, silent
// connections would keep every node out, since a node gives its dial up sooner than they are sent away.
type unverifiedSet struct {
	places chan struct{} // an element for each, until its descriptor is closed
	turns  chan struct{} // an element for each that is being parsed

	mu       sync.Mutex
	arrivals int
	claiming int
	waiting  []*unverifiedConn
	crowds   map[crowdKey]*crowd
}

// A crowd is the unverified connections from one host that have come equally far.
type crowd struct {
	crowdKey
	size int
}

type crowdKey struct {
	host  string
	stage stage
}

// stage is how far a connection has come in showing who it is.
type stage int

const (
	silent    stage = iota
	greeted         // it has sent a TLS hello
	claiming        // it has sent a node's certificate
	certified       // it has proved that; without TLS, it has sent a node's hello
)

type unverifiedConn struct {
	all     *unverifiedSet
	tcp     net.Conn
	arrival int
	crowd   *crowd // nil once it has been displaced

	displaced chan struct{}
}

// newUnverifiedSet takes at most an eighth of the process's descriptors, since a store that cannot open a file stops
// the node. Clients leave half of them, or 4,096.
func newUnverifiedSet() *unverifiedSet {
	places := max(1, min(maxUnverified, socket.MakeRoom()/8))
	return &unverifiedSet{places: make(chan struct{}, places), turns: make(chan struct{}, maxParsing), crowds: map[crowdKey]*crowd{}}
}

// admit makes room for a connection, whose leave must be called. It is for one goroutine.
func (all *unverifiedSet) admit(tcp net.Conn) *unverifiedConn {
	select {
	case all.places <- struct{}{}:
	default:
		all.displace(func(*unverifiedConn) bool { return true })
		all.places <- struct{}{}
	}
	host, _, _ := net.SplitHostPort(tcp.RemoteAddr().String()) // it is TCP, and so has a port
	all.mu.Lock()
	defer all.mu.Unlock()
	all.arrivals++
	s := &unverifiedConn{all: all, tcp: tcp, arrival: all.arrivals, displaced: make(chan struct{})}
	s.join(crowdKey{host, silent})
	all.waiting = append(all.waiting, s)
	return s
}

// displace closes the connection whose age, times the size of its crowd, is greatest. So a flood displaces its own
// connections, however fast it comes, and not one from another host or one that has come further.
func (all *unverifiedSet) displace(among func(*unverifiedConn) bool) {
	all.mu.Lock()
	var chosen *unverifiedConn
	most := 0
	for _, s := range all.waiting {
		if weight := (1 + all.arrivals - s.arrival) * s.crowd.size; weight > most && among(s) {
			chosen, most = s, weight
		}
	}
	if chosen != nil {
		chosen.remove()
	}
	all.mu.Unlock()
	if chosen != nil {
		close(chosen.displaced)
		chosen.tcp.Close()
	}
}

// reach notes that a connection has come further. One that this node dialled has no place in the set, and s is nil.
func (s *unverifiedConn) reach(next stage) {
	if s == nil {
		return
	}
	s.all.mu.Lock()
	if from := s.crowd; from != nil {
		s.quit()
		s.join(crowdKey{from.host, next})
	}
	crowded := s.all.claiming > maxClaiming
	s.all.mu.Unlock()
	if crowded {
		s.all.displace(func(other *unverifiedConn) bool { return other.crowd.stage == claiming })
	}
}

// leave gives up the place of a connection that is closed, or is a node's. It reports false if that was displaced.
func (s *unverifiedConn) leave() (kept bool) {
	s.all.mu.Lock()
	defer s.all.mu.Unlock()
	if kept = s.crowd != nil; kept {
		s.remove()
	}
	<-s.all.places
	return kept
}

func (s *unverifiedConn) remove() {
	s.quit()
	i := slices.Index(s.all.waiting, s)
	s.all.waiting = slices.Delete(s.all.waiting, i, i+1)
}

func (s *unverifiedConn) join(key crowdKey) {
	if s.crowd = s.all.crowds[key]; s.crowd == nil {
		s.crowd = &crowd{crowdKey: key}
		s.all.crowds[key] = s.crowd
	}
	if s.crowd.size++; key.stage == claiming {
		s.all.claiming++
	}
}

func (s *unverifiedConn) quit() {
	if s.crowd.stage == claiming {
		s.all.claiming--
	}
	if s.crowd.size--; s.crowd.size == 0 {
		delete(s.all.crowds, s.crowd.crowdKey)
	}
	s.crowd = nil
}

package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	// A link in use is pinged in every pingInterval, which shows its distance and that it is alive.
	pingInterval = time.Second
	// After its firstPings, a sound link on which no call waits is pinged only in every quietPingInterval. Thousands of
	// clients that each ask a node once a second would otherwise double its packets.
	firstPings        = 3
	quietPingInterval = 10 * time.Second
	// deadTimeout is how long a dial may take, and a ping while nothing else is heard. Another connection
	// is then sought, because after a long cut TCP's own backoff would take minutes to mend this one.
	deadTimeout = 2 * time.Second
	idleTimeout = time.Minute
	// refusalTimeout is how long a stream through a load balancer is kept while its node only refuses calls. A node
	// that is cut off from its peers still answers pings, and another stream may reach another node.
	refusalTimeout = time.Second
	// maxHastyDrops is how many such streams in a row are given up at their first refusal. More suggest an outage.
	maxHastyDrops = 16
	// maxHastyDials is how many hang-ups in a row are followed by an early dial. More suggest a balancer that has no node left.
	maxHastyDials = 100
	// maxRoundTrip is more than any distance on earth explains.
	maxRoundTrip = 400 * time.Millisecond

	// While other replicas serve, a failed node is dialled once detoursPerDial calls have passed it over, or after
	// quietRetryInterval. Thousands of quiet clients would otherwise make more dials and probes than calls.
	detoursPerDial     = 8
	quietRetryInterval = 5 * time.Second

	// spareConnections beyond the limit may go to endpoints, so that every slot
	// stays in reach when the limit has been spent on replicas of others.
	spareConnections = 2
)

var (
	errSilent  = errors.New("the node has fallen silent")
	errSurplus = errors.New("the client had too many connections")
)

// connection is the state of a link's stream.
type connection struct {
	conn stream.Caller // nil unless open
	// A silent stream is not used, but stays open until another has taken its place. If the node was only frozen
	// it works the moment that the node wakes, whereas a new one waits among all who have gathered at its port.
	silent bool

	dialling   bool
	stopDial   context.CancelFunc // ends the latest dial
	fault      error              // why the last dial or stream failed, until another works
	failedAt   time.Time
	detours    int   // calls that have passed the link over since then
	hastyDials int   // since a dial last worked
	foreign    error // set if the last dial led to another cluster

	refusingSince time.Time // zero if the node has reached a majority for a call since it last refused one
	served        bool      // the node has reached a majority for a call on this stream
	hastyDrops    int       // since a node last did

	wanted    bool // by some call, since the last ping was due
	wantedAt  time.Time
	pinging   bool
	pingedAt  time.Time
	pingTook  time.Duration // the last one
	heardAt   time.Time     // when a reply last came, or else the ping left
	pings     samples
	roundTrip time.Duration // the minimum of the pings, so that load does not look like distance
}

func (l *link) connected() bool { return l.conn != nil && !l.silent }

// worthMending reports whether a call that has a healthy replica should dial or probe this one. passedOver says that
// the call would have preferred this one.
func (l *link) worthMending(passedOver bool) bool {
	switch {
	case l.healthy():
		return false
	case l.connected():
		return passedOver || time.Since(l.probedAt) >= quietRetryInterval
	case passedOver:
		l.detours++
	}
	return l.detours >= detoursPerDial || time.Since(l.failedAt) >= quietRetryInterval
}

// want opens the link if need be. It is called for each node that a call might use, and at no other time, so an
// idle client dials and probes nothing. It reports whether it has begun a dial.
func (l *link) want(slot string, isEndpoint bool) bool {
	c := l.client
	if l.wanted = true; l.connected() {
		if l.suspect {
			l.probeIfDue(slot)
		}
		return false
	}
	if l.dialling || time.Since(l.failedAt) < retryInterval || c.open.Err() != nil || l.conn == nil && !c.mayConnect(isEndpoint) {
		return false
	}
	l.open()
	return true
}

// mayConnect reports whether the limit on connections allows one more. An endpoint may also be dialled for each endpoint
// that is failing, or a few such would keep the client from all the others.
func (c *lane) mayConnect(isEndpoint bool) bool {
	over := c.connections - c.maxConnections
	if over < 0 || !isEndpoint {
		return over < 0
	}
	for _, l := range c.endpoints {
		if l.failing() {
			over--
		}
	}
	return over < spareConnections
}

// failing reports whether the link has a stream on which its node is silent, or refuses calls.
func (l *link) failing() bool { return l.silent || !l.refusingSince.IsZero() }

// hasTooManyStreams reports whether failing links have recovered, and so taken the client over its limit.
func (c *lane) hasTooManyStreams() bool {
	if c.connections-spareConnections <= c.maxConnections {
		return false
	}
	sound := 0
	for _, l := range c.links {
		if l.connected() && !l.failing() {
			sound++
		}
	}
	return sound-spareConnections > c.maxConnections
}

func (l *link) open() {
	if errors.Is(l.fault, ErrDenied) {
		l.fault = nil // the credential may have been renewed
	}
	if !l.dialling && !l.connected() {
		l.setState(l.conn, true)
		ctx, cancel := context.WithCancel(l.client.open)
		l.stopDial = cancel
		l.client.running.Go(func() { defer cancel(); l.run(ctx) })
	}
}

// setState keeps the count of links that have a stream or are dialling.
func (l *link) setState(conn stream.Caller, dialling bool) {
	if l.conn != nil || l.dialling {
		l.client.connections--
	}
	if l.conn, l.dialling = conn, dialling; conn != nil || dialling {
		l.client.connections++
	}
}

// run dials a stream, and then reads its replies until it ends.
func (l *link) run(ctx context.Context) {
	c := l.client
	c.gate.enter(ctx, &c.opened)
	ctx, cancel := context.WithTimeout(ctx, deadTimeout)
	dial := c.dial
	if c.carriesRequests() {
		dialer := c.dialer
		dialer.Urgent = c.kind >= endLane
		dial = dialer.DialWeb
	}
	conn, named, err := dial(ctx, l.address)
	cancel()
	c.gate.leave()
	if err == nil {
		c.opened.Add(1)
		defer conn.Close()
		defer context.AfterFunc(c.open, conn.Close)()
	}
	for going := l.dialled(conn, c.admit(named, err)); going; {
		replies, err := conn.Receive()
		going = l.received(conn, replies, err)
	}
}

// dialled takes the result of a dial, and reports whether its stream is now in use.
func (l *link) dialled(conn stream.Caller, err error) bool {
	c := l.client
	c.mu.Lock()
	defer c.unlock()
	if l.setState(l.conn, false); l.connected() {
		return false // the silent stream has spoken meanwhile
	}
	if l.foreign = nil; err != nil {
		cause := l.noteFault(err)
		if errors.Is(err, ErrWrongCluster) {
			l.markForeign(err)
		} else if errors.Is(err, ErrDenied) {
			l.noteDenial()
		}
		l.abandon(cause)
		if hungUp := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET); hungUp && len(c.backoffs) > 0 && l.hastyDials < maxHastyDials {
			// The node is up but crowded, and HTTP clients dial far more often than once in a retryInterval.
			l.hastyDials++
			c.after(retryInterval/4, l.open)
		}
		return false
	}
	if l.replace(conn); l.fault != nil {
		defer l.hastenTrials()
	}
	l.denials, l.hastyDials = denials{}, 0
	l.fault, l.probedAt, l.wantedAt = nil, time.Time{}, time.Now()
	c.tend(l)
	l.keepAlive()
	l.drain(time.Now())
	return true
}

// received takes what a stream has brought, and reports whether the stream is still in use.
func (l *link) received(conn stream.Caller, replies []stream.Reply, err error) bool {
	l.client.mu.Lock()
	defer l.client.unlock()
	if conn != l.conn {
		return false
	}
	if err != nil {
		// A refusal of the credential with which the stream began is no denial yet: the next dial may find it renewed.
		l.drop(l.noteFault(errors.New(err.Error())))
		return false
	}
	now := time.Now()
	if !slices.ContainsFunc(replies, func(r stream.Reply) bool { return r.Outcome != stream.Cancelled }) {
		for _, reply := range replies {
			l.deliver(reply, now)
		}
		l.drain(now)
		return true
	}
	if l.silent {
		l.pingedAt = now // its silence was no queue, and must not keep the backlog from its homes
		l.stopDial()     // or a node that wakes would have to shake hands with its whole crowd
		defer l.hastenTrials()
	}
	l.silent, l.fault, l.heardAt = false, nil, now
	for _, reply := range replies {
		l.deliver(reply, now)
	}
	if !l.refusingSince.IsZero() && !l.served && l.inFlight == 0 && l.hastyDrops < maxHastyDrops && l.mayBeBalancer() {
		l.hastyDrops++
		l.drop(errRefused)
		return false
	}
	l.drain(now)
	l.stopWatching()
	l.refreshMap(replies[0].MapVersion, now)
	return true
}

// drop closes the link's stream, and moves its calls on.
func (l *link) drop(cause error) {
	l.silent = true // so that no call is sent again on this stream
	l.markSuspect(cause)
	l.replace(nil)
}

// replace closes the link's stream, for which no call waits, and puts another or nil in its place.
func (l *link) replace(conn stream.Caller) {
	if l.conn != nil {
		go l.conn.Close() // TLS may block as it says goodbye
	}
	l.setState(conn, l.dialling)
	l.pending, l.inFlight = map[uint64]*attempt{}, 0
	l.waitRoom, l.room = waitRoom{}, 0
	l.hearOfStarved(nil)
	if poster, ok := conn.(*stream.Poster); ok {
		l.room = poster.Room()
	}
	l.quickest, l.leastPing, l.sounding, l.aside = 0, 0, false, false
	l.silent, l.pinging, l.probing, l.served, l.refusingSince = false, false, false, false, time.Time{}
}

// noteFault records why a dial or a stream failed. It keeps only the error's text, so that errors.Is cannot
// mistake a dial's deadline for the caller's. A refusal of the credential keeps its type.
func (l *link) noteFault(cause error) error {
	if !errors.Is(cause, ErrDenied) {
		cause = errors.New(cause.Error())
	}
	l.fault, l.failedAt, l.detours = fmt.Errorf("%s: %w", l.address, cause), time.Now(), 0
	return cause
}

// mayBeBalancer reports whether the link's address is no node's own.
func (l *link) mayBeBalancer() bool {
	m := l.client.layout
	return m == nil || !slices.ContainsFunc(m.Nodes, func(n topology.Node) bool { return n.Address == l.address })
}

// needsPing reports whether a link in use is in any doubt, or has not had its distance measured for a while.
func (l *link) needsPing(now time.Time) bool {
	return len(l.pending) > 0 || l.suspect || l.pings.count < firstPings || l.pingTook >= maxRoundTrip || l.quickest > l.lateAfter ||
		now.Sub(l.pingedAt) >= quietPingInterval
}

// tend has keepAlive called in every pingInterval for as long as the link has a stream. All links share one timer, since
// a client of fifty nodes would otherwise wake more often for them than for its calls.
func (c *lane) tend(l *link) {
	if len(c.tended) == 0 {
		c.after(pingInterval, c.tendAll)
	}
	if !slices.Contains(c.tended, l) {
		c.tended = append(c.tended, l)
	}
}

func (c *lane) tendAll() {
	for _, l := range c.tended {
		if l.conn != nil {
			l.keepAlive()
		}
	}
	if c.tended = slices.DeleteFunc(c.tended, func(l *link) bool { return l.conn == nil }); len(c.tended) > 0 {
		c.after(pingInterval, c.tendAll)
	}
}

// keepAlive pings the link's stream if that is due, or gives it up.
func (l *link) keepAlive() {
	now, inUse := time.Now(), l.wanted || len(l.pending) > 0
	l.newCalls, l.newCallsBefore = 0, l.newCalls
	if l.wanted {
		l.wanted, l.wantedAt = false, now
	}
	switch {
	case l.pinging && !l.silent && now.Sub(l.heardAt) >= deadTimeout+l.uploadTime():
		l.silent = true
		l.markSuspect(l.noteFault(errSilent))
	case !l.refusingSince.IsZero() && now.Sub(l.refusingSince) >= refusalTimeout && l.mayBeBalancer():
		l.drop(errRefused)
	case !l.failing() && l.client.hasTooManyStreams():
		l.drop(errSurplus)
	case now.Sub(l.wantedAt) >= idleTimeout && l.queue.len() == 0 && (l.silent || !inUse):
		l.replace(nil)
	case (inUse && l.needsPing(now) || l.mayBeBalancer()) && !l.pinging: // behind a balancer, the next call may have no other stream to go to
		l.ping(now)
	}
}

func (l *link) ping(now time.Time) {
	l.pinging, l.pingedAt, l.heardAt = true, now, now
	l.request(stream.Ping, func(reply stream.Reply, took time.Duration) {
		l.pings.add(took)
		l.pinging, l.pingTook, l.quickest = false, took, time.Since(l.pingedAt)
		l.roundTrip, _ = l.pings.summary()
		l.resize(reply, took)
	})
}

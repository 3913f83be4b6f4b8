package peer

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"math"
	"time"
)

// A link that is given more than it can carry must not pile it up in the connection. Heartbeats and votes would wait
// behind it, so that a full link would look dead, and nothing could be taken back. So large messages have a window:
// the connection holds no more of them, unechoed, than it has delivered in the last queueTarget and round trip. On a
// link with room to spare that doubles with each round trip. On a full one it keeps the queue to queueTarget.
//
// Large messages beyond the window wait here, where small ones pass them. One that is already on its way is not
// taken a second time. Small messages never wait, but have an account of their own, by which the node can tell
// that it should begin no more calls. All this needs only the echoes that every release sends.
const (
	// Large is the size from which a message has to wait for the window.
	Large = 512
	// queueTarget lets a forwarded call cross a full link both ways, with a round in between, within its deadline.
	queueTarget = 100 * time.Millisecond
	// leastWindow is the largest value, so that a very slow link has one of those in flight at a time.
	leastWindow = 64 << 10
	// leastSmall is the same for small messages. It is more than the planned peak puts on a link in half a second.
	leastSmall = 128 << 10
	// leastQueue is the delay from which large messages count as filling a link. A fast link carries them with less.
	leastQueue = queueTarget / 5
	// maxDistance is the longest round trip between continents.
	maxDistance = 350 * time.Millisecond
	// maxHeld is how long a large message waits before it is dropped. Its call is as good as over by then.
	maxHeld = time.Second
	// echoEvery is how many bytes of large messages go out before an echo is asked for at once.
	echoEvery = 16 << 10
	// frameTarget ends a frame. Only whole frames are echoed, so one of megabytes would be a long silence.
	frameTarget = 64 << 10
)

// window is what a link knows of the messages that have not arrived yet. It is guarded by the link's lock.
type window struct {
	held      []heldMessage
	heldBytes int

	large, small account
	unprobed     int // bytes of large messages since an echo was last asked for

	filled instant // when leastWindow of large messages last made a queue, or 0

	underway map[digest]int // the large messages that are held or in flight
	shortest time.Duration  // of the connection's round trips
	distance time.Duration  // the same, since its route last changed

	longSince instant       // since when all round trips have been well above that, or 0
	longLeast time.Duration // the shortest of those
}

// account counts the bytes that are in flight, and those that have lately arrived.
type account struct {
	flights []flight // in the link's frame or in its connection, oldest first
	flying  int

	delivered []delivery
	carried   int
}

// digest tells messages apart. A collision loses a message, as a link may.
type digest struct{ size, sum uint32 }

func digestOf(message []byte) digest {
	return digest{uint32(len(message)), crc32.Checksum(message, castagnoli)}
}

type heldMessage struct {
	digest
	bytes []byte
	since instant
}

type flight struct {
	digest
	sent instant // the stamp of its frame, or 0 until that leaves
}

type delivery struct {
	size int
	at   instant
}

// lately returns the bytes that an account has delivered in the last queueTarget and round trip. On a long link it takes
// two round trips, so that the window still doubles with each.
func (w *window) lately(a *account, now instant) int {
	for len(a.delivered) > 0 && time.Duration(now-a.delivered[0].at) > w.distance+max(queueTarget, w.shortest) {
		a.carried -= a.delivered[0].size
		a.delivered = a.delivered[1:]
	}
	return a.carried
}

// size returns how many bytes of large messages may be in flight.
func (w *window) size(now instant) int { return max(w.lately(&w.large, now), leastWindow) }

// repeats reports whether the same message is on its way. With less than echoEvery in flight no echo has been asked
// for, so it may have arrived long ago.
func (w *window) repeats(d digest) bool { return w.large.flying >= echoEvery && w.underway[d] > 0 }

func (w *window) count(d digest) {
	if w.underway == nil {
		w.underway = map[digest]int{}
	}
	w.underway[d]++
}

func (w *window) forget(d digest) {
	if w.underway[d]--; w.underway[d] == 0 {
		delete(w.underway, d)
	}
}

func (w *window) hold(d digest, message []byte, now instant) {
	w.count(d)
	w.held, w.heldBytes = append(w.held, heldMessage{d, bytes.Clone(message), now}), w.heldBytes+len(message)
}

func (w *window) unhold() heldMessage {
	m := w.held[0]
	w.held[0], w.held, w.heldBytes = heldMessage{}, w.held[1:], w.heldBytes-len(m.bytes)
	w.forget(m.digest)
	return m
}

// board notes a message that has been added to the link's frame.
func (w *window) board(d digest) {
	w.count(d)
	w.large.flights = append(w.large.flights, flight{digest: d})
	w.large.flying, w.unprobed = w.large.flying+int(d.size), w.unprobed+int(d.size)
}

// depart notes that a frame of some size leaves, and reports whether it should ask for an echo at once.
func (w *window) depart(size int, now instant) (probe bool) {
	for i := len(w.large.flights) - 1; i >= 0 && w.large.flights[i].sent == 0; i-- {
		w.large.flights[i].sent = now
		size -= int(w.large.flights[i].size)
	}
	if size > 0 {
		w.small.flights, w.small.flying = append(w.small.flights, flight{digest{size: uint32(size)}, now}), w.small.flying+size
	}
	if probe = w.unprobed >= echoEvery || w.unprobed > 0 && len(w.held) > 0; probe {
		w.unprobed = 0
	}
	return probe
}

// fewFlights are moved back to the start of their memory, so that a short link allocates none.
const fewFlights = 16

// land ends the flights whose frames left no later than a stamp.
func (w *window) land(a *account, stamp, now instant) {
	size, memory := 0, a.flights[:0]
	for ; len(a.flights) > 0 && a.flights[0].sent != 0 && a.flights[0].sent <= stamp; a.flights = a.flights[1:] {
		if size += int(a.flights[0].size); a == &w.large {
			w.forget(a.flights[0].digest)
		}
	}
	if len(a.flights) <= fewFlights {
		a.flights = append(memory, a.flights...)
	}
	if size > 0 {
		a.delivered, a.carried, a.flying = append(a.delivered, delivery{size, now}), a.carried+size, a.flying-size
		w.lately(a, now) // which drops the old deliveries
	}
}

// echoed takes in an echo on the link's connection.
func (w *window) echoed(s stamps, now instant) {
	roundTrip := max(time.Duration(now-s.Echo)-s.Held, 1)
	if w.measure(roundTrip, now); w.large.flying >= leastWindow && roundTrip > w.shortest+leastQueue {
		w.filled = now
	}
	w.land(&w.large, s.Echo, now)
	w.land(&w.small, s.Echo, now)
}

// measure keeps the distance. A queue must not pass for distance, or it would widen the window that feeds it. So the
// distance grows only if round trips stay longer than the window would let a queue be: the route has changed.
//
// On a slow link the least window alone makes such a queue. That shows when round trips grow again with the wider
// window, and the distance is then taken back.
func (w *window) measure(roundTrip time.Duration, now instant) {
	if w.distance == 0 || roundTrip < w.distance {
		w.distance = min(roundTrip, maxDistance)
		w.shortest = min(cmp.Or(w.shortest, w.distance), w.distance)
	}
	long := queueTarget * 3 / 2
	if w.size(now) < 2*leastWindow {
		long = queueTarget / 2
	}
	switch {
	case roundTrip < w.distance+long || w.lately(&w.small, now) > leastSmall:
		w.longSince = 0
	case w.longSince == 0:
		w.longSince, w.longLeast = now, roundTrip
	case time.Duration(now-w.longSince) < leastLasts/2: // the first may have gone half the way by the old route
		w.longLeast = roundTrip
	case time.Duration(now-w.longSince) < leastLasts:
		w.longLeast = min(w.longLeast, roundTrip)
	case w.distance > w.shortest+queueTarget/2:
		w.distance, w.longSince = w.shortest, 0
	default:
		w.distance, w.longSince = min(w.longLeast, roundTrip, maxDistance), 0
	}
}

// disconnect forgets what was in the connection, since that may be lost and has to be taken again.
func (w *window) disconnect(now instant) {
	w.land(&w.large, math.MaxInt64, now)
	w.large.delivered, w.large.carried, w.small = nil, 0, account{}
	w.shortest, w.distance, w.longSince = 0, 0, 0
}

// Load says how full the urgent link to a node is.
type Load struct {
	// Large is the large messages that wait or are in flight, in windows. From 1 on, a further one has to wait.
	// Small is the same measure of the small ones.
	Large, Small float64
	// Delay is how much longer than a round trip the oldest message has been in flight.
	Delay time.Duration
	// Moving is set if messages have arrived lately.
	Moving bool
	// Filled is set if it has lately had as many large messages in flight as a slow link can take, and they made a queue.
	Filled bool
	// Stalls is set if it has lately fallen silent, as a link does that loses packets. Delay then need not be a queue.
	Stalls bool
}

// Load returns the load of the link to a node.
func (n *Network) Load(node uint32) (load Load) {
	r := n.find(node)
	if r == nil {
		return load
	}
	l := r.links[Urgent]
	l.mu.Lock()
	defer l.mu.Unlock()
	w, now := &l.window, n.now()
	load.Large = float64(w.large.flying+w.heldBytes) / float64(w.size(now))
	load.Filled = w.filled != 0 && time.Duration(now-w.filled) < LossyFor
	load.Stalls = l.stalls(now)
	load.Small = float64(w.small.flying) / float64(max(w.lately(&w.small, now), leastSmall))
	if load.Moving = w.large.carried+w.small.carried > 0; len(w.small.flights) > 0 { // every frame has a header, and so counts there
		load.Delay = max(time.Duration(now-w.small.flights[0].sent)-w.distance, 0)
	}
	return load
}

// BulkReceived returns how many bytes have arrived on the present bulk connection with a node.
func (n *Network) BulkReceived(node uint32) int64 {
	r := n.find(node)
	if r == nil {
		return 0
	}
	l := r.links[Bulk]
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil {
		return 0
	}
	return l.conn.frames.total.Load()
}

// BulkBacklog returns the bytes of bulk messages for a node that the kernel has yet to take.
func (n *Network) BulkBacklog(node uint32) int {
	r := n.find(node)
	if r == nil {
		return 0
	}
	l := r.links[Bulk]
	l.mu.Lock()
	defer l.mu.Unlock()
	return maxQueue - l.room() + len(l.queue.bytes) + l.window.heldBytes
}

// bulkStall is more than a sound link takes to echo a frame, which may wait for a beat at the other end.
const bulkStall = 2*Beat + maxDistance

// BulkStalls reports whether a bulk message to a node would now arrive late, or never. The node may be Up all the same,
// since beats are small: a link that is slow, or drops large packets, still carries them.
func (n *Network) BulkStalls(node uint32) bool {
	r := n.find(node)
	if r == nil {
		return false
	}
	l := r.links[Bulk]
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil {
		return r.bulkBroke.Load() > max(int64(n.now())-int64(2*dialTimeout), 0)
	}
	return l.conn.pulse.lag(n.now()) > bulkStall
}

// Underway reports whether a bulk message that was sent to a node at some time may still be on its way there, or a
// reply that the node sent within patience of that on its way back. It is false once the connection has broken.
func (n *Network) Underway(node uint32, sent time.Time, patience time.Duration) bool {
	r := n.find(node)
	if r == nil {
		return false
	}
	l := r.links[Bulk]
	l.mu.Lock()
	defer l.mu.Unlock()
	c, since := l.conn, instant(sent.Sub(n.start))
	if c == nil || r.bulkBroke.Load() > int64(since) {
		return false
	}
	arriving := c.frames.partial.Load() || time.Duration(n.now()-c.pulse.arrived) < Beat
	return c.pulse.waiting() && c.pulse.proven < since || arriving && time.Duration(c.pulse.heardUpTo-since) < patience
}

package edge

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/verdict-project/verdict/internal/process"
)

// stormDetector tells whether more connections would help the callers that speak HTTP/1.1. They do if calls are
// waiting for a disk or a distant replica. They do not if requests are waiting for a processor, whether the node's or
// the client's, and then the dials are a storm. The node's own use of its processor does not tell: a small machine
// is nearly full at the plain peak, and half idle while its client is stalled by dialling.
//
// A handshake does tell. Once it has its token, it waits for nothing but the network and the processors of both
// ends. So the requests that overtake it measure the queues for those processors.
//
// In a storm the node lets in a trickle of connections, and more as far as its processor is idle. Anybody can draw a
// handshake out, and a full node in a storm keeps all new clients waiting. So a handshake counts only once its own
// connection has shown a credential, and only requests with one count as overtaking it.
type stormDetector struct {
	cores, workers int
	used           func() time.Duration // the processor time of the process
	setBacklog     func(dials int)
	accepts, turns *rate.Limiter // the trickle, at the port and in the pools' queue
	begun, ended   atomic.Int64  // callers' requests in HTTP/1.1, other than reads that wait

	mu       sync.Mutex
	excess   float64 // a moving average of how many more overtook a handshake than is normal. Above 0 is a storm
	measured time.Time
	since    time.Time // when the use of the processor was last read
	usedThen time.Duration
}

const (
	// It is normal for shortQueue requests a core to overtake a handshake; at the planned peak about ten do.
	shortQueue = 32
	// So it is for a share of the calls at work. If those wait only for processors, a third of their number overtake;
	// with a majority 60 ms away, a sixteenth. A storm ends only at a lower share, since it takes just a moment's
	// lull to let thousands of dials in.
	stormBegins, stormEnds = 1.0 / 8, 1.0 / 32
	// stormMemory is about how many handshakes the average spans.
	stormMemory = 32
	// outlier is how many times the normal number one handshake can count for, so that a lost packet is no storm.
	outlier = 10
	// sampleLasts is how long a handshake tells of the present.
	sampleLasts = 3 * time.Second
)

// BeginCall counts a request in HTTP/1.1 that has a valid credential, and is no read that waits. EndCall must follow.
func (c *Conn) BeginCall() { c.set.handshakes.storm.begun.Add(1) }

// EndCall counts the end of such a request.
func (c *Conn) EndCall() { c.set.handshakes.storm.ended.Add(1) }

// stormMark is the moment at which a handshake got its token.
type stormMark struct {
	at    time.Time
	begun int64
}

func (d *stormDetector) mark() stormMark { return stormMark{time.Now(), d.begun.Load()} }

// stormSample is how many requests overtook a handshake, and when that ended.
type stormSample struct {
	overtaken float64
	at        time.Time
}

// measure is for a handshake that has just succeeded. Its time on the network does not count.
func (d *stormDetector) measure(admitted stormMark, roundTrip time.Duration) stormSample {
	took := max(time.Since(admitted.at), 1)
	return stormSample{float64(d.begun.Load()-admitted.begun) * float64(max(took-roundTrip, 0)) / float64(took), time.Now()}
}

// observe counts a handshake, unless it is too old to tell of the present: a pool may use a connection much later.
func (d *stormDetector) observe(sample stormSample) {
	if time.Since(sample.at) > sampleLasts {
		return
	}
	overtaken, begun := sample.overtaken, d.begun.Load()
	d.mu.Lock()
	defer d.mu.Unlock()
	share := stormBegins
	if d.excess > 0 {
		share = stormEnds
	}
	normal := float64(shortQueue*d.cores) + share*float64(begun-d.ended.Load())
	d.measured = time.Now()
	d.setExcess(d.excess + (min(overtaken, outlier*normal)-normal-d.excess)/stormMemory)
}

// raging reports whether there is a storm. A second without a handshake ends it.
func (d *stormDetector) raging() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.measured) > time.Second {
		d.setExcess(float64(-shortQueue * d.cores))
	}
	return d.excess > 0
}

func (d *stormDetector) setExcess(excess float64) {
	if excess > 0 && d.excess <= 0 {
		if time.Since(d.since) > stormGap {
			d.setRate(0)
		}
		d.since, d.usedThen = time.Now(), d.used()
		d.shortenBacklog()
	} else if excess <= 0 && d.excess > 0 {
		d.setBacklog(math.MaxInt32)
	}
	d.excess = excess
}

// end ends a storm, until handshakes show another.
func (d *stormDetector) end() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.setExcess(float64(-shortQueue * d.cores))
}

const (
	// In a storm stormRate connections a second are let in for each worker, which take about a fortieth of a core,
	// after a first stormBurst, which covers a false alarm.
	stormRate  = 50
	stormBurst = 128
	// spareRate more are let in for each core that is left idle. So handshakes get about half of what requests leave.
	spareRate = 2000
	// idleWindow is the least time over which the use of the processor is measured.
	idleWindow = 100 * time.Millisecond
	// A storm that follows another within stormGap goes on at its rate, or a caller could keep each shorter than idleWindow.
	stormGap = 10 * time.Second
)

func (d *stormDetector) start(cores, workers int) {
	d.cores, d.workers, d.used, d.setBacklog = cores, workers, process.Used, func(int) {}
	d.accepts = rate.NewLimiter(stormRate, workers*stormBurst)
	d.turns = rate.NewLimiter(stormRate, workers*stormBurst+maxWaitingInStorm) // some were accepted before the storm
}

// delay returns how long the next of d.accepts or d.turns must wait.
func (d *stormDetector) delay(next *rate.Limiter) time.Duration {
	if !d.raging() {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if took := time.Since(d.since); took >= idleWindow && d.excess > 0 {
		before := d.usedThen
		d.since, d.usedThen = time.Now(), d.used()
		d.setRate(max(float64(d.cores)-float64(d.usedThen-before)/float64(took), 0))
	}
	return next.Reserve().Delay()
}

func (d *stormDetector) setRate(idleCores float64) {
	perSecond := float64(stormRate*d.workers) + spareRate*idleCores
	d.accepts.SetLimit(rate.Limit(perSecond))
	d.turns.SetLimit(rate.Limit(perSecond))
	d.shortenBacklog()
}

// shortenBacklog has the kernel keep only the dials that the node may accept within a second. It drops the others, and TCP
// repeats them after that second. A client computes its key share as soon as the kernel has taken its connection, and
// thousands of those would stall it for longer than the node was ever behind.
//
// The kernel keeps one more for each call at work. Those are many if calls wait for disks, and then have no second to lose.
func (d *stormDetector) shortenBacklog() {
	d.setBacklog(int(float64(d.accepts.Limit())+max(d.accepts.Tokens(), 0)) + int(d.begun.Load()-d.ended.Load()))
}

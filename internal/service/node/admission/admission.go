// Package admission decides which calls a node takes on, and which it turns away
// as overloaded. It is told the time, so its tests run on a simulated clock.
//
// A refusal is worse than a wait, and cures only one kind of wait: that for processors.
// On slow disks or long links calls take longer, but as many get through. So a [Door]
// does not judge by how long calls take, but by strain: how long the node's flushes spend
// computing, which grows only with the work that has piled up. Its neighbours' strain
// counts too (complaints.go).
//
// It has two bounds on the calls in flight, and as a rule both are out of the way:
//
//   - One holds while the processor is far behind, and for a moment after an outage (line.go).
//     The Go client, which is patient and keeps what is refused, has a line of its own.
//   - The other closes as calls time out, for whatever reason.
package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxAdmitted and maxAdmittedBytes bound memory when nothing can be decided.
	maxAdmitted      = 1 << 14
	maxAdmittedBytes = 256 << 20
	// minChoked calls are let in even while all time out, to find out when that ends.
	// From so many on, a node also counts as busy.
	minChoked = 64
	// timeOutCost is how many answers make up for one time-out.
	timeOutCost = 4
	// easeLasts is how long after an outage a crowd is taken for its backlog, and not for an overload.
	easeLasts = 5 * time.Second
	// period is how often limits and means are revised.
	period = 100 * time.Millisecond
	// firstPatient and firstOthers calls in flight keep a node busy while it eases in.
	firstPatient, firstOthers = 64, 192
	// memory is about how many periods a mean is over.
	memory = 3
)

// Call is what the door knows of a call.
type Call struct {
	Size int // of its value
	// Patient says that the caller keeps a call that is refused, and offers it again.
	Patient bool
}

// Door counts the calls in flight, and sheds those that would only lengthen a queue.
type Door struct {
	gauge  func() time.Duration
	stance func() Stance

	mu sync.Mutex
	// With a line each, neither kind of caller can crowd out the other.
	patient, others line
	bytes           int // in flight
	trusted         int // the bound that time-outs lower and answers raise

	since  time.Time     // when the period began
	leeway int           // by the stance of this period
	strain time.Duration // the mean of the last few periods
	eased  time.Time     // when the door last began to ease in
	waited time.Duration // by the calls answered in this period, in all
	best   time.Duration // the least mean wait of any period
	slowed atomic.Int64  // the last period's mean wait, less the best
}

// NewDoor returns a Door that stands wide open. It asks strain how long the node has lately
// computed to get through the work that had piled up, leaving out any wait for its disk.
func NewDoor(strain func() time.Duration, stance func() Stance) *Door {
	return &Door{
		gauge: strain, stance: stance, trusted: maxAdmitted, best: time.Hour,
		patient: line{tolerable: maxWait / 2}, others: line{tolerable: maxWait},
	}
}

func (d *Door) lineOf(c Call) *line {
	if c.Patient {
		return &d.patient
	}
	return &d.others
}

// Admit reports whether a call may start. If so, it must be released.
func (d *Door) Admit(c Call, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Sub(d.since) >= period {
		d.endPeriod(now)
	}
	l := d.lineOf(c)
	switch {
	case c.Patient:
		l.watch(d.gauge, 0)
	case l.calls < d.patient.calls: // nobody is refused for a backlog that is not theirs
	case d.leeway > 0:
		l.watch(d.gauge, d.leeway)
	default:
		l.watch(d.lastingStrain, 0)
	}
	if d.calls() >= d.trusted || d.bytes+c.Size > maxAdmittedBytes || !l.admits(now) {
		return false
	}
	l.calls++
	d.bytes += c.Size
	return true
}

// lastingStrain leaves out a hiccup.
func (d *Door) lastingStrain() time.Duration { return min(d.gauge(), d.strain) }

// EaseIn has the door open gradually, from a few calls in flight, as it does when an overload ends. It
// is wide open again as soon as nothing is shed, so callers that do not crowd in never notice.
func (d *Door) EaseIn(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.eased = now
	d.patient.limit, d.patient.shed = firstPatient, now
	d.others.limit, d.others.shed = firstOthers, now
}

// Release ends a call. took is how long the replicas took to answer it, or zero
// if they did not, or were not asked.
func (d *Door) Release(c Call, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.lineOf(c)
	l.calls--
	d.bytes -= c.Size
	if took > 0 {
		l.answered++
		d.waited += took
		d.trusted = min(d.trusted+1, maxAdmitted)
	}
}

// TimedOut notes a call that met its deadline. Without a majority the truth is
// "unavailable", not "overloaded", and the door stays open for its return.
func (d *Door) TimedOut(majority bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if majority {
		d.trusted = max(d.trusted-timeOutCost, minChoked)
	} else {
		d.trusted = maxAdmitted
	}
}

// Calls returns how many are in flight.
func (d *Door) Calls() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.calls()
}

func (d *Door) calls() int { return d.patient.calls + d.others.calls }

// Busy reports whether many calls are in flight.
func (d *Door) Busy() bool { return d.Calls() >= minChoked }

// Queueing returns how much longer than at their best calls have lately taken, if they are many.
func (d *Door) Queueing() time.Duration { return time.Duration(d.slowed.Load()) }

func (d *Door) endPeriod(now time.Time) {
	var slowed time.Duration
	if answered := d.patient.answered + d.others.answered; answered > 0 {
		mean := d.waited / time.Duration(answered)
		if d.best = min(d.best, mean); d.calls() >= minChoked {
			slowed = mean - d.best
		}
	}
	d.slowed.Store(int64(slowed))
	wait, strain, length := d.aim(now), d.gauge(), now.Sub(d.since)
	d.strain += (strain - d.strain) / memory
	stance := d.stance()
	d.leeway, d.patient.floor, d.others.floor = stance.leeway, stance.patientFloor, stance.floor
	d.patient.revise(wait/2, strain, length, now)
	d.others.revise(wait, strain, length, now)
	d.since, d.waited = now, 0
}

// aim returns the wait that shedding aims at. Once some calls must be refused anyway, a long
// queue only makes the others late. A backlog will end, and may wait as long as a burst.
func (d *Door) aim(now time.Time) time.Duration {
	if !d.others.shedding(now) || now.Sub(d.eased) < easeLasts {
		return maxWait
	}
	return min(d.best+maxWait/2, maxWait)
}

package peer

import (
	"cmp"
	"time"
)

// stamps ride on every frame, so that traffic is its own heartbeat.
type stamps struct {
	// Sent is the sender's clock, which the receiver must echo within a beat.
	// It is zero on a frame that is only an echo, so that idle links fall quiet.
	Sent instant
	// Echo is the latest Sent that the sender received, and Held how long ago.
	Echo instant
	Held time.Duration
}

func (s stamps) asks() bool { return s.Sent != 0 }

// pulse tracks one connection's stamps. Only an echo that advances counts as a
// sign of life: it took a frame out and a frame back, so a cut in either
// direction stops it.
type pulse struct {
	asked  instant // our latest Sent
	proven instant // the latest of ours that was echoed
	missed int     // beats spent waiting for proven to advance

	theirs  instant // their latest Sent
	arrived instant // when, by our clock
	owes    bool    // it has not been echoed yet
}

func (p *pulse) send(now instant, ask bool) stamps {
	s := stamps{Echo: p.theirs, Held: time.Duration(now - p.arrived)}
	if ask {
		s.Sent, p.asked = now, now
	}
	p.owes = false
	return s
}

// receive returns a sample of the round trip, if the stamps give a new one.
func (p *pulse) receive(now instant, s stamps) (time.Duration, bool) {
	if s.asks() {
		p.theirs, p.arrived, p.owes = s.Sent, now, true
	}
	if s.Echo <= p.proven || s.Echo > p.asked {
		return 0, false
	}
	p.proven, p.missed = s.Echo, 0
	return max(time.Duration(now-s.Echo)-s.Held, time.Microsecond), true
}

func (p *pulse) waiting() bool { return p.asked > p.proven }

// beat returns the number of beats for which an echo has now been awaited.
func (p *pulse) beat() int {
	if p.waiting() {
		p.missed++
	}
	return p.missed
}

// smooth moves an average an eighth of the way to the sample. One sample can at
// most double it, since a pause at either end looks like a very long trip.
func smooth(average, sample time.Duration) time.Duration {
	average = cmp.Or(average, sample)
	return average + min((sample-average)/8, average)
}

package peer

import "time"

// instant is a reading of the monotonic clock, so jumps of the time of day do
// not matter. Zero is none.
type instant time.Duration

func (n *Network) now() instant { return instant(time.Since(n.start)) }

// stamps ride on every frame, so that traffic is its own heartbeat.
type stamps struct {
	// Sent is the sender's clock, which the receiver must echo within a beat, or at once if
	// Probe is set. It is zero on a frame that is only an echo, so that idle links fall quiet.
	Sent  instant
	Probe bool
	// Echo is the latest Sent that the sender received, and Held how long ago it did.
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
	arrived instant // when it came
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

// receive reports whether the frame's echo advances.
func (p *pulse) receive(s stamps, now instant) (advances bool) {
	if s.asks() {
		p.theirs, p.arrived, p.owes = s.Sent, now, true
	}
	if advances = p.proven < s.Echo && s.Echo <= p.asked; advances {
		p.proven, p.missed = s.Echo, 0
	}
	return advances
}

func (p *pulse) waiting() bool { return p.asked > p.proven }

// beat returns the number of beats for which an echo has now been awaited.
func (p *pulse) beat() int {
	if p.waiting() {
		p.missed++
	}
	return p.missed
}

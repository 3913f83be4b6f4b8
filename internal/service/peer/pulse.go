package peer

// stamps ride on every frame, so that traffic is its own heartbeat.
type stamps struct {
	// Sent is the sender's clock, which the receiver must echo within a beat.
	// It is zero on a frame that is only an echo, so that idle links fall quiet.
	Sent instant
	// Echo is the latest Sent that the sender received.
	Echo instant
}

func (s stamps) asks() bool { return s.Sent != 0 }

// pulse tracks one connection's stamps. Only an echo that advances counts as a
// sign of life: it took a frame out and a frame back, so a cut in either
// direction stops it.
type pulse struct {
	asked  instant // our latest Sent
	proven instant // the latest of ours that was echoed
	missed int     // beats spent waiting for proven to advance

	theirs instant // their latest Sent
	owes   bool    // it has not been echoed yet
}

func (p *pulse) send(now instant, ask bool) stamps {
	s := stamps{Echo: p.theirs}
	if ask {
		s.Sent, p.asked = now, now
	}
	p.owes = false
	return s
}

// receive reports whether the frame is a sign of life: its echo advances, or none is awaited.
func (p *pulse) receive(s stamps) (alive bool) {
	if s.asks() {
		p.theirs, p.owes = s.Sent, true
	}
	if p.proven < s.Echo && s.Echo <= p.asked {
		p.proven, p.missed = s.Echo, 0
		return true
	}
	return !p.waiting()
}

func (p *pulse) waiting() bool { return p.asked > p.proven }

// beat returns the number of beats for which an echo has now been awaited.
func (p *pulse) beat() int {
	if p.waiting() {
		p.missed++
	}
	return p.missed
}

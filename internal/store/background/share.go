// Package background lets long work in the background share a core with a node's callers.
//
// A node's threads do not preempt each other (see package process). So a request that arrives during such work would wait
// for its next sleep, and then again at each later step. A sleep lasts a millisecond or so however little is asked for, so
// the work cannot sleep often. Between sleeps it therefore offers its core to the other threads. That costs under a
// microsecond if none wants it.
package background

import (
	"runtime"
	"time"
)

const (
	// stint is the least work between two pauses.
	stint = 40 * time.Microsecond
	// advance is how far the pauses may run ahead of their share, or behind it.
	advance = 10 * time.Millisecond
)

// Yield lets the goroutines and the threads run that are waiting for this core. It is for work that cannot afford to sleep.
func Yield() {
	runtime.Gosched()
	yieldCore()
}

// Share divides one goroutine's time between work and pauses.
type Share struct {
	percent time.Duration
	resumed time.Time     // when it last began to work
	owed    time.Duration // of pauses
}

// NewShare returns a Share whose pauses take up to some percent of the time worked. So the work goes on even if other
// threads always want the core.
func NewShare(percent int) Share { return Share{percent: time.Duration(percent), resumed: time.Now()} }

// Resume follows a wait that was neither work nor a pause.
func (s *Share) Resume() { s.resumed = time.Now() }

// Yield lets the threads run that are waiting for this core. Call it every few dozen microseconds.
func (s *Share) Yield() { s.pause(false) }

// Rest is Yield, and also sleeps for what the yields have left of the share. Go looks at its sockets only when it has
// nothing else to run.
func (s *Share) Rest() { s.pause(true) }

func (s *Share) pause(maySleep bool) {
	paused := time.Now()
	worked := paused.Sub(s.resumed)
	if worked < stint {
		return
	}
	if s.owed = min(s.owed+worked*s.percent/100, advance); maySleep && s.owed > 0 {
		time.Sleep(min(s.owed, time.Millisecond))
	} else if s.owed > -advance {
		yieldCore()
	}
	s.resumed = time.Now()
	s.owed = max(s.owed-s.resumed.Sub(paused), -2*advance)
}

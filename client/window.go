package client

import (
	"math"
	"time"
)

const (
	// baseWindow attempts may be on their way to a node that has answered nothing lately.
	baseWindow = 128
	// maxWindow is for the backlog of an outage between distant replicas.
	maxWindow = 8192
	// minWindow attempts may go to a node that answers any. If it sheds even those, the cause lies elsewhere.
	minWindow = 16

	// With a span beyond longSpan the rate would take seconds to rise, since it does so once
	// in a round trip. So for the excess a node is presumed to answer presumedRate calls a second.
	longSpan     = 2 * minSpan
	presumedRate = 4000

	// rateMemory is how far back a node's rate of answers is measured, at the least.
	rateMemory = 250 * time.Millisecond
	// wariness is after how many round trips without shedding the window doubles in each again.
	wariness = 8
	// maxShut is the longest that nothing is sent to a node that sheds.
	maxShut = 200 * time.Millisecond
)

// window says how many attempts may be on their way to one node: as many as it answers within
// a span of time, and a few more. That keeps it busy, and its other callers wait no longer than
// the span (sounding.go), be the backlog ever so large. When it has room to spare it answers
// sooner than that, so its rate rises and the window with it.
//
// Only attempts that are to be answered promptly count: a read that waits may
// stay for seconds, and a probe must reach a node whose window is stuck.
type window struct {
	used int

	span    time.Duration
	rate    float64 // answers a second
	ratedAt time.Time

	// allowed is a second bound, for a node that sheds: it falls to what the node has taken on.
	allowed   float64
	run       float64   // answers since the node last shed
	shedFrom  time.Time // since when it has done nothing else
	shutUntil time.Time
}

func newWindow() window { return window{span: minSpan, allowed: maxWindow} }

func (w *window) size() int {
	size := baseWindow + w.rate*w.span.Seconds() + presumedRate*max(w.span-longSpan, 0).Seconds()
	return int(min(size, w.allowed))
}

func (w *window) room() int { return w.size() - w.used }

// answered takes note of so many answers that came together.
func (w *window) answered(answers int, now time.Time) {
	n, memory := float64(answers), max(rateMemory, w.span).Seconds()
	w.rate = w.rate*math.Exp(-now.Sub(w.ratedAt).Seconds()/memory) + n/memory
	if w.ratedAt = now; answers > 0 {
		w.run += n
		w.allowed = max(w.allowed, minWindow)
		w.allowed = min(w.allowed+n*min(w.run/(wariness*w.allowed), 1), maxWindow)
	}
}

// shed takes note of an attempt that the node turned away, as one of so many in flight.
func (w *window) shed(among int, now time.Time) {
	if w.run > 0 || w.shedFrom.IsZero() {
		w.shedFrom = now
	}
	w.allowed, w.run = max(min(w.allowed, float64(among))-1, 0), 0
	w.shutUntil = now.Add(min(now.Sub(w.shedFrom), maxShut))
}

// crack lets one attempt go to a node that has shed them all, to learn when that ends.
// The gaps between them double, for the node may have thousands of clients.
func (w *window) crack(now time.Time) {
	if !now.Before(w.shutUntil) {
		w.allowed = max(w.allowed, 1)
	}
}

package client

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

// The gap between the probes of a suspect starts at a few hedge delays, so that
// a hiccup is soon forgiven, and doubles while it stays sick or relapses.
const (
	firstProbeDelays = 4
	maxProbeGap      = time.Second
	// maxSickGap bounds it once a probe has failed, so that the end of a long sickness is soon noticed.
	maxSickGap = 200 * time.Millisecond
)

var errOutpaced = errors.New("other replicas answer sooner")

// health is what the client thinks of a node. Calls pass over a suspect, and
// only a probe clears it, so no caller pays for finding out.
type health struct {
	suspect   atomic.Bool // changed only under the link's lock
	clearedAt time.Time
	lastWon   uint64 // the greatest id of an attempt that has won

	probing  bool
	probeGap time.Duration
	probeAt  time.Time
}

func (l *link) well() bool { return l.open.Load() && !l.health.suspect.Load() }

// convict makes the node a suspect, on the evidence of one attempt. If it has won
// a later one meanwhile, the trouble was the slot's, as in a duel, and not the node's.
func (l *link) convict(a *attempt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.health.suspect.Load() && l.health.lastWon < a.request.ID {
		l.suspect(errOutpaced)
	}
}

// suspect makes calls pass the node over, those in flight included.
func (l *link) suspect(cause error) {
	h := &l.health
	if !h.suspect.Load() && time.Since(h.clearedAt) > 2*h.probeGap {
		h.probeGap = 0
	}
	h.suspect.Store(true)
	l.deferProbe(maxProbeGap)
	l.abandon(cause)
}

func (l *link) deferProbe(longest time.Duration) {
	h := &l.health
	h.probeGap = min(max(2*h.probeGap, firstProbeDelays*l.hedgeDelay()), maxProbeGap)
	h.probeAt = time.Now().Add(min(h.probeGap, longest))
}

// probeIfDue is called by each call that passes over the suspect, so an idle
// client probes nothing.
func (l *link) probeIfDue(slot string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().After(l.health.probeAt) {
		l.probe(slot)
	}
}

// probe has the node itself read an undecided slot of the given slot's group. A
// ping would be answered by a node that is cut off from its peers; this takes a
// majority, and writes nothing.
func (l *link) probe(slot string) {
	if l.health.probing {
		return
	}
	l.health.probing = true
	go func() {
		request := stream.Call{Kind: stream.Probe, Slot: l.client.links.unusedSlot(l, slot)}
		began := time.Now()
		reply, err := l.exchange(request)
		l.judge(reply, time.Since(began), err)
	}()
}

// judge takes the result of a probe.
func (l *link) judge(reply stream.Reply, took time.Duration, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := &l.health
	h.probing = false
	switch {
	case !h.suspect.Load() && errors.Is(err, errRefused):
		l.suspect(err)
	case !h.suspect.Load() && err == nil && l.ticking:
		sync, _ := time.ParseDuration(reply.Value) // zero if the node does not say
		l.sounding.record(took, sync)
	case !h.suspect.Load():
	case err == nil && took < l.hedgeDelay():
		h.suspect.Store(false)
		h.clearedAt = time.Now()
	default:
		l.deferProbe(maxSickGap)
	}
}

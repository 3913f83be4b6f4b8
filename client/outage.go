package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

const (
	// pilotGap is the time between one group's pilots, and so about how late its return is noticed.
	pilotGap = 200 * time.Millisecond
	// refusalLife is the longest that a node takes to refuse, so a lasting outage is never forgotten.
	refusalLife = 2 * time.Second
)

// outage is where the calls of one group wait once every node has refused them, or is out of reach.
//
// If each retried by itself, the retries would grow with the pile, and chance would say which
// calls get through. So they all wait for an answer to show that the group is back. Any new
// call may bring that, and in case none comes, one of them now and then goes ahead as a pilot.
type outage struct {
	turns   <-chan time.Time // each tick reaches one call, the one that has waited longest for it
	over    atomic.Pointer[chan struct{}]
	refusal recollection // that a node found no majority for the group
}

// outageOf returns the place to wait for the slot's group. Until there is a map, all share one.
func (ls *links) outageOf(slot string) *outage {
	group := -1
	if m := ls.layout.Load(); m != nil {
		group = int(m.Locate(slot).Group)
	}
	o, known := ls.outages.Load(group)
	if !known {
		first := &outage{turns: time.Tick(pilotGap)}
		first.over.Store(new(make(chan struct{})))
		o, _ = ls.outages.LoadOrStore(group, first)
	}
	return o.(*outage)
}

// end lets all the waiting calls go.
func (o *outage) end() {
	o.refusal.Store(nil)
	close(*o.over.Swap(new(make(chan struct{}))))
}

// recollection is when there last was a refusal.
type recollection struct{ atomic.Pointer[time.Time] }

func (r *recollection) fresh() bool {
	at := r.Load()
	return at != nil && time.Since(*at) < refusalLife
}

func (ls *links) noteRefusal(slot string, now time.Time) {
	ls.refusal.Store(&now)
	ls.outageOf(slot).refusal.Store(&now)
}

// longShot reports whether the slot's group seems to have no majority, and l holds no replica of it.
// Such a node takes over a second to refuse. The attempt is then not expected back soon,
// or it and its like would fill the window that the other groups need.
func (l *link) longShot(slot string) bool {
	ls := l.client.links
	m := ls.layout.Load()
	return m != nil && ls.refusal.fresh() && ls.outageOf(slot).refusal.fresh() && !slices.Contains(m.holders[m.Locate(slot).Group], l)
}

// sitOut is await for a call that has run out of nodes. It also returns, with no
// event, when it is time to try them all again.
func (call *call) sitOut(ctx context.Context, news <-chan struct{}) (e event) {
	ls := call.client.links
	ls.sittingOut.Add(1)
	defer ls.sittingOut.Add(-1)
	outage := ls.outageOf(call.request.Slot)
	select {
	case e = <-call.events:
		return e
	case <-ctx.Done():
		return e
	case <-news:
		call.pilotOf = outage
	case <-outage.turns:
		call.pilotOf = outage
	case <-*outage.over.Load():
		call.pilotOf = nil
	}
	call.attempts = slices.DeleteFunc(call.attempts, func(a *attempt) bool { return a.ended })
	return e
}

// leadOut ends the outage of the call's group, if its outcome gives reason to. A pilot's always
// does. Otherwise it must have taken a majority, for a minority also tells the decisions it knows.
func (call *call) leadOut(outcome stream.Outcome) {
	switch ls := call.client.links; {
	case ls.sittingOut.Load() == 0:
	case call.pilotOf != nil:
		call.pilotOf.end()
	case outcome == stream.Won || outcome == stream.Undecided:
		ls.outageOf(call.request.Slot).end()
	}
}

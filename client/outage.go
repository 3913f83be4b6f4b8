package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

// pilotGap is the time between one group's pilots, and so about how late its return is noticed.
const pilotGap = 200 * time.Millisecond

// outage is where the calls of one group wait once every node has refused them, or is out of reach.
//
// If each retried by itself, the retries would grow with the pile, and chance would say which
// calls get through. So they all wait for an answer to show that the group is back. Any new
// call may bring that, and in case none comes, one of them now and then goes ahead as a pilot.
type outage struct {
	turns <-chan time.Time // each tick reaches one call, the one that has waited longest for it
	over  atomic.Pointer[chan struct{}]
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
func (o *outage) end() { close(*o.over.Swap(new(make(chan struct{})))) }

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

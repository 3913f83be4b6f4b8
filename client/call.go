package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

// maxInFlight attempts of one call are enough to get past two failed replicas.
const maxInFlight = 3

// call is the course of one request over the nodes. It belongs to the caller's
// goroutine, and links reach it only through events.
type call struct {
	client   *Client
	request  stream.Call
	began    time.Duration // since the client was born
	deadline time.Time
	// events has room for all that the attempts in flight can send, which is
	// two each, so a link never waits for a caller.
	events chan event

	attempts []*attempt // of this pass over the nodes, and older ones still in flight
	inFlight int
	wanted   bool  // another attempt is called for
	movedTo  *link // where that should go, if a line has said so

	pilotOf *outage // whose calls wait to hear how this one fares

	sent  bool  // some node may have received the request
	cause error // the latest failure
}

// ask sends the request to one node after another, until one answers or ctx
// ends. The reply's outcome is Won, Decided or Undecided.
func (c *Client) ask(ctx context.Context, request stream.Call) (stream.Reply, error) {
	call := call{client: c, request: request, began: time.Since(c.born), events: make(chan event, 2*maxInFlight), wanted: true}
	call.deadline, _ = ctx.Deadline()
	c.calls.Add(1)
	defer c.calls.Add(-1)
	for {
		news := c.links.news()
		if c.open.Err() != nil {
			return stream.Reply{}, call.giveUp(ErrClosed)
		}
		if err := ctx.Err(); err != nil {
			return stream.Reply{}, call.giveUp(err)
		}
		var e event
		if call.advance() {
			e = call.await(ctx)
		} else if err := call.lockedOut(); err != nil {
			call.leadOut(stream.Denied)
			return stream.Reply{}, call.denied(err)
		} else {
			e = call.sitOut(ctx, news)
		}
		if e.attempt != nil && call.handle(e) {
			call.leadOut(e.reply.Outcome)
			return call.finish(e.attempt)
		}
	}
}

// await returns the next event, or none if ctx ends first.
func (call *call) await(ctx context.Context) (e event) {
	select {
	case e = <-call.events:
	case <-ctx.Done():
	}
	return e
}

// advance makes another attempt if one is due. It returns false if no node is left to take it.
func (call *call) advance() bool {
	for call.wanted && call.inFlight < maxInFlight {
		a := &attempt{request: call.request, events: call.events, prompt: call.request.Wait == 0, scout: call.inFlight > 0}
		if call.pilotOf == nil { // a pilot goes first, for others wait on it
			a.rank, a.deadline = call.began, call.deadline
		}
		if !call.direct(a) {
			return false
		}
		a.prompt = a.prompt && !a.link.longShot(a.request.Slot)
		if a.link.send(a) {
			call.attempts = append(call.attempts, a)
			call.inFlight++
			call.wanted = false
		}
	}
	return true
}

// direct gives the attempt a link, and reports whether there is one.
func (call *call) direct(a *attempt) bool {
	if call.movedTo != nil {
		a.link, a.request.Direct, call.movedTo = call.movedTo, true, nil
	} else {
		a.link, a.request.Direct, a.passedOver = call.choose()
	}
	return a.link != nil
}

// choose returns the first link in the slot's order that is open, untried and
// not suspect; failing that a suspect; failing that nil. All clients rank a
// slot's replicas alike, so rivals meet at one replica, which merges them.
//
// No call waits for a connection while another will do. It makes a detour by the
// next node, and lets that one forward it unless a node passed over is sick.
func (call *call) choose() (_ *link, direct bool, passedOver *link) {
	var lastResort *link
	var dialling, detour, sick bool
	for l, isEndpoint := range call.client.links.candidates(call.request.Slot) {
		if slices.ContainsFunc(call.attempts, func(a *attempt) bool { return a.link == l }) {
			sick = true
			continue
		}
		open, suspect := l.open.Load(), l.health.suspect.Load()
		switch {
		case open && !suspect:
			return l, sick || !detour && !isEndpoint, passedOver
		case open:
			l.probeIfDue(call.request.Slot)
			if lastResort == nil {
				lastResort = l
			}
		case !dialling:
			dialling = l.dial(isEndpoint)
		}
		if !detour && !sick && !isEndpoint {
			passedOver = l
		}
		detour, sick = true, sick || suspect
		if fault := l.fault.Load(); fault != nil && !call.sent {
			call.cause = *fault
		}
	}
	if lastResort == passedOver {
		passedOver = nil
	}
	return lastResort, true, passedOver
}

// lockedOut returns a node's reason if most of the first nodes that the call
// could use refuse the credential. A few may only be late to learn of a new one.
func (call *call) lockedOut() (denial error) {
	const enough = 5
	var nodes, denials int
	for l := range call.client.links.candidates(call.request.Slot) {
		if err := l.denial.Load(); err != nil {
			denial, denials = *err, denials+1
		}
		if nodes++; nodes == enough {
			break
		}
	}
	if call.inFlight > 0 || denials <= nodes/2 {
		return nil
	}
	return denial
}

// denied returns the error of a call that may not go on.
func (call *call) denied(reason error) error { return call.unlessSent(reason, reason) }

// handle reports whether the event answers the call.
func (call *call) handle(e event) bool {
	if e.late {
		call.wanted, call.sent = true, true
		return false
	}
	e.ended = true
	call.inFlight--
	call.sent = call.sent || !e.sentAt.IsZero() && e.reply.Outcome != stream.Denied
	if e.err == nil {
		return true
	}
	call.cause, call.movedTo = fmt.Errorf("%s: %w", e.link.address, e.err), e.movedTo
	call.request.Wait = 0 // from now on it needs an answer soon, and the caller of a wait asks again
	call.wanted = call.wanted || call.inFlight == 0 || e.attempt == call.attempts[len(call.attempts)-1]
	return false
}

// finish returns the answer that an attempt brought, and learns from the race.
//
// Being late is no proof of sickness: the whole cluster may be slow. But a node
// is sick if it refused at once what another could do, or if another did it in less
// than half the time that the first has had.
func (call *call) finish(winner *attempt) (stream.Reply, error) {
	call.withdraw()
	if winner.reply.Outcome == stream.Invalid {
		return stream.Reply{}, because(ErrInvalid, errors.New(winner.reply.Value))
	}
	if winner.reply.Outcome == stream.Conflict {
		return stream.Reply{}, ErrConflict
	}
	if winner.reply.Outcome == stream.Denied {
		return stream.Reply{}, call.denied(because(ErrDenied, errors.New(winner.reply.Value)))
	}
	if !winner.prompt {
		return winner.reply, nil // its time says nothing about the nodes
	}
	took := time.Since(winner.sentAt)
	call.client.observe(call.request.Slot, winner.reply.Outcome, took)
	for _, a := range call.attempts[:slices.Index(call.attempts, winner)] {
		refused := a.ended && errors.Is(a.err, errRefused) && winner.sentAt.Sub(a.sentAt) < quietLimit
		overtaken := !a.ended && winner.sentAt.Sub(a.sentAt) > took
		if refused || overtaken {
			a.link.convict(a)
		}
	}
	return winner.reply, nil
}

// withdraw tells the links that nobody waits for the attempts still in flight.
func (call *call) withdraw() {
	for _, a := range call.attempts {
		if a.ended {
			continue
		}
		sent, queued := a.withdraw()
		if call.sent = call.sent || sent; queued {
			call.cause = fmt.Errorf("queueing for %s: %w", a.link.address, ErrOverloaded)
		}
	}
}

// giveUp returns the error of a call that was ended, for the given reason,
// before it had an answer.
func (call *call) giveUp(reason error) error {
	call.withdraw()
	if call.cause != nil {
		reason = fmt.Errorf("%w, after %w", reason, call.cause)
	}
	return call.unlessSent(because(ErrUnavailable, reason), reason)
}

// unlessSent returns err, but for a proposal that may have reached a node.
func (call *call) unlessSent(err, reason error) error {
	if call.request.Kind == stream.Propose && call.sent {
		return &UnknownOutcomeError{Slot: call.request.Slot, Key: call.request.Key, Err: reason}
	}
	return err
}

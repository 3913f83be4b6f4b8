package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// ErrDeposed says that a term is over.
var ErrDeposed = errors.New("the term is over")

// Leader is how an election stands. Term is 0 before the first, and Held is false once its Holder has resigned or fallen silent.
type Leader = stream.Leader

// unknownLeader is how no election stands.
var unknownLeader = Leader{Held: true}

// Election gives its terms to one holder after another. Any call may fail with [ErrInvalid], [ErrDenied], [ErrConflict], [ErrRetired] or [ErrUnavailable].
type Election struct {
	client *Client
	name   string
}

// Election returns the election of a name, of up to 480 bytes. It has nothing to do with the slot or the chain of that name.
func (c *Client) Election(name string) Election { return Election{c, name} }

// Leader returns the latest term. That is never older than one which any client was told before the call.
func (e Election) Leader(ctx context.Context) (Leader, error) {
	answer, err := e.client.RelayLeader(ctx, stream.LeaderCall{Op: stream.LeaderLook, Name: e.name})
	return answer.Leader, err
}

// Observe yields how the election stands, at once and after each change. It may pass over a short term. It waits through
// outages, and ends with the context, with [ErrSealed] or with any other error.
func (e Election) Observe(ctx context.Context) iter.Seq2[Leader, error] {
	return func(yield func(Leader, error) bool) {
		for known, err := unknownLeader, error(nil); err == nil; {
			if known, err = e.awaitChange(ctx, known); !yield(known, err) {
				return
			}
		}
	}
}

func (e Election) awaitChange(ctx context.Context, known Leader) (Leader, error) {
	for seen := known != unknownLeader; ; seen = true {
		answer, err := e.client.callLeader(ctx, stream.LeaderCall{Op: stream.LeaderLook, Name: e.name, Wait: followPoll, Term: known.Term, Held: known.Held}, seen)
		if err == nil && answer.Leader != known || err != nil && !e.mayGoOn(ctx, err) {
			return answer.Leader, err
		}
	}
}

func (e Election) mayGoOn(ctx context.Context, err error) bool {
	return errors.Is(err, ErrUnavailable) && ctx.Err() == nil && e.client.open.Err() == nil
}

// Campaign waits until it has won a term, for as long as ctx lasts. The term then outlasts ctx, and the client renews it.
// The holder is for observers, such as an address. The lease, from 1 s to 7 days, is how long rivals wait if this client falls silent.
// It also fails with [ErrSealed].
func (e Election) Campaign(ctx context.Context, holder string, lease time.Duration) (*Term, error) {
	defer e.client.followMap()()
	call := stream.LeaderCall{Op: stream.LeaderCampaign, Name: e.name, Holder: holder, Lease: lease, BeforeTerm: 1}
	// A token is kept until it is spent. A late copy of any of its requests may win, and another token would leave that term to nobody.
	for call.Token = rand.Text(); ; {
		sent := e.client.leaseTime()
		e.client.lanes[renewalLane].connectFor(call.Request().Slot)
		answer, err := e.client.RelayLeader(ctx, call)
		if err == nil && answer.Token != "" && e.client.leaseTime().Sub(sent) < lease/5*2 {
			return e.hold(call, answer.Term, sent), nil
		}
		// The lease counts from when a request was sent. If it has run out, only a repeated campaign shows that no rival has won. Renewals go on meanwhile.
		for err == nil && answer.Token != "" {
			term := e.hold(call, answer.Term, e.client.leaseTime())
			if answer, err = e.client.RelayLeader(ctx, call); err == nil && answer.Token != "" && term.Held() {
				return term, nil
			}
			term.end(ErrDeposed)
		}
		if errors.Is(err, ErrDeposed) {
			call.Token = rand.Text()
		} else if last := answer.Leader; err == nil && last.Held {
			if answer.Leader, err = e.awaitChange(ctx, last); err != nil {
				return nil, fmt.Errorf("%q last held term %d: %w", last.Holder, last.Term, err)
			}
		}
		if err == nil && !answer.Held {
			call.BeforeTerm = answer.Term + 1
		}
		if err != nil && !e.mayGoOn(ctx, err) && !errors.Is(err, ErrDeposed) {
			return nil, err
		}
	}
}

// Term is a term that this client has won.
type Term struct {
	// Number is higher than that of every earlier term. Pass it to whatever the leader changes, and have that refuse a lower
	// number than one it has seen: a process can be paused between a check and a write.
	Number uint64

	client *Client
	call   stream.LeaderCall
	ctx    context.Context
	end    context.CancelCauseFunc
	until  atomic.Pointer[time.Time] // by the client's leaseTime
}

func (e Election) hold(call stream.LeaderCall, number uint64, sent time.Time) *Term {
	t := &Term{Number: number, client: e.client, call: call}
	t.ctx, t.end = context.WithCancelCause(context.Background())
	t.until.Store(new(sent.Add(call.Lease / 5 * 4)))
	go func() { t.end(because(ErrDeposed, t.keep(sent))) }()
	return t
}

// recoveryTime is allowed after an outage, for the nodes to link again and a renewal to reach them.
const recoveryTime = 3 * time.Second

// renewalGap is the time from one renewal to the next. A term ends after four fifths of its lease, and must outlast an outage of three.
// So the gap and the recovery share a fifth. With a short lease the recovery gets less, or renewals would be without number.
func renewalGap(lease time.Duration) time.Duration {
	return max(lease/5-recoveryTime, lease/20, retryInterval)
}

// keep renews the term, and returns why it has stopped.
func (t *Term) keep(sent time.Time) error {
	defer t.client.followMap()()
	defer t.client.watchOver(t)()
	renewal := t.call
	renewal.Op = stream.LeaderRenew
	for {
		select {
		case <-time.After(sent.Add(renewalGap(renewal.Lease)).Sub(t.client.leaseTime())):
		case <-t.client.open.Done():
			return ErrClosed
		case <-t.ctx.Done():
		}
		if !t.Held() {
			return errLapsed
		}
		sent = t.client.leaseTime()
		ctx, cancel := context.WithTimeout(t.ctx, t.until.Load().Sub(sent))
		_, err := t.client.RelayLeader(ctx, renewal)
		if cancel(); err != nil {
			return err
		} else if t.Held() {
			t.until.Store(new(sent.Add(renewal.Lease / 5 * 4)))
		}
	}
}

var errLapsed = errors.New("it was not renewed in time")

// Context ends with the term: on Resign or Close, or a fifth of the lease before a rival may take over. Its cause is an [ErrDeposed].
func (t *Term) Context() context.Context { return t.ctx }

// Held reports whether the term lasts. It reads the clock, so it is also right just after the process was paused, or its machine suspended.
func (t *Term) Held() bool {
	t.endIfLapsed(t.client.leaseTime())
	return t.ctx.Err() == nil
}

func (t *Term) endIfLapsed(now time.Time) {
	if !now.Before(*t.until.Load()) {
		t.end(because(ErrDeposed, errLapsed))
	}
}

// Resign ends the term, and lets a rival win at once. So stop the leader's work first. If it fails, rivals wait for the lease.
func (t *Term) Resign(ctx context.Context) error {
	t.end(because(ErrDeposed, errors.New("its holder has resigned")))
	_, err := t.client.RelayLeader(ctx, stream.LeaderCall{Op: stream.LeaderResign, Name: t.call.Name, Token: t.call.Token})
	return err
}

// RelayLeader takes one request of an election's HTTP interface to the nodes, as "verdict proxy" does. Other programs need only [Client.Election].
//
// A copy of a campaign may be left at a slow node. So each may win only the term that comes next, and can do nothing once the caller is told that another has that.
func (c *Client) RelayLeader(ctx context.Context, call stream.LeaderCall) (stream.LeaderAnswer, error) {
	if call.Op != stream.LeaderCampaign || call.BeforeTerm > 0 {
		return c.callLeader(ctx, call, false)
	}
	for call.BeforeTerm = 1; ; {
		answer, err := c.callLeader(ctx, call, false)
		if err != nil || answer.Held || answer.Term < call.BeforeTerm {
			return answer, err
		}
		call.BeforeTerm = answer.Term + 1
	}
}

var leaderLanes = map[stream.LeaderOp]int{stream.LeaderCampaign: requestLane, stream.LeaderLook: requestLane, stream.LeaderRenew: renewalLane, stream.LeaderResign: endLane}

// callLeader takes seen as [awaitNews] does.
func (c *Client) callLeader(ctx context.Context, call stream.LeaderCall, seen bool) (stream.LeaderAnswer, error) {
	if err := errors.Join(call.Check(), checkShortName(call.Name)); err != nil {
		return stream.LeaderAnswer{}, because(ErrInvalid, err)
	}
	isNews := func(a stream.LeaderAnswer) bool { return a.Term != call.Term || a.Held != call.Held }
	return awaitNews(ctx, call.Wait, seen, isNews, func(ctx context.Context, hold time.Duration) (stream.LeaderAnswer, error) {
		answer, _, err := request[stream.LeaderAnswer](ctx, &c.lanes[leaderLanes[call.Op]], call.Request(), hold)
		return answer, err
	})
}

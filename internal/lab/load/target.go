package load

import (
	"context"
	"errors"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Target is something that answers requests: one node, or a client library that
// chooses nodes itself.
type Target interface {
	// Ask makes one attempt, and gives it up at ctx's deadline. It is called
	// from many goroutines at once.
	Ask(ctx context.Context, r *workload.Request) Answer
}

// Answer is what came of an attempt.
type Answer struct {
	Outcome Outcome
	Value   []byte // the decided value, if Won or Decided
	Status  int    // the HTTP status, if there was one
	Err     error  // why, if Silent, Refused, Sealed or Retired
	// Malformed says how the answer departs from the contract, if its Target has found that it does.
	Malformed error
}

// Outcome is the kind of an Answer.
type Outcome uint8

// The outcomes. After Silent or Refused a proposal may still win.
const (
	Silent    Outcome = iota // no connection, a broken one, or no reply in time
	Refused                  // the node replied that it would not answer
	Won                      // this proposal is the decided one
	Decided                  // a read of a decided slot, or a proposal that lost
	Undecided                // a read of a slot with no decision
	Sealed                   // the slot was never decided, and never will be
	Retired                  // any decision is no longer known
)

// missed includes a 410, which is final, or a benchmark would report the speed of a cluster that decides nothing.
func (o Outcome) missed() bool { return !o.told() && o != Undecided }
func (o Outcome) told() bool   { return o == Won || o == Decided }

// Client makes a Target of the Go client.
func Client(c *client.Client) Target { return goClient{c} }

type goClient struct{ *client.Client }

func (c goClient) Ask(ctx context.Context, r *workload.Request) Answer {
	var d client.Decision
	var err error
	switch {
	case r.Kind != workload.Read:
		d, err = c.Propose(ctx, r.Slot, r.Value, client.WithKey(r.Key))
	case r.Wait > 0:
		waiting, cancel := context.WithTimeout(ctx, r.Wait)
		defer cancel()
		d.Value, err = c.Wait(waiting, r.Slot)
	default:
		d.Value, err = c.Read(ctx, r.Slot)
	}
	var early error // the client promises to keep trying until its context ends
	if ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
		early = err
	}
	switch {
	case err == nil && d.Won:
		return Answer{Outcome: Won, Value: d.Value}
	case err == nil:
		return Answer{Outcome: Decided, Value: d.Value}
	case errors.Is(err, client.ErrUndecided):
		return Answer{Outcome: Undecided}
	case errors.Is(err, client.ErrSealed):
		return Answer{Outcome: Sealed, Err: err}
	case errors.Is(err, client.ErrRetired):
		return Answer{Outcome: Retired, Err: err}
	case errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrOverloaded):
		return Answer{Outcome: Refused, Err: err, Malformed: early}
	}
	return Answer{Outcome: Silent, Err: err, Malformed: early}
}

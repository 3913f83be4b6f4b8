// Package cmdtoken makes an operator's order take effect once, on the state that its command saw, or never.
//
// A command that gets no answer asks another node. Its first request may still lie in a paused node's socket, or be a
// lone vote behind a broken link, and must not undo what the operator does next. So each order carries a Token:
//
//  1. The command sends the order with a token that has only an id. The node does nothing, and returns the token with its own
//     Stamp, and the newest version of the map or the ledger.
//  2. The command sends the order again with that token, to any node. The order may be decided only if no other order has been
//     since that version. It is stored with its id, so a repeat finds that it was taken.
//  3. If another order has come between, the node returns a new token, which only a command that still runs can use. If that order
//     was about the same thing, such as the rule for one prefix, this one is refused.
//
// An order that changes nothing still takes a version. That is the only slot in which an earlier order may have a lone vote.
//
// Drains and losses have no versions, since they must work while every group has stopped. They rely on the stamp, which lapses
// within seconds. Its age is measured by the process that made it, so no two clocks are compared.
//
// A request without a token counts as step 1, since no node can tell how old it is. Only a node's own orders need none.
package cmdtoken

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// Header carries a Token in HTTP, in both directions.
const Header = "Verdict-Ticket"

// Token goes with every request for one order.
type Token struct {
	ID uint64 `json:"id"`
	// Patience is how long the command waits for one answer.
	Patience time.Duration `json:"patience_ns,omitzero"`
	// Follows is set once the order has been taken. The request then only asks how far it has come.
	Follows bool `json:"follows,omitzero"`

	Version uint64 `json:"version,omitzero"`
	Stamp   Stamp  `json:"stamp,omitzero"`
}

// New returns the token with which a command begins.
func New(patience time.Duration) *Token { return &Token{ID: newID(), Patience: patience} }

func newID() uint64 { return rand.Uint64() | 1 }

func (t Token) String() string {
	text, _ := json.Marshal(t) // numbers always encode
	return string(text)
}

// Parse reads what String wrote.
func Parse(text string) (t Token, _ error) {
	if json.Unmarshal([]byte(text), &t) != nil || t.ID == 0 {
		return t, errors.New(`the header ` + Header + ` must be {"id": NUMBER}, or a ticket that a node has returned`)
	}
	return t, nil
}

// Renewal says that nothing was done, and that the command may send its order again with this token.
type Renewal struct{ Token Token }

func (*Renewal) Error() string {
	return "the order needs a newer ticket, and was not taken; send it again with the header " + Header + " of this answer, as the command line does from 0.3.0 on"
}

// ErrOvertaken refuses an order for good.
var ErrOvertaken = errors.New("another command has changed the same thing since this one began, and its change stands; " +
	"look at the result, and run this command again only if you still mean it")

// admitted is a token while a node serves its request.
type admitted struct {
	Token
	issuer  *Issuer
	stamped time.Time // no earlier than the stamp was made
	// proposed is the version that this request was last allowed to propose.
	proposed uint64
}

type key struct{}

func of(ctx context.Context) *admitted {
	t, _ := ctx.Value(key{}).(*admitted)
	return t
}

func (t *admitted) renewal(version uint64) error {
	return &Renewal{Token{ID: t.ID, Patience: t.Patience, Version: version, Stamp: t.issuer.stamp()}}
}

// Follows reports whether a request only asks how far its order has come.
func Follows(ctx context.Context) bool { return of(ctx) != nil && of(ctx).Follows }

// Unstamped reports whether a request has a token with which no order is taken.
func Unstamped(ctx context.Context) bool { return of(ctx) != nil && of(ctx).Stamp == Stamp{} }

// ID returns the id with which a request's order is stored, and whether that is a token's.
func ID(ctx context.Context) (id uint64, hasToken bool) {
	if t := of(ctx); t != nil {
		return t.ID, true
	}
	return newID(), false
}

// Age returns how long ago a request's token was stamped, or a little less.
func Age(ctx context.Context) time.Duration {
	if t := of(ctx); t != nil {
		return time.Since(t.stamped)
	}
	return 0
}

// Check returns nil if a request may take effect now. It reads the clock, since a process that was paused may run before it sees that
// its caller has left.
func Check(ctx context.Context) error {
	switch t := of(ctx); {
	case t == nil:
		return ctx.Err()
	case ctx.Err() != nil:
		return ctx.Err()
	case Unstamped(ctx) || t.Patience > 0 && Age(ctx) > t.Patience:
		return t.renewal(t.Version)
	}
	return nil
}

// Entry says why a version of the map or the ledger was decided.
type Entry struct {
	// Order is the id of an operator's order, and Subjects names what it is about.
	Order    uint64   `json:"order,omitzero"`
	Subjects []string `json:"subjects,omitempty"`
	// Routine is set if the version only carries earlier orders on. No order needs a new token for that, or none would get
	// through while seats move.
	Routine bool `json:"routine,omitzero"`
}

// Review returns nil if a request's order may be proposed as the version after latest. Rivals are the subjects of the orders that
// overtake it. Even with an error, it returns the version in which the order was taken, or 0.
func Review(ctx context.Context, latest uint64, rivals []string, read func(version uint64) (Entry, error)) (takenIn uint64, _ error) {
	t := of(ctx)
	if t == nil {
		return 0, ctx.Err()
	} else if Unstamped(ctx) || t.Version > latest {
		return 0, t.renewal(latest)
	}
	outdated, overtaken := false, false
	for version := t.Version + 1; version <= latest; version++ {
		switch e, err := read(version); {
		case err != nil:
			return takenIn, err
		case e.Order == t.ID:
			takenIn = version
		case !e.Routine:
			// The order to which this one has just lost is no later one. It may be the lone vote of a command that has failed.
			raced := version == t.proposed && Age(ctx) < lapse
			outdated = true
			overtaken = overtaken || !raced && slices.ContainsFunc(e.Subjects, func(s string) bool { return slices.Contains(rivals, s) })
		}
	}
	switch {
	case overtaken:
		return takenIn, ErrOvertaken
	case outdated:
		return takenIn, t.renewal(latest)
	}
	t.proposed = latest + 1
	return takenIn, Check(ctx)
}

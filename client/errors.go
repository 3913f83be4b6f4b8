package client

import (
	"errors"
	"fmt"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The errors that calls return, to be tested with [errors.Is].
var (
	// ErrInvalid rejects a slot's name, a key or a value. Nothing has changed.
	ErrInvalid = errors.New("invalid input")

	// ErrWrongCluster comes with ErrInvalid when every endpoint leads to another cluster than the client's, or
	// when its credential and its setting name different ones. Nothing has changed, unless this comes inside an UnknownOutcomeError.
	ErrWrongCluster = access.ErrWrongCluster

	// ErrDenied says that the nodes do not accept the client's credential, or that
	// it has no right to the slot. Nothing has changed, unless this comes inside
	// an UnknownOutcomeError: an earlier attempt of the call may have been let in.
	ErrDenied = stream.ErrDenied

	// ErrUndecided says that the slot has no decision. It is never said to a
	// call that began after any client was told one.
	ErrUndecided = errors.New("the slot is undecided")

	// ErrSealed says that an administrator sealed the slot while it had no decision. No proposal
	// has won it, and none ever can. The answer is final.
	ErrSealed = errors.New("the slot is sealed: it was never decided, and never will be")

	// ErrRetired says that an administrator or a retention rule has retired the slot. The answer is final.
	// It does not say that nothing happened: the slot may have been decided, even for this very proposal.
	ErrRetired = errors.New("the slot is retired: it may have been decided, but that is no longer known")

	// ErrConflict says that the slot was decided more than once, as can happen after disks
	// were lost or rolled back. Do not act on it. It lasts until an operator settles the slot.
	ErrConflict = errors.New("the slot has conflicting decisions; an operator must run 'verdict conflicts'")

	// ErrUnavailable says that no answer could be had. From Propose, it also
	// says that this call sent its proposal to no node.
	ErrUnavailable = errors.New("the cluster is unavailable")

	// ErrOverloaded comes with ErrUnavailable or an UnknownOutcomeError when the
	// last node tried was shedding load, or had a long queue of this client's calls.
	ErrOverloaded = errors.New("the node is overloaded")

	// ErrClosed comes with ErrUnavailable or an UnknownOutcomeError once the
	// client is closed.
	ErrClosed = errors.New("the client is closed")
)

// UnknownOutcomeError says that a proposal was sent but not answered. It may
// have won, and it may win at any later time. To find out, propose the same
// value again with this key. The error's text leaves the key out, since whoever has it can be told "won".
//
// From [Client.Once] it has no key, and says that a claim was not answered. The action has not run, so call Once again.
type UnknownOutcomeError struct {
	Slot string
	Key  string
	Err  error // why no answer came
}

func (e *UnknownOutcomeError) Error() string {
	if e.Key == "" {
		return fmt.Sprintf("the action has not run, but the outcome of its claim is unknown: %v; call again", e.Err)
	}
	return fmt.Sprintf("the outcome is unknown: %v; repeat the call for %q with this error's key", e.Err, e.Slot)
}

func (e *UnknownOutcomeError) Unwrap() error { return e.Err }

// PartlyRetiredError ends a [Client.List] that has yielded every decision which is still known, if
// some names under its prefix are retired. It is an [ErrRetired].
type PartlyRetiredError struct {
	// Retired has the spans of names whose decisions may be missing, as in a [ListPage].
	Retired []stream.Span
}

func (e *PartlyRetiredError) Error() string {
	return fmt.Sprintf("the listing is whole but for retired slots, whose decisions are no longer known, such as %v", e.Retired[:min(len(e.Retired), 3)])
}

func (e *PartlyRetiredError) Unwrap() error { return ErrRetired }

// because returns an error that is both kind and cause.
func because(kind, cause error) error { return fmt.Errorf("%w: %w", kind, cause) }

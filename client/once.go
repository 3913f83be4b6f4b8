package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The layout of the slots is shared with the other languages' packages: docs/once.md.
// Slot 0 holds the claim of run 1, and slot N says how run N ended: with a result, a
// failure, or the claim of run N+1. A run's result and a takeover therefore compete for
// one slot, which is why no two callers can be told different results.
const (
	claimLine   = "once/1 claim "
	resultLine  = "once/1 result"
	failureLine = "once/1 failure"

	maxOnceName  = 480
	maxOnceBody  = 65000
	maxOwnerText = 256
)

var (
	// ErrMismatch says that the name was claimed for another request. Nothing has run.
	ErrMismatch = errors.New("the name is in use for another request")

	// ErrAbandoned is for an [Action] to return, or wrap, when it cannot tell whether it
	// took effect. Nothing is recorded, and the name stays in progress until a takeover.
	ErrAbandoned = errors.New("the run was abandoned")
)

// Action is what [Client.Once] runs. It returns a result of up to 65,000 bytes, or an error,
// which is as final as a result. But the run is abandoned if ctx has ended, or if the error is
// or wraps [ErrAbandoned], a timeout, a cancellation, or an HTTP request or a call to Verdict that got no answer.
// If the action gives a context of its own a cause, let that wrap [context.Canceled]: bare, it looks like any failure.
//
// The fencing number is 1 for the first run, and one higher after each takeover. Pass it to
// whatever the action changes, and have that refuse a number lower than one it has seen.
type Action func(ctx context.Context, fence int) ([]byte, error)

// Result is the recorded result of an action.
type Result struct {
	Value []byte
	Fence int  // of the run that produced it
	Ran   bool // that run was this call's
}

// FailedError is the recorded failure of an action. Every caller gets the same Message.
type FailedError struct {
	Message string
	Fence   int
	Err     error // what the action returned, if this call ran it
}

func (e *FailedError) Error() string { return "the action failed: " + e.Message }

// Unwrap does not lead to the errors of the action's own calls to Verdict, which are in Err.
func (e *FailedError) Unwrap() error { return ofAction(e.Err) }

// InProgressError says that a run had not ended when the caller stopped waiting. Its
// owner may be working, paused or dead. Ask again, or call [Client.TakeOver] with Fence.
type InProgressError struct {
	Fence int
	Owner string // who claimed the run and when, for people to read
	Err   error  // why the wait ended
}

func (e *InProgressError) Error() string {
	return fmt.Sprintf("run %d, claimed by %s, has not ended: %v", e.Fence, e.Owner, e.Err)
}

func (e *InProgressError) Unwrap() error { return e.Err }

// NotRecordedError says that this call ran the action, but could not learn whether its
// result or failure was recorded. Do not pass Value on as the result: a takeover may
// still record another. Call [Client.Once] again to find out.
type NotRecordedError struct {
	Fence int
	Value []byte
	Err   error // why no answer came, joined with the action's error if it failed
}

func (e *NotRecordedError) Error() string {
	return fmt.Sprintf("run %d has ended, but may not be recorded: %v", e.Fence, e.Err)
}

func (e *NotRecordedError) Unwrap() error { return e.Err }

// Once runs the action if this is the first call for the name, and gives every call the
// one recorded result. A call that finds the action running waits for as long as ctx lasts.
// The name has up to 480 bytes, and the request is compared byte for byte with the first.
//
// The action runs at most once unless somebody calls [Client.TakeOver]. Once cannot promise
// that it runs at all: if its owner dies, the name stays in progress until a takeover.
//
// It fails with a [FailedError], an [InProgressError], a [NotRecordedError], [ErrMismatch],
// [ErrAbandoned] or any error of [Client.Propose]. After the last, the action has not run.
func (c *Client) Once(ctx context.Context, name string, request []byte, action Action) (Result, error) {
	o, err := c.newOnce(name, request, action)
	if err != nil {
		return Result{}, err
	}
	return o.claimAndRun(ctx, 0)
}

// TakeOver supersedes the run with the given fencing number, and runs the action with the
// next. If that run has ended or been superseded already, TakeOver acts as [Client.Once] does.
//
// The superseded owner can no longer record anything. But it may have done all its work,
// or be paused and about to, so the action must expect that and use its fencing number.
func (c *Client) TakeOver(ctx context.Context, name string, request []byte, fence int, action Action) (Result, error) {
	o, err := c.newOnce(name, request, action)
	if err != nil {
		return Result{}, err
	}
	// A claim beyond the end of the chain would start a run that supersedes nobody.
	claim, err := c.Read(ctx, o.slot(fence-1))
	if err != nil && !errors.Is(err, ErrUndecided) {
		return Result{}, err
	}
	switch line, _ := splitRecord(claim); {
	case fence < 1 || !strings.HasPrefix(line, claimLine):
		return Result{}, because(ErrInvalid, fmt.Errorf("%q has no run %d to take over", name, fence))
	case line != o.claim:
		return Result{}, ErrMismatch
	}
	return o.claimAndRun(ctx, fence)
}

// once is one call of Once or TakeOver.
type once struct {
	client *Client
	name   string
	claim  string // the first line of a claim for this request
	action Action

	fence     int   // with which it ran the action; 0 if it did not
	actionErr error // what that returned
}

func (c *Client) newOnce(name string, request []byte, action Action) (*once, error) {
	if name == "" || len(name) > maxOnceName {
		return nil, because(ErrInvalid, fmt.Errorf("the name has %d bytes; use 1 to %d", len(name), maxOnceName))
	}
	return &once{client: c, name: name, action: action, claim: fmt.Sprintf("%s%x", claimLine, sha256.Sum256(request))}, nil
}

func (o *once) slot(n int) string { return o.name + "/once/" + strconv.Itoa(n) }

// claimAndRun proposes a claim for slot n, and runs the action if that wins.
func (o *once) claimAndRun(ctx context.Context, n int) (Result, error) {
	if o.action == nil { // it can replay a result, but must not claim
		decided, err := o.client.Read(ctx, o.slot(n))
		if errors.Is(err, ErrUndecided) {
			return Result{}, because(ErrInvalid, errors.New("the action is nil"))
		} else if err != nil {
			return Result{}, err
		}
		return o.follow(ctx, n, decided)
	}
	decision, err := o.client.Propose(ctx, o.slot(n), record(o.claim, ownerText()))
	if err != nil {
		return Result{}, err
	}
	if !decision.Won {
		return o.follow(ctx, n, decision.Value)
	}

	o.fence = n + 1
	value, err := o.action(ctx, o.fence)
	switch {
	case err != nil && (hasEnded(ctx) || leavesDoubt(err)):
		return Result{}, abandoned(err)
	case err == nil && len(value) > maxOnceBody:
		return Result{}, abandoned(errors.New("the action succeeded, but its result is too large to record"))
	}
	ending := record(resultLine, string(value))
	if o.actionErr = err; err != nil {
		ending = record(failureLine, truncate(err.Error(), maxOnceBody))
	}
	// The work is done, so it is recorded even for a caller who has left.
	decision, err = o.client.Propose(context.WithoutCancel(ctx), o.slot(o.fence), ending)
	if err != nil {
		// The cause is kept as text, because ErrUnavailable would say that nothing has run.
		return Result{}, &NotRecordedError{Fence: o.fence, Value: value, Err: errors.Join(errors.New(err.Error()), ofAction(o.actionErr))}
	}
	result, err := o.follow(ctx, o.fence, decision.Value)
	if errors.Is(err, ErrInvalid) || errors.Is(err, ErrMismatch) {
		// Somebody has written to the name's slots by hand. These errors too would say that nothing has run.
		return Result{}, &NotRecordedError{Fence: o.fence, Value: value, Err: errors.Join(errors.New(err.Error()), ofAction(o.actionErr))}
	}
	return result, err
}

// hasEnded also reads the clock, since a socket or a server may meet the deadline before the context's timer fires.
func hasEnded(ctx context.Context) bool {
	deadline, limited := ctx.Deadline()
	return ctx.Err() != nil || limited && !time.Now().Before(deadline)
}

// doubtful are the words of errors after which an action may have taken effect. They are
// looked for in the text, because gRPC wraps no cause, and neither does a %v.
var doubtful = []string{
	ErrAbandoned.Error(), context.DeadlineExceeded.Error(), context.Canceled.Error(), os.ErrDeadlineExceeded.Error(),
	"code = DeadlineExceeded", "code = Canceled", "signal: killed", "signal: terminated", "signal: interrupt", exec.ErrWaitDelay.Error(),
}

// leavesDoubt reports whether an action's error, or any that it wraps, says only that the action was
// cut short. To record that as a failure would send callers to pay some other way.
func leavesDoubt(err error) bool {
	switch err.(type) {
	case nil:
		return false
	case *UnknownOutcomeError, *InProgressError, *NotRecordedError:
		return true
	}
	if exit, ok := err.(*exec.ExitError); ok && (exit.ExitCode() < 0 || exit.ExitCode() > 128 && exit.ExitCode() < 160) {
		return true // a signal ended a program; a shell says so with 128 and its number
	}
	if request, ok := err.(*url.Error); ok && request.Op != "parse" {
		return true // net/http reports only its last try, and for a context that has ended only the cause, which may be any error
	}
	if timeout, ok := err.(interface{ Timeout() bool }); ok && timeout.Timeout() {
		return true
	}
	if errors.Is(err, ErrAbandoned) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrClosed) || errors.Is(err, context.Canceled) ||
		slices.ContainsFunc(doubtful, func(words string) bool { return strings.Contains(err.Error(), words) }) {
		return true
	}
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		return slices.ContainsFunc(joined.Unwrap(), leavesDoubt)
	}
	return leavesDoubt(errors.Unwrap(err))
}

func abandoned(cause error) error {
	if errors.Is(cause, ErrAbandoned) {
		return ofAction(cause)
	}
	return because(ErrAbandoned, ofAction(cause))
}

// actionError is an action's error as Once passes it on. It does not pass for the errors of a call that the action
// made itself, because from Once those say that nothing has run, or that a failure has been recorded.
type actionError struct{ cause error }

func ofAction(err error) error {
	if err == nil {
		return nil
	}
	return actionError{err}
}

func (e actionError) Error() string { return e.cause.Error() }

func (e actionError) Is(target error) bool {
	nothingRan := slices.Contains([]error{ErrUnavailable, ErrClosed, ErrDenied, ErrInvalid, ErrWrongCluster, ErrMismatch, ErrConflict, ErrUndecided}, target)
	return !nothingRan && errors.Is(e.cause, target)
}

func (e actionError) As(target any) bool {
	switch target.(type) {
	case **FailedError, **InProgressError, **NotRecordedError, **UnknownOutcomeError:
		return false
	}
	return errors.As(e.cause, target)
}

// follow goes from the decision of slot n along the claims to a result or a failure.
func (o *once) follow(ctx context.Context, n int, decided []byte) (Result, error) {
	for ; ; n++ {
		switch line, body := splitRecord(decided); {
		case line == resultLine && n > 0:
			return Result{Value: body, Fence: n, Ran: n == o.fence}, nil
		case line == failureLine && n > 0:
			failure := &FailedError{Message: string(body), Fence: n}
			if n == o.fence {
				failure.Err = o.actionErr
			}
			return Result{}, failure
		case line == o.claim:
			var err error
			if decided, err = o.client.Wait(ctx, o.slot(n+1)); err != nil {
				if o.fence != 0 { // this call has run the action, which ErrUnavailable or ErrDenied would deny
					err = errors.Join(errors.New(err.Error()), ctx.Err())
				}
				return Result{}, &InProgressError{Fence: n + 1, Owner: string(body), Err: err}
			}
		case strings.HasPrefix(line, claimLine):
			return Result{}, ErrMismatch
		default:
			return Result{}, because(ErrInvalid, fmt.Errorf("the slot %q holds something that Once did not write; use another name", o.slot(n)))
		}
	}
}

func record(line, body string) []byte { return []byte(line + "\n" + body) }

// splitRecord returns an empty line for a value that is no record.
func splitRecord(value []byte) (line string, body []byte) {
	first, body, found := bytes.Cut(value, []byte("\n"))
	if !found {
		return "", nil
	}
	return string(first), body
}

func ownerText() string {
	host, _ := os.Hostname() // the text is only a hint
	return truncate(fmt.Sprintf("process %d on %s at %s", os.Getpid(), host, time.Now().UTC().Format(time.RFC3339)), maxOwnerText)
}

// truncate returns valid UTF-8 of at most so many bytes.
func truncate(text string, size int) string {
	return strings.ToValidUTF8(text[:min(len(text), size)], "")
}

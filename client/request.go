package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"strings"
	"time"
	"unicode"

	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// What the calls of chains, claims, elections, listings and Once share. Each is an HTTP request, which a lane routes,
// queues, hedges and retries as it does a proposal.

// headerKey returns the key of the options, or else a random one. A header must be able to carry it.
func headerKey(opts []ProposeOption) (string, error) {
	var named stream.Call
	for _, opt := range opts {
		opt(&named)
	}
	if strings.Trim(named.Key, " ") != named.Key || strings.ContainsFunc(named.Key, unicode.IsControl) {
		return "", errors.New("the key of an append or a claim may have no control character, and no space at either end")
	}
	return cmp.Or(named.Key, rand.Text()), nil
}

// request takes a request to the nodes, one of which may hold it for wait. It also reports whether some copy that has not given the
// answer may still take effect.
func request[Answer any](ctx context.Context, l *lane, r *stream.Request, wait time.Duration) (none Answer, inDoubt bool, _ error) {
	kind := stream.Propose
	if r.Method == http.MethodGet {
		kind = stream.Read
	}
	call := l.newCall(stream.Call{Kind: kind, Slot: r.Slot, Wait: wait, Web: r})
	defer call.release()
	switch call.run(ctx, true); {
	case call.err != nil:
		return none, call.doubts > 0, call.err
	case call.reply.Web.Refusal != nil:
		return none, call.doubts > 0, errorOf(call.reply.Web.Refusal)
	}
	return call.reply.Web.Answer.(Answer), call.doubts > 0, nil
}

// awaitNews asks until an answer is news, or wait is over. A request that a node holds is not hedged, and one that moves to another node no
// longer waits. So unless the caller has just seen that there is no news, the first does not wait either, and gets past a frozen node at once.
func awaitNews[Answer any](ctx context.Context, wait time.Duration, seen bool, isNews func(Answer) bool, ask func(context.Context, time.Duration) (Answer, error)) (Answer, error) {
	if _, limited := ctx.Deadline(); !limited && wait > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, wait+DefaultTimeout)
		defer cancel()
	}
	end, hold := time.Now().Add(wait), time.Duration(0)
	if seen {
		hold = min(wait, longPoll)
	}
	for pause := firstWaitPause; ; {
		asked := time.Now()
		answer, err := ask(ctx, hold)
		if err != nil || isNews(answer) || !time.Now().Before(end) {
			return answer, err
		}
		if time.Since(asked) < hold/2 { // no node would hold it
			sleep.For(ctx, min(pause, time.Until(end)))
			pause = min(4*pause, longestWaitPause)
		}
		hold = max(min(time.Until(end), longPoll), 0)
	}
}

// errorOf returns the error for a node's final refusal.
func errorOf(refusal *stream.ListError) error {
	switch problem := refusal.Problem(); {
	case finalProblems[problem] != nil:
		return wordedError{finalProblems[problem], refusal}
	case problem == "beyond-head":
		return wordedError{because(ErrNotHead, ErrBeyondHead), refusal}
	case problem == "no-such-route":
		return because(ErrInvalid, errors.New("that node or proxy has a release without this call; upgrade it"))
	case refusal.Status == http.StatusForbidden:
		return because(ErrDenied, refusal)
	}
	return because(ErrInvalid, refusal)
}

// isFinalForAll reports whether an error holds for every copy of its request.
func isFinalForAll(err error) bool {
	refusal, refused := errors.AsType[*stream.ListError](err)
	return refused && finalProblems[refusal.Problem()] != nil
}

// finalProblems hold for every attempt of a call.
var finalProblems = map[string]error{"undecided": ErrUndecided, "sealed": ErrSealed, "retired": ErrRetired, "not-head": ErrNotHead,
	"key-reused": because(ErrInvalid, ErrKeyReused), "conflicting-decisions": ErrConflict, "mismatch": ErrMismatch, "not-once": ErrInvalid, "deposed": ErrDeposed}

// wordedError is a kind of error in the node's words, which speak of the chain or the run, and not of a slot.
type wordedError struct{ kind, words error }

func (e wordedError) Error() string { return e.words.Error() }
func (e wordedError) Unwrap() error { return e.kind }

// As gives the proxy the node's refusal.
func (e wordedError) As(target any) bool {
	refusal, wanted := target.(**stream.ListError)
	return wanted && errors.As(e.words, refusal)
}

package client

import (
	"context"
	"errors"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// What the calls of chains, elections and Once share. Each is an HTTP request of its own, which fetch takes to the endpoints.

const (
	// In HTTP/1.1 each call in progress has a connection. So only maxTurns begin at once, or a crowd's handshakes would leave no time
	// for answers. A call that is not answered makes room after longestTurn, so that a stopped group does not keep out the others.
	maxTurns    = 64
	longestTurn = 250 * time.Millisecond
)

func (l *lister) awaitTurn(ctx context.Context) (makeRoom func(), _ error) {
	select {
	case l.turns <- struct{}{}:
	case <-ctx.Done():
		return nil, because(ErrUnavailable, because(ErrOverloaded, ctx.Err()))
	}
	leave := sync.OnceFunc(func() { <-l.turns })
	lapse := time.AfterFunc(longestTurn, leave)
	return func() { lapse.Stop(); leave() }, nil
}

// doubts counts a call's attempts that may yet take effect: those that are under way, or were sent and neither answered nor rejected.
type doubts struct{ atomic.Int32 }

func (d *doubts) count(ctx context.Context, attempt func(context.Context) (cluster string, _ error)) {
	d.Add(1)
	var sent, answered atomic.Int32 // net/http sends a request with a key again if a kept connection breaks
	cluster, err := attempt(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:              func(httptrace.GotConnInfo) { sent.Add(1) },
		GotFirstResponseByte: func() { answered.Add(1) },
	}))
	refusal, refused := errors.AsType[*stream.ListError](err)
	if sent.Load() == 0 || (err == nil || refused && cluster != "" && refusal.IsRejection()) && answered.Load() == sent.Load() {
		d.Add(-1)
	}
}

// problemIn returns the name of the problem with which a node has refused a call for good, if one has.
func problemIn(err error) (kind string, _ *stream.ListError) {
	refusal, refused := errors.AsType[*stream.ListError](err)
	if !refused || errors.Is(err, ErrUnavailable) {
		return "", nil
	}
	return strings.TrimPrefix(refusal.Type, "urn:verdict:problem:"), refusal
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

package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// What the calls of chains, claims, elections and Once share. Each is an HTTP request of its own, which fetch takes to the endpoints.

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

// request takes a call of some feature to the nodes. It also reports whether that has failed in such a way that an attempt may still take effect.
func request[Answer any](ctx context.Context, c *Client, feature string, wait time.Duration, ask func(context.Context, string) (Answer, string, error)) (none Answer, inDoubt bool, _ error) {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	if wait == 0 {
		makeRoom, err := c.lister.awaitTurn(ctx)
		if err != nil {
			return none, false, err
		}
		defer makeRoom()
	}
	var doubts doubts
	answer, err := fetch(ctx, c, c.lister, wait, func(ctx context.Context, address string) (answer Answer, cluster string, err error) {
		doubts.count(ctx, func(ctx context.Context) (string, error) {
			answer, cluster, err = ask(ctx, address)
			return cluster, err
		})
		return answer, cluster, err
	})
	if kind, refusal := problemIn(err); finalProblems[kind] != nil {
		return answer, false, wordedError{finalProblems[kind], refusal}
	} else if kind == "no-such-route" {
		err = because(ErrInvalid, fmt.Errorf("that node or proxy has a release without %s; upgrade it", feature))
	}
	return answer, err != nil && doubts.Load() > 0, err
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

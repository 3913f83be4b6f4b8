package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

type (
	// ListQuery says which decisions to list: those whose slots begin with Prefix and, unless Since
	// is zero, whose At is no earlier. Cursor is the Next of an earlier page, to go on from there.
	// Limit is the most decisions in one page, and zero for 1,000.
	ListQuery = stream.ListQuery

	// ListPage holds some Decisions of a listing, perhaps none. Next is empty on the last page.
	ListPage = stream.ListPage

	// Listed is a Slot with its decided Value, the identity of its Winner, and At, the time when a node
	// first saw the winning proposal. Key is that proposal's, and is shown only to the winner's identity.
	Listed = stream.Listed
)

// pageTimeout is how long one node has for a page. A running node answers sooner.
const pageTimeout = 3 * time.Second

// lister keeps to one endpoint for as long as that gives pages.
type lister struct {
	stream.Lister
	endpoints []string
	current   atomic.Uint32
}

func newLister(dialer stream.Dialer, endpoints []string) *lister {
	l := &lister{Lister: dialer.Lister(), endpoints: append([]string(nil), endpoints...)}
	l.current.Store(rand.Uint32())
	return l
}

// List yields the decisions that the query asks for, each once, in no useful order. If it ends without
// an error, it has yielded every one that any client was told before it began. It stops at its first error,
// which is one of [Client.ListPage]. A context without a deadline gives each page [DefaultTimeout].
func (c *Client) List(ctx context.Context, q ListQuery) iter.Seq2[Listed, error] {
	return func(yield func(Listed, error) bool) {
		for q, more := q, true; more; more = q.Cursor != "" {
			page, err := c.ListPage(ctx, q)
			if err != nil {
				yield(Listed{}, err)
				return
			}
			for _, d := range page.Decisions {
				if !yield(d, nil) {
					return
				}
			}
			q.Cursor = page.Next
		}
	}
}

// ListPage returns one page of [Client.List], for a caller that keeps the cursor itself.
//
// It fails with [ErrInvalid], [ErrDenied], [ErrConflict] or [ErrUnavailable].
func (c *Client) ListPage(ctx context.Context, q ListQuery) (ListPage, error) {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer context.AfterFunc(c.open, func() { stop(ErrClosed) })()
	var cause error
	for l := c.lister; c.open.Err() == nil; {
		if err := c.awaitCluster(ctx); err != nil {
			return ListPage{}, err
		}
		turn := l.current.Load()
		address := l.endpoints[turn%uint32(len(l.endpoints))]
		attempt, cancel := context.WithTimeout(ctx, pageTimeout)
		page, cluster, err := l.Fetch(attempt, address, q)
		cancel()
		if err = c.admit(address, cluster, err); err != nil {
			page = ListPage{}
		}
		refusal, refused := errors.AsType[*stream.ListError](err)
		switch {
		case err == nil:
			return page, nil
		case !refused:
			if cause == nil { // an error from a node is more informative than a timeout
				cause = fmt.Errorf("%s: %w", address, err)
			}
		case strings.HasSuffix(refusal.Type, ":conflicting-decisions"):
			return page, because(ErrConflict, err)
		case refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden:
			return page, because(ErrDenied, err)
		case refusal.Status == http.StatusTooManyRequests:
			cause = because(ErrOverloaded, err)
		case refusal.Status < http.StatusInternalServerError:
			return page, because(ErrInvalid, err)
		default:
			cause = fmt.Errorf("%s: %w", address, err)
		}
		l.current.CompareAndSwap(turn, turn+1) // also if the caller has run out of time, so that its next call is spared this node
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return page, because(ErrUnavailable, fmt.Errorf("%w, after %w", context.Cause(ctx), cause))
		}
	}
	return ListPage{}, because(ErrUnavailable, ErrClosed)
}

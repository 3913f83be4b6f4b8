package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

type (
	// ListQuery says which decisions to list: those whose slots begin with Prefix and, unless Since
	// is zero, whose At is no earlier. Cursor is the Next of an earlier page, to go on from there.
	// Limit is the most decisions in one page, and zero for 1,000.
	ListQuery = stream.ListQuery

	// ListPage holds some Decisions of a listing, perhaps none. Next is empty on the last page. Retired has the
	// spans of names whose decisions are no longer known, and so may be missing.
	ListPage = stream.ListPage

	// Listed is a Slot with its decided Value, the identity of its Winner, and At, the time when a node
	// first saw the winning proposal. Key is that proposal's, and is shown only to the winner's identity.
	Listed = stream.Listed
)

const (
	// pageTimeout is how long one node has for a page. A running node answers sooner.
	pageTimeout = 3 * time.Second
	// After pageHedge the next endpoint is asked as well, and up to maxPageAttempts at once. So two frozen nodes
	// leave time for an answer within the 2 s of promise 4.
	pageHedge       = 500 * time.Millisecond
	maxPageAttempts = 3
)

// lister keeps to one endpoint for as long as that gives pages.
type lister struct {
	stream.Lister
	endpoints []string
	nodes     atomic.Pointer[[]string] // those of the map that are no endpoints, if it is to use them
	current   atomic.Uint32
	turns     chan struct{} // see maxTurns
}

func newLister(way stream.Lister, endpoints []string) *lister {
	l := &lister{Lister: way, endpoints: append([]string(nil), endpoints...), turns: make(chan struct{}, maxTurns)}
	l.current.Store(rand.Uint32())
	return l
}

// addressOf gives every other turn to an endpoint, since behind a load balancer the nodes may be out of reach.
func (l *lister) addressOf(turn uint32) string {
	among := l.endpoints
	if nodes := l.nodes.Load(); nodes != nil {
		among, turn = [][]string{among, *nodes}[turn%2], turn/2
	}
	return among[turn%uint32(len(among))]
}

// spreadTo adds nodes. The first time, it stays with its endpoint.
func (l *lister) spreadTo(nodes []string) {
	if l.nodes.Swap(&nodes) == nil {
		l.current.Store(l.current.Load() % uint32(len(l.endpoints)) * 2)
	}
}

// List yields the decisions that the query asks for, each once, in no useful order. If it ends without
// an error, it has yielded every one that any client was told before it began. If some names under the prefix
// are retired, it yields all the other decisions, and then a [*PartlyRetiredError]. Any other error is one of
// [Client.ListPage], and cuts the listing short. A context without a deadline gives each page [DefaultTimeout].
func (c *Client) List(ctx context.Context, q ListQuery) iter.Seq2[Listed, error] {
	return func(yield func(Listed, error) bool) {
		var retired *seal.Markers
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
			retired = retired.Merge(stream.SetOf(page.Retired, seal.Retired))
			q.Cursor = page.Next
		}
		if retired != nil {
			yield(Listed{}, &PartlyRetiredError{stream.SpansOf(retired)})
		}
	}
}

// ListPage returns one page of [Client.List], for a caller that keeps the cursor itself.
//
// It fails with [ErrInvalid], [ErrDenied], [ErrConflict] or [ErrUnavailable].
func (c *Client) ListPage(ctx context.Context, q ListQuery) (ListPage, error) {
	return fetch(ctx, c, c.lister, 0, func(ctx context.Context, address string) (ListPage, string, error) {
		return c.lister.Fetch(ctx, address, q)
	})
}

// fetch asks the endpoints in turn until one gives a page, or refuses for good. Each may hold the request for wait.
func fetch[Page any](ctx context.Context, c *Client, l *lister, wait time.Duration, ask func(ctx context.Context, address string) (_ Page, cluster string, _ error)) (none Page, _ error) {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer context.AfterFunc(c.open, func() { stop(ErrClosed) })()
	type attempt struct {
		turn    uint32
		address string
		page    Page
		err     error
	}
	ended := make(chan attempt, maxPageAttempts)
	if c.open.Err() != nil {
		return none, because(ErrUnavailable, ErrClosed)
	}
	var cause error
	deniers := map[string]int{}
	open, foreign := map[string]bool{}, map[string]bool{} // by address: it is being asked; it has answered as no node does
	misdirected := map[string]bool{}                      // it belongs to another cluster
	for next, due := l.current.Load(), time.After(0); ; {
		done := ctx.Done()
		if len(open) > 0 || cause == nil {
			done = nil // an attempt ends with ctx too, and says more
		}
		var a attempt
		select {
		case <-due:
			for tries := 0; open[l.addressOf(next)] && tries < 2*maxPageAttempts; tries++ {
				next++
			}
			turn, address := next, l.addressOf(next)
			if len(open) == maxPageAttempts || open[address] {
				continue
			}
			open[address] = true
			go func() {
				ctx, cancel := context.WithTimeout(ctx, wait+pageTimeout)
				defer cancel()
				page, cluster, err := ask(ctx, address)
				ended <- attempt{turn, address, page, c.admit(access.Binding{Cluster: cluster}, err)}
			}()
			next, due = next+1, time.After(wait+pageHedge)
			continue
		case <-done:
			return none, because(ErrUnavailable, fmt.Errorf("%w, after %w", context.Cause(ctx), cause))
		case a = <-ended:
			delete(open, a.address)
		}
		address, page, err := a.address, none, a.err
		refusal, refused := errors.AsType[*stream.ListError](err)
		given := slices.Contains(l.endpoints, address) // only the endpoints can show that the client is misconfigured
		if refused && !strings.HasPrefix(refusal.Type, "urn:verdict:problem:") && refusal.Status != http.StatusTooManyRequests {
			if given {
				foreign[address] = true
			}
			refused = len(foreign) == len(l.endpoints) // until then, another endpoint may give the page
		}
		switch {
		case err == nil:
			l.current.Store(a.turn)
			return a.page, nil
		case errors.Is(err, ErrWrongCluster) && given:
			if misdirected[address] = true; len(misdirected) == len(l.endpoints) {
				return page, because(ErrInvalid, fmt.Errorf("%s: %w", address, err))
			}
			cause = cmp.Or(cause, fmt.Errorf("%s: %v", address, err))
		case !refused || errors.Is(err, ErrWrongCluster):
			if cause == nil { // an error from a node is more informative than a timeout
				cause = fmt.Errorf("%s: %w", address, err)
			}
		case strings.HasSuffix(refusal.Type, ":conflicting-decisions"):
			return page, because(ErrConflict, err)
		case l.isFinalDenial(refusal, deniers, address):
			l.current.CompareAndSwap(a.turn, a.turn+1)
			return page, because(ErrDenied, err)
		case refusal.Status == http.StatusUnauthorized:
			cause = fmt.Errorf("%s: %w", address, err)
		case refusal.Status == http.StatusTooManyRequests:
			cause = because(ErrOverloaded, err)
		case refusal.Status < http.StatusInternalServerError:
			return page, because(ErrInvalid, err)
		default:
			cause = fmt.Errorf("%s: %w", address, err)
		}
		l.current.CompareAndSwap(a.turn, a.turn+1) // also if the caller has run out of time, so that its next call is spared this node
		due = time.After(retryInterval)
	}
}

func withDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, limited := ctx.Deadline(); limited {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, DefaultTimeout)
}

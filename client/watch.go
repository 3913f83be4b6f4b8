package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

type (
	// WatchQuery says what to watch: the decisions whose slots begin with Prefix. Cursor is that of an earlier
	// [ProgressEvent], to go on from there. Without one the feed has every decision, or with FromNow only those that are
	// made after its first cursor. Whole, for an administrator, shows every winner's key.
	WatchQuery = stream.WatchQuery

	// Event is a part of a feed. Its Kind says which fields are set.
	Event = stream.Event

	// Span is a set of names. Its method Contains says whether a slot is among them.
	Span = stream.Span
)

// The kinds of [Event].
const (
	// DecisionEvent has the fields of [Listed].
	DecisionEvent = stream.DecisionEvent
	// RetiredEvent says that the decisions of the span Retired are no longer known, and may be missing from the feed.
	RetiredEvent = stream.RetiredEvent
	// ConflictEvent says that its Slot was decided more than once: see [ErrConflict].
	ConflictEvent = stream.ConflictEvent
	// ProgressEvent comes about twice a second. Store its Cursor once the earlier events have been handled. Unless Complete
	// is zero, every decision that any client was told before that time has been given. Waiting, unless empty, says why the
	// cursor does not move for some group.
	ProgressEvent = stream.ProgressEvent
)

const (
	// feedSilence is how long a node may send nothing. A running one sends its cursor every second.
	feedSilence = 3 * time.Second
	// A node may wait for a group that another node can reach. It is left after feedPatience, or after as long as the feed had
	// been waiting at other nodes, since each change repeats what came after the cursor.
	feedPatience = 5 * time.Second
	// feedHedge is how long a node may take to begin a feed before the next is asked as well. Asked in turn, each frozen
	// node would cost feedSilence.
	feedHedge = 400 * time.Millisecond
)

// feeds keeps to one endpoint for as long as that gives them.
type feeds struct {
	stream.Feeds
	endpoints []string
	current   atomic.Uint32
}

// watch is a feed, over all its connections.
type watch struct {
	WatchQuery           // with the latest cursor
	stuck      time.Time // since when it has been waiting, or zero
}

var errSilentFeed = fmt.Errorf("it has sent nothing for %v", feedSilence)

// Watch yields every decision that the query asks for, old and new, at least once and in no order. When a node fails it goes
// on at another, and it waits for as long as the cluster is unavailable. It always ends with an error: that of ctx,
// [ErrClosed], [ErrDenied], or [ErrInvalid], as for a cursor of another prefix or cluster.
func (c *Client) Watch(ctx context.Context, q WatchQuery) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for events, err := range c.WatchBatches(ctx, q) {
			for _, e := range events {
				if !yield(e, nil) {
					return
				}
			}
			if err != nil {
				yield(Event{}, err)
			}
		}
	}
}

// WatchBatches is [Client.Watch] with the events that have arrived together, for a caller that writes them in one go.
func (c *Client) WatchBatches(ctx context.Context, q WatchQuery) iter.Seq2[[]Event, error] {
	return func(yield func([]Event, error) bool) {
		ctx, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		defer context.AfterFunc(c.open, func() { stop(ErrClosed) })()
		l, q, unfit := &c.feeds, watch{WatchQuery: q}, 0 // so many endpoints in a row have no feed of this cluster
		deniers := map[string]int{}                      // since a feed last began
		for turn, tried, unreached := l.current.Load(), 1, 0; ; turn, tried = turn+1, tried+1 {
			feed := c.openFeed(ctx, l.endpoints, turn, q.WatchQuery)
			if _, refused := errors.AsType[*stream.ListError](feed.err); feed.err == nil || refused {
				unreached = 0
			} else if unreached++; unreached >= len(l.endpoints) {
				feed = c.orFeedOfANode(ctx, feed, q.WatchQuery)
			}
			l.current.CompareAndSwap(turn, feed.turn)
			address, err := feed.address, feed.follow(&q, yield)
			if turn = feed.turn; err == nil {
				return
			}
			if feed.err == nil {
				clear(deniers)
			}
			refusal, refused := errors.AsType[*stream.ListError](err)
			refused = refused && refusal.Status < http.StatusInternalServerError && refusal.Status != http.StatusTooManyRequests
			if unfit++; !refused && !errors.Is(err, ErrWrongCluster) && !errors.Is(err, access.ErrUnnamed) || refused && refusal.Status == http.StatusUnauthorized {
				unfit = 0
			}
			if _, served := c.Identity(); served && (refused && refusal.Problem() == "" || errors.Is(err, access.ErrUnnamed)) {
				unfit, refused = 0, false // a balancer's own answer may pass, as its 404 does once it has a route
			}
			switch {
			case ctx.Err() != nil:
				yield(nil, context.Cause(ctx))
			case refused && l.isFinalDenial(refusal, deniers, address):
				l.current.CompareAndSwap(turn, turn+1)
				yield(nil, because(ErrDenied, err))
			case refused && refusal.Problem() == "bad-request":
				yield(nil, because(ErrInvalid, err))
			case unfit == len(l.endpoints):
				yield(nil, because(ErrInvalid, fmt.Errorf("%s: %w", address, err)))
			case q.FromNow && q.Cursor == "" && tried < len(l.endpoints), // or the wait could pass for the feed's beginning
				yield([]Event{{Kind: ProgressEvent, Cursor: q.Cursor, Waiting: fmt.Sprintf("%s: %v", address, err)}}, nil):
				l.current.CompareAndSwap(turn, turn+1)
				time.Sleep(retryInterval)
				continue
			}
			return
		}
	}
}

// nodeFeed is the feed of one node, or why that has given none.
type nodeFeed struct {
	*stream.EventReader
	err     error
	turn    uint32
	address string
	stop    context.CancelCauseFunc
}

// openFeed asks the endpoint whose turn it is, and the next ones while that is silent. It returns the first feed to begin,
// or else the failure of the first endpoint. The caller must follow the result.
func (c *Client) openFeed(ctx context.Context, endpoints []string, turn uint32, q WatchQuery) (chosen *nodeFeed) {
	asked, answered := []*nodeFeed(nil), make(chan *nodeFeed, len(endpoints))
	for chosen == nil || chosen.err != nil && chosen.turn != turn {
		if next := turn + uint32(len(asked)); len(asked) < len(endpoints) {
			ctx, stop := context.WithCancelCause(ctx)
			feed := &nodeFeed{turn: next, address: endpoints[next%uint32(len(endpoints))], stop: stop}
			asked = append(asked, feed)
			go func() {
				silence := time.AfterFunc(feedSilence, func() { stop(errSilentFeed) })
				events, cluster, err := c.feeds.Watch(ctx, feed.address, q)
				silence.Stop()
				feed.EventReader, feed.err = events, c.admit(access.Binding{Cluster: cluster}, err)
				answered <- feed
			}()
		}
		select {
		case chosen = <-answered:
		case <-time.After(feedHedge):
		}
	}
	for _, feed := range asked {
		if feed != chosen {
			feed.stop(nil)
		}
	}
	return chosen
}

// orFeedOfANode returns the feed of some node of the map in place of one that has failed, if it gets one.
func (c *Client) orFeedOfANode(ctx context.Context, failed *nodeFeed, q WatchQuery) *nodeFeed {
	c.mu.Lock()
	m := c.latest
	c.mu.Unlock()
	if m == nil || c.maxConnections == 0 {
		return failed
	}
	feed := c.openFeed(ctx, []string{m.Nodes[rand.N(len(m.Nodes))].Address}, failed.turn, q)
	if feed.err != nil {
		feed, failed = failed, feed
	}
	failed.stop(nil)
	return feed
}

// follow keeps the query's cursor up to date. It returns nil once yield has returned false.
func (feed *nodeFeed) follow(q *watch, yield func([]Event, error) bool) (err error) {
	defer feed.stop(nil)
	if feed.err != nil {
		return feed.err
	}
	silence := time.AfterFunc(feedSilence, func() { feed.stop(errSilentFeed) })
	defer silence.Stop()
	for began := time.Now(); err == nil; {
		var events []Event
		events, err = feed.Read()
		silence.Stop() // the caller may take its time
		for i := range events {
			if e := &events[i]; e.Kind == ProgressEvent && !q.progress(e, began) {
				err = errors.New(e.Waiting)
			}
		}
		if len(events) > 0 && !yield(events, nil) {
			return nil
		}
		silence.Reset(feedSilence)
	}
	return fmt.Errorf("the feed broke off: %v", err) // even a refusal is not final, since the credential may have been renewed
}

// progress takes in an event of a connection that began at some time, and reports whether to stay with its node.
func (w *watch) progress(e *Event, began time.Time) bool {
	if w.Cursor = e.Cursor; e.Waiting == "" {
		if !e.Complete.IsZero() {
			w.stuck = time.Time{}
		}
		return true
	} else if w.stuck.IsZero() {
		w.stuck = time.Now()
	}
	return time.Since(w.stuck) < feedPatience+2*max(began.Sub(w.stuck), 0)
}

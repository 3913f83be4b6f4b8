package chaos

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/sleep"
)

// Consumer follows the feed of a prefix through the Go client, or in pages. Now and then it stops, and later goes on from its cursor.
type Consumer struct {
	watch    func(context.Context, client.WatchQuery) iter.Seq2[client.Event, error]
	query    client.WatchQuery
	feed     *history.Feed
	skew     time.Duration
	origin   time.Time
	goal     atomic.Pointer[time.Time] // up to which it must be complete to end
	complete bool
	trouble  string // the latest

	hurry, stop context.CancelFunc
	ended       chan struct{}
}

// Watch starts a Consumer, which is connected for up to some time, and then away for up to as long. The nodes' clocks
// may differ from this process's by up to skew.
func (c *clients) Watch(ctx context.Context, prefix string, longest, skew time.Duration, paged bool) *Consumer {
	w := &Consumer{watch: c.goClient.Watch, query: client.WatchQuery{Prefix: prefix}, skew: skew, origin: time.Now(), ended: make(chan struct{})}
	if paged {
		w.watch = (&pager{clients: c}).watch
	}
	w.feed = c.history.NewFeed(func(slot string) bool { return strings.HasPrefix(slot, prefix) })
	ctx, w.stop = context.WithCancel(ctx)
	leisure, hurry := context.WithCancel(ctx)
	w.hurry = hurry
	go func() {
		defer close(w.ended)
		for sleep.For(leisure, rand.N(longest/4)); leisure.Err() == nil; sleep.For(leisure, rand.N(longest)) {
			connected, cancel := context.WithTimeout(leisure, rand.N(longest)>>(rand.N(2)*rand.N(10))) // often too short to catch up
			w.follow(connected)
			cancel()
		}
		w.follow(ctx)
	}()
	return w
}

// pageWait is how long a page may wait for events.
const pageWait = 5 * time.Second

// pager asks the nodes in turn for pages, as a balancer has a client do. So no node holds its place.
type pager struct {
	*clients
	turn int
}

func (p *pager) watch(ctx context.Context, q client.WatchQuery) iter.Seq2[client.Event, error] {
	return func(yield func(client.Event, error) bool) {
		for sleep.For(ctx, 50*time.Millisecond) {
			p.turn++
			asking, cancel := context.WithTimeout(ctx, pageWait+p.patience)
			events, err := p.nodes[p.turn%len(p.nodes)].Page(asking, q.Prefix, q.Cursor, pageWait)
			if cancel(); err != nil && !yield(client.Event{}, err) {
				return
			}
			for _, e := range events {
				if q.Cursor = cmp.Or(e.Cursor, q.Cursor); !yield(e, nil) {
					return
				}
			}
		}
	}
}

// follow holds the feed to its times. Whatever the clocks, any such time is after the watch began, which for pages is with
// the first that has no ticket.
func (w *Consumer) follow(ctx context.Context) {
	began := time.Now()
	if w.skew > 0 {
		w.query.Cursor, _, _ = strings.Cut(w.query.Cursor, ".")
	}
	for e, err := range w.watch(ctx, w.query) {
		if err != nil && ctx.Err() == nil {
			w.trouble = err.Error()
		}
		switch e.Kind {
		case client.DecisionEvent, client.ConflictEvent: // which has no value, and so is a breach
			w.feed.Decided(e.Slot, e.Value)
		case client.RetiredEvent:
			w.feed.Retired(e.Retired.Contains)
		case client.ProgressEvent:
			if w.query.Cursor, w.trouble = e.Cursor, e.Waiting; e.Complete.IsZero() {
				continue
			}
			upTo := e.Complete.Add(-w.skew)
			if w.skew > 0 && upTo.Before(began) {
				upTo = began
			}
			w.feed.Complete(upTo)
			if goal := w.goal.Load(); goal != nil && !upTo.Before(*goal) {
				w.complete = true
				return
			}
		}
	}
}

// AwaitComplete keeps the consumer connected until its feed is complete up to now, which a whole cluster owes it.
func (w *Consumer) AwaitComplete() {
	w.goal.Store(new(time.Now()))
	w.hurry()
	defer time.AfterFunc(local.RecoveryTime, w.stop).Stop()
	<-w.ended
}

// Judge ends the consumer. Every request must have been recorded.
func (w *Consumer) Judge(found history.Findings) {
	w.stop()
	<-w.ended
	if w.feed.Check(found); w.goal.Load() != nil && !w.complete {
		what := fmt.Sprintf("the feed of a whole cluster is not complete after %v: %s", local.RecoveryTime, w.trouble)
		found.Broke(history.Fed, history.Breach{At: w.goal.Load().Sub(w.origin), What: what})
	}
}

package watch

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A feed's cursor lags behind its events by up to a second. A client that polled with nothing else would be sent the same
// events again and again. So a feed stays open between two polls, and a page's cursor ends with a ticket for it. A ticket
// works once, and only where it was given. Without its feed, a poll begins anew from the rest of the cursor.
//
// One page may be too short to read every group. So until a page is complete, its ticket also says when the reader began to catch up,
// and when the page ended. Any node that is asked soon afterwards says "complete" once all groups have been read since that beginning.

const (
	keptFor = 10 * time.Second
	// A reader that comes back after more than sameRun has started again, and must be brought up to that start.
	sameRun = time.Minute
	// The feeds between polls may take roomBetweenPolls. Each counts for feedBytes, and pageCopies times its last page and
	// the events that have come since. One that does not fit is ended, and its next poll goes on from the cursor.
	roomBetweenPolls, feedBytes, pageCopies = 128 << 20, 32 << 10, 4
	// The first page of a feed goes on until the feed has caught up, or until it has a later cursor and either firstPageBytes
	// or has taken its wait, which counts as firstWait at least and longestFirstWait at most. So a client makes progress even if a
	// load balancer never sends it to one node twice. A cursor that is slow to move is given longestFirstWait in any case, which
	// ends before the client packages take a node for frozen. A feed that waits for a group is given only firstWait to catch up.
	firstWait, longestFirstWait             = 1500 * time.Millisecond, 4 * time.Second
	pageBytes, firstPageBytes, maxPageBytes = 1 << 20, 8 << 20, 15 << 20
)

// Pages holds the feeds that wait for their next poll. Its zero value is ready.
type Pages struct {
	mu    sync.Mutex
	kept  map[claim]*feed
	bytes int
}

// claim is what a poll must show to go on with a feed.
type claim struct {
	ticket, reader, prefix, cursor string
	whole                          bool
}

func cutTicket(cursor string) (rest, ticket string) {
	if rest, ticket, _ = strings.Cut(cursor, "."); rest == "" {
		return cursor, "" // a ticket alone is a damaged cursor, and must not pass for none
	}
	return rest, ticket
}

// beganBy returns when the reader who shows a ticket began to catch up, and whether it does so only now.
func beganBy(ticket string) (_ time.Time, afresh bool) {
	var began, ended int64
	if _, err := fmt.Sscanf(ticket, "%x-%x-", &began, &ended); err != nil || began <= 0 || time.Since(time.UnixMilli(ended)).Abs() > sameRun {
		return time.Now(), true
	}
	return time.UnixMilli(began), false
}

func (c *Call) claim(cursor, ticket string) claim {
	return claim{ticket, c.Reader, c.Prefix, cursor, c.Whole}
}

type feed struct {
	events chan []stream.Event
	err    error // why events was closed
	stop   context.CancelFunc

	// These are guarded by Pages.mu.
	unread int    // bytes of the events that no page has taken
	keptBy *claim // nil during a poll
	bytes  int    // that it counts for while it is kept
	expiry *time.Timer
}

func (p *Pages) open(source Source, q stream.WatchQuery) *feed {
	ctx, stop := context.WithCancel(context.Background())
	f := &feed{events: make(chan []stream.Event, 4), err: context.Canceled, stop: stop}
	go func() {
		defer close(f.events)
		q.Cursor, _ = cutTicket(q.Cursor)
		for events, err := range source(ctx, q) {
			if err != nil {
				f.err = err
				return
			}
			if p.addUnread(f, sizeOf(events)); ctx.Err() != nil {
				return
			}
			select {
			case f.events <- events:
			case <-ctx.Done():
				return
			}
		}
	}()
	return f
}

// addUnread counts events that have come, or with a negative number those that a page has taken.
func (p *Pages) addUnread(f *feed, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f.unread += bytes; f.keptBy != nil {
		p.charge(f, pageCopies*bytes)
	}
}

// charge adds to what a kept feed counts for, and ends it if there is no room. It needs p.mu.
func (p *Pages) charge(f *feed, bytes int) {
	f.bytes += bytes
	if p.bytes += bytes; p.bytes > roomBetweenPolls {
		p.release(f)
		f.stop()
	}
}

// release needs p.mu.
func (p *Pages) release(f *feed) {
	delete(p.kept, *f.keptBy)
	f.expiry.Stop()
	p.bytes, f.bytes, f.keptBy = p.bytes-f.bytes, 0, nil
}

func (p *Pages) take(by claim) *feed {
	p.mu.Lock()
	defer p.mu.Unlock()
	f := p.kept[by]
	if f != nil {
		p.release(f)
	}
	return f
}

func (p *Pages) keep(by claim, f *feed, lastPage int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kept == nil {
		p.kept = map[claim]*feed{}
	}
	p.kept[by], f.keptBy, f.expiry = f, &by, time.AfterFunc(keptFor, func() {
		if expired := p.take(by); expired != nil {
			expired.stop()
		}
	})
	p.charge(f, feedBytes+pageCopies*(lastPage+f.unread))
}

// Serve answers with one page, or else returns why it has written nothing.
func (p *Pages) Serve(ctx context.Context, w http.ResponseWriter, c *Call) error {
	cursor, ticket := cutTicket(c.Cursor)
	page := page{of: p, feed: p.take(c.claim(cursor, ticket)), progress: stream.Event{Kind: stream.ProgressEvent, Cursor: cursor}}
	page.placeless = c.FromNow && cursor == ""
	c.Began, c.Afresh = beganBy(ticket)
	if page.first = page.feed == nil; page.first {
		page.feed, c.Wait = p.open(c.Source, c.WatchQuery), max(c.Wait, firstWait)
	}
	if err := cmp.Or(page.fill(ctx, c), c.Check()); err != nil {
		page.stop()
		return err
	}
	if ticket = rand.Text(); page.progress.Complete.IsZero() {
		ticket = fmt.Sprintf("%x-%x-%s", c.Began.UnixMilli(), time.Now().UnixMilli(), ticket)
	}
	p.keep(c.claim(page.progress.Cursor, ticket), page.feed, min(len(page.body), pageBytes))
	page.progress.Cursor += "." + ticket

	b := append(append([]byte(`{"events":[`), page.body...), ']', ',')
	b = append(append(b, page.progress.AppendJSON(nil)[len("{"):]...), '\n')
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(b)))
	_ = write(w, b) // a client that misses the page asks again with its last cursor
	return nil
}

type page struct {
	*feed
	of    *Pages
	first bool
	// placeless says that the client asks from now and has no cursor. If this node failed, it would begin from a later "now".
	placeless bool
	body      []byte // its events
	progress  stream.Event
	moved     bool // the cursor
}

// fill returns once the page has a cursor and is worth sending, or the wait is over.
func (p *page) fill(ctx context.Context, c *Call) error {
	began, over, overdue := time.Now(), time.After(c.Wait), false
	for !p.full(time.Since(began)) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-over:
			if p.progress.Cursor == "" {
				return errors.New(cmp.Or(p.progress.Waiting, "the other nodes have yet to answer"))
			} else if left := longestFirstWait - time.Since(began); p.first && !p.moved && p.progress.Complete.IsZero() && left > 0 {
				over, overdue = time.After(left), true
				continue
			}
			return nil
		case events, open := <-p.events:
			if !open && overdue { // the page says why the feed waits
				return nil
			} else if !open {
				return p.err
			}
			p.of.addUnread(p.feed, -sizeOf(events))
			p.add(events)
			if err := c.pass(pageCopies * len(p.body)); err != nil && p.moved && c.held > 0 {
				return nil // a refusal would come at the same point of each try
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *page) full(waited time.Duration) bool {
	switch {
	case p.progress.Cursor == "":
		return false
	case p.placeless:
		return true
	case len(p.body) == 0:
		return false
	case !p.first:
		return len(p.body) >= pageBytes || len(p.events) == 0
	}
	late := waited >= longestFirstWait || waited >= firstWait && p.progress.Waiting != ""
	return !p.progress.Complete.IsZero() || p.moved && (late || len(p.body) >= firstPageBytes) || len(p.body) >= maxPageBytes
}

func (p *page) add(events []stream.Event) {
	for i := range events {
		e := &events[i]
		if e.Kind == stream.ProgressEvent {
			p.progress, p.moved = *e, p.moved || e.Cursor != p.progress.Cursor
			continue
		}
		if len(p.body) > 0 {
			p.body = append(p.body, ',')
		}
		p.body = e.AppendJSON(p.body)
	}
}

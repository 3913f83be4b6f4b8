package server

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node/feed"
	"github.com/verdict-project/verdict/internal/server/audit"
	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/tenant"
	"github.com/verdict-project/verdict/internal/server/watch"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	// watchBytes is what a feed reserves: its goroutines, and the events that are being written.
	watchBytes = 64 << 10
	// maxWatchBytes bounds the request in gRPC.
	maxWatchBytes = stream.MaxCursor + maxQuestionBytes
)

// ServeWatch answers a request for a feed. Admit fills in the call, and returns its context and what to do at its end.
func ServeWatch(w http.ResponseWriter, r *http.Request, pages *watch.Pages, admit func(*watch.Call) (context.Context, func(), *problem.Problem)) {
	request, err := stream.ReadWatchRequest(r)
	if errors.Is(err, problem.ErrOverloaded) {
		problem.ErrOverloaded.ServeHTTP(w, r)
		return
	} else if err != nil {
		problem.BadRequest.Because("%v", err).ServeHTTP(w, r)
		return
	} else if r.Method != http.MethodGet && r.Method != http.MethodPost {
		problem.RefuseMethod(w, r, "GET, POST")
		return
	}
	call := &watch.Call{WatchRequest: request}
	ctx, end, p := admit(call)
	if p != nil {
		p.ServeHTTP(w, r)
		return
	}
	defer end()
	began := false
	if w.Header().Set("Cache-Control", "no-store"); call.Paged {
		err = pages.Serve(ctx, w, call)
	} else {
		began, err = call.Stream(ctx, w)
	}
	if began {
		io.WriteString(w, `{"problem":`+strings.TrimSpace(endOfWatch(err).Body)+"}\n")
	} else if err != nil {
		endOfWatch(err).ServeHTTP(w, r)
	}
}

func endOfWatch(err error) *problem.Problem {
	if p, worded := errors.AsType[*problem.Problem](err); worded {
		return p
	} else if errors.Is(err, context.Canceled) {
		err = errors.New("this server is stopping")
	}
	return problem.Unavailable.Because("%v; go on from the last cursor, here or at another node", err)
}

func (a *api) serveWatch(w http.ResponseWriter, r *http.Request) {
	ServeWatch(w, r, &a.pages, func(call *watch.Call) (context.Context, func(), *problem.Problem) {
		return a.admitWatch(r.Context(), call)
	})
}

func (a *api) watch(ctx context.Context, in *verdictv1.WatchRequest, out *connect.ServerStream[verdictv1.WatchResponse]) error {
	if p := unknownField(in); p != nil {
		return grpcError(p)
	}
	call := new(watch.Call)
	call.WatchQuery = stream.WatchQuery{Prefix: in.GetPrefix(), Cursor: in.GetCursor(), FromNow: in.GetFromNow()}
	if err := stream.CheckPrefix(call.Prefix); err != nil {
		return grpcError(problem.BadRequest.Because("%v", err))
	}
	ctx, end, p := a.admitWatch(ctx, call)
	if p != nil {
		return grpcError(p)
	}
	defer end()
	return grpcError(endOfWatch(call.Follow(ctx, func(events []stream.Event) error {
		exchangeOf(ctx).allowMoreTime(0)
		return watch.SendGRPC(events, out.Send)
	})))
}

func (a *api) admitWatch(ctx context.Context, call *watch.Call) (_ context.Context, end func(), _ *problem.Problem) {
	x := exchangeOf(ctx)
	hold, p := x.tenant.Reserve(x.id, 1)
	if tenant.Sleep(ctx, hold); p != nil {
		return nil, nil, p
	} else if p = a.mayWatch(x, call.WatchQuery); p != nil {
		return nil, nil, p
	}
	memory := &lasting{Reservation: &x.memory}
	if call.Reserve = memory.add; memory.add(watchBytes) != nil {
		return nil, nil, problem.ErrOverloaded
	}
	if x.id != nil {
		call.Reader = x.id.Name
	}
	if x.allowMoreTime(call.Wait); call.Whole {
		a.gate.audit.RecordOrCount(audit.Event{Kind: "read", Identity: call.Reader, Action: "GET " + stream.WatchPath + "?whole=true&prefix=" + call.Prefix}, "from", x.from.address)
	}
	call.Source = a.feedFor(x.id)
	call.Check = func() error {
		if p := a.mayWatch(x, call.WatchQuery); p != nil {
			return p
		}
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	keep := context.AfterFunc(a.gate.stopping, cancel)
	return ctx, func() { keep(); cancel(); memory.EndWait(memory.bytes) }, nil
}

// lasting is memory that counts as that of a read that waits, so that feeds leave room for other calls.
type lasting struct {
	*edge.Reservation
	bytes int
}

func (m *lasting) add(bytes int) error {
	if bytes < 0 {
		m.Shrink(-bytes)
		m.EndWait(-bytes)
	} else if !m.Grow(bytes) || !m.BeginWait(bytes) {
		return problem.ErrOverloaded
	}
	m.bytes += bytes
	return nil
}

// mayWatch goes by the caller's credential and rights as they are now.
func (a *api) mayWatch(x *exchange, q stream.WatchQuery) *problem.Problem {
	if q.Whole {
		return a.gate.checkNow(x.from, watchingWhole, stream.WatchPath+"?whole=true")
	}
	return a.gate.checkNow(x.from, watching, q.Prefix)
}

func (a *api) feedFor(reader *access.Identity) watch.Source {
	return func(ctx context.Context, q stream.WatchQuery) iter.Seq2[[]stream.Event, error] {
		return func(yield func([]stream.Event, error) bool) {
			updates, err := a.node.Feed().Watch(ctx, feed.Query{Prefix: q.Prefix, Cursor: q.Cursor, FromNow: q.FromNow, Began: q.Began, Afresh: q.Afresh, Pace: a.paceOf(reader)})
			if err != nil {
				yield(nil, problem.BadRequest.Because("%v", err))
				return
			}
			complete := a.node.WithVoidedHolders
			if q.Whole { // a backup has the intents and the fates, from which the holders follow
				complete = a.withDoubts
			}
			for u, err := range complete(ctx, updates) {
				if err != nil {
					yield(nil, err)
					return
				} else if !yield(eventsOf(&u, reader, q.Whole), nil) {
					return
				} else if u.CutOff {
					yield(nil, errors.New(u.Waiting))
					return
				}
			}
		}
	}
}

func (a *api) withDoubts(ctx context.Context, updates iter.Seq[feed.Update]) iter.Seq2[feed.Update, error] {
	return func(yield func(feed.Update, error) bool) {
		for u := range updates {
			var err error
			if u.Decisions, err = a.node.Records().WithDoubts(ctx, u.Decisions); !yield(u, err) {
				return
			}
		}
	}
}

// paceOf charges what is read from the disks for one watcher to its rate limit, as for a listing.
func (a *api) paceOf(reader *access.Identity) func(decisions int) time.Duration {
	if reader == nil || reader.Rate == 0 {
		return nil
	}
	return func(decisions int) time.Duration { return a.gate.tenants.Of(reader).ChargeRead(reader, decisions) }
}

func eventsOf(u *feed.Update, reader *access.Identity, whole bool) []stream.Event {
	events := make([]stream.Event, 0, len(u.Decisions))
	for _, entry := range u.Decisions {
		switch {
		case entry.Record.Conflicted():
			events = append(events, stream.Event{Kind: stream.ConflictEvent, Listed: stream.Listed{Slot: entry.Slot}})
		case whole:
			events = append(events, admin.Decision{Slot: entry.Slot, Proposal: entry.Record.Proposal}.Event())
		default:
			events = append(events, stream.Event{Kind: stream.DecisionEvent, Listed: listed(entry, reader)})
		}
	}
	for _, span := range u.Retired {
		if !whole { // as in a listing
			span = span.Loose()
		}
		events = append(events, stream.Event{Kind: stream.RetiredEvent, Retired: &stream.Span{Span: span}})
	}
	if u.Cursor != "" {
		events = append(events, stream.Event{Kind: stream.ProgressEvent, Cursor: u.Cursor, Complete: u.Complete, Waiting: u.Waiting})
	}
	return events
}

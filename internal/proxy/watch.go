package proxy

import (
	"context"
	"iter"
	"net/http"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/watch"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// watchBytes is what a feed reserves: its connection to a node, and the events on their way.
const watchBytes = 256 << 10

func (b backend) serveWatch(w http.ResponseWriter, r *http.Request, pages *watch.Pages) {
	server.ServeWatch(w, r, pages, func(call *watch.Call) (context.Context, func(), *problem.Problem) {
		if call.Whole { // whatever the proxy's own credential may do
			return nil, nil, problem.Forbidden.Because("whole=true shows every winner's key, so the proxy does not pass it on; ask a node as an administrator")
		}
		asking, stop := context.WithDeadline(r.Context(), b.deadline)
		defer stop()
		if err := b.unnamed.pass(asking, b.client); err != nil {
			return nil, nil, problemOf(err, node.Request{})
		}
		call.Reserve = func(bytes int) error {
			if !b.memory.grow(bytes) || bytes > 0 && !b.memory.mayWait() {
				return errBusy
			}
			return nil
		}
		if call.Reserve(watchBytes) != nil {
			return nil, nil, errBusy
		}
		ctx, cancel := context.WithCancel(r.Context())
		keep := context.AfterFunc(b.stopping, cancel)
		call.Source, call.Check = b.watch, ctx.Err // the node checks the rights
		return ctx, func() { keep(); cancel() }, nil
	})
}

func (b backend) watch(ctx context.Context, q stream.WatchQuery) iter.Seq2[[]stream.Event, error] {
	return func(yield func([]stream.Event, error) bool) {
		for events, err := range b.client.WatchBatches(ctx, q) {
			if err != nil {
				err = problemOf(err, node.Request{})
			}
			if !yield(events, err) {
				return
			}
		}
	}
}

// Unwrap lets a feed flush its events.
func (w namingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

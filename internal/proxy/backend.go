package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/server"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// backend answers one HTTP request through the Go client.
type backend struct {
	client   *client.Client
	stopping context.Context
	memory   *reservation
	deadline time.Time // a node's, for all that the request needs besides its upload and its wait
	upload   *server.Upload
}

func (b backend) ping(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, b.deadline)
	defer cancel()
	return b.client.Ping(ctx)
}

// checkCluster refuses a request that names a cluster, unless that is known to be the client's.
func (b backend) checkCluster(r *http.Request) *server.Problem {
	if r.Header[access.ClusterHeader] == nil {
		return nil
	}
	if b.client.Cluster() == "" {
		if err := b.ping(r.Context()); b.client.Cluster() == "" {
			return problemOf(err, node.Request{})
		}
	}
	return server.CheckCluster(r, b.client.Cluster())
}

// Do implements [server.Backend].
func (b backend) Do(ctx context.Context, req node.Request) (node.Result, *server.Problem) {
	b.deadline = b.deadline.Add(b.upload.Took())
	return b.do(ctx, req)
}

func (b backend) do(ctx context.Context, req node.Request) (node.Result, *server.Problem) {
	if req.Wait > 0 && !b.memory.mayWait() {
		return node.Result{}, errBusy
	}
	outcome, value, err := b.ask(ctx, req)
	switch {
	case errors.Is(err, client.ErrUndecided):
		return node.Result{Outcome: node.Undecided}, nil
	case err != nil:
		return node.Result{}, problemOf(err, req)
	case !b.memory.grow(len(value)):
		return node.Result{}, errBusy
	}
	return node.Result{Outcome: outcome, Value: string(value)}, nil
}

// DoAll implements [server.Backend]. A rate limit may hold a batch back for long, so its calls share no fixed deadline.
// They end once none of them has been answered for as long as one call may take.
func (b backend) DoAll(ctx context.Context, reqs []node.Request) []server.Answer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(time.Until(b.deadline.Add(b.upload.Took())), cancel)
	defer silence.Stop()
	b.deadline = time.Now().Add(time.Duration(len(reqs)) * mesh.Deadline)
	answers := make([]server.Answer, len(reqs))
	var calls sync.WaitGroup
	for i, req := range reqs {
		if b.memory.grow(callBytes) {
			calls.Go(func() {
				if answers[i].Result, answers[i].Problem = b.do(ctx, req); answers[i].Problem == nil {
					silence.Reset(mesh.Deadline)
				}
			})
		} else {
			answers[i].Problem = errBusy
		}
	}
	calls.Wait()
	return answers
}

func (b backend) ask(ctx context.Context, req node.Request) (node.Outcome, []byte, error) {
	if req.Wait > 0 {
		waiting, cancel := context.WithTimeout(ctx, req.Wait)
		defer cancel()
		defer context.AfterFunc(b.stopping, cancel)()
		// A wait that runs out ends with a read, since only that tells "undecided" from an outage.
		if value, err := b.client.Wait(waiting, req.Slot); err == nil || waiting.Err() == nil {
			return node.Decided, value, err
		} else if b.stopping.Err() != nil {
			return 0, nil, errors.New("the proxy is stopping")
		}
	}
	ctx, cancel := context.WithDeadline(ctx, b.deadline.Add(req.Wait))
	defer cancel()
	if !req.Propose {
		value, err := b.client.Read(ctx, req.Slot)
		return node.Decided, value, err
	}
	// The key goes on unchanged, so a retry may go through another proxy, or straight to a node.
	decision, err := b.client.Propose(ctx, req.Slot, []byte(req.Proposal.Value), client.WithKey(req.Proposal.Key))
	if decision.Won {
		return node.Won, decision.Value, err
	}
	return node.Lost, decision.Value, err
}

func (b backend) serveListing(w http.ResponseWriter, r *http.Request) {
	q, err := stream.ParseListQuery(r.URL.RawQuery)
	switch {
	case r.Method != http.MethodGet:
		server.RefuseMethod(w, r, "GET")
	case err != nil:
		server.BadRequest.Because("%v", err).ServeHTTP(w, r)
	case !b.memory.grow(pageBytes):
		errBusy.ServeHTTP(w, r)
	default:
		ctx, cancel := context.WithDeadline(r.Context(), b.deadline)
		defer cancel()
		page, err := b.client.ListPage(ctx, q)
		if err != nil {
			problemOf(err, node.Request{}).ServeHTTP(w, r)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(page)
	}
}

func problemOf(err error, req node.Request) *server.Problem {
	unknown, sent := errors.AsType[*client.UnknownOutcomeError](err)
	if sent {
		err = unknown.Err // the whole would quote the key
	}
	advice := "ask again"
	if req.Propose {
		advice = "the proposal may still win: ask again with the same key"
	}
	switch {
	case errors.Is(err, client.ErrConflict):
		return server.Conflict.Because("%v", err)
	case errors.Is(err, client.ErrWrongCluster): // the fault is not the caller's, and an earlier attempt may still win
		return server.Unavailable.Because("at the proxy, %v; %s", err, advice)
	case errors.Is(err, client.ErrInvalid):
		return server.BadRequest.Because("%v", err)
	case errors.Is(err, client.ErrDenied) && !sent: // a 403 says that nothing has changed
		return server.Forbidden.Because("with the proxy's credential, %v", err)
	case errors.Is(err, client.ErrOverloaded):
		return server.Overloaded.Because("%v; pause, and %s", err, advice)
	}
	return server.Unavailable.Because("%v; %s", err, advice)
}

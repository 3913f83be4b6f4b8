package proxy

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/server"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// backend answers one HTTP request through the Go client.
type backend struct {
	client   *client.Client
	stopping context.Context
	memory   *reservation
	deadline time.Time // a node's, for all that the request needs besides its upload and its wait
	upload   *server.Upload
	paced    bool           // see [server.MayBePaced]
	answered *atomic.Uint64 // counts the answered calls of all the proxy's batches
	unnamed  *unnamedGate   // nil if the request names the cluster
}

func (b backend) ping(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, b.deadline)
	defer cancel()
	return b.client.Ping(ctx)
}

// checkBinding refuses a request that names a cluster or an identity, unless that is known to be the client's. The client
// keeps both for life, so the check holds for all that the request does.
func (b backend) checkBinding(r *http.Request) *problem.Problem {
	meant := server.MeantBy(r)
	if meant == (access.Binding{}) {
		return nil
	}
	identity, answered := b.client.Identity()
	if !answered && (meant.Identity != "" || b.client.Cluster() == "") {
		err := b.ping(r.Context())
		if identity, answered = b.client.Identity(); !answered {
			return problemOf(err, node.Request{})
		}
	}
	return server.CheckBinding(meant, access.Binding{Cluster: b.client.Cluster(), Identity: identity})
}

// Do implements [server.Backend].
func (b backend) Do(ctx context.Context, req node.Request) (node.Result, *problem.Problem) {
	if req.Wait > 0 {
		if !b.memory.mayWait() {
			return node.Result{}, errBusy
		}
		// A wait that runs out ends with a read, since only that tells "undecided" from an outage.
		if value, err := b.wait(ctx, req); err != errWaitRanOut {
			return b.resultOf(req, node.Decided, value, err)
		}
	}
	deadline := b.deadline.Add(b.upload.Took() + req.Wait)
	// As at a node, a call that has met an outage is refused sooner. Its refusal is one of thousands, and may be held up.
	margin := min(mesh.RefusalMargin, max(time.Until(deadline)-mesh.Patience, 0))
	refuseFrom := deadline.Add(-margin)
	if stated, ok := ctx.Deadline(); ok {
		margin = min(margin, max(stated.Sub(refuseFrom), 0))
	}
	ctx, cancel := context.WithDeadline(ctx, refuseFrom)
	defer cancel()
	return b.ask(stream.Grace{Context: ctx, Extra: margin}, req)
}

var errWaitRanOut = errors.New("the wait has run out")

func (b backend) wait(ctx context.Context, req node.Request) ([]byte, error) {
	waiting, cancel := context.WithTimeout(ctx, req.Wait)
	defer cancel()
	defer context.AfterFunc(b.stopping, cancel)()
	var value []byte
	err := b.unnamed.pass(waiting, b.client)
	if err == nil {
		value, err = b.client.Wait(waiting, req.Slot)
	}
	switch {
	case err == nil || waiting.Err() == nil:
		return value, err
	case b.stopping.Err() != nil:
		return nil, errors.New("the proxy is stopping")
	}
	return nil, errWaitRanOut
}

// ask makes one call, without its wait.
func (b backend) ask(ctx context.Context, req node.Request) (node.Result, *problem.Problem) {
	if err := b.unnamed.pass(ctx, b.client); err != nil {
		return node.Result{}, problemOf(err, req)
	}
	if !req.Propose {
		value, err := b.client.Read(ctx, req.Slot)
		return b.resultOf(req, node.Decided, value, err)
	}
	// The key goes on unchanged, so a retry may go through another proxy, or straight to a node.
	decision, err := b.client.Propose(ctx, req.Slot, []byte(req.Proposal.Value), client.WithKey(req.Proposal.Key))
	if decision.Won {
		return b.resultOf(req, node.Won, decision.Value, err)
	}
	return b.resultOf(req, node.Lost, decision.Value, err)
}

func (b backend) resultOf(req node.Request, outcome node.Outcome, value []byte, err error) (node.Result, *problem.Problem) {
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

// DoAll implements [server.Backend]. A rate limit may hold a batch back for long, so its calls share no fixed deadline,
// unless its caller declines pacing. A batch that has only been queueing behind others tries again while those move.
func (b backend) DoAll(ctx context.Context, reqs []node.Request) []server.Answer {
	answers := make([]server.Answer, len(reqs))
	var open []int
	for i := range reqs {
		if reqs[i].Propose && reqs[i].Proposal.Key == "" {
			reqs[i].Proposal.Key = rand.Text() // so that no try loses to an earlier one
		}
		if b.memory.grow(callBytes) {
			open = append(open, i)
		} else {
			answers[i].Problem = errBusy
		}
	}
	patience := time.Until(b.deadline.Add(b.upload.Took()))
	if b.deadline = time.Now().Add(patience); b.paced {
		b.deadline = time.Now().Add(server.MaxPacing)
	}
	crowdedOut := func(i int) bool { return answers[i].Problem.Status == http.StatusTooManyRequests }
	for ; ; patience = mesh.Deadline {
		before := b.answered.Load()
		b.tryAll(ctx, reqs, open, answers, patience)
		open = slices.DeleteFunc(open, func(i int) bool { return !isWorthRetrying(answers[i].Problem) })
		if !b.paced || ctx.Err() != nil || time.Now().After(b.deadline) || b.answered.Load() == before || !slices.ContainsFunc(open, crowdedOut) {
			return answers
		}
	}
}

// isWorthRetrying is false of errBusy, since the batch itself holds the memory that is lacking.
func isWorthRetrying(p *problem.Problem) bool {
	return p != nil && p != errBusy && (p.Status == http.StatusTooManyRequests || p.Status == http.StatusServiceUnavailable)
}

// tryAll makes the open calls of a batch. It ends them if none is answered within patience, or after that for as long
// as one call may take.
func (b backend) tryAll(ctx context.Context, reqs []node.Request, open []int, answers []server.Answer, patience time.Duration) {
	ctx, cancel := context.WithDeadline(ctx, b.deadline)
	defer cancel()
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	var calls sync.WaitGroup
	for _, i := range open {
		calls.Go(func() {
			result, refusal := b.ask(ctx, reqs[i])
			if !isWorthRetrying(refusal) { // "sealed" and the like are answers too
				b.answered.Add(1)
				silence.Reset(mesh.Deadline)
			}
			if refusal != nil && refusal.Status == http.StatusForbidden && answers[i].Problem != nil {
				return // a 403 would say that nothing has changed, but the earlier try may still win
			}
			answers[i] = server.Answer{Result: result, Problem: refusal}
		})
	}
	calls.Wait()
}

func (b backend) serveListing(w http.ResponseWriter, r *http.Request) {
	q, err := stream.ParseListQuery(r.URL.RawQuery)
	switch {
	case r.Method != http.MethodGet:
		problem.RefuseMethod(w, r, "GET")
	case err != nil:
		problem.BadRequest.Because("%v", err).ServeHTTP(w, r)
	case !b.memory.grow(pageBytes):
		errBusy.ServeHTTP(w, r)
	default:
		ctx, cancel := context.WithDeadline(r.Context(), b.deadline)
		defer cancel()
		var page client.ListPage
		if err = b.unnamed.pass(ctx, b.client); err == nil {
			page, err = b.client.ListPage(ctx, q)
		}
		if err != nil {
			problemOf(err, node.Request{}).ServeHTTP(w, r)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(page.ForJSON())
	}
}

func problemOf(err error, req node.Request) *problem.Problem {
	unknown, sent := errors.AsType[*client.UnknownOutcomeError](err)
	if sent {
		err = unknown.Err
	}
	advice := "ask again"
	if req.Propose {
		advice = "the proposal may still win: ask again with the same key"
	}
	switch {
	case errors.Is(err, client.ErrSealed):
		return problem.ErrSealed
	case errors.Is(err, client.ErrRetired):
		return problem.ErrRetired
	case errors.Is(err, client.ErrConflict):
		return problem.Conflict.Because("%v", err)
	case errors.Is(err, client.ErrWrongCluster): // the fault is not the caller's, and an earlier attempt may still win
		return problem.Unavailable.Because("at the proxy, %v; %s", err, advice)
	case errors.Is(err, client.ErrInvalid):
		return problem.BadRequest.Because("%v", err)
	case errors.Is(err, client.ErrDenied) && !sent: // a 403 says that nothing has changed
		return problem.Forbidden.Because("with the proxy's credential, %v", err)
	case errors.Is(err, client.ErrOverloaded):
		return problem.Overloaded.Because("%v; pause, and %s", err, advice)
	}
	return problem.Unavailable.Because("%v; %s", err, advice)
}

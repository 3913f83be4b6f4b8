package server

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/once"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Recipes serves what is built on slots, for a node (declared.go) or the proxy.
type Recipes struct {
	Chains  ChainBackend
	Once    OnceBackend
	Beats   BeatBackend
	Leaders LeaderBackend
	Claims  ClaimBackend
}

// A recipeRoute is served only once all of its request has arrived, and never with a body that it would ignore.
type recipeRoute struct {
	method string
	path   string // and then a name, which is never cleaned, if it ends with a slash
	serve  func(rs Recipes, w http.ResponseWriter, r *http.Request, name string, body []byte)
	body   recipeBody
	ahead  bool // see [GoesAhead]
}

// recipeBody says what a route takes as its body. The zero recipeBody is none.
type recipeBody struct {
	limit    int64
	tooLarge *problem.Problem
	stored   bool // as it is, so it has the guards of a slot's value
}

// recipeRoutes is described in api/openapi.yaml.
var recipeRoutes = []recipeRoute{
	{method: http.MethodGet, path: stream.ChainsPath, serve: Recipes.serveChain},
	{method: http.MethodPost, path: stream.ChainsPath, serve: Recipes.serveChain, body: recipeBody{topology.MaxValue, errValueTooLarge, true}},
	{method: http.MethodDelete, path: stream.ChainsPath, serve: Recipes.serveChain},

	{method: http.MethodGet, path: stream.OncePath, serve: Recipes.serveOnce},
	{method: http.MethodPost, path: stream.OncePath, serve: Recipes.serveOnce, body: recipeBody{tooLarge: errOnceBody}},
	{method: http.MethodPut, path: stream.OncePath, serve: Recipes.serveOnce, body: recipeBody{once.MaxBody, errEndTooLarge, true}, ahead: true},
	{method: http.MethodDelete, path: stream.OncePath, serve: Recipes.serveOnce, ahead: true},
	{method: http.MethodPost, path: stream.HeartbeatsPath, serve: Recipes.serveBeat, body: recipeBody{limit: stream.MaxBeat, tooLarge: errBeatTooLarge}, ahead: true},

	{method: http.MethodGet, path: stream.LeadersPath, serve: Recipes.serveLeader},
	{method: http.MethodPost, path: stream.LeadersPath, serve: Recipes.serveLeader},
	{method: http.MethodPut, path: stream.LeadersPath, serve: Recipes.serveLeader, ahead: true},
	{method: http.MethodDelete, path: stream.LeadersPath, serve: Recipes.serveLeader, ahead: true},

	{method: http.MethodPost, path: stream.ClaimsPath, serve: Recipes.serveClaim, body: recipeBody{limit: MaxBatchBytes, tooLarge: errNoClaim}},
	{method: http.MethodGet, path: stream.ClaimsPath + "/", serve: Recipes.serveHolder},
}

func (route *recipeRoute) isAt(path string) bool {
	return path == route.path || strings.HasSuffix(route.path, "/") && strings.HasPrefix(path, route.path)
}

func recipePatterns() (patterns []string) {
	for _, route := range recipeRoutes {
		pattern := route.method + " " + route.path
		if route.path == stream.HeartbeatsPath {
			pattern += "{id}"
		} else if strings.HasSuffix(route.path, "/") {
			pattern += "{name}"
		}
		patterns = append(patterns, pattern)
	}
	return patterns
}

// GoesAhead reports whether a request must not wait behind its caller's other calls. If a beat or a renewal is late, a live owner is taken
// for dead. If the end of a run is, its result is lost.
func GoesAhead(method, path string) bool {
	for i := range recipeRoutes {
		if route := &recipeRoutes[i]; route.ahead && route.method == method && route.isAt(path) {
			return true
		}
	}
	return false
}

// HandlerFor returns the handler of a path, or nil if that is none of theirs. It must not stand behind a ServeMux, which would clean the name.
func (rs Recipes) HandlerFor(path string) http.Handler {
	for i := range recipeRoutes {
		if recipeRoutes[i].isAt(path) {
			return http.HandlerFunc(rs.serve)
		}
	}
	return nil
}

func (rs Recipes) serve(w http.ResponseWriter, r *http.Request) {
	var allowed []string
	for i := range recipeRoutes {
		switch route := &recipeRoutes[i]; {
		case !route.isAt(r.URL.Path):
		case route.method != r.Method:
			allowed = append(allowed, route.method)
		default:
			if body, p := route.body.read(w, r); p != nil {
				p.ServeHTTP(w, r)
			} else {
				// A name that is a part of its request would keep all of that in memory, wherever it is remembered.
				route.serve(rs, w, r, strings.Clone(r.URL.Path[len(route.path):]), body)
			}
			return
		}
	}
	problem.RefuseMethod(w, r, strings.Join(allowed, ", "))
}

var errNoBody = problem.BadRequest.Because("this call has no body; put its parameters in the query. Nothing was done")

func (takes recipeBody) read(w http.ResponseWriter, r *http.Request) ([]byte, *problem.Problem) {
	if takes.limit == 0 {
		return readWhole(w, r, 0, cmp.Or(takes.tooLarge, errNoBody))
	} else if takes.stored && r.Header["Content-Length"] == nil && isForwarded(r) {
		return nil, errForwardedWithoutLength
	}
	body, p := readBody(w, r, takes.limit, takes.tooLarge)
	if takes.stored && isJSONString(r.Header.Get("Content-Type"), string(body)) {
		return nil, errQuoted
	}
	return body, p
}

// callBackend makes a call within the time that its request states, unless it has a problem already. It answers with any problem.
func callBackend[Call, Answer any](w http.ResponseWriter, r *http.Request, backend func(context.Context, Call) (Answer, *problem.Problem), call Call, p *problem.Problem) (answer Answer, ok bool) {
	ctx := r.Context()
	deadline, badDeadline := statedDeadline(r)
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	if p = cmp.Or(p, badDeadline); p == nil {
		answer, p = backend(ctx, call)
	}
	if w.Header().Set("Cache-Control", "no-store"); p != nil {
		p.ServeHTTP(w, r)
	}
	return answer, p == nil
}

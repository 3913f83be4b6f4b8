// Package httpapi serves, through net/http, every route of api/openapi.yaml: status and
// metrics (observe.go), an operator's commands (members.go, overrule.go), export and import
// (archive.go), and batches. Begin with the table of routes in this file, which also
// passes slots to package httpslots and the Go client to package streamapi.
//
// conn.go and lines.go lie beneath net/http, and mend how it reads and refuses requests.
package httpapi

import (
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/server/gate"
	"github.com/verdict-project/verdict/internal/service/server/grpcapi"
	"github.com/verdict-project/verdict/internal/service/server/httpapi/statuspage"
	"github.com/verdict-project/verdict/internal/service/server/httpslots"
	"github.com/verdict-project/verdict/internal/service/server/port"
	"github.com/verdict-project/verdict/internal/service/server/reply"
	"github.com/verdict-project/verdict/internal/service/server/streamapi"
	"github.com/verdict-project/verdict/internal/service/stream"
)

// API is what the routes answer from.
type API struct {
	Node    *node.Node
	Gate    *gate.Gate
	RPC     *grpcapi.Service
	Stream  *streamapi.Service
	Metrics prometheus.Gatherer
	Log     *slog.Logger

	latestChange atomic.Value // of members, and who asked for it
}

type route struct {
	audience audience
	handler  http.HandlerFunc
}

// routes are all but the slots, by their ServeMux patterns. Each is described in
// api/openapi.yaml.
func (a *API) routes() map[string]route {
	return map[string]route{
		"GET /readyz":     {anyone, a.serveReady},
		"GET /metrics":    {identified, promhttp.HandlerFor(a.Metrics, promhttp.HandlerOpts{}).ServeHTTP},
		"GET /v1/cluster": {identified, a.serveCluster},
		"GET /v1/status":  {admins, a.serveStatus},

		"GET /status":      {anyone, statuspage.Serve},
		"GET /v1/overview": {admins, a.serveOverview},
		"GET /v1/inspect":  {admins, a.serveInspect},
		"GET /v1/export":   {admins, a.serveExport},
		"POST /v1/import":  {admins, a.serveImport},

		"GET /v1/conflicts": {admins, a.serveConflicts},
		"POST /v1/settle":   {admins, a.serveSettle},

		"GET /debug/pprof/{profile}": {admins, serveProfile},

		membersRoute: {admins, a.serveMembers},

		"POST /v1/batch":      {identified, a.serveBatch},
		"GET " + stream.Path:  {identified, a.serveStream},
		"POST " + stream.Path: {identified, a.servePosted},

		"POST /v1/nodes/{node}/vouch":       {admins, a.overrule(vouch)},
		"POST /v1/nodes/{node}/accept-loss": {admins, a.overrule(acceptLoss)},
	}
}

// Patterns returns every route as a ServeMux pattern, the slots' included.
func Patterns() []string {
	slot := httpslots.Path + "/{name}"
	return append(slices.Collect(maps.Keys(new(API).routes())), "GET "+slot, "PUT "+slot)
}

// NewServer returns a server for the routes, which must be given a [Listener].
func (a *API) NewServer() *http.Server {
	slots, others := a.restrict(identified, a.serveSlot), a.router()
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !beginAnswer(w, r) {
				return
			}
			if httpslots.Matches(r) {
				slots(w, r)
			} else {
				others.ServeHTTP(w, r)
			}
		}),
		ReadTimeout:                  port.RequestTimeout,
		IdleTimeout:                  port.IdleTimeout,
		MaxHeaderBytes:               port.MaxHeaderBytes,
		DisableGeneralOptionsHandler: true,
		ConnContext:                  withConn,
		ConnState:                    endAnswer,
		ErrorLog:                     slog.NewLogLogger(a.Log.Handler(), slog.LevelWarn),
	}
}

func (a *API) serveSlot(w http.ResponseWriter, r *http.Request) {
	httpslots.Serve(a.Gate, callerOf(r), w, r)
}

func (a *API) serveStream(w http.ResponseWriter, r *http.Request) { a.Stream.Serve(callerOf(r), w, r) }

func (a *API) servePosted(w http.ResponseWriter, r *http.Request) {
	a.Stream.ServePosted(callerOf(r), w, r)
}

// router serves the routes, and answers anything else with a problem.
func (a *API) router() http.Handler {
	errNoRoute := reply.NoSuchRoute.Because("a slot is at %s/NAME: PUT proposes a value for it, and GET reads it; the status page is at /status", httpslots.Path)
	mux := http.NewServeMux()
	mux.Handle("/", errNoRoute)
	allowed := map[string][]string{}
	for pattern, route := range a.routes() {
		mux.Handle(pattern, a.restrict(route.audience, route.handler))
		method, path, _ := strings.Cut(pattern, " ")
		allowed[path] = append(allowed[path], method)
	}
	for path, methods := range allowed {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			reply.RefuseMethod(w, r, strings.Join(methods, ", "))
		})
	}

	// A page in an operator's browser can reach loopback, and POST to it.
	sameOrigin := http.NewCrossOriginProtection()
	sameOrigin.SetDenyHandler(reply.Forbidden.Because("a page of another site may not change this node"))
	guarded := sameOrigin.Handler(mux)

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// ServeMux would redirect //v1/slots/a//b to another slot.
		if p := r.URL.Path; !strings.HasPrefix(p, "/") || p != path.Clean(p) {
			errNoRoute.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		guarded.ServeHTTP(w, r)
	})
}

func writeJSON(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(body)
}

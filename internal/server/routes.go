package server

import (
	"encoding/json"
	"maps"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/statuspage"
	"github.com/verdict-project/verdict/internal/server/watch"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// api holds what the handlers of the routes need.
type api struct {
	mapText atomic.Pointer[mapText]
	node    *node.Node
	gate    *gate
	metrics prometheus.Gatherer
	pages   watch.Pages
	notice  *notice

	latestChange atomic.Value // of members, and who asked for it
}

type route struct {
	audience *action
	handler  http.HandlerFunc
	takes    arguments // of an administrator's route
}

// routes returns the routes by their ServeMux patterns, except for those of [SlotHandler], [Recipes] and gRPC. Each is
// described in api/openapi.yaml.
func (a *api) routes() map[string]route {
	return map[string]route{
		"GET /livez":       {audience: anyone, handler: serveLive},
		"GET /readyz":      {audience: anyone, handler: a.nameNode(a.serveProbe((*host.Replicas).Ready))},
		"GET /votingz":     {audience: anyone, handler: a.serveProbe((*host.Replicas).Voting)},
		"GET /status":      {audience: anyone, handler: statuspage.Serve},
		"GET /metrics":     {audience: identified, handler: a.serveMetrics},
		"GET /v1/cluster":  {audience: identified, handler: a.serveCluster},
		"GET /v1/status":   {audience: observers, handler: a.serveStatus},
		"GET /v1/overview": {audience: observers, handler: a.serveOverview},

		"GET /v1/placement": {audience: identified, handler: a.servePlacement},

		"GET " + stream.ListPath:   {audience: identified, handler: a.serveListing},
		"GET " + stream.WatchPath:  {audience: identified, handler: a.serveWatch},
		"POST " + stream.WatchPath: {audience: identified, handler: a.serveWatch},
		"GET " + stream.Path:       {audience: identified, handler: a.serveStream},
		"POST " + stream.Path:      {audience: identified, handler: a.servePosted},

		"GET /v1/inspect": {admins, a.serveInspect, inQuery("slot")},
		"GET /v1/export":  {admins, a.serveExport, arguments{query: []string{"group", "prefix", "after"}, switches: []string{"gaps"}}},
		"POST /v1/import": {admins, a.serveImport, arguments{query: []string{"identity"}, switches: []string{"verbatim", "plain", "joined", "doubt"}, body: true}},
		restoreRoute:      {admins, a.serveRestore, inBody},

		"POST /v1/restore/logs":   {admins, a.serveRestoredLogs, inBody},
		"GET /v1/table":           {admins, a.serveTablePiece, inQuery("group", "after")},
		"GET /v1/restore/tables":  {admins, a.serveLoaded, inQuery("tables")},
		"POST /v1/restore/tables": {admins, a.serveLoad, arguments{query: []string{"group", "progress"}, binary: true}},

		"GET /v1/books":                  {admins, booksHandler(a.readBooks), inQuery()},
		"GET /v1/books/estimate":         {admins, booksHandler(a.estimate), inOwnQuery},
		settleRoute:                      {admins, booksHandler(a.settle), inQuery()},
		"POST /v1/books/seal":            {admins, booksHandler(a.seal), inOwnQuery},
		"POST /v1/books/retire":          {admins, booksHandler(a.retire), inOwnQuery},
		"POST /v1/books/retention/set":   {admins, booksHandler(a.setRule), inOwnQuery},
		"POST /v1/books/retention/unset": {admins, booksHandler(a.unsetRule), inOwnQuery},

		"GET /v1/conflicts": {admins, a.serveConflicts, inQuery("group", "after")},

		"GET /debug/pprof/{profile}": {admins, serveProfile, inQuery("seconds", "debug", "gc")},

		membersRoute: {admins, a.serveMembers, inBody},
		drainRoute:   {admins, a.serveUpkeep(admin.Drain), inBody},
		undrainRoute: {admins, a.serveUpkeep(admin.Undrain), inBody},
		lostRoute:    {admins, a.serveUpkeep(admin.DeclareLost), inBody},

		"GET /v1/founding":  {admins, a.serveFounding, inQuery()},
		"POST /v1/founding": {admins, a.servePermit, inQuery("disk")},

		"POST /v1/nodes/{node}/vouch": {admins, a.serveVouch, arguments{repeated: "also"}},
	}
}

// Patterns returns every HTTP route as a ServeMux pattern.
func Patterns() []string {
	return slices.AppendSeq(slices.Concat(slotPatterns(), recipePatterns()), maps.Keys(new(api).routes()))
}

// needsNoMap matches the paths that a node serves before it believes its map.
var needsNoMap = regexp.MustCompile(`^/(livez|metrics|v1/status|v1/founding)$`)

// handler serves all that a node serves. Its requests must carry an [exchange].
func (a *api) handler() http.Handler {
	slots := a.restrict(route{audience: identified, handler: SlotHandler{Backend: a.gate, Rejected: a.gate.reject}.ServeHTTP})
	recipes := Recipes{a.gate.callChain, a.gate.callOnce, a.gate.takeBeat, a.gate.callLeader, a.gate.callClaim}
	built := a.restrict(route{audience: identified, handler: recipes.serve})
	rpc, others := a.grpcHandler(), a.router()

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch p := a.admit(r, r.URL.Path); {
		case p != nil:
			refuse(w, r, p)
		case isSlotRequest(r):
			slots(w, r)
		case recipes.HandlerFor(r.URL.Path) != nil:
			built(w, r)
		case isGRPC(r):
			rpc.ServeHTTP(w, r)
		default:
			others.ServeHTTP(w, r)
		}
	})
}

var (
	// A page in an operator's browser can reach loopback, and POST to it.
	sameOrigin     http.CrossOriginProtection
	errCrossOrigin = problem.Forbidden.Because("a page of another site may not change this node")
)

// admit returns the problem of a request that must reach no route, or nil.
func (a *api) admit(r *http.Request, path string) *problem.Problem {
	switch err := a.node.Maps().Unconfirmed(); {
	case sameOrigin.Check(r) != nil:
		return errCrossOrigin
	case err != nil && (path == "/readyz" || path == "/votingz"):
		return problem.NotReady.Because("%v", err)
	case err != nil && !needsNoMap.MatchString(path):
		return problem.Unavailable.Because("%v", err) // or a client would route, list or export by the file
	}
	return nil
}

// router serves the routes, and answers anything else with a problem.
func (a *api) router() http.Handler {
	errNoRoute := problem.NoSuchRoute.Because("a slot is at %s/NAME: PUT proposes a value for it, and GET reads it; the status page is at /status", slotsPath)
	mux := http.NewServeMux()
	mux.Handle("/", errNoRoute)
	for service := range (reflectionStream{}).GetServiceInfo() {
		mux.Handle("POST /"+service+"/{method}", errNotGRPC)
	}
	allowed := map[string][]string{}
	for pattern, route := range a.routes() {
		if route.audience != anyone && !strings.HasSuffix(pattern, stream.Path) && !strings.HasSuffix(pattern, stream.WatchPath) {
			route.handler = withRoomForAReport(route.handler)
		}
		mux.Handle(pattern, a.restrict(route))
		method, path, _ := strings.Cut(pattern, " ")
		allowed[path] = append(allowed[path], method)
	}
	for path, methods := range allowed {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			problem.RefuseMethod(w, r, strings.Join(methods, ", "))
		})
	}

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// ServeMux would redirect //v1/slots/a//b to another slot.
		if p := r.URL.Path; !strings.HasPrefix(p, "/") || p != path.Clean(p) {
			errNoRoute.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

func writeJSON(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", "application/json")
	text, err := json.Marshal(body)
	if err != nil { // which must not pass for an empty answer
		problem.Unavailable.Because("the answer cannot be written as JSON: %v", err).ServeHTTP(w, nil)
		return
	}
	w.Write(append(text, '\n'))
}

// restrict keeps a route to its audience. It reads no body before it knows.
func (a *api) restrict(to route) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch p := a.gate.checkNow(exchangeOf(r.Context()).from, to.audience, r.Pattern); {
		case p != nil:
			p.ServeHTTP(w, r)
		case to.audience == admins:
			a.serveCommand(to, w, r)
		default:
			to.handler(w, r)
		}
	}
}

// withRoomForAReport reserves memory for a route whose answer is large, such as the metrics or a page of an export.
func withRoomForAReport(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !exchangeOf(r.Context()).memory.Grow(reportBytes) {
			problem.ErrOverloaded.ServeHTTP(w, r)
			return
		}
		handler(w, r)
	}
}

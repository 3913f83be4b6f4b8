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
	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/watch"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// api holds what the handlers of the routes need.
type api struct {
	node    *node.Node
	gate    *gate
	metrics prometheus.Gatherer
	pages   watch.Pages

	latestChange atomic.Value // of members, and who asked for it
}

type route struct {
	audience audience
	handler  http.HandlerFunc
}

// routes returns the routes by their ServeMux patterns, except for those of [SlotHandler] and gRPC. Each is
// described in api/openapi.yaml.
func (a *api) routes() map[string]route {
	return map[string]route{
		"GET /livez":      {anyone, serveLive},
		"GET /readyz":     {anyone, a.serveProbe((*host.Replicas).Ready)},
		"GET /votingz":    {anyone, a.serveProbe((*host.Replicas).Voting)},
		"GET /metrics":    {identified, a.serveMetrics},
		"GET /v1/cluster": {identified, a.serveCluster},
		"GET /v1/status":  {observers, a.serveStatus},

		"GET " + stream.ListPath: {identified, a.serveListing},

		"GET " + stream.WatchPath:  {identified, a.serveWatch},
		"POST " + stream.WatchPath: {identified, a.serveWatch},

		"GET /status":      {anyone, ServeStatusPage},
		"GET /v1/overview": {observers, a.serveOverview},
		"GET /v1/inspect":  {admins, a.serveInspect},
		"GET /v1/export":   {admins, a.serveExport},
		"POST /v1/import":  {admins, a.serveImport},
		restoreRoute:       {admins, a.serveRestore},

		"GET /v1/books":                  {admins, booksHandler(a.readBooks)},
		"GET /v1/books/estimate":         {admins, booksHandler(a.estimate)},
		"POST /v1/books/seal":            {admins, booksHandler(a.seal)},
		"POST /v1/books/retire":          {admins, booksHandler(a.retire)},
		"POST /v1/books/retention/set":   {admins, booksHandler(a.setRule)},
		"POST /v1/books/retention/unset": {admins, booksHandler(a.unsetRule)},

		"GET /v1/conflicts": {admins, a.serveConflicts},

		"GET /debug/pprof/{profile}": {admins, serveProfile},

		membersRoute: {admins, a.serveMembers},
		drainRoute:   {admins, a.serveUpkeep(admin.Drain)},
		undrainRoute: {admins, a.serveUpkeep(admin.Undrain)},
		lostRoute:    {admins, a.serveUpkeep(admin.DeclareLost)},

		"GET /v1/founding":  {admins, a.serveFounding},
		"POST /v1/founding": {admins, a.servePermit},

		"GET " + stream.Path:  {identified, a.serveStream},
		"POST " + stream.Path: {identified, a.servePosted},

		"POST /v1/nodes/{node}/vouch": {admins, a.serveVouch},
	}
}

// Patterns returns every HTTP route as a ServeMux pattern.
func Patterns() []string {
	return slices.AppendSeq(slotPatterns(), maps.Keys(new(api).routes()))
}

// needsNoMap matches the paths that a node serves before it believes its map.
var needsNoMap = regexp.MustCompile(`^/(livez|metrics|v1/status|v1/founding)$`)

// handler serves all that a node serves. Its requests must carry an [exchange].
func (a *api) handler() http.Handler {
	slots := a.restrict(identified, SlotHandler{Backend: a.gate, Rejected: a.gate.reject}.ServeHTTP)
	rpc, others := a.grpcHandler(), a.router()

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch p := a.admit(r, r.URL.Path); {
		case p != nil:
			refuse(w, r, p)
		case isSlotRequest(r):
			slots(w, r)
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
	allowed := map[string][]string{}
	for pattern, route := range a.routes() {
		if route.audience != anyone && !strings.HasSuffix(pattern, stream.Path) && !strings.HasSuffix(pattern, stream.WatchPath) {
			route.handler = withRoomForAReport(route.handler)
		}
		mux.Handle(pattern, a.restrict(route.audience, route.handler))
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

// audience is who may use a route.
type audience int

const (
	admins     audience = iota // first, so that a route that names none is locked
	observers                  // administrators, and those who may only look
	identified                 // any valid credential; each slot's rights are checked besides
	anyone
)

// restrict keeps a handler to an audience. It reads no body before it knows.
func (a *api) restrict(to audience, handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		x := exchangeOf(r.Context())
		if p := a.deny(to, &x.origin, r.Pattern); p != nil {
			p.ServeHTTP(w, r)
			return
		}
		if to == admins {
			x.allowMoreTime(edge.IdleTimeout) // an import or a copy may take long
			a.auditCommand(r)
			ctx, cancel := a.gate.whileWanted(r.Context())
			defer cancel()
			r = r.WithContext(ctx)
		}
		handler(w, r)
	}
}

// deny returns the problem of a caller who is not of the audience, or nil.
func (a *api) deny(to audience, x *origin, route string) *problem.Problem {
	switch {
	case a.gate.guard == nil || to == anyone:
	case x.identity == nil:
		return a.gate.unauthenticated(x.caller, x.unidentified)
	case to == admins && !x.identity.Admin:
		return a.gate.forbid(x.caller, x.identity, "administer", "route", route)
	case to == observers && !x.identity.MayObserve():
		return a.gate.forbid(x.caller, x.identity, "observe", "route", route)
	}
	return nil
}

// auditCommand records an administrator's request before it is carried out.
func (a *api) auditCommand(r *http.Request) {
	switch query := r.URL.Query(); {
	case slices.Contains([]string{membersRoute, drainRoute, undrainRoute, lostRoute, restoreRoute}, r.Pattern): // which record what they have read from the body
	case r.Method == http.MethodPost:
		a.gate.audit.record(adminEvent("command", r), "from", r.RemoteAddr)
	default: // all the pages of an export are one event
		query.Del("group")
		query.Del("after")
		e := adminEvent("read", r)
		e.action = strings.TrimSuffix(r.Method+" "+r.URL.Path+"?"+query.Encode(), "?")
		a.gate.audit.recordOrCount(e, "from", r.RemoteAddr)
	}
}

func adminEvent(kind string, r *http.Request) auditEvent {
	e := auditEvent{kind: kind, action: r.Method + " " + r.URL.RequestURI()}
	if id := exchangeOf(r.Context()).identity; id != nil {
		e.identity = id.Name
	}
	return e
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

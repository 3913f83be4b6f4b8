package server

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"path"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/verdict-project/verdict/internal/service/server/statuspage"
	"github.com/verdict-project/verdict/internal/service/stream"
)

// maxHeaderBytes has room for the longest name with every byte escaped, and for
// what proxies add.
const maxHeaderBytes = 16 << 10

type route struct {
	audience audience
	handler  http.HandlerFunc
}

// routes are all but the slots, by their ServeMux patterns. Each is described in
// api/openapi.yaml.
func (s *Server) routes() map[string]route {
	return map[string]route{
		"GET /readyz":     {anyone, s.serveReady},
		"GET /metrics":    {identified, promhttp.HandlerFor(s.registry, promhttp.HandlerOpts{}).ServeHTTP},
		"GET /v1/cluster": {identified, s.serveCluster},
		"GET /v1/status":  {admins, s.serveStatus},

		"GET /status":      {anyone, statuspage.Serve},
		"GET /v1/overview": {admins, s.serveOverview},
		"GET /v1/inspect":  {admins, s.serveInspect},
		"GET /v1/export":   {admins, s.serveExport},
		"POST /v1/import":  {admins, s.serveImport},

		"GET /debug/pprof/{profile}": {admins, serveProfile},

		"POST /v1/members": {admins, s.serveMembers},

		"POST /v1/batch":     {identified, s.serveBatch},
		"GET " + stream.Path: {identified, s.serveStream},

		"POST /v1/nodes/{node}/vouch":       {admins, s.overrule(s.node.Replicas().Vouch)},
		"POST /v1/nodes/{node}/accept-loss": {admins, s.overrule(s.node.Replicas().AcceptLoss)},
	}
}

func (s *Server) newHTTPServer() *http.Server {
	slots, others := s.restrict(identified, s.serveSlot), s.router()
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			beginAnswer(r)
			if _, _, ok := cutSlotTarget(r.RequestURI); ok {
				slots(w, r)
			} else {
				others.ServeHTTP(w, r)
			}
		}),
		ReadTimeout:                  requestTimeout,
		IdleTimeout:                  idleTimeout,
		MaxHeaderBytes:               maxHeaderBytes,
		DisableGeneralOptionsHandler: true,
		ConnContext:                  withConn,
		ConnState:                    endAnswer,
		ErrorLog:                     slog.NewLogLogger(s.log.Handler(), slog.LevelWarn),
	}
}

// router serves the routes, and answers anything else with a problem.
func (s *Server) router() http.Handler {
	errNoRoute := noSuchRoute.because("a slot is at %s/NAME: PUT proposes a value for it, and GET reads it; the status page is at /status", slotsPath)
	mux := http.NewServeMux()
	mux.Handle("/", errNoRoute)
	allowed := map[string][]string{}
	for pattern, route := range s.routes() {
		mux.Handle(pattern, s.restrict(route.audience, route.handler))
		method, path, _ := strings.Cut(pattern, " ")
		allowed[path] = append(allowed[path], method)
	}
	for path, methods := range allowed {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			refuseMethod(w, r, strings.Join(methods, ", "))
		})
	}

	// A page in an operator's browser can reach loopback, and POST to it.
	sameOrigin := http.NewCrossOriginProtection()
	sameOrigin.SetDenyHandler(forbidden.because("a page of another site may not change this node"))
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

func refuseMethod(w http.ResponseWriter, r *http.Request, allowed string) {
	w.Header().Set("Allow", allowed)
	wrongMethod.because("use %s here", allowed).ServeHTTP(w, r)
}

func (s *Server) serveReady(w http.ResponseWriter, r *http.Request) {
	if err := s.node.Replicas().Ready(); err != nil {
		notReady.because("%v", err).ServeHTTP(w, r)
		return
	}
	io.WriteString(w, "ready\n")
}

func (s *Server) serveCluster(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/yaml")
	w.Write(s.node.Map().Marshal())
}

func (s *Server) serveStatus(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, s.node.Replicas().Status())
}

func writeJSON(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(body)
}

package server

import (
	"io"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func (a *API) serveReady(w http.ResponseWriter, r *http.Request) {
	if err := a.Node.Replicas().Ready(); err != nil {
		NotReady.Because("%v", err).ServeHTTP(w, r)
		return
	}
	io.WriteString(w, "ready\n")
}

// serveLive depends on neither the disk nor other nodes: a restart mends neither,
// and whatever restarts nodes on a failed probe would take all of them down at once.
func serveLive(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "alive\n") }

// serveCluster looks for a newer map first: the file is mostly wanted for a node that
// was added a moment ago, perhaps through another. Without a majority the last known will do.
func (a *API) serveCluster(w http.ResponseWriter, r *http.Request) {
	layout, _ := a.Node.LatestMap(r.Context())
	w.Header().Set("Content-Type", "application/yaml")
	w.Write(layout.Marshal())
}

// serveMetrics shows a tenant nothing of the others.
func (a *API) serveMetrics(w http.ResponseWriter, r *http.Request) {
	visible := append(a.Gate.tenants.metricsFor(exchangeOf(r.Context()).identity), a.Metrics)
	promhttp.HandlerFor(visible, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

func (a *API) serveStatus(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, a.Node.Replicas().Status())
}

func (a *API) serveOverview(w http.ResponseWriter, r *http.Request) {
	writeJSON(w, admin.Survey(r.Context(), a.Node))
}

func (a *API) serveInspect(w http.ResponseWriter, r *http.Request) {
	slot := r.URL.Query().Get("slot")
	if err := topology.CheckName(slot); err != nil {
		BadName.Because("%v", err).ServeHTTP(w, r)
		return
	}
	writeJSON(w, admin.Inspect(r.Context(), a.Node, slot))
}

func serveProfile(w http.ResponseWriter, r *http.Request) {
	switch name := r.PathValue("profile"); name {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	case "heap", "allocs", "goroutine":
		pprof.Handler(name).ServeHTTP(w, r)
	default:
		BadRequest.Because("the profiles are profile (for the processor), trace, heap, allocs and goroutine").ServeHTTP(w, r)
	}
}

package server

import (
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/overview"
	"github.com/verdict-project/verdict/internal/service/topology"
)

func (s *Server) serveOverview(w http.ResponseWriter, r *http.Request) {
	writeJSON(w, overview.Survey(r.Context(), s.node))
}

func (s *Server) serveInspect(w http.ResponseWriter, r *http.Request) {
	slot := r.URL.Query().Get("slot")
	if err := topology.CheckName(slot); err != nil {
		badName.because("%v", err).ServeHTTP(w, r)
		return
	}
	writeJSON(w, overview.Inspect(r.Context(), s.node, slot))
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
		badRequest.because("the profiles are profile (for the processor), trace, heap, allocs and goroutine").ServeHTTP(w, r)
	}
}

// tally reads back what the requests have counted anyway.
func (m *metrics) tally() overview.Tally {
	read := func(metric prometheus.Metric) *dto.Metric {
		var out dto.Metric
		metric.Write(&out) // counters and histograms never fail
		return &out
	}
	tally := overview.Tally{Decisions: read(m.propose.outcomes[node.Won]).GetCounter().GetValue()}
	for _, operation := range []*operationMetrics{&m.propose, &m.read, &m.wait} {
		for outcome, counter := range operation.outcomes {
			count := read(counter).GetCounter().GetValue()
			if tally.Requests += count; outcome == node.Unavailable || outcome == node.Overloaded {
				tally.Refusals += count
			}
		}
	}
	for _, b := range read(m.propose.duration.(prometheus.Metric)).GetHistogram().GetBucket() {
		tally.Waits = append(tally.Waits, overview.Bucket{Within: b.GetUpperBound(), Count: float64(b.GetCumulativeCount())})
	}
	return tally
}

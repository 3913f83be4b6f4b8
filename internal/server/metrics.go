package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node"
)

// metrics counts requests by operation. A read that may wait is an operation of
// its own, or its patience would pass for the cluster's slowness.
type metrics struct {
	propose, read, wait operationMetrics
	denied              *prometheus.CounterVec
}

// operationMetrics has its labels resolved, so that a request pays only for atomic adds.
type operationMetrics struct {
	outcomes  map[node.Outcome]prometheus.Counter
	invalid   prometheus.Counter
	abandoned prometheus.Counter // by the caller
	duration  prometheus.Observer
}

var durationBuckets = prometheus.ExponentialBuckets(0.000125, 2, 16)

func newMetrics(registry prometheus.Registerer) *metrics {
	requests := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "verdict_requests_total",
		Help: "Requests that clients sent to this node, by operation and outcome.",
	}, []string{"operation", "outcome"})
	durations := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "verdict_request_duration_seconds",
		Help:    "How long clients waited for this node, by operation. Requests shed or rejected are left out.",
		Buckets: durationBuckets,
	}, []string{"operation"})

	operation := func(name string, answers map[node.Outcome]string) operationMetrics {
		m := operationMetrics{
			outcomes: map[node.Outcome]prometheus.Counter{
				node.Unavailable: requests.WithLabelValues(name, "unavailable"),
				node.Overloaded:  requests.WithLabelValues(name, "overloaded"),
				node.Conflict:    requests.WithLabelValues(name, "conflict"),
			},
			invalid:   requests.WithLabelValues(name, "invalid"),
			abandoned: requests.WithLabelValues(name, "abandoned"),
			duration:  durations.WithLabelValues(name),
		}
		for outcome, label := range answers {
			m.outcomes[outcome] = requests.WithLabelValues(name, label)
		}
		return m
	}
	readAnswers := map[node.Outcome]string{node.Decided: "decided", node.Undecided: "undecided"}
	return &metrics{
		propose: operation("propose", map[node.Outcome]string{node.Won: "won", node.Lost: "lost"}),
		read:    operation("read", readAnswers),
		wait:    operation("wait", readAnswers),
		denied: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "verdict_denied_total",
			Help: "Requests refused for want of a valid credential (unauthenticated) or of a right (forbidden).",
		}, []string{"reason"}),
	}
}

func (m *metrics) of(req node.Request) *operationMetrics {
	switch {
	case req.Propose:
		return &m.propose
	case req.Wait > 0:
		return &m.wait
	default:
		return &m.read
	}
}

func (m *operationMetrics) observe(outcome node.Outcome, took time.Duration) {
	m.outcomes[outcome].Inc()
	if outcome != node.Overloaded {
		m.duration.Observe(took.Seconds())
	}
}

// Tally reads back what the requests have counted anyway.
func (g *Gate) Tally() admin.Tally {
	m := g.metrics
	read := func(metric prometheus.Metric) *dto.Metric {
		var out dto.Metric
		metric.Write(&out) // counters and histograms never fail
		return &out
	}
	tally := admin.Tally{Decisions: read(m.propose.outcomes[node.Won]).GetCounter().GetValue()}
	for _, operation := range []*operationMetrics{&m.propose, &m.read, &m.wait} {
		for outcome, counter := range operation.outcomes {
			count := read(counter).GetCounter().GetValue()
			if tally.Requests += count; outcome == node.Unavailable || outcome == node.Overloaded {
				tally.Refusals += count
			}
		}
	}
	for _, b := range read(m.propose.duration.(prometheus.Metric)).GetHistogram().GetBucket() {
		tally.Waits = append(tally.Waits, admin.Bucket{Within: b.GetUpperBound(), Count: float64(b.GetCumulativeCount())})
	}
	return tally
}

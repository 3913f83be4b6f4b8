package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/tenant"
)

// metrics counts requests by operation. A read that may wait is a separate operation, or its long waits would look
// like a slow cluster.
type metrics struct {
	propose, read, wait operationMetrics
	denied              *prometheus.CounterVec
}

// operationMetrics has its labels resolved, so that a request pays only for atomic adds.
type operationMetrics struct {
	outcomes  [node.OutcomeCount]prometheus.Counter // nil for those that the operation cannot have
	invalid   prometheus.Counter
	abandoned prometheus.Counter // by the caller
	duration  prometheus.Observer
}

func newMetrics(registry prometheus.Registerer) *metrics {
	requests := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "verdict_requests_total",
		Help: "Requests that clients sent to this node, by operation and outcome.",
	}, []string{"operation", "outcome"})
	durations := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "verdict_request_duration_seconds",
		Help:    "How long clients waited for this node, by operation. Requests shed or rejected are left out.",
		Buckets: tenant.DurationBuckets,
	}, []string{"operation"})

	operation := func(name string, answers map[node.Outcome]string) operationMetrics {
		m := operationMetrics{
			outcomes: [...]prometheus.Counter{
				node.Unavailable: requests.WithLabelValues(name, "unavailable"),
				node.Overloaded:  requests.WithLabelValues(name, "overloaded"),
				node.Conflict:    requests.WithLabelValues(name, "conflict"),
				node.Sealed:      requests.WithLabelValues(name, "sealed"),
				node.Retired:     requests.WithLabelValues(name, "retired"),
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

func (m *metrics) of(req *node.Request) *operationMetrics {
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

// tally returns the totals for the overview. It reads them from the metrics, so a request pays for only one set of
// counters.
func (g *gate) tally() admin.Tally {
	m := g.metrics
	read := func(metric prometheus.Metric) *dto.Metric {
		var out dto.Metric
		_ = metric.Write(&out) // counters and histograms never fail
		return &out
	}
	tally := admin.Tally{Decisions: read(m.propose.outcomes[node.Won]).GetCounter().GetValue()}
	for _, operation := range []*operationMetrics{&m.propose, &m.read, &m.wait} {
		for outcome, counter := range operation.outcomes {
			if counter == nil {
				continue
			}
			count := read(counter).GetCounter().GetValue()
			if tally.Requests += count; node.Outcome(outcome) == node.Unavailable || node.Outcome(outcome) == node.Overloaded {
				tally.Refusals += count
			}
		}
	}
	for _, b := range read(m.propose.duration.(prometheus.Metric)).GetHistogram().GetBucket() {
		tally.Waits = append(tally.Waits, admin.Bucket{Within: b.GetUpperBound(), Count: float64(b.GetCumulativeCount())})
	}
	return tally
}

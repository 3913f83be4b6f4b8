package peer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	connections prometheus.Gauge
	refusals    *prometheus.CounterVec
	lanes       [lanes]laneMetrics
}

type laneMetrics struct{ frames, messages, bytes, dropped prometheus.Counter }

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	counter := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	m := &metrics{
		connections: factory.NewGauge(prometheus.GaugeOpts{Name: "verdict_peer_connections", Help: "Open connections with other nodes."}),
		refusals:    counter("verdict_peer_refusals_total", "Peer connections ended for a fault that the log explains.", "reason"),
	}
	m.refusals.WithLabelValues("version") // an alert on a family with no series could not be tested
	frames := counter("verdict_peer_sent_frames_total", "Frames sent to other nodes, heartbeats included.", "lane")
	messages := counter("verdict_peer_sent_messages_total", "Messages sent to other nodes.", "lane")
	bytes := counter("verdict_peer_sent_bytes_total", "Bytes sent to other nodes.", "lane")
	dropped := counter("verdict_peer_dropped_messages_total", "Messages not sent, because the node was down or its queue full.", "lane")
	for lane := range lanes {
		l := lane.String()
		m.lanes[lane] = laneMetrics{frames.WithLabelValues(l), messages.WithLabelValues(l), bytes.WithLabelValues(l), dropped.WithLabelValues(l)}
	}
	return m
}

func (m *laneMetrics) sent(messages, bytes int) {
	m.frames.Inc()
	m.messages.Add(float64(messages))
	m.bytes.Add(float64(bytes))
}

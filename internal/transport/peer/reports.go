package peer

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// refusal is a reason to end a connection that an operator should hear of.
type refusal struct {
	reason string // one of a few words, for the metric
	advice string
}

func (r *refusal) Error() string { return r.advice }

// repeatAfter spaces out log lines of one reason: a misconfigured node dials
// several times a second.
const repeatAfter = 30 * time.Second

// reports logs refusals, and passes changes to the Handler from a goroutine of
// its own, so that the Handler never runs under a link's lock.
type reports struct {
	logger   *slog.Logger
	refusals *prometheus.CounterVec
	wake     chan struct{}

	mu      sync.Mutex
	changes []change
	logged  map[string]time.Time // by reason
}

type change struct {
	node uint32
	up   bool
}

func newReports(logger *slog.Logger, refusals *prometheus.CounterVec) *reports {
	return &reports{logger: logger, refusals: refusals, wake: make(chan struct{}, 1), logged: map[string]time.Time{}}
}

// refused reports err if it is a refusal. Connections that merely break are routine.
func (r *reports) refused(address net.Addr, err error) {
	refused, ok := errors.AsType[*refusal](err)
	if !ok {
		return
	}
	r.refusals.WithLabelValues(refused.reason).Inc()
	r.mu.Lock()
	due := time.Since(r.logged[refused.reason]) > repeatAfter
	if due {
		r.logged[refused.reason] = time.Now()
	}
	r.mu.Unlock()
	if due {
		r.logger.Error("refused a peer connection", "address", address.String(), "error", err)
	}
}

func (r *reports) changed(node uint32, up bool) {
	r.mu.Lock()
	r.changes = append(r.changes, change{node, up})
	r.mu.Unlock()
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *reports) announce(ctx context.Context, handler Handler) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.wake:
		}
		r.mu.Lock()
		changes := r.changes
		r.changes = nil
		r.mu.Unlock()
		for _, c := range changes {
			handler.Changed(c.node, c.up)
		}
	}
}

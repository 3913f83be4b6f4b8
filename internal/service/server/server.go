// Package server is a node's face to its clients: HTTP and gRPC on one port. It
// checks requests, hands them to the node and words the results. It decides nothing.
package server

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/overview"
)

// How long a client may dawdle before its connection is closed.
const (
	idleTimeout    = 5 * time.Minute  // between requests
	requestTimeout = 10 * time.Second // to send one request
	writeTimeout   = 30 * time.Second // to take one answer
)

// stopGrace is how long requests may take to end once the server is stopping.
// The node answers any of them within 2 s.
const stopGrace = 2500 * time.Millisecond

// Server serves one node's clients.
type Server struct {
	node     *node.Node
	log      *slog.Logger
	registry *prometheus.Registry
	metrics  *metrics
	maxConns int

	// Both are nil on a server that speaks plain text, and asks for no credentials.
	guard *access.Guard
	tls   *tls.Config

	// stopping ends when the server begins to stop.
	stopping context.Context
	stop     context.CancelFunc
}

// New returns a server for n. It adds its metrics to registry, and publishes
// all that is there. The guard may be nil.
func New(n *node.Node, guard *access.Guard, log *slog.Logger, registry *prometheus.Registry) *Server {
	s := &Server{node: n, log: log, registry: registry, metrics: newMetrics(registry), maxConns: maxConns()}
	if guard != nil {
		s.guard, s.tls = guard, guard.ForClients()
	}
	s.stopping, s.stop = context.WithCancel(context.Background())
	return s
}

// Serve answers the clients that connect to listener until ctx ends. It then
// closes listener, and returns once the requests under way have been answered.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	port := newPort(s, listener, s.maxConns)
	s.registry.MustRegister(port.gauge(), s.expiryGauge())
	web, rpc := s.newHTTPServer(), s.newGRPCServer()
	var serving sync.WaitGroup
	serving.Go(func() { overview.Report(s.stopping, s.node, s.metrics.tally) })
	serving.Go(port.accept)
	// These two return an error only to say that their listener has closed.
	serving.Go(func() { _ = web.Serve(httpListener{port.http1}) })
	serving.Go(func() { _ = rpc.Serve(port.http2) })

	<-ctx.Done()
	s.stop()
	listener.Close()
	grace, cancel := context.WithTimeout(context.Background(), stopGrace)
	defer cancel()
	serving.Go(func() { stopHTTP(grace, web) })
	serving.Go(func() { stopGRPC(grace, rpc) })
	serving.Wait()
}

func stopHTTP(grace context.Context, web *http.Server) {
	if web.Shutdown(grace) != nil {
		web.Close()
	}
}

func stopGRPC(grace context.Context, rpc *grpc.Server) {
	defer context.AfterFunc(grace, rpc.Stop)()
	rpc.GracefulStop()
}

// Package server is a node's face to its clients: HTTP and gRPC on one port. It checks
// requests, hands them to the node and words the results. It decides nothing.
//
// This package starts a node's process (run.go) and puts these parts together:
//
//	port        accepts connections, does TLS, and sorts them among
//	  httpslots   PUT and GET of a slot,
//	  streamapi   the Go client's stream,
//	  httpapi     the other routes, and
//	  grpcapi     gRPC, each of which turns bytes into requests for
//	gate        which checks rights and limits, and asks the node
//	reply       words the answer
//
// The tests here are those of all the parts, through the port of a running node.
package server

import (
	"context"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/overview"
	"github.com/verdict-project/verdict/internal/service/server/gate"
	"github.com/verdict-project/verdict/internal/service/server/grpcapi"
	"github.com/verdict-project/verdict/internal/service/server/httpapi"
	"github.com/verdict-project/verdict/internal/service/server/httpslots"
	"github.com/verdict-project/verdict/internal/service/server/port"
	"github.com/verdict-project/verdict/internal/service/server/streamapi"
)

// Server serves one node's clients.
type Server struct {
	Node  *node.Node
	Guard *access.Guard // nil for plain text and no credentials
	// Registry takes the server's metrics, and all that it holds is published.
	Registry *prometheus.Registry
	Log      *slog.Logger
	MaxConns int
	Back     time.Time // as in port.Config
}

// Serve answers the clients that connect to listener until ctx ends. It then
// closes listener, and returns once the requests under way have been answered.
func (s Server) Serve(ctx context.Context, listener net.Listener) {
	g := gate.New(ctx, s.Node, s.Guard, s.Registry)
	service := &grpcapi.Service{Node: s.Node, Gate: g}
	streams := &streamapi.Service{Node: s.Node, Gate: g, Stopping: ctx}
	api := &httpapi.API{Node: s.Node, Gate: g, RPC: service, Stream: streams, Metrics: s.Registry, Log: s.Log}
	clients, web, rpc := s.newPort(ctx, listener, g), api.NewServer(), grpcapi.NewServer(ctx, service)
	s.registerGauges(clients)

	var serving sync.WaitGroup
	serving.Go(func() { overview.Report(ctx, s.Node, g.Tally) })
	serving.Go(func() { clients.Accept(ctx) })
	// These two return an error only to say that their listener has closed.
	serving.Go(func() { _ = web.Serve(httpapi.Listener{Listener: clients.HTTP1()}) })
	serving.Go(func() { _ = rpc.Serve(clients.HTTP2()) })

	<-ctx.Done()
	listener.Close()
	grace, cancel := context.WithTimeout(context.Background(), port.StopGrace)
	defer cancel()
	serving.Go(func() { stopHTTP(grace, web) })
	serving.Go(func() { stopGRPC(grace, rpc) })
	serving.Wait()
}

func (s Server) newPort(stopping context.Context, listener net.Listener, g *gate.Gate) *port.Port {
	cfg := port.Config{
		Listener: listener, MaxConns: s.MaxConns, Back: s.Back, Log: s.Log,
		FastPath: func(conn net.Conn, head []byte) []byte { return httpslots.ServePlain(stopping, g, conn, head) },
	}
	if s.Guard != nil {
		cfg.TLS = s.Guard.ForClients()
	}
	return port.New(cfg)
}

func (s Server) registerGauges(clients *port.Port) {
	gauge := func(name, help string, read func() float64) {
		s.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read))
	}
	gauge("verdict_client_connections", "Connections that clients have open to this node.",
		func() float64 { return float64(clients.Conns()) })
	gauge("verdict_certificate_remaining_seconds",
		"How long until this node's certificate expires, and the others refuse it. Infinite without TLS.",
		func() float64 {
			if s.Guard == nil {
				return math.Inf(1)
			}
			return time.Until(s.Guard.Expires()).Seconds()
		})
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

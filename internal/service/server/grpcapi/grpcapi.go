// Package grpcapi serves the gRPC API of api/verdict/v1, with the standard health check.
package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/server/gate"
	"github.com/verdict-project/verdict/internal/service/server/port"
	"github.com/verdict-project/verdict/internal/service/server/reply"
)

// maxStreams is how many calls one connection may have open. More wait in the client.
const maxStreams = 1 << 14

// workers are goroutines kept for calls, so that each call need not grow a new stack. Any more get their own.
const workers = 16

// How many bytes a client may send ahead. Unless these are fixed, gRPC measures the
// link with a ping for nearly every call.
const (
	streamWindow = 256 << 10
	connWindow   = 4 << 20
)

// Service answers the calls of the API.
type Service struct {
	verdictv1.UnimplementedVerdictServiceServer
	Node *node.Node
	Gate *gate.Gate
}

// NewServer returns a server for s, which reports the node's health until stopping ends.
func NewServer(stopping context.Context, s *Service) *grpc.Server {
	rpc := grpc.NewServer(append(checkCallers(s.Gate),
		grpc.Creds(handshaken{insecure.NewCredentials()}),
		grpc.NumStreamWorkers(workers),
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.StaticStreamWindowSize(streamWindow),
		grpc.StaticConnWindowSize(connWindow),
		grpc.ConnectionTimeout(port.StopGrace), // stopping waits for handshakes
		grpc.MaxHeaderListSize(port.MaxHeaderBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, MaxConnectionIdle: port.IdleTimeout}),
		// By default gRPC hangs up on a client that pings more than every five minutes.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)...)
	verdictv1.RegisterVerdictServiceServer(rpc, s)
	grpc_health_v1.RegisterHealthServer(rpc, watchHealth(stopping, s.Node))
	reflection.Register(rpc)
	return rpc
}

// Propose implements verdictv1.VerdictServiceServer.
func (s *Service) Propose(ctx context.Context, in *verdictv1.ProposeRequest) (*verdictv1.ProposeResponse, error) {
	req, p := s.proposeRequest(in)
	return unary(ctx, s.Gate, req, p, proposeResponse)
}

// Read implements verdictv1.VerdictServiceServer.
func (s *Service) Read(ctx context.Context, in *verdictv1.ReadRequest) (*verdictv1.ReadResponse, error) {
	req, p := s.readRequest(in)
	return unary(ctx, s.Gate, req, p, readResponse)
}

// GetCluster implements verdictv1.VerdictServiceServer.
func (s *Service) GetCluster(context.Context, *verdictv1.GetClusterRequest) (*verdictv1.GetClusterResponse, error) {
	return &verdictv1.GetClusterResponse{ClusterFile: s.Node.Map().Marshal()}, nil
}

// unary answers one request, unless p has already refused it.
func unary[T any](ctx context.Context, g *gate.Gate, req node.Request, p *reply.Problem, respond func(node.Result) *T) (*T, error) {
	if p != nil {
		return nil, g.Reject(req, p).GRPC()
	}
	result, p := g.Ask(ctx, callerOf(ctx), req)
	if p != nil {
		return nil, p.GRPC()
	}
	return respond(result), nil
}

func (s *Service) proposeRequest(in *verdictv1.ProposeRequest) (node.Request, *reply.Problem) {
	proposal := paxos.Proposal{Key: string(in.GetKey()), Value: string(in.GetValue())}
	return s.routed(in.GetRoute(), node.Request{Slot: in.GetSlot(), Propose: true, Proposal: proposal})
}

func (s *Service) readRequest(in *verdictv1.ReadRequest) (node.Request, *reply.Problem) {
	return s.routed(in.GetRoute(), node.Request{Slot: in.GetSlot(), Wait: in.GetWait().AsDuration()})
}

func (s *Service) routed(route *verdictv1.Route, req node.Request) (node.Request, *reply.Problem) {
	if meant, own := route.GetClusterId(), s.Node.Map().Cluster; meant != "" && meant != own.String() {
		return req, reply.Misdirected.Because("this node belongs to cluster %s, not %s; check the endpoints", own, meant)
	}
	req.Direct = route.GetDirect()
	return req, nil
}

func proposeResponse(result node.Result) *verdictv1.ProposeResponse {
	return &verdictv1.ProposeResponse{Value: []byte(result.Value), Won: result.Outcome == node.Won}
}

func readResponse(result node.Result) *verdictv1.ReadResponse {
	return &verdictv1.ReadResponse{Value: []byte(result.Value), Decided: result.Outcome == node.Decided}
}

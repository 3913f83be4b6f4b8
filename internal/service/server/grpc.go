package server

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/service/node"
)

// maxStreams is how many calls one connection may have open. More wait in the client.
const maxStreams = 1 << 14

func (s *Server) newGRPCServer() *grpc.Server {
	rpc := grpc.NewServer(append(s.grpcGate(),
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.ConnectionTimeout(stopGrace), // stopping waits for handshakes
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, MaxConnectionIdle: idleTimeout}),
		// By default gRPC hangs up on a client that pings more than every five minutes.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)...)
	verdictv1.RegisterVerdictServiceServer(rpc, &service{Server: s})
	grpc_health_v1.RegisterHealthServer(rpc, s.watchHealth())
	reflection.Register(rpc)
	return rpc
}

// service is the gRPC API.
type service struct {
	verdictv1.UnimplementedVerdictServiceServer
	*Server
}

func (s *service) Propose(ctx context.Context, in *verdictv1.ProposeRequest) (*verdictv1.ProposeResponse, error) {
	req, p := s.proposeRequest(in)
	return unary(ctx, s.Server, req, p, proposeResponse)
}

func (s *service) Read(ctx context.Context, in *verdictv1.ReadRequest) (*verdictv1.ReadResponse, error) {
	req, p := s.readRequest(in)
	return unary(ctx, s.Server, req, p, readResponse)
}

func (s *service) GetCluster(context.Context, *verdictv1.GetClusterRequest) (*verdictv1.GetClusterResponse, error) {
	return &verdictv1.GetClusterResponse{ClusterFile: s.node.Map().Marshal()}, nil
}

// unary answers one request, unless p has already refused it.
func unary[T any](ctx context.Context, s *Server, req node.Request, p *problem, respond func(node.Result) *T) (*T, error) {
	if p != nil {
		return nil, s.reject(req, p).grpc()
	}
	result, p := s.ask(ctx, grpcCaller(ctx), req)
	if p != nil {
		return nil, p.grpc()
	}
	return respond(result), nil
}

func (s *Server) proposeRequest(in *verdictv1.ProposeRequest) (node.Request, *problem) {
	proposal := paxos.Proposal{Key: string(in.GetKey()), Value: string(in.GetValue())}
	return s.routed(in.GetRoute(), node.Request{Slot: in.GetSlot(), Propose: true, Proposal: proposal})
}

func (s *Server) readRequest(in *verdictv1.ReadRequest) (node.Request, *problem) {
	return s.routed(in.GetRoute(), node.Request{Slot: in.GetSlot(), Wait: in.GetWait().AsDuration()})
}

func (s *Server) routed(route *verdictv1.Route, req node.Request) (node.Request, *problem) {
	if meant, own := route.GetClusterId(), s.node.Map().Cluster; meant != "" && meant != own.String() {
		return req, misdirected.because("this node belongs to cluster %s, not %s; check the endpoints", own, meant)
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

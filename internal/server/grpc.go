package server

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/paxos"
)

func (s *Server) newGRPCServer() *grpc.Server {
	rpc := grpc.NewServer(
		grpc.ConnectionTimeout(stopGrace), // stopping waits for handshakes
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}),
		// By default gRPC hangs up on a client that pings more than every five minutes.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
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
	proposal := paxos.Proposal{Key: string(in.GetKey()), Value: string(in.GetValue())}
	result, p := s.askRouted(ctx, in.GetRoute(), node.Request{Slot: in.GetSlot(), Propose: true, Proposal: proposal})
	if p != nil {
		return nil, p.grpc()
	}
	return &verdictv1.ProposeResponse{Value: []byte(result.Value), Won: result.Outcome == node.Won}, nil
}

func (s *service) Read(ctx context.Context, in *verdictv1.ReadRequest) (*verdictv1.ReadResponse, error) {
	result, p := s.askRouted(ctx, in.GetRoute(), node.Request{Slot: in.GetSlot(), Wait: in.GetWait().AsDuration()})
	if p != nil {
		return nil, p.grpc()
	}
	return &verdictv1.ReadResponse{Value: []byte(result.Value), Decided: result.Outcome == node.Decided}, nil
}

func (s *service) GetCluster(context.Context, *verdictv1.GetClusterRequest) (*verdictv1.GetClusterResponse, error) {
	return &verdictv1.GetClusterResponse{ClusterFile: s.node.Map().Marshal()}, nil
}

func (s *service) askRouted(ctx context.Context, route *verdictv1.Route, req node.Request) (node.Result, *problem) {
	if meant, own := route.GetClusterId(), s.node.Map().Cluster.String(); meant != "" && meant != own {
		return node.Result{}, s.reject(req, misdirected.because("this node belongs to cluster %s, not %s; check the endpoints", own, meant))
	}
	req.Direct = route.GetDirect()
	return s.ask(ctx, req)
}

package server_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
)

func (m *member) dialGRPC() *grpc.ClientConn {
	conn, err := grpc.NewClient(m.addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(m.t, err)
	m.t.Cleanup(func() { conn.Close() })
	return conn
}

// replies returns a check for the results of a call.
func replies(t *testing.T, want proto.Message) func(proto.Message, error) {
	return func(got proto.Message, err error) {
		t.Helper()
		if err != nil || !proto.Equal(got, want) {
			t.Errorf("got {%v}, %v; want {%v}", got, err, want)
		}
	}
}

func fails(t *testing.T, want codes.Code) func(proto.Message, error) {
	return func(_ proto.Message, err error) {
		t.Helper()
		if status.Code(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestGRPCAndHTTPShareAPortAndTheirSlots(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	ctx, rpc, alice := t.Context(), verdictv1.NewVerdictServiceClient(a.dialGRPC()), []byte("alice")

	replies(t, &verdictv1.ReadResponse{})(rpc.Read(ctx, &verdictv1.ReadRequest{Slot: "a b", Wait: durationpb.New(time.Millisecond)}))
	replies(t, &verdictv1.ProposeResponse{Value: alice, Won: true})(rpc.Propose(ctx, &verdictv1.ProposeRequest{Slot: "a b", Value: alice, Key: []byte("k")}))
	replies(t, &verdictv1.ProposeResponse{Value: alice})(rpc.Propose(ctx, &verdictv1.ProposeRequest{Slot: "a b", Value: alice}))
	replies(t, &verdictv1.ReadResponse{Value: alice, Decided: true})(rpc.Read(ctx, &verdictv1.ReadRequest{Slot: "a b"}))
	a.propose("a%20b", "alice", "Idempotency-Key: k").is(201, "alice")

	file := a.cfg.Node.Map.Marshal()
	replies(t, &verdictv1.GetClusterResponse{ClusterFile: file})(rpc.GetCluster(ctx, &verdictv1.GetClusterRequest{}))
	a.get("/v1/cluster").is(200, string(file))
}

func TestGRPCRefusesWhatHTTPRefuses(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	ctx, rpc := t.Context(), verdictv1.NewVerdictServiceClient(a.dialGRPC())
	for _, bad := range []*verdictv1.ProposeRequest{{}, {Slot: "a\n"}, {Slot: "s", Key: make([]byte, 129)}, {Slot: "s", Value: make([]byte, 65537)}} {
		fails(t, codes.InvalidArgument)(rpc.Propose(ctx, bad))
	}
	fails(t, codes.InvalidArgument)(rpc.Read(ctx, &verdictv1.ReadRequest{Slot: "s", Wait: durationpb.New(-time.Second)}))
	fails(t, codes.FailedPrecondition)(rpc.Propose(ctx, &verdictv1.ProposeRequest{Slot: "s", Route: &verdictv1.Route{ClusterId: "another"}}))
	a.read("s").isProblem(404, "undecided")

	b.stop()
	c.stop()
	fails(t, codes.Unavailable)(rpc.Propose(ctx, &verdictv1.ProposeRequest{Slot: "s"}))
}

func TestGRPCHealthFollowsReadiness(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	rpc := health.NewHealthClient(a.dialGRPC())
	serving := &health.HealthCheckResponse{Status: health.HealthCheckResponse_SERVING}
	replies(t, serving)(rpc.Check(t.Context(), &health.HealthCheckRequest{Service: "verdict.v1.VerdictService"}))
	watch, err := rpc.Watch(t.Context(), &health.HealthCheckRequest{})
	must(t, err)
	replies(t, serving)(watch.Recv())
	b.stop()
	c.stop()
	replies(t, &health.HealthCheckResponse{Status: health.HealthCheckResponse_NOT_SERVING})(watch.Recv())
}

func TestGRPCDescribesItself(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	a.start()
	stream, err := reflection.NewServerReflectionClient(a.dialGRPC()).ServerReflectionInfo(t.Context())
	must(t, err)
	must(t, stream.Send(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}))
	services, err := stream.Recv()
	must(t, err)
	if !strings.Contains(services.String(), "verdict.v1.VerdictService") {
		t.Errorf("reflection lists %v", services)
	}
}

package server_test

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
)

func batchOf(in *verdictv1.ProposeRequest) *verdictv1.BatchRequest {
	return &verdictv1.BatchRequest{Calls: []*verdictv1.BatchCall{{Call: &verdictv1.BatchCall_Propose{Propose: in}}}}
}

func TestAKeyInGRPCMetadataNamesTheProposal(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	rpc, v := verdictv1.NewVerdictServiceClient(a.dialGRPC()), []byte("v")
	won := &verdictv1.ProposeResponse{Value: v, Won: true}
	// A stated timeout takes a call from the connection's reader to a handler.
	for slot, more := range map[string][]string{"by-callback": nil, "by-handler": {"verdict-timeout", "1m"}} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), append(more, "idempotency-key", "k")...)
		for _, field := range []string{"", "", "k"} {
			replies(t, won)(rpc.Propose(ctx, &verdictv1.ProposeRequest{Slot: slot, Value: v, Key: []byte(field)}))
		}
		a.propose(slot, "v", "Idempotency-Key: k").is(201, "v")
		got, err := rpc.Batch(ctx, batchOf(&verdictv1.ProposeRequest{Slot: slot, Value: v}))
		must(t, err)
		replies(t, won)(got.GetResults()[0].GetPropose(), nil)
		fails(t, codes.InvalidArgument)(rpc.Propose(ctx, &verdictv1.ProposeRequest{Slot: "other", Value: v, Key: []byte("another")}))
	}
	if got := a.read("other"); got.StatusCode != 404 {
		t.Errorf("a proposal with two keys was decided: %d", got.StatusCode)
	}
}

func TestNoWayInDropsAKeyOrAConditionInSilence(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	rpc, in := verdictv1.NewVerdictServiceClient(a.dialGRPC()), &verdictv1.ProposeRequest{Slot: "s"}
	refused := func(what string, got answer) {
		if got.StatusCode != 400 {
			t.Errorf("%s: %d %s", what, got.StatusCode, got.body)
		}
	}
	for _, pair := range [][]string{
		{"x-idempotency-key", "k"}, {"idempotency_key", "k"}, {"idempotency-key-bin", "k"}, {"if-none-match", "*"}, {"verdict-timeout", "soon"},
	} {
		ctx, header := metadata.AppendToOutgoingContext(t.Context(), pair...), pair[0]+": "+pair[1]
		fails(t, codes.InvalidArgument)(rpc.Propose(ctx, in))
		fails(t, codes.InvalidArgument)(rpc.Batch(ctx, batchOf(in)))
		refused("a batch with "+header, a.askInHTTP1("POST", "/v2/batch", `{"calls": [{"propose": {"slot": "s", "value": ""}}]}`, header))
		if pair[0] != "if-none-match" {
			refused("HTTP/1.1 with "+header, a.askInHTTP1("PUT", "/v1/slots/s", "", header))
			refused("HTTP/2 with "+header, a.askInHTTP2("PUT", "/v1/slots/s", "", header))
		}
	}
	refused("a key in a trailer", a.ask(head("PUT", "/v1/slots/s", "Transfer-Encoding: chunked", "Trailer: idempotency-key")+"0\r\nIdempotency-Key: k\r\n\r\n"))

	in.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 3, protowire.VarintType), 7)) // the key, as a number
	fails(t, codes.InvalidArgument)(rpc.Propose(t.Context(), in))
	if got, err := rpc.Batch(t.Context(), batchOf(in)); err != nil || got.GetResults()[0].GetProblem().GetStatus() != 400 {
		t.Errorf("a batch with an unknown field: %v, %v", got, err)
	}
	a.propose("s", "first", "Idempotency-Key: k", "X-Idempotency-Key: for another service").is(201, "first")
}

func TestAGatewaysOwnKeyStopsNoCallThatNeedsNone(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	rpc, in := verdictv1.NewVerdictServiceClient(a.dialGRPC()), &verdictv1.ProposeRequest{Slot: "s", Key: []byte("k")}
	ctx := metadata.AppendToOutgoingContext(t.Context(), "x-idempotency-key", "the gateway's")
	if got, err := rpc.Propose(ctx, in); !got.GetWon() {
		t.Errorf("a proposal: %v, %v", got, err)
	}
	if got, err := rpc.Batch(ctx, batchOf(in)); err != nil || !got.GetResults()[0].GetPropose().GetWon() {
		t.Errorf("a batch in gRPC: %v, %v", got, err)
	}
	if got := a.askInHTTP1("POST", "/v2/batch", `{"calls": [{"read": {"slot": "s"}}]}`, "X-Idempotency-Key: the gateway's"); got.StatusCode != 200 {
		t.Errorf("a batch of reads: %d %s", got.StatusCode, got.body)
	}
}

func TestAGRPCTargetMayListSeveralAddresses(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	rpc := verdictv1.NewVerdictServiceClient(a.dialGRPC())
	read := func(ctx context.Context, authority string) (*verdictv1.ReadResponse, error) {
		return rpc.Read(ctx, &verdictv1.ReadRequest{Slot: "s"}, grpc.CallAuthority(authority))
	}
	replies(t, &verdictv1.ReadResponse{})(read(t.Context(), a.addr+","+b.addr))
	fails(t, codes.FailedPrecondition)(read(t.Context(), a.addr+",rebound.example"))
}

package server_test

import (
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
)

func TestEveryAnswerNamesItsClusterAndARequestForAnotherIsRefused(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	id := a.cfg.Node.Map.Cluster.String()
	const batch = `{"calls": [{"propose": {"slot": "other", "value": "v"}}]}`
	for _, ask := range []asker{a.askInHTTP1, a.askInHTTP2} {
		ask("PUT", "/v1/slots/other", "v", "Verdict-Cluster: another").isProblem(421, "misdirected")
		ask("POST", "/v2/batch", batch, "Verdict-Cluster: another").isProblem(421, "misdirected")
		ask("GET", "/v1/slots/other", "", "Verdict-Cluster: "+id).isProblem(404, "undecided")
		for _, request := range [][3]string{
			{"PUT", "/v1/slots/s", "value"}, {"GET", "/v1/slots/s"}, {"GET", "/v1/slots/none"}, {"GET", "/v1/decisions"},
			{"POST", "/v2/batch", `{"calls": []}`}, {"GET", "/readyz"}, {"GET", "/v1/"},
		} {
			got := ask(request[0], request[1], request[2])
			if named := got.Header.Get("Verdict-Cluster"); named != id {
				t.Errorf("the answer to %v names %q", request, named)
			}
			if length := got.Header.Get("Verdict-Length"); request[1] == "/v1/slots/s" && length != "5" {
				t.Errorf("the answer to %v gives the length %q", request, length)
			}
		}
	}

	rpc := verdictv1.NewVerdictServiceClient(a.dialGRPC())
	elsewhere := metadata.AppendToOutgoingContext(t.Context(), "verdict-cluster", "another")
	fails(t, codes.FailedPrecondition)(rpc.Propose(elsewhere, &verdictv1.ProposeRequest{Slot: "other"}))
	var headers [3]metadata.MD
	replies(t, &verdictv1.ReadResponse{})(rpc.Read(t.Context(), &verdictv1.ReadRequest{Slot: "other"}, grpc.Header(&headers[0])))
	replies(t, &verdictv1.ProposeResponse{Value: []byte("value")})(rpc.Propose(t.Context(), &verdictv1.ProposeRequest{Slot: "s"}, grpc.Header(&headers[1])))
	replies(t, &verdictv1.BatchResponse{})(rpc.Batch(t.Context(), &verdictv1.BatchRequest{}, grpc.Header(&headers[2])))
	for _, header := range headers {
		if !slices.Equal(header.Get("verdict-cluster"), []string{id}) {
			t.Errorf("an answer in gRPC has the headers %v", header)
		}
	}
}

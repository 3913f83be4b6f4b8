package server_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/cluster/access"
)

func proposalsInJSON(prefix string, count int) string {
	calls := make([]string, count)
	for i := range calls {
		calls[i] = fmt.Sprintf(`{"propose": {"slot": "%s/%d", "value": "v"}}`, prefix, i)
	}
	return `{"calls": [` + strings.Join(calls, ",") + `]}`
}

func proposalsInGRPC(prefix string, count int, value []byte) *verdictv1.BatchRequest {
	batch := new(verdictv1.BatchRequest)
	for i := range count {
		proposal := &verdictv1.ProposeRequest{Slot: fmt.Sprint(prefix, "/", i), Value: value}
		batch.Calls = append(batch.Calls, &verdictv1.BatchCall{Call: &verdictv1.BatchCall_Propose{Propose: proposal}})
	}
	return batch
}

func TestABatchOverItsRateLimitIsPacedAndCompletes(t *testing.T) {
	t.Parallel()
	const rate, size = 200, 300
	l := layOutLocked(t)
	a := l.members[0].as(l.token("limited", access.Rights{Propose: []string{""}, Rate: rate}, tomorrow))
	l.start()
	post := func(ask asker, prefix string, size int, headers ...string) (won, refused int) {
		body := ask("POST", "/v2/batch", proposalsInJSON(prefix, size), headers...).body
		return strings.Count(body, `"won":true`), strings.Count(body, `"status":429`)
	}
	began := time.Now()
	for name, ask := range map[string]asker{"http1": a.askInHTTP1, "http2": a.askInHTTP2} {
		if won, _ := post(ask, name, size); won != size {
			t.Errorf("%s: %d of %d won", name, won, size)
		}
	}
	out, err := verdictv1.NewVerdictServiceClient(a.dialSecureGRPC()).Batch(t.Context(), proposalsInGRPC("grpc", size, nil))
	if err != nil || len(out.GetResults()) != size || slices.ContainsFunc(out.GetResults(), func(r *verdictv1.BatchResult) bool { return !r.GetPropose().GetWon() }) {
		t.Errorf("in gRPC not all won; error %v", err)
	}
	if took := time.Since(began); took.Seconds() < 3.0*size/rate-0.5 {
		t.Errorf("%d calls took only %v", 3*size, took)
	}
	for i, header := range []string{"Verdict-Timeout: 3s", "Prefer: wait=0"} {
		if won, refused := post(a.askInHTTP2, fmt.Sprint(i), 1000, header); won == 0 || refused < 300 {
			t.Errorf("with %s, %d won and %d were told to slow down", header, won, refused)
		}
	}
}

// This test and the next are not parallel. Under the race detector, a thousand calls take a third of their deadline on idle cores.
func TestNoSizeOfAGRPCMessageLooksLikeOverload(t *testing.T) {
	a, _, _ := startCluster(t)
	ctx, rpc, value := t.Context(), verdictv1.NewVerdictServiceClient(a.dialGRPC()), make([]byte, 64<<10)
	large := proposalsInGRPC("large", 70, value)
	fails(t, codes.InvalidArgument)(rpc.Batch(ctx, large))
	fails(t, codes.InvalidArgument)(rpc.Propose(ctx, &verdictv1.ProposeRequest{Slot: "s", Value: make([]byte, 5<<20)}))
	for _, call := range large.GetCalls() {
		replies(t, &verdictv1.ProposeResponse{Value: value, Won: true})(rpc.Propose(ctx, call.GetPropose()))
	}

	rivals := proposalsInGRPC("large", 1000, nil) // of which 70 lose, and are each told 64 KiB
	for _, wantLeft := range []bool{true, false} {
		out, err := rpc.Batch(ctx, rivals)
		must(t, err)
		var left []*verdictv1.BatchCall
		for i, result := range out.GetResults() {
			if p := result.GetProblem(); p.GetType() == "urn:verdict:problem:answer-too-large" && i < 70 {
				left = append(left, rivals.GetCalls()[i])
			} else if got := result.GetPropose(); got.GetWon() == bytes.Equal(got.GetValue(), value) {
				t.Fatalf("call %d: won %t, %d bytes, problem %v", i, got.GetWon(), len(got.GetValue()), p)
			}
		}
		if rivals.Calls = left; len(left) > 0 != wantLeft {
			t.Fatalf("%d calls are left", len(left))
		}
	}
}

func TestTheLargestGRPCAnswerDoesNotLookLikeOverload(t *testing.T) {
	a, _, _ := startCluster(t)
	a.propose("large", string(make([]byte, 64<<10))).is(201, string(make([]byte, 64<<10)))
	var reads verdictv1.BatchRequest
	for range 1000 {
		reads.Calls = append(reads.Calls, &verdictv1.BatchCall{Call: &verdictv1.BatchCall_Read{Read: &verdictv1.ReadRequest{Slot: "large"}}})
	}
	out, err := verdictv1.NewVerdictServiceClient(a.dialGRPC()).Batch(t.Context(), &reads)
	must(t, err)
	problems := map[string]int{}
	for _, result := range out.GetResults() {
		problems[result.GetProblem().GetType()]++
	}
	if problems[""] == 0 || problems[""]+problems["urn:verdict:problem:answer-too-large"] != 1000 {
		t.Errorf("the problems are %v", problems)
	}
}

func TestANameThatAProxyWouldCleanMustBeStatedTwice(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, ask asker) {
		for _, path := range []string{"a//b", "a%2F%2Fc", "/a", "a/", "a/./b", "a/../b", "a/%2E%2E", ".", ".."} {
			name, _ := url.PathUnescape(path)
			again := "Verdict-Slot: " + base64.RawURLEncoding.EncodeToString([]byte(name))
			ask("PUT", "/v1/slots/"+path, "once").isProblem(400, "bad-name")
			ask("PUT", "/v1/slots/"+path, "twice", again).is(201, "twice")
			ask("GET", "/v1/slots/"+path, "").has(again)
			ask("GET", "/v1/slots/"+path, "", again).is(200, "twice")
		}
		ask("PUT", "/v1/slots/.a/.../b.", "v").is(201, "v")
	})
}

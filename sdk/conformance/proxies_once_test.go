package conformance

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestHAProxyHasNoStockClientSendAProposalWithoutAKeyAgain(t *testing.T) {
	if status, again := loseAWinningReply(t, true); again > 0 {
		t.Errorf("a proposal that had won was sent again, and got %d", status)
	}
}

// loseNextReply lets a node act on the next request, and then fail.
func (f *front) loseNextReply() {
	f.meddle(first(func(node int, _ http.ResponseWriter, r *http.Request) bool {
		f.servers[node].Config.Handler.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	}))
}

func TestHAProxySaysThatTheOutcomeIsUnknownForEveryProposalWithoutAKey(t *testing.T) {
	c, f, address := startHAProxyBeforeAFront(t)
	for protocol, inHTTP2 := range map[string]bool{"h1": false, "h2": true} {
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.Client.TLS.RootCAs}, ForceAttemptHTTP2: inHTTP2}
		defer transport.CloseIdleConnections()
		for _, call := range [][3]string{
			{"PUT", "/v1/slots/" + protocol, "v"},
			{"PUT", "/v1/slots/empty-" + protocol, ""},
			{"POST", "/v2/batch", `{"calls": [{"propose": {"slot": "batch-` + protocol + `", "value": "v"}}]}`},
		} {
			f.loseNextReply()
			for _, want := range []int{http.StatusBadGateway, http.StatusOK} { // the second is a proposal of its own, and loses
				request, err := http.NewRequestWithContext(t.Context(), call[0], "https://"+address+call[1], strings.NewReader(call[2]))
				must(t, err)
				request.Header.Set("Authorization", "Bearer "+c.Client.Token())
				response, err := transport.RoundTrip(request)
				must(t, err)
				text, _ := io.ReadAll(response.Body)
				if response.Body.Close(); response.StatusCode != want {
					t.Errorf("%s %v: got %d %s, want %d", protocol, call, response.StatusCode, text, want)
				}
			}
		}
	}

	invoke := c.grpcThrough(t, address)
	f.loseNextReply()
	for _, step := range []struct {
		slot string
		want codes.Code
	}{{"grpc", codes.Unavailable}, {"grpc", codes.OK}, {"", codes.InvalidArgument}} {
		err := invoke("Propose", &verdictv1.ProposeRequest{Slot: step.slot, Value: []byte("v")}, new(verdictv1.ProposeResponse))
		if status.Code(err) != step.want {
			t.Errorf("gRPC, slot %q: got %v, want %v", step.slot, err, step.want)
		}
	}
	f.loseNextReply()
	for _, step := range []struct {
		calls int
		want  codes.Code
	}{{1, codes.Unavailable}, {0, codes.OK}, {1001, codes.InvalidArgument}, {1, codes.OK}} {
		if err := invoke("Batch", batchOfProposals(step.calls, "v"), new(verdictv1.BatchResponse)); status.Code(err) != step.want {
			t.Errorf("gRPC, a batch of %d: got %v, want %v", step.calls, err, step.want)
		}
	}
}

func batchOfProposals(calls int, value string) *verdictv1.BatchRequest {
	var batch verdictv1.BatchRequest
	for i := range calls {
		proposal := &verdictv1.ProposeRequest{Slot: fmt.Sprint("batch/", i), Value: []byte(value)}
		batch.Calls = append(batch.Calls, &verdictv1.BatchCall{Call: &verdictv1.BatchCall_Propose{Propose: proposal}})
	}
	return &batch
}

func TestHAProxyMakesNoHandshakeForEachBatchInGRPC(t *testing.T) {
	c, f, address := startHAProxyBeforeAFront(t, oneThread...)
	var seen sync.Map
	var connections atomic.Int64
	f.meddle(func(node int, _ http.ResponseWriter, r *http.Request) bool {
		if _, old := seen.LoadOrStore(fmt.Sprint(node, r.RemoteAddr), nil); !old {
			connections.Add(1)
		}
		return false
	})
	const batches = 40
	invoke := c.grpcThrough(t, address)
	for calls := range batches {
		var answers verdictv1.BatchResponse
		must(t, invoke("Batch", batchOfProposals(calls, strings.Repeat("v", 8<<10)), &answers)) // the last ones are larger than a buffer
		if len(answers.Results) != calls {
			t.Fatalf("%d calls got %d answers", calls, len(answers.Results))
		}
	}
	if n := connections.Load(); n > batches/2 {
		t.Errorf("%d batches in a row took %d connections", batches, n)
	}
}

// grpcThrough returns a function that calls the service's methods on one connection.
func (c *cluster) grpcThrough(t *testing.T, address string) func(method string, request, response any) error {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{RootCAs: c.Client.TLS.RootCAs})))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Client.Token())
	return func(method string, request, response any) error {
		return conn.Invoke(ctx, "/verdict.v1.VerdictService/"+method, request, response)
	}
}

func TestHAProxySparesAProposalInGRPCItsInnerHopOnlyIfThatHasAKey(t *testing.T) {
	c, f, address := startHAProxyBeforeAFront(t, "listen verdict-inner", "listen verdict-inner\n    http-request set-header Inner-Hop yes")
	var hopped atomic.Bool
	f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
		hopped.Store(r.Header.Get("Inner-Hop") != "")
		return false
	})
	invoke := c.grpcThrough(t, address)
	const keyField, emptyKeyField = "\x1a\x01k", "\x1a\x00"
	for _, value := range []string{"", "v", keyField, strings.Repeat(keyField, 64<<10/3)} {
		for _, field := range []string{"", emptyKeyField, keyField, "\x1a\x01\x00"} {
			request := &verdictv1.ProposeRequest{Slot: "slot", Value: []byte(value), Route: &verdictv1.Route{Direct: true}}
			request.ProtoReflect().SetUnknown([]byte(field))
			must(t, invoke("Propose", request, new(verdictv1.ProposeResponse)))
			if keyless := field == "" || field == emptyKeyField; hopped.Load() != keyless {
				t.Errorf("a value of %d bytes with the field %q took the hop: %t", len(value), field, hopped.Load())
			}
		}
	}
}

// No front stands before the nodes, since that would add a length to their answers.
func TestHAProxyKeepsTheStatusOfAnErrorInGRPC(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", withoutChecks()...)
	invoke := c.grpcThrough(t, address)
	for call, err := range map[string]error{
		"without a key": invoke("Propose", &verdictv1.ProposeRequest{}, new(verdictv1.ProposeResponse)),
		"with a key":    invoke("Propose", &verdictv1.ProposeRequest{Key: []byte("k")}, new(verdictv1.ProposeResponse)),
		"a batch":       invoke("Batch", batchOfProposals(1001, "v"), new(verdictv1.BatchResponse)),
	} {
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("%s: %v", call, err)
		}
	}
}

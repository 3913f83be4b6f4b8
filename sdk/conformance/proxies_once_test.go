package conformance

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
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

	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{RootCAs: c.Client.TLS.RootCAs})))
	must(t, err)
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Client.Token())
	f.loseNextReply()
	for _, step := range []struct {
		slot string
		want codes.Code
	}{{"grpc", codes.Unavailable}, {"grpc", codes.OK}, {"", codes.InvalidArgument}} {
		err := conn.Invoke(ctx, "/verdict.v1.VerdictService/Propose", &verdictv1.ProposeRequest{Slot: step.slot, Value: []byte("v")}, new(verdictv1.ProposeResponse))
		if status.Code(err) != step.want {
			t.Errorf("gRPC, slot %q: got %v, want %v", step.slot, err, step.want)
		}
	}
	var answers verdictv1.BatchResponse
	must(t, conn.Invoke(ctx, "/verdict.v1.VerdictService/Batch", &verdictv1.BatchRequest{}, &answers))
}

package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/client"
)

func TestAnAppendThatWasSentAgainOnANewConnectionStaysInDoubt(t *testing.T) {
	const cluster = "0123456789abcdef0123456789abcdef"
	var requests atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/chains/c" && requests.Add(1) == 2 {
			panic(http.ErrAbortHandler) // this copy may still be carried out
		}
		w.Header().Set("Verdict-Cluster", cluster)
		w.WriteHeader(http.StatusConflict)
		io.WriteString(w, `{"type":"urn:verdict:problem:beyond-head"}`)
	}))
	defer node.Close()
	c, err := client.New([]string{node.Listener.Addr().String()}, client.WithCluster(cluster))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, inDoubt := range []bool{false, true} {
		_, err := c.Chain("c").AppendAfter(t.Context(), 7, []byte("v"))
		if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); unknown != inDoubt || errors.Is(err, client.ErrNotHead) == inDoubt {
			t.Errorf("after %d requests: %#v", requests.Load(), err)
		}
	}
}

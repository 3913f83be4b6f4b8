package admin_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// answering returns the address of a node of the cluster "c".
func answering(t *testing.T, serve http.HandlerFunc) string {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(access.ClusterHeader, "c")
		serve(w, r)
	}))
	t.Cleanup(func() {
		node.CloseClientConnections()
		node.Close()
	})
	return node.Listener.Addr().String()
}

func TestAFrozenNodeIsLeftBeforeTheTimeoutAndNotAskedAgain(t *testing.T) {
	var asked atomic.Int32
	frozen := answering(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" {
			asked.Add(1)
		}
		<-r.Context().Done()
	})
	sound := answering(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") })
	c := &admin.Client{Addresses: []string{frozen, sound}, Cluster: "c", Timeout: time.Hour}
	for range 3 {
		if _, err := c.Spread()[0].Loaded(t.Context(), "tables"); err != nil || asked.Load() > 1 {
			t.Fatal(asked.Load(), err)
		}
	}
}

func TestAnOverloadedNodeIsAskedAgain(t *testing.T) {
	var asked atomic.Int32
	node := answering(t, func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) < 3 {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		fmt.Fprint(w, "{}")
	})
	if _, err := (&admin.Client{Addresses: []string{node}, Cluster: "c", Timeout: time.Hour}).Loaded(t.Context(), "tables"); err != nil {
		t.Error(err)
	}
}

func TestARetirementThatTheClusterHasAlreadyDeletesNothing(t *testing.T) {
	old := stream.Span{Span: seal.Prefix("old/")}
	node := answering(t, func(w http.ResponseWriter, r *http.Request) {
		var answer any = map[string]int{"records": 3000}
		if r.URL.Path == "/v1/books" {
			answer = admin.Books{Receipts: []retention.Receipt{{Order: retention.Order{Span: old, Retire: true}}}}
		}
		_ = json.NewEncoder(w).Encode(answer)
	})
	c := &admin.Client{Addresses: []string{node}, Cluster: "c", Timeout: time.Hour}
	if err := c.CheckSpares(t.Context(), admin.Note{Retired: &old}, false); err != nil {
		t.Error(err)
	}
	if c.CheckSpares(t.Context(), admin.Note{Retired: &stream.Span{Span: seal.Prefix("new/")}}, false) == nil {
		t.Error("another retirement needs no consent")
	}
}

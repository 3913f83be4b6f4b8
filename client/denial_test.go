package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
)

func TestAListingOrAWatchIsDeniedOnlyIfMostNodesRefuseTheCredential(t *testing.T) {
	t.Parallel()
	for denials, want := range map[int64]error{1: nil, 2: nil, 5: client.ErrDenied} {
		start := func() *client.Client {
			var asked atomic.Int64
			var endpoints []string
			for range 5 {
				denies := sync.OnceValue(func() bool { return asked.Add(1) <= denials }) // so those that are asked first do
				node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					if w.Header().Set(access.ClusterHeader, clusterID); denies() {
						http.Error(w, `{"type":"urn:verdict:problem:unauthenticated"}`, http.StatusUnauthorized)
						return
					}
					io.WriteString(w, `{"decisions":[],"cursor":"first"}`+"\n")
				}))
				t.Cleanup(node.Close)
				endpoints = append(endpoints, node.Listener.Addr().String())
			}
			return connect(t, endpoints)
		}
		if _, err := start().ListPage(within(t, patience), client.ListQuery{}); !errors.Is(err, want) {
			t.Errorf("with %d nodes that deny, a listing got %v", denials, err)
		}
		for event, err := range start().Watch(within(t, patience), client.WatchQuery{}) {
			if event.Waiting != "" {
				continue
			}
			if !errors.Is(err, want) {
				t.Errorf("with %d nodes that deny, a watch got %v", denials, err)
			}
			break
		}
	}
}

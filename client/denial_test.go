package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
)

func TestAListingOrAWatchIsDeniedOnlyIfMostNodesRefuseTheCredential(t *testing.T) {
	t.Parallel()
	for denials, want := range map[int64]error{2: nil, 1000: client.ErrDenied} { // a node that denies is asked twice
		start := func() *client.Client {
			var asked atomic.Int64
			var endpoints []string
			for range 3 {
				node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					if w.Header().Set(access.ClusterHeader, clusterID); asked.Add(1) <= denials {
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
			t.Errorf("with up to %d denials, a listing got %v", denials, err)
		}
		for event, err := range start().Watch(within(t, patience), client.WatchQuery{}) {
			if event.Waiting != "" {
				continue
			}
			if !errors.Is(err, want) {
				t.Errorf("with up to %d denials, a watch got %v", denials, err)
			}
			break
		}
	}
}

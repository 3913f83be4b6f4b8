package client_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
)

func TestAWatchDoesNotWaitOutEachFrozenNode(t *testing.T) {
	t.Parallel()
	var endpoints []string
	for range 2 {
		frozen, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer frozen.Close()
		endpoints = append(endpoints, frozen.Addr().String())
	}
	running := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(access.ClusterHeader, clusterID)
		io.WriteString(w, `{"cursor":"first"}`+"\n")
	}))
	defer running.Close()
	c := connect(t, append(endpoints, running.Listener.Addr().String()))
	for event, err := range c.Watch(within(t, time.Minute), client.WatchQuery{}) {
		if event.Cursor != "first" {
			t.Errorf("the feed begins with the wait %q and the error %v", event.Waiting, err)
		}
		return
	}
}

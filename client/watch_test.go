package client_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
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

// A reader takes the first progress of a feed from now as the moment from which nothing is left out.
func TestAFeedFromNowBeginsWithACursorThoughAnEndpointFails(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	var endpoints []string
	for range 3 {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set(access.ClusterHeader, clusterID); r.URL.Path != stream.WatchPath || asked.Add(1) == 1 {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			io.WriteString(w, `{"cursor":"first"}`+"\n")
		}))
		defer node.Close()
		endpoints = append(endpoints, node.Listener.Addr().String())
	}
	for event, err := range connect(t, endpoints).Watch(within(t, time.Minute), client.WatchQuery{FromNow: true}) {
		if event.Cursor != "first" {
			t.Errorf("the feed begins with the wait %q and the error %v", event.Waiting, err)
		}
		return
	}
}

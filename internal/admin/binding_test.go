package admin

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

// The outage ends just after every endpoint has failed to name its cluster.
func TestTheFirstEndpointThatIsBackDoesNotChooseTheCluster(t *testing.T) {
	var back atomic.Bool
	c := &Client{Timeout: time.Minute}
	for _, cluster := range []string{"ours", "stranger"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" {
				back.Store(true)
			}
			if !back.Load() {
				panic(http.ErrAbortHandler)
			}
			w.Header().Set(access.ClusterHeader, cluster)
		}))
		defer server.Close()
		c.Addresses = append(c.Addresses, server.Listener.Addr().String())
	}
	if _, err := c.callAny(t.Context(), http.MethodPost, "/v1/import", nil); !errors.Is(err, access.ErrWrongCluster) {
		t.Errorf("the error is %v", err)
	}
}

func TestAnEndpointThatIsReadyButSlowToNameItsClusterDoesNotChooseIt(t *testing.T) {
	c := &Client{Timeout: 200 * time.Millisecond}
	for _, frozen := range []bool{true, false} {
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if frozen || r.URL.Path == "/v1/cluster" {
				<-r.Context().Done()
			}
		}))
		defer server.Close()
		c.Addresses = append(c.Addresses, server.Listener.Addr().String())
	}
	_, err := c.callAny(t.Context(), http.MethodPost, "/v1/import", nil)
	if _, unavailable := errors.AsType[UnavailableError](err); !unavailable {
		t.Errorf("the error is %v", err)
	}
}

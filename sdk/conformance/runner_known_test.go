//go:build known

package conformance

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The runner knows only a gateway, which gives it no map, and goes down for good as the claim wins. The timeout stands for the 30 s.
func TestKnownIssueARunnerThatExitsInALongOutageLeavesItsClaim(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: c.Nodes[0].Addr})
	proxy.Transport = &http.Transport{TLSClientConfig: c.Client.TLS.Clone()}
	secret, err := os.ReadFile(c.file(token))
	must(t, err)
	var claimed atomic.Pointer[string]
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(secret)))
		if claimed.Load() != nil {
			panic(http.ErrAbortHandler)
		} else if !strings.HasPrefix(r.URL.Path, stream.OncePath) {
			refuse(503, "unavailable")(0, w, r)
			return
		}
		answer := httptest.NewRecorder()
		if r.Method == http.MethodPost {
			proxy.ServeHTTP(answer, r)
		}
		if answer.Code == http.StatusCreated {
			claimed.Store(new(path.Base(r.URL.Path)))
		}
		panic(http.ErrAbortHandler)
	}))
	defer gateway.Close()
	for try := 0; claimed.Load() == nil; try++ { // on a busy machine a runner may give up before its claim has arrived
		if code, said := command(t, []string{"once", "run", "--timeout", "2s", fmt.Sprint("pay", try), "--", "echo", "paid"}, endpoints(gateway.Listener.Addr().String()), c.pin()); code != 4 || try == 10 {
			t.Fatal(code, said)
		}
	}
	var broken error
	if code, said := command(t, []string{"once", "run", "--no-wait", "--timeout", patience.String(), *claimed.Load(), "--", "true"}, c.settings()...); code == 4 && strings.Contains(said, "has not ended") {
		broken = errors.New("the command has never run, and its name needs a takeover")
	} else {
		t.Log(code, said)
	}
	known.Issue(t, broken)
}

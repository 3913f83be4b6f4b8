package conformance

import (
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
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// outage is a gateway that gives a runner no map, and goes down for some time as a claim wins. It may or may not answer that claim first.
type outage struct {
	address string
	claimed atomic.Pointer[string] // the name
	upAt    atomic.Pointer[time.Time]
}

func (c *cluster) startOutage(t *testing.T, lasts time.Duration, answersClaim bool) *outage {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: c.Nodes[0].Addr})
	proxy.Transport = &http.Transport{TLSClientConfig: c.Client.TLS.Clone()}
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	secret, err := os.ReadFile(c.file(token))
	must(t, err)
	o := new(outage)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.Method == http.MethodPost && r.StatusCode == http.StatusCreated {
			o.upAt.CompareAndSwap(nil, new(time.Now().Add(lasts)))
			o.claimed.CompareAndSwap(nil, new(path.Base(r.Request.URL.Path)))
		}
		if !answersClaim && o.isDown() {
			return http.ErrAbortHandler
		}
		return nil
	}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(secret))); o.isDown() {
			panic(http.ErrAbortHandler)
		} else if strings.HasPrefix(r.URL.Path, stream.OncePath) {
			proxy.ServeHTTP(w, r)
		} else {
			refuse(503, "unavailable")(0, w, r)
		}
	}))
	t.Cleanup(gateway.Close)
	o.address = gateway.Listener.Addr().String()
	return o
}

func (o *outage) isDown() bool { return o.upAt.Load() != nil && time.Now().Before(*o.upAt.Load()) }

func TestARunnerOutlastsALongOutage(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, []string{"claim", "result"}, func(t *testing.T, owed string) {
		o := c.startOutage(t, 50*time.Second, owed == "result")
		var code int
		var said string
		for try := 0; o.claimed.Load() == nil && try < 10; try++ { // on a busy machine a runner may give up before it has sent a claim
			code, said = command(t, []string{"once", "run", fmt.Sprint(owed, try), "--", "echo", "paid"}, endpoints(o.address), c.pin())
		}
		if code != 0 || strings.Count(said, "paid") != 1 || !strings.Contains(said, "The runner waits") {
			t.Fatalf("exit %d, after %q", code, said)
		}
		if code, said = command(t, []string{"once", "run", "--timeout", patience.String(), *o.claimed.Load(), "--", "false"}, c.settings()...); code != 0 || said != "paid\n" {
			t.Errorf("the next caller exits %d, after %q", code, said)
		}
	})
}

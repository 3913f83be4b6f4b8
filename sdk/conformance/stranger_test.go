package conformance

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// startPlain starts a cluster without TLS, so that nothing but its name tells it from another.
func startPlain(t *testing.T, nodes int) *cluster {
	c := &cluster{Cluster: localtest.Start(t, local.Config{Nodes: nodes, Groups: 4})}
	var err error
	c.direct, err = client.New(c.Endpoints(), client.WithCluster(c.ID()))
	must(t, err)
	t.Cleanup(func() { c.direct.Close() })
	return c
}

func startTwo(t *testing.T) (ours, stranger *cluster) {
	installed(t)
	t.Parallel()
	return startPlain(t, 5), startPlain(t, 3)
}

func (c *cluster) expectEmpty(t *testing.T) {
	t.Helper()
	for d, err := range c.direct.List(t.Context(), client.ListQuery{}) {
		must(t, err)
		t.Errorf("%q was decided at the wrong cluster", d.Slot)
	}
}

// servePlain serves both versions of HTTP in plain text, and returns its address.
func servePlain(t *testing.T, handler http.Handler) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	return serveAt(t, listener, handler)
}

func serveAt(t *testing.T, listener net.Listener, handler http.Handler) string {
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// passTo is a proxy that drops Upgrade, and sends each request to the address that the function returns.
func passTo(address func() string) *httputil.ReverseProxy {
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: address()})
			r.Out.Header.Del("Upgrade")
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
}

// only starts a client that reaches nothing but its endpoints.
func (c *cluster) only(t *testing.T, name string, environment ...string) *driver {
	return startDriver(t, name, slices.Concat(environment, c.outOfReach(), []string{c.pin()})...)
}

// outOfReach keeps the Go client from the nodes that it finds in the map.
func (c *cluster) outOfReach() (environment []string) {
	for _, node := range c.Nodes {
		environment = append(environment, relayVariable+portOf(node.Addr)+"=127.0.0.1:1")
	}
	return environment
}

// propose runs the command line, and returns its exit code and what it said.
func propose(t *testing.T, slot, value string, environment ...string) (int, string) {
	return command(t, []string{"propose", "--timeout", patience.String(), slot, value}, environment...)
}

func command(t *testing.T, args []string, environment ...string) (int, string) {
	command := exec.Command(localtest.Binary(t), args...)
	command.Env = append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	if _, exited := errors.AsType[*exec.ExitError](err); !exited {
		must(t, err)
	}
	return command.ProcessState.ExitCode(), string(output)
}

func (r result) blamesAnEndpoint(t *testing.T) {
	t.Helper()
	if !strings.Contains(r.is(t, "Invalid")[1], "wrong cluster") {
		t.Errorf("the error is %q", r[1])
	}
}

func TestAClientWithEndpointsMustKnowItsCluster(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	other := strings.Repeat("ab", 16)
	write(t, c.file("nameless"), []byte("secret\n"))
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		expectNoClient(t, name, []string{endpoints(c.Endpoints()...)}, "set VERDICT_CLUSTER")
		expectNoClient(t, name, c.settings(c.credential("nameless")), "set VERDICT_CLUSTER")
		expectNoClient(t, name, []string{endpoints(c.Endpoints()...), "VERDICT_CLUSTER=production"}, "32 hex digits")
		for _, credential := range []string{certificate, token} {
			expectNoClient(t, name, c.settings(c.credential(credential), "VERDICT_CLUSTER="+other), c.ID(), other)
			c.driver(t, name, c.credential(credential)).propose(name+credential, "v").is(t, "won", "v")
		}
	})
}

// One authority may serve a firm's several clusters, so TLS alone does not keep them apart.
func TestACredentialKeepsItsClientFromAnotherClusterOfTheSameAuthority(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	stranger := startPlain(t, 3)
	f, elsewhere := c.startFront(t), passTo(func() string { return stranger.Nodes[0].Addr })
	f.meddlesWithProbes.Store(true)
	f.meddle(func(_ int, w http.ResponseWriter, r *http.Request) bool {
		elsewhere.ServeHTTP(w, r)
		return true
	})
	forEach(t, clients, func(t *testing.T, name string) {
		for _, credential := range []string{certificate, token} {
			d := c.driver(t, name, f.environment[0], c.credential(credential))
			d.propose(name, "v").blamesAnEndpoint(t)
			d.read(name).blamesAnEndpoint(t)
			d.begin("wait", patience, name).result().blamesAnEndpoint(t)
			d.begin("proposeMany", patience, name, "v").result().blamesAnEndpoint(t)
			d.list(patience, name, 0)[0].blamesAnEndpoint(t)
		}
	})
	stranger.expectEmpty(t)
}

func TestWithNoSettingAClientReachesVerdictDevAndKeepsToThatCluster(t *testing.T) {
	first, second := startTwo(t)
	var node atomic.Pointer[string]
	node.Store(&first.Nodes[0].Addr)
	for _, address := range []string{"127.0.0.1:7400", "127.0.0.1:7402", "127.0.0.1:7404"} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Skip("needs the ports of verdict dev:", err)
		}
		serveAt(t, listener, passTo(func() string { return *node.Load() }))
	}
	drivers := map[string]*driver{}
	for _, name := range clients {
		drivers[name] = startDriver(t, name, first.outOfReach()...)
		drivers[name].propose(name, "v").is(t, "won", "v")
	}
	node.Store(&second.Nodes[0].Addr)
	forEach(t, clients, func(t *testing.T, name string) {
		drivers[name].read(name).blamesAnEndpoint(t)
		drivers[name].propose(name, "w").blamesAnEndpoint(t)
	})
	second.expectEmpty(t)
}

func TestNoClientUsesAStrangerThatAnswersFirst(t *testing.T) {
	ours, stranger := startTwo(t)
	far := strings.Split(strings.TrimPrefix(ours.startRelays(t, 400*time.Millisecond).environment[5], endpoints()), ",")[0]
	stale := endpoints(stranger.Nodes[0].Addr, stranger.Nodes[1].Addr, far)
	forEach(t, clients, func(t *testing.T, name string) {
		startDriver(t, name, stale, ours.pin()).propose(name, "v").is(t, "won", "v")
		ours.holds(name).is(t, "value", "v")
	})
	if code, said := propose(t, "cli", "v", stale, ours.pin()); code != 0 {
		t.Errorf("verdict propose exits %d, and says %q", code, said)
	}
	stranger.expectEmpty(t)
}

func TestAPinnedClientPassesOverTheStrangerEvenIfNothingElseIsInReach(t *testing.T) {
	ours, stranger := startTwo(t)
	mostlyWrong := endpoints(append(stranger.Endpoints(), ours.Nodes[0].Addr)...)
	forEach(t, clients, func(t *testing.T, name string) {
		d := startDriver(t, name, mostlyWrong, ours.pin())
		for i := range 20 {
			d.propose(fmt.Sprint(name, i), "v").is(t, "won", "v")
		}
		startDriver(t, name, endpoints(stranger.Endpoints()...), ours.pin()).propose(name, "v").blamesAnEndpoint(t)
		startDriver(t, name, endpoints(stranger.Nodes[0].Addr, "127.0.0.1:1"), ours.pin()).begin("propose", brief, name, "v", "").result().is(t, "Unavailable")
	})
	for want, given := range []string{mostlyWrong, endpoints(stranger.Endpoints()...)} {
		if code, said := propose(t, "cli", "v", given, ours.pin()); code != want {
			t.Errorf("verdict propose exits %d, and says %q", code, said)
		}
	}
	stranger.expectEmpty(t)
}

// However long the right endpoints are silent, that is no reason to believe the others.
func TestSilenceDoesNotLeaveTheChoiceToAStranger(t *testing.T) {
	const longerThanAnyTimer = 5 * time.Second
	ours, stranger := startTwo(t)
	right, wrong := ours.Endpoints(), stranger.Endpoints()
	localtest.Apply(t, ours.Cluster, "pause", 0)
	localtest.Apply(t, ours.Cluster, "pause", 1)
	timingOut := servePlain(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Second)
		w.WriteHeader(http.StatusGatewayTimeout)
	}))
	lists := map[string]string{
		"one of two":     endpoints(right[0], wrong[0]),
		"two of five":    endpoints(right[0], right[1], "127.0.0.1:1", wrong[0], wrong[1]),
		"a refusal":      endpoints("127.0.0.1:1", wrong[0]),
		"no such name":   endpoints(strings.Repeat("x", 64)+".invalid:7400", wrong[0]), // too long a label to be sent to any resolver
		"a slow failure": endpoints(timingOut, wrong[0]),
	}
	var drivers sync.Map
	forEach(t, slices.Collect(maps.Keys(lists)), func(t2 *testing.T, list string) {
		forEach(t2, append([]string{"propose", "export"}, clients...), func(t2 *testing.T, name string) {
			if !slices.Contains(clients, name) {
				args := map[string][]string{"propose": {"slot", "v"}, "export": {"--output", filepath.Join(t2.TempDir(), "export")}}[name]
				if code, said := command(t2, append([]string{name, "--timeout", longerThanAnyTimer.String()}, args...), lists[list], ours.pin()); code != 4 {
					t2.Errorf("it exits %d, and says %q", code, said)
				}
				return
			}
			d := startDriver(t, name, lists[list], ours.pin())
			drivers.Store(list+name, d)
			d.begin("propose", longerThanAnyTimer, name, "v", "").result().is(t2, "Unavailable")
		})
	})
	localtest.Apply(t, ours.Cluster, "resume", 0)
	forEach(t, clients, func(t *testing.T, name string) {
		d, _ := drivers.Load("one of two" + name)
		d.(*driver).propose(name, "v").is(t, "won", "v")
	})
	stranger.expectEmpty(t)
}

// silentAt takes connections at an address, and says nothing.
func silentAt(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", address)
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener.Addr().String()
}

// Three nodes have been replaced, and the list still has their addresses.
func TestAPinnedClientIsServedThoughHalfOfItsListIsGone(t *testing.T) {
	installed(t)
	t.Parallel()
	c := startPlain(t, 3)
	list := endpoints(append(c.Endpoints(), silentAt(t, "127.0.0.1:0"), "127.0.0.1:1", "127.0.0.1:2")...)
	forEach(t, clients, func(t *testing.T, name string) {
		startDriver(t, name, list, c.pin()).propose(name, "v").is(t, "won", "v")
	})
}

// The Go client lists on connections of its own, which a balancer may lead elsewhere than its stream.
func TestOneListingFromAStrangerDoesNotStopAClientForGood(t *testing.T) {
	ours, stranger := startTwo(t)
	forEach(t, clients, func(t *testing.T, name string) {
		var astray atomic.Bool
		home, away := passTo(func() string { return ours.Nodes[0].Addr }), passTo(func() string { return stranger.Nodes[0].Addr })
		d := ours.only(t, name, endpoints(servePlain(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/decisions" && astray.Swap(false) {
				away.ServeHTTP(w, r)
			} else {
				home.ServeHTTP(w, r)
			}
		}))))
		d.propose(name, "v").is(t, "won", "v")
		astray.Store(true)
		d.list(patience, name, 0)
		eventually(t, "it is served again", func() bool { return d.read(name).kind() == "value" })
	})
}

// nginx says 404 or 302 for an answer that it has lost, if its error_page is missing or elsewhere.
func TestAProxysOwnRejectionDoesNotSayThatNothingWasProposed(t *testing.T) {
	installed(t)
	t.Parallel()
	c := startPlain(t, 3)
	node := passTo(func() string { return c.Nodes[0].Addr })
	forEach(t, clients, func(t *testing.T, name string) {
		var status atomic.Int64
		d := c.only(t, name, endpoints(servePlain(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body) // the client notices a failure
			if r.Body = io.NopCloser(bytes.NewReader(body)); !strings.Contains(r.URL.Path+string(body), "unheard") {
				node.ServeHTTP(w, r)
				return
			}
			node.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(int(status.Load()))
		}))))
		for _, code := range []int64{http.StatusNotFound, http.StatusFound, http.StatusForbidden} {
			status.Store(code)
			for _, args := range [][]string{{"propose", "v", ""}, {"proposeMany", "v"}} {
				slot := fmt.Sprint("unheard ", name, code, args[0])
				eventually(t, "the proposal is sent", func() bool {
					r := d.begin(args[0], 2*brief, append([]string{slot}, args[1:]...)...).result()
					if r.kind() != "Unavailable" {
						r.is(t, "OutcomeUnknown")
					}
					return r.kind() != "Unavailable"
				})
			}
		}
	})
}

// It says 404 to every call, and may still pass probes on. The sound endpoint is the slower one.
func TestAnEndpointThatHasBecomeAnotherWebServerCostsNoCallItsAnswer(t *testing.T) {
	installed(t)
	t.Parallel()
	c := startPlain(t, 3)
	node := passTo(func() string { return c.Nodes[0].Addr })
	sound := servePlain(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(20 * time.Millisecond)
		node.ServeHTTP(w, r)
	}))
	forEach(t, clients, func(t *testing.T, name string) {
		for _, passes := range []string{"", "/readyz"} {
			var changed atomic.Bool
			d := c.only(t, name, endpoints(sound, servePlain(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if changed.Load() && r.URL.Path != passes {
					http.NotFound(w, r)
				} else {
					node.ServeHTTP(w, r)
				}
			}))))
			for i := range 40 {
				changed.Store(i >= 25)
				slot := fmt.Sprint(name, passes, i)
				d.propose(slot, "v").is(t, "won", "v")
				d.read(slot).is(t, "value", "v")
			}
		}
	})
}

func TestABalancerThatTurnsToAnotherClusterGetsNothingDecidedThere(t *testing.T) {
	ours, stranger := startTwo(t)
	forEach(t, clients, func(t *testing.T, name string) {
		var node atomic.Pointer[string]
		node.Store(&ours.Nodes[0].Addr)
		d := ours.only(t, name, endpoints(servePlain(t, passTo(func() string { return *node.Load() }))))
		d.propose(name, "v").is(t, "won", "v")
		node.Store(&stranger.Nodes[0].Addr)
		for _, r := range []result{d.propose(name, "w"), d.begin("proposeMany", patience, name, "w").result(), d.read(name)} {
			if r.kind() != "OutcomeUnknown" {
				r.blamesAnEndpoint(t)
			}
		}
		node.Store(&ours.Nodes[0].Addr)
		eventually(t, "it is served again", func() bool { return d.read(name).kind() == "value" })
	})
	stranger.expectEmpty(t)
}

func TestANewClientIsServedThoughEndpointsAreDownOrFrozen(t *testing.T) {
	c := startCluster(t, local.Config{})
	localtest.Apply(t, c.Cluster, "kill", 0)
	localtest.Apply(t, c.Cluster, "pause", 1)
	forEach(t, clients, func(t *testing.T, name string) {
		d := c.driver(t, name)
		d.propose(name+"/a minority", "v").is(t, "won", "v")
		c.driver(t, name, endpoints(c.Endpoints()[:3]...)).propose(name+"/all but one", "v").is(t, "won", "v")
	})
}

// Two endpoints serve a page of their own, and two drop Verdict's headers from all but the Go client's stream.
func TestAnAnswerThatNamesNoClusterDoesNotCount(t *testing.T) {
	installed(t)
	t.Parallel()
	c := startPlain(t, 3)
	maintenance := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/octet-stream")
		io.WriteString(w, "down for maintenance")
	})
	node, stripped := passTo(func() string { return c.Nodes[0].Addr }), passTo(func() string { return c.Nodes[1].Addr })
	stripped.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path != "/v1/stream" {
			r.Header.Del("Verdict-Cluster")
			r.Header.Del("Verdict-Length")
		}
		return nil
	}
	onlyProbesPass := func(to http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			map[bool]http.Handler{true: node, false: to}[r.URL.Path == "/readyz"].ServeHTTP(w, r)
		})
	}
	var bad []string
	for _, handler := range []http.Handler{maintenance, onlyProbesPass(maintenance), stripped, onlyProbesPass(stripped)} {
		bad = append(bad, servePlain(t, handler))
	}
	forEach(t, clients, func(t *testing.T, name string) {
		d := startDriver(t, name, endpoints(append(bad[:4:4], c.Nodes[2].Addr)...), c.pin())
		for i := range 20 {
			slot := fmt.Sprint(name, i)
			d.read(slot).is(t, "Undecided")
			d.propose(slot, "v").is(t, "won", "v")
			d.read(slot).is(t, "value", "v")
		}
		if name == "go" {
			c.only(t, name, endpoints(bad[2])).read(name+"0").is(t, "value", "v")
			c.only(t, name, endpoints(bad[:2]...)).begin("read", brief, name+"0").result().is(t, "Unavailable")
			return
		}
		d = startDriver(t, name, endpoints(bad...), c.pin())
		for _, call := range []*call{d.begin("read", 2*brief, name+"0"), d.begin("read", 2*brief, name), d.begin("readMany", 2*brief, name+"0")} {
			call.result().is(t, "Unavailable")
		}
		eventually(t, "it says why", func() bool { return strings.Contains(d.begin("read", brief, name).result()[1], "names no cluster") })
	})
}

// cutWriter passes on half of an answer's first part, and ends it as if that were all.
type cutWriter struct {
	http.ResponseWriter
	keepLength bool
	once       sync.Once
}

func (w *cutWriter) WriteHeader(status int) {
	if !w.keepLength {
		w.Header().Del("Content-Length")
	}
	w.ResponseWriter.WriteHeader(status)
	w.ResponseWriter.(http.Flusher).Flush()
}

func (w *cutWriter) Write(b []byte) (int, error) {
	w.once.Do(func() { w.ResponseWriter.Write(b[:len(b)/2]) })
	return len(b), nil
}

func TestAnAnswerThatIsCutShortAndEndedNeatlyIsAskedForAgain(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	value := strings.Repeat("pay 100.00\n", 2000)
	forEach(t, clients, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.only(t, name, append(f.environment, "VERDICT_CA="+c.file("ca.pem"))...)
		var cuts atomic.Int64
		var keepLength atomic.Bool
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if r.Header.Del("Upgrade"); r.Header.Get("Cut") != "" || cuts.Add(-1) < 0 {
				return false
			}
			r.Header.Set("Cut", "yes")
			f.servers[node].Config.Handler.ServeHTTP(&cutWriter{ResponseWriter: w, keepLength: keepLength.Load()}, r)
			return true
		})
		d.propose(name, value).is(t, "won", value)
		for _, keep := range []bool{true, false} {
			keepLength.Store(keep)
			for _, op := range []string{"read", "readMany"} {
				cuts.Store(3)
				d.begin(op, patience, name).result().is(t, "value", value)
			}
			cuts.Store(3)
			d.propose(name, "rival").is(t, "lost", value)
		}
	})
}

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
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// startPlain starts a cluster without TLS, so that nothing but its name tells it from another.
func startPlain(t *testing.T, nodes int) *cluster {
	c := &cluster{Cluster: localtest.Start(t, local.Config{Nodes: nodes, Groups: 4})}
	var err error
	c.direct, err = client.New(c.Endpoints())
	must(t, err)
	t.Cleanup(func() { c.direct.Close() })
	return c
}

func startTwo(t *testing.T) (ours, stranger *cluster) {
	installed(t)
	t.Parallel()
	return startPlain(t, 5), startPlain(t, 3)
}

func (c *cluster) pin(t *testing.T) string {
	m, err := topology.Load(c.File)
	must(t, err)
	return "VERDICT_CLUSTER=" + m.Cluster.String()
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
	server := httptest.NewUnstartedServer(handler)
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
	for _, node := range c.Nodes {
		environment = append(environment, relayVariable+portOf(node.Addr)+"=127.0.0.1:1")
	}
	return startDriver(t, name, environment...)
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
	if !strings.Contains(r.is(t, "Invalid")[1], "leads to the wrong cluster") {
		t.Errorf("the error is %q", r[1])
	}
}

func TestEndpointsThatDisagreeFailEveryCallThoughTheStrangerAnswersFirst(t *testing.T) {
	ours, stranger := startTwo(t)
	far := strings.Split(strings.TrimPrefix(ours.startRelays(t, 400*time.Millisecond).environment[5], endpoints()), ",")[0]
	stale := endpoints(stranger.Nodes[0].Addr, stranger.Nodes[0].Addr, far) // to name one twice is no majority
	forEach(t, clients, func(t *testing.T, name string) {
		d := startDriver(t, name, stale)
		d.propose(name, "v").blamesAnEndpoint(t)
		d.read(name).blamesAnEndpoint(t)
		d.begin("wait", patience, name).result().blamesAnEndpoint(t)
		d.begin("proposeMany", patience, name, "v").result().blamesAnEndpoint(t)
		d.list(patience, name, 0)[0].blamesAnEndpoint(t)
	})
	for range 3 {
		if code, said := propose(t, "cli", "v", stale); code != 1 || !strings.Contains(said, "leads to the wrong cluster") {
			t.Errorf("verdict propose exits %d, and says %q", code, said)
		}
	}
	ours.expectEmpty(t)
	stranger.expectEmpty(t)
}

// A client that hears from the stranger in time fails. One that does not takes the cluster of most of its endpoints.
func TestProcessesWithOneStaleEndpointNeverBothWin(t *testing.T) {
	ours, stranger := startTwo(t)
	stale := endpoints(ours.Nodes[0].Addr, ours.Nodes[1].Addr, stranger.Nodes[0].Addr)
	forEach(t, clients, func(t *testing.T, name string) {
		d := startDriver(t, name, stale)
		for i := range 20 {
			if r := d.propose(fmt.Sprint(name, i), "v"); r.kind() != "won" {
				r.blamesAnEndpoint(t)
			}
		}
	})
	for i := range 10 {
		if code, said := propose(t, fmt.Sprint("cli", i), "v", stale); code > 1 {
			t.Errorf("verdict propose exits %d, and says %q", code, said)
		}
	}
	stranger.expectEmpty(t)
}

func TestAPinnedClientPassesOverTheStrangerEvenIfNothingElseIsInReach(t *testing.T) {
	ours, stranger := startTwo(t)
	mostlyWrong := endpoints(append(stranger.Endpoints(), ours.Nodes[0].Addr)...)
	forEach(t, clients, func(t *testing.T, name string) {
		d := startDriver(t, name, mostlyWrong, ours.pin(t))
		for i := range 20 {
			d.propose(fmt.Sprint(name, i), "v").is(t, "won", "v")
		}
		startDriver(t, name, endpoints(stranger.Endpoints()...), ours.pin(t)).propose(name, "v").blamesAnEndpoint(t)
		startDriver(t, name, endpoints(stranger.Nodes[0].Addr, "127.0.0.1:1"), ours.pin(t)).begin("propose", brief, name, "v", "").result().is(t, "Unavailable")
	})
	for want, given := range []string{mostlyWrong, endpoints(stranger.Endpoints()...)} {
		if code, said := propose(t, "cli", "v", given, ours.pin(t)); code != want {
			t.Errorf("verdict propose exits %d, and says %q", code, said)
		}
	}
	stranger.expectEmpty(t)
}

func TestAClientThatFoundOnlyTheStrangerStopsOnceItHearsOfAnotherCluster(t *testing.T) {
	ours, stranger := startTwo(t)
	localtest.Apply(t, ours.Cluster, "kill", 0)
	drivers := map[string]*driver{}
	for _, name := range clients {
		drivers[name] = startDriver(t, name, endpoints(ours.Nodes[0].Addr, stranger.Nodes[0].Addr))
	}
	forEach(t, clients, func(t *testing.T, name string) { drivers[name].read(name).is(t, "Undecided") })
	localtest.StartAll(t, ours.Cluster)
	forEach(t, clients, func(t *testing.T, name string) {
		eventually(t, "it stops", func() bool { return drivers[name].read(name).kind() != "Undecided" })
		drivers[name].propose(name, "v").blamesAnEndpoint(t)
	})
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
		"a slow failure": endpoints(timingOut, wrong[0]),
	}
	var drivers sync.Map
	forEach(t, slices.Collect(maps.Keys(lists)), func(t2 *testing.T, list string) {
		forEach(t2, append([]string{"propose", "export"}, clients...), func(t2 *testing.T, name string) {
			if !slices.Contains(clients, name) {
				args := map[string][]string{"propose": {"slot", "v"}, "export": {"--output", filepath.Join(t2.TempDir(), "export")}}[name]
				if code, said := command(t2, append([]string{name, "--timeout", longerThanAnyTimer.String()}, args...), lists[list]); code != 4 {
					t2.Errorf("it exits %d, and says %q", code, said)
				}
				return
			}
			d := startDriver(t, name, lists[list])
			drivers.Store(list+name, d)
			d.begin("propose", longerThanAnyTimer, name, "v", "").result().is(t2, "Unavailable")
			eventually(t2, "it says why", func() bool { return strings.Contains(d.begin("read", brief, name).result()[1], "is silent") })
		})
	})
	localtest.Apply(t, ours.Cluster, "resume", 0)
	forEach(t, clients, func(t *testing.T, name string) {
		d, _ := drivers.Load("one of two" + name)
		d.(*driver).propose(name, "v").blamesAnEndpoint(t)
	})
	stranger.expectEmpty(t)
}

// These fail at once, though nothing has come from the endpoint, which may be up and the right one.
func TestAnEndpointThatWasNotReachedHasNotRefused(t *testing.T) {
	installed(t)
	t.Parallel()
	stranger := startPlain(t, 3)
	lists := map[string]string{ // neither sends a packet
		"no route":     endpoints("224.0.0.1:7400", "224.0.0.2:7400", stranger.Nodes[0].Addr),
		"no such name": endpoints(strings.Repeat("x", 64)+".invalid:7400", stranger.Nodes[0].Addr),
	}
	const longerThanAnyTimer = 5 * time.Second
	commands := map[string][]string{"propose": {"slot", "v"}, "status": {"--can-stop", "n0"}}
	forEach(t, slices.Collect(maps.Keys(lists)), func(t *testing.T, list string) {
		forEach(t, slices.AppendSeq(slices.Clone(clients), maps.Keys(commands)), func(t *testing.T, name string) {
			if args, ok := commands[name]; ok {
				if code, said := command(t, append([]string{name, "--timeout", longerThanAnyTimer.String()}, args...), lists[list]); code != 4 {
					t.Errorf("it exits %d, and says %q", code, said)
				}
				return
			}
			startDriver(t, name, lists[list]).begin("propose", longerThanAnyTimer, name, "v", "").result().is(t, "Unavailable")
			startDriver(t, name, lists[list], stranger.pin(t)).read(name).is(t, "Undecided")
		})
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

// A cluster is left running after a move. Its map has an address that is now the right cluster's, and silent.
func TestALeftOverClusterIsNotChosenWhileTheRightEndpointsAreSilent(t *testing.T) {
	installed(t)
	t.Parallel()
	whole, robbed := startPlain(t, 3), startPlain(t, 3)
	localtest.Apply(t, robbed.Cluster, "kill", 2)
	reused, right := silentAt(t, robbed.Nodes[2].Addr), silentAt(t, "127.0.0.1:0")
	lists := map[string]string{
		"its map has most of the list": endpoints(robbed.Nodes[0].Addr, reused, right),
		"its map has all of the list":  endpoints(robbed.Nodes[0].Addr, reused),
		"it is half of the list":       endpoints(append(whole.Endpoints(), right, silentAt(t, "127.0.0.1:0"), "127.0.0.1:1")...),
	}
	const longerThanAnyTimer = 6 * time.Second
	commands := map[string][]string{"propose": {"slot", "v"}, "export": {"--output", filepath.Join(t.TempDir(), "export")}, "status": {"--can-stop", "n0"}}
	forEach(t, slices.Collect(maps.Keys(lists)), func(t *testing.T, list string) {
		forEach(t, slices.AppendSeq(slices.Clone(clients), maps.Keys(commands)), func(t *testing.T, name string) {
			if args, ok := commands[name]; ok {
				if code, said := command(t, append([]string{name, "--timeout", longerThanAnyTimer.String()}, args...), lists[list]); code != 4 {
					t.Errorf("it exits %d, and says %q", code, said)
				}
				return
			}
			d := startDriver(t, name, lists[list])
			d.begin("propose", longerThanAnyTimer, name, "v", "").result().is(t, "Unavailable")
			eventually(t, "it says what to do", func() bool { return strings.Contains(d.begin("read", brief, name).result()[1], "VERDICT_CLUSTER") })
		})
	})
	whole.expectEmpty(t)
	robbed.expectEmpty(t)
}

// Three nodes have been replaced, and the list still has their addresses.
func TestAPinnedClientIsServedThoughHalfOfItsListIsGone(t *testing.T) {
	installed(t)
	t.Parallel()
	c := startPlain(t, 3)
	list := endpoints(append(c.Endpoints(), silentAt(t, "127.0.0.1:0"), "127.0.0.1:1", "127.0.0.1:2")...)
	forEach(t, clients, func(t *testing.T, name string) {
		startDriver(t, name, list, c.pin(t)).propose(name, "v").is(t, "won", "v")
	})
}

// A node of an earlier cluster at the same addresses has them in its map, but reaches no majority.
func TestANodeThatIsLeftOverDoesNotAnswerForSilentEndpoints(t *testing.T) {
	installed(t)
	t.Parallel()
	c := startPlain(t, 3)
	_, err := c.direct.Propose(t.Context(), "slot", []byte("v"))
	must(t, err)
	eventually(t, "the first node has the decision", func() bool {
		response, err := http.Get("http://" + c.Nodes[0].Addr + "/v1/slots/slot")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	localtest.Apply(t, c.Cluster, "pause", 1)
	localtest.Apply(t, c.Cluster, "pause", 2)
	forEach(t, clients, func(t *testing.T, name string) {
		startDriver(t, name, endpoints(c.Endpoints()...)).begin("read", 6*time.Second, "slot").result().is(t, "Unavailable")
	})
	if code, said := command(t, []string{"node", "map"}, endpoints(c.Endpoints()...)); !strings.Contains(said, "placement:") {
		t.Errorf("an operator's command exits %d, and says %q", code, said)
	}
}

// That an endpoint failed during an outage does not show that it is still out of reach.
func TestAClientThatBeganInAnOutageAsksAllItsEndpointsAgain(t *testing.T) {
	ours, stranger := startTwo(t)
	forEach(t, clients, func(t *testing.T, name string) {
		var back atomic.Bool
		var failures [2]atomic.Int64
		var addresses []string
		for i, c := range []*cluster{stranger, ours} {
			node := passTo(func() string { return c.Nodes[0].Addr })
			addresses = append(addresses, servePlain(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !back.Load() {
					failures[i].Add(1)
					w.WriteHeader(http.StatusBadGateway)
					return
				}
				time.Sleep(time.Duration(i) * 300 * time.Millisecond)
				node.ServeHTTP(w, r)
			})))
		}
		d := startDriver(t, name, endpoints(addresses...))
		eventually(t, "both have failed", func() bool {
			return d.begin("read", brief, name).result().kind() == "Unavailable" && min(failures[0].Load(), failures[1].Load()) > 2
		})
		back.Store(true)
		d.propose(name, "v").blamesAnEndpoint(t)
	})
	stranger.expectEmpty(t)
}

// A node of 0.1.0 names its cluster only on the Go client's stream, and in a listing.
func TestAStrangerIsNoticedAmongNodesOfTheFirstRelease(t *testing.T) {
	ours, stranger := startTwo(t)
	old := passTo(func() string { return ours.Nodes[0].Addr })
	old.ModifyResponse = func(r *http.Response) error {
		if path := r.Request.URL.Path; path != "/v1/stream" && path != "/v1/decisions" {
			r.Header.Del("Verdict-Cluster")
		}
		return nil
	}
	stale := endpoints(servePlain(t, old), stranger.Nodes[0].Addr)
	forEach(t, clients, func(t *testing.T, name string) { startDriver(t, name, stale).propose(name, "v").blamesAnEndpoint(t) })
	stranger.expectEmpty(t)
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
		c.driver(t, name, endpoints(c.Endpoints()[:3]...), c.pin(t)).propose(name+"/all but one", "v").is(t, "won", "v")
	})
}

// A node of 0.1.0 differs from today's only in lacking the two headers, except on the Go client's stream.
func TestAnAnswerThatNamesNoClusterDoesNotCount(t *testing.T) {
	installed(t)
	t.Parallel()
	c := startPlain(t, 3)
	maintenance := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/octet-stream")
		io.WriteString(w, "down for maintenance")
	})
	node, oldNode := passTo(func() string { return c.Nodes[0].Addr }), passTo(func() string { return c.Nodes[1].Addr })
	oldNode.ModifyResponse = func(r *http.Response) error {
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
	for _, handler := range []http.Handler{maintenance, onlyProbesPass(maintenance), oldNode, onlyProbesPass(oldNode)} {
		bad = append(bad, servePlain(t, handler))
	}
	forEach(t, clients, func(t *testing.T, name string) {
		d := startDriver(t, name, endpoints(append(bad[:4:4], c.Nodes[2].Addr)...))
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
		d = startDriver(t, name, endpoints(bad...))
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

package conformance

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// nginxMain stands for the system's nginx.conf, which includes ours.
const nginxMain = `load_module /usr/lib/nginx/modules/ngx_stream_module.so;
daemon off; master_process off; pid nginx.pid; error_log stderr;
events { worker_connections 4096; }
`

// cleansPaths is how not to do it: proxy_pass has a path, so nginx decodes and cleans the request's.
const cleansPaths = `http {
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path other; uwsgi_temp_path other; scgi_temp_path other;
	server {
		listen 443 ssl http2;
		ssl_protocols TLSv1.3; ssl_certificate /etc/verdict/proxy.pem; ssl_certificate_key /etc/verdict/proxy.pem;
		location %s {
			proxy_pass https://10.0.0.1:7400%[1]s;
			proxy_http_version 1.1; proxy_ssl_protocols TLSv1.3;
			proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $http_connection;
		}
	}
}`

var shippedProxies = []string{"nginx.conf", "haproxy.cfg"}

// startProxy runs a file of deploy/ with this cluster's addresses and files, and with some more pairs of text replaced.
// It returns the addresses that stand for the ports 443 and 7400.
func (c *cluster) startProxy(t *testing.T, file string, replacements ...string) (web, passthrough string) {
	shipped, err := os.ReadFile("../../deploy/" + file)
	must(t, err)
	return c.runProxy(t, file, string(shipped), replacements...)
}

func (c *cluster) runProxy(t *testing.T, file, config string, replacements ...string) (web, passthrough string) {
	ports, err := local.Reserve(2)
	must(t, err)
	t.Cleanup(ports.Release)
	web, passthrough = fmt.Sprint("127.0.0.1:", ports.First), fmt.Sprint("127.0.0.1:", ports.First+1)
	config = strings.NewReplacer(append(replacements,
		"10.0.0.1:7400", c.Nodes[0].Addr, "10.0.0.2:7400", c.Nodes[1].Addr, "10.0.0.3:7400", c.Nodes[2].Addr,
		"listen 443", "listen "+web, "bind :443", "bind "+web, "bind :7400", "bind "+passthrough, "abns@verdict-once", "abns@verdict-once-"+fmt.Sprint(ports.First),
		"/etc/verdict/proxy.pem", c.file("node-n0.pem"), "/etc/verdict/ca.pem", c.file("ca.pem"),
	)...).Replace(config)

	dir := t.TempDir()
	path := filepath.Join(dir, file)
	proxy := exec.Command("/usr/sbin/haproxy", "-db", "-n", "2000", "-f", path)
	if file == "nginx.conf" {
		config, proxy = nginxMain+config, exec.Command("/usr/sbin/nginx", "-e", "stderr", "-p", dir, "-c", path)
	}
	must(t, os.WriteFile(path, []byte(config), 0o600))
	proxy.Stderr = t.Output()
	must(t, proxy.Start())
	t.Cleanup(func() {
		_ = proxy.Process.Kill() // if it has died, the test has failed
		_ = proxy.Wait()
	})
	eventually(t, "the proxy listens", func() bool {
		conn, err := net.Dial("tcp", web)
		return err == nil && conn.Close() == nil
	})
	return web, passthrough
}

// oneThread is a replacement for haproxy.cfg. Each thread has its own connections to the nodes.
var oneThread = []string{"\nglobal\n", "\nglobal\n    nbthread 1\n"}

// withoutChecks returns replacements for haproxy.cfg. A first check that is slow on a busy machine ends every connection, whatever "fall" says.
func withoutChecks() []string {
	return []string{"default-server check ", "default-server ", " track ", " # track ", "timeout connect 10s", "timeout connect 1m"}
}

// behind starts a client that reaches nothing but the proxy.
func (c *cluster) behind(t *testing.T, name, proxy, credential string) *driver {
	environment := []string{endpoints(proxy), c.credential(credential)}
	for _, node := range c.Nodes {
		environment = append(environment, relayVariable+portOf(node.Addr)+"=127.0.0.1:1")
	}
	return c.driver(t, name, environment...)
}

func TestTheShippedProxiesCarryEveryNameAndValueAndHideAFailingNode(t *testing.T) {
	for way, file := range map[string]string{"nginx": "nginx.conf", "haproxy": "haproxy.cfg", "haproxy passthrough": "haproxy.cfg"} {
		t.Run(way, func(t *testing.T) {
			c := startCluster(t, local.Config{})
			address, passthrough := c.startProxy(t, file)
			credential := token
			if way == "haproxy passthrough" {
				address, credential = passthrough, certificate
			}
			drivers := map[string]*driver{}
			for _, name := range clients {
				drivers[name] = c.behind(t, name, address, credential)
			}
			forEach(t, clients, func(t *testing.T, name string) {
				waiting := drivers[name].begin("wait", 2*patience, name+"/alone/0")
				checkNames(t, c, drivers[name])
				checkValues(t, c, drivers[name])
				waiting.result().is(t, "value", "")
			})
			for node, fault := range []string{"kill", "pause"} {
				localtest.Apply(t, c.Cluster, fault, node)
				forEach(t, clients, func(t *testing.T, name string) {
					for i := range 10 {
						drivers[name].propose(fmt.Sprint(name, fault, i), "v").is(t, "won", "v")
					}
				})
			}
		})
	}
}

// Three of six nodes are down, so each of the others sits in a group that has stopped, and in one that has not.
func TestHAProxyServesTheSoundGroupsThoughNoNodeIsReady(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 6})
	web, passthrough := c.startProxy(t, "haproxy.cfg")
	layout, err := topology.Load(c.File)
	must(t, err)
	localtest.Apply(t, c.Cluster, "kill", 3, 4, 5)
	for _, node := range c.Nodes[:3] {
		eventually(t, node.Name+" is not ready", func() bool {
			response, err := c.Client.Do(t.Context(), http.MethodGet, node.Addr, "/readyz", nil)
			return err == nil && response.Body.Close() == nil && response.StatusCode != http.StatusOK
		})
	}
	time.Sleep(3 * time.Second) // for the checks
	sound := func(slot string) string {
		for !slices.Contains(layout.GroupsOf(1), layout.Locate(slot).Group) || !slices.Contains(layout.GroupsOf(2), layout.Locate(slot).Group) ||
			!slices.Contains(layout.GroupsOf(3), layout.Locate(slot).Group) {
			slot += "x"
		}
		return slot
	}
	forEach(t, clients, func(t *testing.T, name string) {
		for _, d := range []*driver{c.behind(t, name, web, token), c.behind(t, name, passthrough, certificate)} {
			for _, value := range []string{"v", ""} {
				d.propose(sound(fmt.Sprint(d.process.Process.Pid, value, "/")), value).is(t, "won", value)
			}
		}
	})
}

// No node is ready, so a connection goes to a backup. It may lead to a node that stays cut off, and a plain caller would keep it.
func TestHAProxyEndsTheConnectionsToItsBackupsOnceANodeIsReady(t *testing.T) {
	c := startCluster(t, local.Config{})
	localtest.Apply(t, c.Cluster, "kill", 1, 2, 3, 4)
	_, passthrough := c.startProxy(t, "haproxy.cfg")
	time.Sleep(3 * time.Second) // for the checks
	conn := c.dial(t, passthrough, "http/1.1")
	localtest.Apply(t, c.Cluster, "start", 1, 2, 3, 4)
	for ; ; time.Sleep(200 * time.Millisecond) {
		_, _ = io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: verdict\r\n\r\n") // if it fails, so does the read
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if os.IsTimeout(err) {
			t.Fatal("the connection to a backup has outlived the outage")
		} else if err != nil {
			return
		}
		must(t, response.Body.Close())
	}
}

// A package holds each wait twice, on the one connection that its proposals need too.
func TestTheShippedProxiesLeaveStreamsForProposalsBesideHundredsOfWaits(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	config := c.Client.TLS.Clone()
	config.NextProtos = []string{"h2"}
	for _, file := range shippedProxies {
		address, _ := c.startProxy(t, file)
		conn, err := tls.Dial("tcp", address, config)
		must(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, http2.ClientPreface)
		must(t, err)
		frames := http2.NewFramer(conn, conn)
		must(t, frames.WriteSettings())
		first, err := frames.ReadFrame()
		must(t, err)
		if streams, _ := first.(*http2.SettingsFrame).Value(http2.SettingMaxConcurrentStreams); streams < 1024 {
			t.Errorf("%s allows %d streams", file, streams)
		}
	}
}

// Hundreds of waits that begin together need as many handshakes, and on a busy machine each of those then takes seconds.
func TestHAProxyDoesNotGiveUpASlowHandshake(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	replacements := append([]string{"timeout connect 10s", "timeout connect 10s"}, withoutChecks()...) // the first match counts
	for i, node := range c.Nodes {
		replacements = append(replacements, fmt.Sprintf("10.0.0.%d:7400", i+1), balance(t, func() string {
			time.Sleep(2 * time.Second)
			return node.Addr
		}))
	}
	address, _ := c.startProxy(t, "haproxy.cfg", replacements...)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	response, err := c.Client.Do(ctx, http.MethodPut, address, "/v1/slots/slot", strings.NewReader("v"))
	must(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusCreated {
		t.Errorf("a proposal got %d", response.StatusCode)
	}
}

// A balancer that speaks HTTP/1.1 to the nodes can cancel a request only by closing its connection, and then needs a handshake.
func TestAWaitThatIsStillUndecidedCancelsNoRequest(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		var polls atomic.Int64
		twinHeld, renewed, cancelled := make(chan struct{}), make(chan struct{}), make(chan bool, 1)
		await := func(event <-chan struct{}, r *http.Request) {
			select {
			case <-event:
			case <-r.Context().Done():
			}
		}
		d := c.driver(t, name, c.startBalancer(t, func(node int, w http.ResponseWriter, r *http.Request) bool {
			if !r.URL.Query().Has("wait") {
				return false
			}
			switch polls.Add(1) {
			case 1:
				await(twinHeld, r)
			case 2:
				close(twinHeld)
				await(renewed, r)
				cancelled <- r.Context().Err() != nil
			case 3:
				time.Sleep(brief) // a cancellation may follow the next poll
				close(renewed)
			default:
				<-r.Context().Done()
			}
			return refuse(404, "undecided")(node, w, r)
		})...)
		d.begin("wait", time.Hour, name)
		eventually(t, "the twin has ended", func() bool { return len(cancelled) > 0 })
		if <-cancelled {
			t.Error("the twin was cancelled when the first request said undecided")
		}
	})
}

// nginx gives the first two connections of each three to the frozen nodes.
func TestNginxCanAnswerInTimeThoughTwoNodesAreFrozen(t *testing.T) {
	c := startCluster(t, local.Config{})
	localtest.Apply(t, c.Cluster, "pause", 0, 1)
	forEach(t, clients, func(t *testing.T, name string) {
		address, _ := c.startProxy(t, "nginx.conf")
		d := c.behind(t, name, address, token)
		for range 20 {
			d.begin("wait", time.Minute, "never")
		}
		began := time.Now()
		d.propose(name, "v").is(t, "won", "v")
		t.Log("it found the node that is up after", time.Since(began))
		eventually(t, "a proposal is answered within 2 s", func() bool {
			began := time.Now()
			return d.propose(fmt.Sprint(name, began.UnixNano()), "v").kind() == "won" && time.Since(began) < 2*time.Second
		})
	})
}

func TestAnNginxThatCleansPathsMakesCallsFailRatherThanDecide(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.runProxy(t, "nginx.conf", fmt.Sprintf(cleansPaths, "/v1/"))
	forEach(t, packages, func(t *testing.T, name string) {
		d := c.behind(t, name, address, token)
		for _, slot := range []string{name + "//b", name + "/./b", name + "/c/../b", "/" + name + "/b", "..", "../batch"} {
			d.propose(slot, "v").is(t, "Invalid")
			c.holds(slot).is(t, "Undecided")
		}
		d.propose(name+"/b", "clean").is(t, "won", "clean")
		d.read(name+"//b").is(t, "Invalid")
	})

	// The Go client puts no name in a path.
	c.behind(t, "go", address, token).propose("go//b", "v").is(t, "won", "v")
	c.holds("go//b").is(t, "value", "v")
	c.holds("go/b").is(t, "Undecided")

	// The trap is real: a request without our header reaches the wrong slot.
	c.put(t, address, "curl//b")
	c.holds("curl/b").is(t, "value", "v")
}

func TestAProxyThatMergesSlashesGivesPlainCallersNoSecondWinner(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.runProxy(t, "nginx.conf", fmt.Sprintf(cleansPaths, "/"))
	if through, direct := c.put(t, address, "a//b"), c.put(t, c.Nodes[0].Addr, "a//b"); through != http.StatusCreated || direct != http.StatusBadRequest {
		t.Errorf("a//b got %d through the proxy, and %d without it", through, direct)
	}
	c.holds("a//b").is(t, "Undecided")
}

func startHAProxyBeforeAFront(t *testing.T, replacements ...string) (*cluster, *front, string) {
	c := startCluster(t, local.Config{Nodes: 3})
	f := c.startFront(t)
	address, _ := c.startProxy(t, "haproxy.cfg", slices.Concat(withoutChecks(), f.asNodes(), replacements)...)
	return c, f, address
}

// asNodes returns the replacements that put a proxy before f.
func (f *front) asNodes() (replacements []string) {
	for i, server := range f.servers {
		replacements = append(replacements, fmt.Sprintf("10.0.0.%d:7400", i+1), server.Listener.Addr().String())
	}
	return replacements
}

// loseAWinningReply has a proposal without a key win behind HAProxy, and its reply get lost. It returns what Go's stock
// client is told, and how often the proposal was sent again.
func loseAWinningReply(t *testing.T, inHTTP2 bool) (status int, again int64) {
	c, f, address := startHAProxyBeforeAFront(t)
	f.meddle(first(func(node int, _ http.ResponseWriter, r *http.Request) bool {
		f.servers[node].Config.Handler.ServeHTTP(httptest.NewRecorder(), r)
		f.take()
		panic(http.ErrAbortHandler)
	}))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://"+address+"/v1/slots/slot", strings.NewReader("v"))
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+c.Client.Token())
	response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.Client.TLS.RootCAs}, ForceAttemptHTTP2: inHTTP2}).RoundTrip(request)
	must(t, err)
	defer response.Body.Close()
	c.holds("slot").is(t, "value", "v")
	return response.StatusCode, int64(f.take())
}

// Without a key a second try could lose to the first, or be denied by a node that has other rights.
func TestHAProxyDoesNotSendAProposalAgain(t *testing.T) {
	if status, again := loseAWinningReply(t, false); status != http.StatusBadGateway || again > 0 {
		t.Errorf("a proposal that has won got %d, after %d more attempts", status, again)
	}
}

// A proposer sends a proposal that no library would, and returns once it is answered or turned away.
type proposer func(t *testing.T, c *cluster, address, slot string)

func (c *cluster) dial(t *testing.T, address, protocol string) net.Conn {
	config := &tls.Config{RootCAs: c.Client.TLS.RootCAs, NextProtos: []string{protocol}}
	conn, err := tls.Dial("tcp", address, config)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	return conn
}

func inHTTP1(version, headers, body string) proposer {
	return func(t *testing.T, c *cluster, address, slot string) {
		conn := c.dial(t, address, "http/1.1")
		fmt.Fprintf(conn, "PUT /v1/slots/%s HTTP/%s\r\nHost: verdict\r\nAuthorization: Bearer %s\r\n%s\r\n%s", slot, version, c.Client.Token(), headers, body)
		_, _ = bufio.NewReader(conn).ReadString('\n')
	}
}

// inHTTP2 pauses before each part of the body, so that a proxy can pass on what it has.
func inHTTP2(headers []string, body ...string) proposer {
	return func(t *testing.T, c *cluster, address, slot string) {
		frames := c.beginInHTTP2(t, address, slot, headers, body == nil)
		for i, part := range body {
			time.Sleep(300 * time.Millisecond)
			_ = frames.WriteData(1, i == len(body)-1, []byte(part))
		}
		awaitAnswer(frames)
	}
}

// beginInHTTP2 sends a proposal's headers.
func (c *cluster) beginInHTTP2(t *testing.T, address, slot string, headers []string, end bool) *http2.Framer {
	return c.beginOn(c.dial(t, address, "h2"), slot, headers, end)
}

func (c *cluster) beginOn(conn net.Conn, slot string, headers []string, end bool) *http2.Framer {
	return c.beginAs(conn, "PUT", "/v1/slots/"+slot, headers, end)
}

func (c *cluster) beginAs(conn net.Conn, method, path string, headers []string, end bool) *http2.Framer {
	io.WriteString(conn, http2.ClientPreface)
	frames := http2.NewFramer(conn, conn)
	_ = frames.WriteSettings()
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	usual := []string{":method", method, ":scheme", "https", ":authority", "verdict", ":path", path, "authorization", "Bearer " + c.Client.Token()}
	for field := range slices.Chunk(append(usual, headers...), 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: end})
	return frames
}

func awaitAnswer(frames *http2.Framer) {
	for {
		frame, err := frames.ReadFrame()
		if err != nil || slices.Contains([]http2.FrameType{http2.FrameHeaders, http2.FrameRSTStream, http2.FrameGoAway}, frame.Header().Type) {
			return
		}
	}
}

func TestTheShippedProxiesDecideNothingThatANodeRefuses(t *testing.T) {
	const chunks = "5\r\nhello\r\n0\r\n\r\n"
	part := strings.Repeat("x", 13000)
	malformed := map[string]proposer{
		"no-length-in-1.0":  inHTTP1("1.0", "", "hello"),
		"chunks-in-1.0":     inHTTP1("1.0", "Transfer-Encoding: chunked\r\n", chunks),
		"2.0-as-text":       inHTTP1("2.0", "", "hello"),
		"length-and-chunks": inHTTP1("1.1", "Content-Length: 15\r\nTransfer-Encoding: chunked\r\n", chunks),
		"two-lengths":       inHTTP1("1.1", "Content-Length: 3\r\nContent-Length: 5\r\n", "hello"),
		"two-keys":          inHTTP1("1.1", "Content-Length: 5\r\nIdempotency-Key: a\r\nIdempotency-Key: b\r\n", "hello"),
		"an-expectation":    inHTTP1("1.1", "Content-Length: 5\r\nExpect: a-dry-run\r\n", "hello"),
		"no-body":           inHTTP2([]string{"content-length", "5"}),
		"too-short":         inHTTP2([]string{"content-length", "9"}, "hello"),
		"not-empty":         inHTTP2([]string{"content-length", "0"}, "hello"),
		"not-empty-at-last": inHTTP2([]string{"content-length", "0"}, "", "", "hello"),
		"too-long":          inHTTP2([]string{"content-length", "3"}, "hel", "lo"),
		"large-and-longer":  inHTTP2([]string{"content-length", "65000"}, part, part, part, part, part, "x"),
		"chunks-in-2":       inHTTP2([]string{"transfer-encoding", "chunked"}, chunks),
	}
	c := startCluster(t, local.Config{Nodes: 3})
	nginx, _ := c.startProxy(t, "nginx.conf")
	haproxy, _ := c.startProxy(t, "haproxy.cfg")
	var proposing sync.WaitGroup
	for way, address := range map[string]string{"node": c.Nodes[0].Addr, "nginx": nginx, "haproxy": haproxy} {
		for name, propose := range malformed {
			proposing.Go(func() {
				t.Run(way+"/"+name, func(t *testing.T) {
					propose(t, c, address, way+"/"+name)
					c.holds(way+"/"+name).is(t, "Undecided")
				})
			})
		}
		again := func(rest string) string { return base64.RawURLEncoding.EncodeToString([]byte(way + rest)) }
		inHTTP1("1.0", "Content-Length: 5\r\nVerdict-Slot: "+again("//x/../1.0")+"\r\n", "hello")(t, c, address, way+"//x/../1.0")
		c.holds(way+"//x/../1.0").is(t, "value", "hello")
		inHTTP2([]string{"verdict-slot", again("//x/../2")}, "hel", "lo")(t, c, address, way+"//x/../2")
		c.holds(way+"//x/../2").is(t, "value", "hello")
		zero := []string{"content-length", "0"}
		for i, empty := range []proposer{inHTTP1("1.1", "Content-Length: 0\r\n", ""), inHTTP2(nil), inHTTP2(zero), inHTTP2(zero, "")} {
			empty(t, c, address, fmt.Sprint(way, "/empty", i))
			c.holds(fmt.Sprint(way, "/empty", i)).is(t, "value", "")
		}
	}
	proposing.Wait()
}

func TestHAProxyDoesNotDecideAnEmptyValueWhoseRequestNeverEnds(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", "inspect-delay 11s", "inspect-delay 3s", "int ge 10", "int ge 2")
	zero := []string{"content-length", "0"}
	reset := c.beginInHTTP2(t, address, "reset", zero, false)
	silent := c.beginInHTTP2(t, address, "silent", zero, false)
	time.Sleep(300 * time.Millisecond)
	must(t, reset.WriteRSTStream(1, http2.ErrCodeCancel))
	awaitAnswer(silent)
	c.holds("reset").is(t, "Undecided")
	c.holds("silent").is(t, "Undecided")
}

func TestHAProxyDoesNotTakeAClosedConnectionForTheEndOfAnEmptyValue(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", withoutChecks()...)
	zero := []string{"content-length", "0"}
	var unended []string
	for i := range 8 {
		slot, conn := fmt.Sprint("unended", i), c.dial(t, address, "h2")
		frames := c.beginOn(conn, slot, zero, false)
		if i&1 != 0 {
			time.Sleep(50 * time.Millisecond)
		}
		if i&2 != 0 {
			must(t, frames.WriteGoAway(0, http2.ErrCodeNo, nil))
		}
		must(t, conn.(*tls.Conn).CloseWrite())
		awaitAnswer(frames)
		unended = append(unended, slot)

		// This also leaves a connection to a node in the pool, on which the next request could go out at once.
		inHTTP2(zero)(t, c, address, fmt.Sprint("honest", i))
		c.holds(fmt.Sprint("honest", i)).is(t, "value", "")
	}
	for end := time.Now().Add(3 * time.Second); !t.Failed() && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		for _, slot := range unended {
			c.holds(slot).is(t, "Undecided")
		}
	}
}

func TestHAProxyCarriesAnEmptyValuePastANodeThatHasJustDied(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", withoutChecks()...)
	localtest.Apply(t, c.Cluster, "kill", 2)
	for i := range 6 {
		inHTTP2([]string{"content-length", "0"})(t, c, address, fmt.Sprint(i))
		c.holds(fmt.Sprint(i)).is(t, "value", "")
	}
}

func TestARequestThatFailsAtEveryNodeDoesNotShutOthersOutOfHAProxy(t *testing.T) {
	c, f, address := startHAProxyBeforeAFront(t)
	f.meddle(func(int, http.ResponseWriter, *http.Request) bool { panic(http.ErrAbortHandler) })
	for range f.servers { // HAProxy gives a request to one node only
		inHTTP1("1.1", "Content-Length: 1\r\n", "v")(t, c, address, "fails")
	}
	f.meddle(nil)
	if status := c.put(t, address, "next"); status != http.StatusCreated {
		t.Errorf("the next proposal got %d", status)
	}
}

// put proposes as curl would, with no key and no header of ours.
func (c *cluster) put(t *testing.T, address, slot string) (status int) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	response, err := c.Client.Do(ctx, http.MethodPut, address, "/v1/slots/"+slot, strings.NewReader("v"))
	must(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

// A node holds a flooder's refusals, so thousands of requests are open. If each needed a new handshake, HAProxy's
// checks would time out, and it would take the nodes for dead.
func TestHAProxyKeepsItsConnectionsWhileManyRequestsAreOpen(t *testing.T) {
	const callers, rounds = 900, 3 // of the 2,000 connections that startProxy allows
	c, f, address := startHAProxyBeforeAFront(t, oneThread...)
	var mu sync.Mutex
	seen, arrived, full := map[string]bool{}, 0, make(chan struct{})
	f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
		mu.Lock()
		seen[r.RemoteAddr] = true
		if arrived++; arrived == callers {
			close(full)
		}
		mu.Unlock()
		select {
		case <-full:
		case <-t.Context().Done():
		}
		return true
	})
	var calling sync.WaitGroup
	for range callers {
		conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: c.Client.TLS.RootCAs})
		must(t, err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(4 * patience))
		calling.Go(func() {
			for answers, left := bufio.NewReader(conn), rounds; left > 0; left-- {
				io.WriteString(conn, "GET /v1/slots/s HTTP/1.1\r\nHost: verdict\r\n\r\n")
				if got, err := http.ReadResponse(answers, nil); err != nil || got.StatusCode != http.StatusOK {
					t.Errorf("a caller got %v, %v", got, err)
					return
				}
			}
		})
	}
	calling.Wait()
	mu.Lock()
	defer mu.Unlock()
	if len(seen) > callers/10 {
		t.Errorf("HAProxy made %d connections for %d callers", len(seen), callers)
	}
}

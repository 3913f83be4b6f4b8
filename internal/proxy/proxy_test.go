package proxy_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/proxy"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// caller asks one server with a stock client.
type caller struct {
	*testing.T
	url string
	web *http.Client
}

func plain(t *testing.T, address string) caller {
	return caller{t, "http://" + address, &http.Client{Transport: new(http.Transport)}}
}

// ask takes headers as names and values in turn.
func (c caller) ask(method, path, body string, headers ...string) (status int, answer string) {
	request, err := http.NewRequestWithContext(c.Context(), method, c.url+path, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := c.web.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	got, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(got)
}

// expect checks the answer, and retries as a caller would while a busy machine makes the cluster refuse.
func (c caller) expect(status int, part, method, path, body string, headers ...string) {
	c.Helper()
	got, answer := c.ask(method, path, body, headers...)
	for end := time.Now().Add(time.Minute); got != status && (got == 429 || got == 503) && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		got, answer = c.ask(method, path, body, headers...)
	}
	if got != status || !strings.Contains(answer, part) {
		c.Errorf("%s %s %q: got %d %.300q, want %d %q", method, path, headers, got, answer, status, part)
	}
}

var threeNodes = local.Config{Nodes: 3, Groups: 4, TLS: true, Mutual: true}

func start(t *testing.T) (*local.Cluster, *local.Node, caller) {
	t.Parallel()
	cluster := localtest.Start(t, threeNodes)
	sidecar, c := startProxy(t, cluster)
	return cluster, sidecar, c
}

func startProxy(t *testing.T, cluster *local.Cluster) (*local.Node, caller) {
	sidecar, err := cluster.StartProxy(t.Context(), localtest.Binary(t))
	if err != nil {
		t.Fatal(err)
	}
	return sidecar, plain(t, sidecar.Addr)
}

const key = "Idempotency-Key"

func TestTheProxyMeansWhatANodeMeans(t *testing.T) {
	cluster, sidecar, c := start(t)
	direct := caller{t, "https://" + cluster.Nodes[0].Addr, &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.Client.TLS}}}
	again := []string{"Verdict-Slot", "YS8vYg"}
	c.expect(400, "Verdict-Slot", "PUT", "/v1/slots/a//b", "stated once")
	c.expect(404, "problem:undecided", "GET", "/v1/slots/a//b", "", again...)
	c.expect(404, "problem:undecided", "GET", "/v1/slots/a//b?wait=20ms", "", again...)
	var waiter sync.WaitGroup
	waiter.Go(func() { c.expect(200, "one", "GET", "/v1/slots/a//b?wait=1m", "", again...) })
	c.expect(201, "one", "PUT", "/v1/slots/a//b", "one", append(again, key, "k")...)
	waiter.Wait()
	c.expect(404, "problem:undecided", "GET", "/v1/slots/a/b", "")

	// A retry wins again whichever way it goes, and through a proxy that was killed.
	direct.expect(201, "one", "PUT", "/v1/slots/a%2F%2Fb", "one", append(again, key, "k")...)
	direct.expect(201, "two", "PUT", "/v1/slots/c", "two", key, "k")
	if err := errors.Join(sidecar.Kill(), sidecar.Start(), sidecar.WaitReady(t.Context())); err != nil {
		t.Fatal(err)
	}
	c = plain(t, sidecar.Addr)
	c.expect(201, "two", "PUT", "/v1/slots/c", "two", key, "k")
	c.expect(200, "two", "PUT", "/v1/slots/c", "two")
	c.expect(412, "two", "PUT", "/v1/slots/c", "three", key, "k", "If-None-Match", "*")

	c.expect(400, "name-mismatch", "PUT", "/v1/slots/d", "v", "Verdict-Slot", "YQ")
	c.expect(413, "too-large", "PUT", "/v1/slots/d", strings.Repeat("v", 64<<10+1))
	c.expect(404, "no-such-route", "GET", "/v1/status", "") // an administrator's rights are not lent
	c.expect(403, "administrator", "DELETE", "/v1/chains/c?before=1", "")
	c.expect(200, `[{"propose":{"value":"two","won":true}},{"read":{"value":"","decided":false}}]`, "POST", "/v2/batch",
		`{"calls": [{"propose": {"slot": "c", "value": "two", "key": "k"}}, {"read": {"slot": "d"}}]}`)

	conn, err := net.Dial("tcp", sidecar.Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	io.WriteString(conn, "GET /v1/slots/d?wait=100ms HTTP/1.0\r\n\r\n")
	_ = conn.(*net.TCPConn).CloseWrite()
	if answer, _ := io.ReadAll(conn); !strings.Contains(string(answer), "problem:undecided") {
		t.Errorf("a caller that closed its half was told: %s", answer)
	}

	http2 := new(http.Protocols)
	http2.SetUnencryptedHTTP2(true)
	c.web = &http.Client{Transport: &http.Transport{Protocols: http2}}
	c.expect(200, "two", "GET", "/v1/slots/c", "")
	if err := sidecar.Stop(); err != nil {
		t.Error(err)
	}
}

func TestTheProxyHidesAFrozenNodeAndRefusesWithoutAMajority(t *testing.T) {
	cluster, _, c := start(t)
	localtest.Apply(t, cluster, "pause", 0)
	for i := range 20 {
		c.expect(201, "v", "PUT", fmt.Sprint("/v1/slots/", i), "v", key, "k")
	}
	localtest.Apply(t, cluster, "kill", 1)
	c.expect(503, "not-ready", "GET", "/readyz", "")
	c.expect(503, "problem:unavailable", "GET", "/v1/slots/new?wait=10ms", "")
	if status, answer := c.ask("PUT", "/v1/slots/new", "v", key, "secret"); status != 503 || strings.Contains(answer, "secret") {
		t.Errorf("got %d %s, want a refusal that does not quote the key", status, answer)
	}
	localtest.Apply(t, cluster, "resume", 0)
	c.expect(201, "v", "PUT", "/v1/slots/new", "v", key, "secret")
}

// The proxy stays connected to the node that is cut off from its peers, and that node goes on answering pings.
func TestTheProxyHidesANodeThatIsKilledOrCutOffWhileInUse(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"kill", "isolate"} {
		t.Run(verb, func(t *testing.T) {
			f := workload.Fault{Do: verb, Nodes: workload.Nodes{Numbers: []int{0}}}
			cluster := localtest.New(t, threeNodes)
			rig, err := local.NewRig(cluster, []workload.Fault{f})
			if err != nil {
				t.Fatal(err)
			}
			defer rig.Close()
			localtest.StartAll(t, cluster)
			_, c := startProxy(t, cluster)
			for i := range 40 {
				if i == 20 {
					if err := rig.Apply(t.Context(), f); err != nil {
						t.Fatal(err)
					}
				}
				c.expect(201, "v", "PUT", fmt.Sprint("/v1/slots/", i), "v", key, "k")
			}
		})
	}
}

func TestRivalsWhoseProxyIsKilledUnderThemRetryAndExactlyOneWins(t *testing.T) {
	_, sidecar, c := start(t)
	const slots, rivals, kills = 100, 4, 3
	var statuses [slots][rivals]int
	var answers [slots][rivals]string
	var callers sync.WaitGroup
	progress := make(chan struct{}, slots)
	for rival := range rivals {
		callers.Go(func() {
			for slot := range slots {
				status, answer, own := &statuses[slot][rival], &answers[slot][rival], fmt.Sprint(rival)
				for t.Context().Err() == nil {
					*status, *answer = c.ask("PUT", fmt.Sprint("/v1/slots/", slot), own, key, own)
					if *status != 0 && *status != 429 && *status != 503 && *answer != "" {
						break
					}
					time.Sleep(time.Millisecond)
				}
				if rival == 0 && slot%(slots/kills) == 1 {
					progress <- struct{}{}
				}
			}
		})
	}
	for range kills {
		<-progress
		if err := errors.Join(sidecar.Kill(), sidecar.Start()); err != nil {
			t.Fatal(err)
		}
	}
	callers.Wait()
	for slot := range slots {
		winner := slices.Index(statuses[slot][:], 201)
		for rival, answer := range answers[slot] {
			if answer != fmt.Sprint(winner) || rival != winner && statuses[slot][rival] != 200 {
				t.Fatalf("the rivals for slot %d were told %v %q", slot, statuses[slot], answers[slot])
			}
		}
	}
}

func TestAWebPageCannotUseTheProxy(t *testing.T) {
	_, _, c := start(t)
	for _, page := range []struct {
		header, value string
		status        int
	}{
		{"Host", "rebound.example", 421}, {"Host", "intranet", 421}, {"Host", "127.0.0.1.example:80", 421}, {"Host", "0.0.0.0", 421},
		{"Origin", "https://site.example", 403}, {"Origin", "null", 403}, {"Origin", "http://127.0.0.1:1", 403},
		{"Sec-Fetch-Site", "cross-site", 403}, {"Sec-Fetch-Site", "same-site", 403},
	} {
		c.expect(page.status, "", "PUT", "/v1/slots/a", "v", page.header, page.value)
		c.expect(page.status, "", "GET", "/v1/slots/a", "", page.header, page.value)
		c.expect(page.status, "", "POST", "/v2/batch", `{"calls": [{"propose": {"slot": "a", "value": "v"}}]}`, page.header, page.value)
	}
	c.expect(404, "undecided", "GET", "/v1/slots/a", "", "Host", "localhost:1", "Sec-Fetch-Site", "none", "Sec-Fetch-Mode", "cors")
}

func TestTheProxyListensOnlyWhereOtherMachinesCannotReach(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "192.0.2.1:0", "7399", "unix:", "unix:@abstract"} {
		if _, err := proxy.Listen(address); !errors.Is(err, proxy.ErrAddress) {
			t.Errorf("%s: got the error %v", address, err)
		}
	}
}

const absentCluster = "00000000000000000000000000000001"

// serveAlone runs a proxy in this process, for a cluster that is not there.
func serveAlone(t *testing.T, address string) net.Addr {
	listener, err1 := proxy.Listen(address)
	c, err2 := client.New([]string{"127.0.0.1:1"}, client.WithCluster(absentCluster))
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() { proxy.Serve(t.Context(), listener, c) })
	t.Cleanup(func() { c.Close(); serving.Wait() })
	return listener.Addr()
}

func TestASocketLeftByAKilledProxyIsReplacedButNoOtherFile(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir) // a socket's path must be short
	left, err := net.ListenUnix("unix", &net.UnixAddr{Name: "socket"})
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, "file"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, inUse := range []string{"unix:socket", "unix:file"} {
		if _, err := proxy.Listen(inUse); err == nil {
			t.Errorf("%s was replaced", inUse)
		}
	}
	left.SetUnlinkOnClose(false)
	_ = left.Close()
	serveAlone(t, "unix:socket")
	c := caller{t, "http://any.name", &http.Client{Transport: &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", "socket") },
	}}}
	c.expect(400, "bad-name", "GET", "/v1/slots/", "")
}

func TestRequestsBeyondTheBudgetAreRefusedUntilOthersEnd(t *testing.T) {
	t.Parallel()
	address := serveAlone(t, "127.0.0.1:0").String()
	// announce begins a batch of 4 MiB, and returns the proxy's first word on it.
	announce := func() (net.Conn, string) {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "POST /v2/batch HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", 4<<20)
		line, _ := bufio.NewReader(conn).ReadString('\n')
		return conn, line
	}
	var held []net.Conn
	for conn, line := announce(); !strings.Contains(line, "429"); conn, line = announce() {
		if held = append(held, conn); len(held) > 16 {
			t.Fatalf("the proxy has taken %d batches, and says %q", len(held), line)
		}
	}
	c := plain(t, address)
	c.expect(429, "the proxy holds", "GET", "/v1/slots/a?wait=1h", "")
	for _, conn := range held {
		conn.Close()
	}
	c.expect(503, "unavailable", "GET", "/v1/slots/a?wait=1ms", "")
}

// net/http would take each of these for a proposal, of bytes that nobody meant.
func TestARequestWhoseLengthIsInDoubtDecidesNothing(t *testing.T) {
	_, sidecar, c := start(t)
	c.expect(200, "ready", "GET", "/readyz", "")
	send := func(request string) net.Conn {
		conn, err := net.Dial("tcp", sidecar.Addr)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(conn, request)
		return conn
	}
	const hidden = "0\r\n\r\nPUT /v1/slots/a HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
	for _, request := range []string{
		"PUT /v1/slots/a HTTP/1.0\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nalice\r\n0\r\n\r\n",
		fmt.Sprintf("PUT /v1/slots/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\nTransfer-Encoding: chunked\r\n\r\n%s", len(hidden), hidden),
	} {
		if got, _ := io.ReadAll(send(request)); !bytes.Contains(got, []byte(" 400 ")) || bytes.Count(got, []byte("\r\n\r\n")) != 1 {
			t.Errorf("%q got %q", request, got)
		}
	}

	conn := send(http2.ClientPreface)
	frames := http2.NewFramer(conn, conn)
	frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	var block bytes.Buffer
	for field := range slices.Chunk([]string{":method", "PUT", ":scheme", "http", ":authority", "localhost", ":path", "/v1/slots/a", "content-length", "5"}, 2) {
		if err := hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}); err != nil {
			t.Error(err)
		}
	}
	if err := frames.WriteSettings(); err != nil {
		t.Error(err)
	}
	_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
	for answered := false; !answered; {
		frame, err := frames.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		var head *http2.MetaHeadersFrame
		if head, answered = frame.(*http2.MetaHeadersFrame); answered && head.PseudoValue("status") != "400" {
			t.Errorf("a proposal that lacks its five bytes got %s", head.PseudoValue("status"))
		}
	}
	c.expect(404, "undecided", "GET", "/v1/slots/a", "")
}

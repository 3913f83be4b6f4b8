package server_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin/bootstrap"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server"
	"github.com/verdict-project/verdict/internal/vfs"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// patience bounds what should be quick, on a machine that may be very busy.
const patience = time.Minute

// member is a real node inside the test's process, where the race detector sees it.
type member struct {
	t      testing.TB
	addr   string
	cfg    server.Config
	stop   func()
	client access.Client // how the test reaches it
}

// layOut returns three members that are not running.
func layOut(t testing.TB) []*member {
	ports, err := local.Reserve(6)
	must(t, err)
	t.Cleanup(ports.Release)
	var nodes []topology.Node
	for i, name := range []string{"a", "b", "c"} {
		nodes = append(nodes, topology.Node{Name: name, Address: fmt.Sprintf("127.0.0.1:%d", ports.First+2*i)})
	}
	m, _, err := topology.New(nodes, 4)
	must(t, err)
	var members []*member
	for _, n := range nodes {
		log := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
		cfg := node.Config{Map: m, Name: n.Name, Dir: t.TempDir(), CounterDir: t.TempDir(), FS: vfs.Default, Logger: log}
		members = append(members, &member{t: t, addr: n.Address, cfg: server.Config{Node: cfg}})
	}
	return members
}

// startCluster returns three members that are ready, and stop with the test.
func startCluster(t testing.TB) (a, b, c *member) {
	members := layOut(t)
	for _, m := range members {
		m.start()
	}
	members[0].bootstrap(access.Client{})
	for _, m := range members {
		m.awaitReady(http.StatusOK)
	}
	return members[0], members[1], members[2]
}

// bootstrap founds m's cluster.
func (m *member) bootstrap(as access.Client) {
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	_, err := bootstrap.Bootstrap{Map: m.cfg.Node.Map, Access: as, Record: bootstrap.RecordFile(m.t.TempDir() + "/founders.json")}.Run(ctx)
	must(m.t, err)
}

// start returns once m listens.
func (m *member) start() {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- server.Run(ctx, m.cfg) }()
	m.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			m.t.Errorf("node %s: %v", m.cfg.Node.Name, err)
		}
	})
	m.t.Cleanup(m.stop)
	eventually(m.t, "the node listens", func() bool {
		conn, err := net.Dial("tcp", m.addr)
		return err == nil && conn.Close() == nil
	})
}

func (m *member) awaitReady(status int) {
	eventually(m.t, fmt.Sprint("/readyz says ", status), func() bool { return m.get("/readyz").StatusCode == status })
}

// conn is a client's connection. Requests are written out by hand, since a
// library would clean up the very things that the tests send.
type conn struct {
	net.Conn
	t       testing.TB
	answers *bufio.Reader
}

func (m *member) dial() *conn {
	c, err := m.client.Dial(m.t.Context(), m.addr)
	must(m.t, err)
	m.t.Cleanup(func() { c.Close() })
	c.SetDeadline(time.Now().Add(patience))
	return &conn{c, m.t, bufio.NewReader(c)}
}

func (c *conn) send(text string) *conn {
	c.t.Helper()
	_, err := io.WriteString(c, text)
	must(c.t, err)
	return c
}

func (c *conn) receive() answer {
	c.t.Helper()
	resp, err := http.ReadResponse(c.answers, nil)
	must(c.t, err)
	body, err := io.ReadAll(resp.Body)
	must(c.t, err)
	return answer{resp, c.t, string(body)}
}

// head returns a request without its body.
func head(method, target string, headers ...string) string {
	return strings.Join(append([]string{method + " " + target + " HTTP/1.1", "Host: verdict"}, headers...), "\r\n") + "\r\n\r\n"
}

func put(target, value string, headers ...string) string {
	return head("PUT", target, append(headers, fmt.Sprint("Content-Length: ", len(value)))...) + value
}

// ask sends one request on a connection of its own.
func (m *member) ask(request string) answer {
	m.t.Helper()
	c := m.dial()
	defer c.Close()
	return c.send(m.signed(request)).receive()
}

// askInHTTP2 sends one request with Go's own client.
func (m *member) askInHTTP2(method, target, body string, headers ...string) answer {
	m.t.Helper()
	transport, scheme := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: m.client.TLS.Clone()}, "http://"
	defer transport.CloseIdleConnections()
	if m.client.TLS == nil {
		transport.Protocols.SetUnencryptedHTTP2(true)
	} else {
		scheme = "https://"
		transport.Protocols.SetHTTP1(true) // the node must prefer HTTP/2
		transport.Protocols.SetHTTP2(true)
	}
	request, err := http.NewRequest(method, scheme+m.addr+target, strings.NewReader(body))
	must(m.t, err)
	if m.client.Token != nil {
		headers = append(headers, "Authorization: Bearer "+m.client.Token())
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Add(name, value)
	}
	request.Host = request.Header.Get("Host")
	response, err := transport.RoundTrip(request)
	must(m.t, err)
	got, err := io.ReadAll(response.Body)
	if must(m.t, err); response.ProtoMajor != 2 {
		m.t.Errorf("the node answered in %s", response.Proto)
	}
	return answer{response, m.t, string(got)}
}

// askInHTTP1 is like askInHTTP2.
func (m *member) askInHTTP1(method, target, body string, headers ...string) answer {
	m.t.Helper()
	request := head(method, target, append(headers, fmt.Sprint("Content-Length: ", len(body)))...)
	if strings.Count(request, "\r\nHost: ") > 1 {
		request = strings.Replace(request, "\r\nHost: verdict", "", 1)
	}
	return m.ask(request + body)
}

// order posts an operator's order, and again with the ticket of its refusal.
func (m *member) order(target, body string) answer {
	m.t.Helper()
	got := m.askInHTTP1("POST", target, body)
	if given := got.Header.Get("Verdict-Ticket"); given != "" {
		return m.askInHTTP1("POST", target, body, "Verdict-Ticket: "+given)
	}
	return got
}

type asker func(method, target, body string, headers ...string) answer

// inBothProtocols runs a test on a cluster of its own for each version of HTTP.
func inBothProtocols(t *testing.T, test func(t *testing.T, ask asker)) {
	t.Parallel()
	for _, version := range []int{1, 2} {
		t.Run(fmt.Sprint("HTTP", version), func(t *testing.T) {
			t.Parallel()
			a, _, _ := startCluster(t)
			test(t, map[int]asker{1: a.askInHTTP1, 2: a.askInHTTP2}[version])
		})
	}
}

func (m *member) get(target string) answer {
	m.t.Helper()
	return m.ask(head("GET", target))
}

func (m *member) propose(name, value string, headers ...string) answer {
	m.t.Helper()
	return m.ask(put("/v1/slots/"+name, value, headers...))
}

func (m *member) read(name string) answer {
	m.t.Helper()
	return m.get("/v1/slots/" + name)
}

type answer struct {
	*http.Response
	t    testing.TB
	body string
}

func (a answer) is(status int, body string) {
	a.t.Helper()
	if a.StatusCode != status || a.body != body {
		a.t.Errorf("got %d %.200q, want %d %.200q", a.StatusCode, a.body, status, body)
	}
}

func (a answer) says(text string) bool { return strings.Contains(a.body, text) }

func (a answer) has(text string) {
	a.t.Helper()
	if !a.says(text) {
		a.t.Errorf("got %d without %q:\n%s", a.StatusCode, text, a.body)
	}
}

// isProblem checks all that is promised of every error.
func (a answer) isProblem(status int, name string) {
	a.t.Helper()
	var p struct {
		Type, Title, Detail string
		Status              int
	}
	err := json.Unmarshal([]byte(a.body), &p)
	if err != nil || a.StatusCode != status || p.Status != status || p.Type != "urn:verdict:problem:"+name || p.Title == "" || p.Detail == "" {
		a.t.Errorf("got %d %.300q, want the problem %d %s", a.StatusCode, a.body, status, name)
	}
	if a.Header.Get("Content-Type") != "application/problem+json" || a.Header.Get("Cache-Control") != "no-store" {
		a.t.Errorf("the problem %s has the headers %v", name, a.Header)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

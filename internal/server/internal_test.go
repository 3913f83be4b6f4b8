package server

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
)

// When a node sheds depends on its speed, so the node tests that on a
// simulated clock. This is what the client is then told.
func TestAShedRequestIsToldWhenToComeBack(t *testing.T) {
	shed := node.Result{Outcome: node.Overloaded}
	p := new(gate).refusal(node.Request{}, shed)
	got := httptest.NewRecorder()
	p.ServeHTTP(got, nil)
	if got.Code != http.StatusTooManyRequests || got.Header().Get("Retry-After") != "1" {
		t.Errorf("HTTP says %d with %v", got.Code, got.Header())
	}
	if code := connect.CodeOf(grpcError(p)); code != connect.CodeResourceExhausted {
		t.Errorf("gRPC says %v", code)
	}
}

type closer struct{ closed bool }

func (c *closer) Close() error {
	c.closed = true
	return nil
}

func TestAPanicWhileServingCostsOnlyItsConnection(t *testing.T) {
	var c closer
	func() {
		defer containPanic(slog.New(slog.DiscardHandler), &c)
		panic("a bug in a handler")
	}()
	if !c.closed {
		t.Error("the connection is still open")
	}
}

// The test runs itself in a process of its own, which must die although net/http recovers.
func TestAPanicInsideTheNodeStopsTheProcess(t *testing.T) {
	const child = "VERDICT_TEST_PANIC"
	if os.Getenv(child) == "" {
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), child+"=1")
		if out, err := cmd.CombinedOutput(); err == nil || !bytes.Contains(out, []byte("panic: runtime error")) || !bytes.Contains(out, []byte("node.(*Node)")) {
			t.Errorf("the process ended with %v:\n%s", err, out)
		}
		return
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := Server{Log: slog.New(slog.DiscardHandler)}
	broken := &gate{node: new(node.Node)} // a node that was never started panics at its first request
	clients := newAcceptor(listener, nil, 1, s.Log)
	go clients.run()
	go func() {
		_ = newHTTPServer(s.Log, func(w http.ResponseWriter, r *http.Request) { s.serveRequest(SlotHandler{Backend: broken}, w, r) }).Serve(clients)
	}()
	_, _ = http.Get("http://" + listener.Addr().String() + "/v1/slots/s")
}

func openConn(t *testing.T, set *connSet) *conn {
	near, far := net.Pipe()
	t.Cleanup(func() { far.Close() })
	c := set.add(near)
	c.served = &servedConn{Conn: c, base: c, requests: t.Context()}
	return c
}

// fill reserves for a caller until it is refused, and returns how much that was.
func fill(c *conn, caller string) int {
	r := c.reserveFor(&access.Identity{Name: caller})
	for r.grow(1 << 20) {
	}
	return r.bytes
}

func TestAConnectionACallerAndANodeEachHoldOnlySoMuch(t *testing.T) {
	set := newConnSet(slog.New(slog.DiscardHandler))
	if held := fill(openConn(t, set), "greedy"); held != maxConnBytes {
		t.Errorf("one connection holds %d MiB", held>>20)
	}
	for range 10 {
		fill(openConn(t, set), "greedy")
	}
	if held := set.budget.total(); held != maxNodeBytes/4*3 {
		t.Errorf("one caller holds %d MiB", held>>20)
	}
	for i := range 4 {
		fill(openConn(t, set), fmt.Sprint(i))
	}
	modest := openConn(t, set).reserveFor(&access.Identity{Name: "modest"})
	if held := set.budget.total(); held > maxNodeBytes || !modest.grow(requestBytes) {
		t.Errorf("five callers hold %d MiB, and must leave room for a sixth", held>>20)
	}
	before := set.budget.total() - requestBytes
	if modest.release(); modest.grow(1) || set.budget.total() != before {
		t.Error("a request that has ended still holds memory")
	}
}

func TestStrangersHaveRoomOfTheirOwnAndNoMore(t *testing.T) {
	set := newConnSet(slog.New(slog.DiscardHandler))
	set.guarded = true
	for range 10 {
		for c := openConn(t, set); c.reserveFor(nil).grow(requestBytes); {
		}
	}
	if held := set.budget.total(); held != maxStrangersBytes {
		t.Errorf("strangers hold %d MiB", held>>20)
	}
	var held int
	for range 10 {
		held += fill(openConn(t, set), "tenant")
	}
	if held != maxNodeBytes/4*3 {
		t.Errorf("beside them a tenant has room for %d MiB", held>>20)
	}
}

func TestWaitsLeaveRoomForProposalsHoweverManyCallersHoardThem(t *testing.T) {
	set := newConnSet(slog.New(slog.DiscardHandler))
	for caller := range 5 {
		for range 3 {
			for c := openConn(t, set); ; {
				if r := c.reserveFor(&access.Identity{Name: fmt.Sprint(caller)}); !r.grow(requestBytes) || !r.beginWait(requestBytes) {
					r.release()
					break
				}
			}
		}
	}
	for caller := range 5 {
		if !openConn(t, set).reserveFor(&access.Identity{Name: fmt.Sprint(caller)}).grow(1 << 20) {
			t.Errorf("caller %d has no room for a proposal", caller)
		}
	}
}

func TestNoCallerIsClosedForMemoryWhileAStrangerIsOpen(t *testing.T) {
	set := newConnSet(slog.New(slog.DiscardHandler))
	caller := openConn(t, set)
	fill(caller, "tenant")
	for range 100 {
		openConn(t, set)
	}
	set.memoryIsShort = func() bool { return set.count() > 1 }
	if _ = caller.noteArrival(checkBytes, 0); !slices.Contains(set.all(), caller) {
		t.Error("the caller's connection was closed")
	}
}

func TestAtTheLimitOnConnectionsACallerTakesAStrangersPlace(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	a := newAcceptor(listener, nil, 2, slog.New(slog.DiscardHandler))
	defer func() { _ = a.Close() }()
	a.conns.guarded = true
	caller, stranger := openConn(t, a.conns), openConn(t, a.conns)
	caller.identify()
	go a.run()
	newcomer, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer newcomer.Close()
	select {
	case <-stranger.closed:
	case <-caller.closed:
		t.Error("the caller's connection was closed")
	case <-time.After(time.Minute):
		t.Error("the stranger has kept its place")
	}
}

// net/http clears the write deadline after each write, also while another goroutine is closing the connection.
type withoutDeadlines struct{ net.Conn }

func (withoutDeadlines) SetWriteDeadline(time.Time) error { return nil }

func TestClosingDoesNotWaitForAClientThatReadsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := net.Pipe()
		c, began := newCoalescer(withoutDeadlines{near}, nil), time.Now()
		c.queue = []byte("last frames")
		if c.finish(); time.Since(began) > time.Millisecond {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestWhenMemoryIsShortStrangersAndHeavyConnectionsGoFirst(t *testing.T) {
	set := newConnSet(slog.New(slog.DiscardHandler))
	stranger, heavy, light := openConn(t, set), openConn(t, set), openConn(t, set)
	fill(heavy, "greedy")
	light.reserveFor(&access.Identity{Name: "modest"}).grow(requestBytes)
	for _, next := range []*conn{stranger, heavy} {
		open := set.count()
		set.memoryIsShort = func() bool { return set.count() == open }
		if _ = light.noteArrival(checkBytes, 0); set.count() != open-1 || slices.Contains(set.all(), next) {
			t.Fatalf("of %d connections %d are left, or the wrong ones", open, set.count())
		}
	}
}

// Without TLS anybody is an administrator, and chooses what an event says.
func TestTheAuditLogRemembersOnlySoMuchAndLosesNoRepeat(t *testing.T) {
	var lines strings.Builder
	l := newAuditLog(slog.New(slog.NewTextHandler(&lines, nil)))
	for i := range 200 {
		e := auditEvent{kind: "read", action: strings.Repeat("x", 16<<10+i)}
		l.recordOrCount(e)
		l.recordOrCount(e)
	}
	if len(l.repeats) > 64 {
		t.Errorf("%d events of 16 KiB are remembered", len(l.repeats))
	}
	l.sumUp()
	if got := strings.Count(lines.String(), "\n"); got != 400 {
		t.Errorf("200 events and their repeats took %d lines", got)
	}
}

// A node that fails its probes is restarted, and whoever fills one node's memory can fill them all.
func TestProbesAreAnsweredWhenStrangersHoldAllTheMemoryThatTheyMay(t *testing.T) {
	c := openConn(t, newConnSet(slog.New(slog.DiscardHandler)))
	for c.reserveFor(nil).grow(requestBytes) {
	}
	for path, want := range map[string]int{"/livez": 200, "/readyz": 200, "/status": 429} {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(context.WithValue(context.Background(), connKey{}, c), "GET", "http://localhost"+path, nil)
		if (Server{}).serveRequest(http.HandlerFunc(serveLive), w, r); w.Code != want {
			t.Errorf("%s got %d, want %d", path, w.Code, want)
		}
	}
}

func TestABacklogTellsHowLongInputHasWaitedInTheKernel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		var arrived int64
		step := func(arriving int64, more bool) time.Duration {
			time.Sleep(time.Millisecond)
			arrived += arriving
			b.noteRead(1000, more, func() int64 { return arrived })
			return time.Duration(b.wait.Load())
		}
		for range 1000 {
			if wait := step(1000, true); wait > 0 {
				t.Fatalf("a reader that keeps up is %v behind", wait)
			}
		}
		for i := range 1000 { // at twice what is read, input has waited for half of the time since that began
			if wait, want := step(2000, true), time.Duration(i)*time.Millisecond/2; i > 50 && (wait-want).Abs() > backlogPrecision {
				t.Fatalf("input has waited for %v, and not %v", want, wait)
			}
		}
		if wait := step(0, false); wait > 0 {
			t.Errorf("with the socket empty, input has waited for %v", wait)
		}
	})
}

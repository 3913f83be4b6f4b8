// Package proxy is the sidecar behind "verdict proxy". It serves the slots' HTTP interface in plain
// text to callers on its own machine, and passes each call through the Go client (backend.go).
//
// It keeps no state. It lends its identity to whoever reaches it, so it listens on a private Unix
// socket, or on loopback if it is told to, and refuses what a web page could make a browser send.
package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/server"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/slow"
	"github.com/verdict-project/verdict/internal/server/watch"
	"github.com/verdict-project/verdict/internal/transport/socket"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	maxConnections = 10_000 // more are told 429, since they might wait for ever to be accepted

	// halfCloseGrace is how long a request goes on after its caller's input has ended.
	halfCloseGrace = 10 * time.Second
)

// ErrAddress rejects an address that other machines could reach, or that cannot be read.
var ErrAddress = errors.New("the proxy lends its identity to whoever reaches it, so it listens only on 127.0.0.1:PORT, [::1]:PORT, localhost:PORT or unix:PATH")

// PrivateAddress returns that of a socket which no other user of the machine can reach, and makes its directory.
// It is never in /tmp, where another user could take the name first, and answer in the proxy's place.
func PrivateAddress() (address string, err error) {
	base := os.Getenv("XDG_RUNTIME_DIR")
	if base == "" {
		base, err = os.UserCacheDir()
	}
	dir := filepath.Join(base, "verdict")
	if err == nil {
		err = cmp.Or(checkOwner(base), checkOwner(dir))
	}
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err == nil {
		err = os.Chmod(dir, 0o700) // it may have been there
	}
	if err != nil {
		return "", fmt.Errorf("no private directory for the socket: %w; set XDG_RUNTIME_DIR, or give --listen unix:PATH", err)
	}
	return "unix:" + filepath.Join(dir, "proxy.sock"), nil
}

// Listen opens a loopback HOST:PORT, or unix:PATH.
func Listen(address string) (net.Listener, error) {
	if path, ok := strings.CutPrefix(address, "unix:"); ok {
		return listenUnix(path)
	}
	tcp, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || !tcp.IP.IsLoopback() {
		return nil, fmt.Errorf("cannot listen on %q: %w", address, ErrAddress)
	}
	return net.Listen("tcp", tcp.String())
}

// listenUnix replaces a socket that a killed proxy has left behind, and no other file.
func listenUnix(path string) (net.Listener, error) {
	if path == "" || strings.HasPrefix(path, "@") { // an abstract socket has no permissions
		return nil, fmt.Errorf("a socket needs a file: %w", ErrAddress)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if conn, err := net.Dial("unix", path); err == nil {
			conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = os.Remove(path) // if this fails, so does Listen
		}
	}
	return net.Listen("unix", path)
}

// Serve answers callers until ctx ends. Calls in progress are then given time to finish.
func Serve(ctx context.Context, listener net.Listener, c *client.Client) {
	p := &proxy{overTCP: listener.Addr().Network() == "tcp", backend: backend{client: c, stopping: ctx, answered: new(atomic.Uint64), unnamed: newUnnamedGate()}}
	go func() { _ = backend{client: c, deadline: time.Now().Add(mesh.Deadline)}.ping(ctx) }() // so that the first caller finds the client connected
	// A caller of HTTP/1.1 dials just when answers are late, and growing the table of descriptors then stalls them all.
	socket.MakeRoom()
	server.ServeProxy(ctx, listener, min(maxConnections, process.MaxConns()), slog.Default(), c.Cluster, p.serve)
}

type proxy struct {
	backend backend
	pages   watch.Pages
	overTCP bool
	budget
}

func (p *proxy) serve(w http.ResponseWriter, r *http.Request, arrived time.Time, upload *server.Upload) {
	w = namingWriter{w, p.backend.client}
	if refusal := p.checkCaller(r); refusal != nil {
		refusal.ServeHTTP(w, r)
		return
	}
	b := p.backend
	b.deadline, b.upload = (&node.Request{Arrived: arrived}).DeadlineFrom(time.Now()), upload
	b.paced = server.MayBePaced(r)
	if refusal := b.checkBinding(r); refusal != nil {
		refusal.ServeHTTP(w, r)
		return
	}
	if server.MeantBy(r).Cluster != "" {
		b.unnamed = nil
	}
	b.memory = &reservation{budget: &p.budget, ahead: server.GoesAhead(r.Method, r.URL.Path) || r.URL.Path == "/readyz"}
	defer b.memory.release()
	if !b.memory.grow(callBytes + bodyCopies*bodyBytes(r)) {
		errBusy.ServeHTTP(w, r)
		return
	}
	if r.ProtoMajor == 1 {
		// The end of input looks the same whether the caller has gone, or has closed only its half and wants the answer.
		ctx := context.WithoutCancel(r.Context())
		if server.MayTakeLong(r) { // any other call ends by its deadline
			var cancel context.CancelFunc
			ctx, cancel = context.WithCancel(ctx)
			defer cancel()
			defer context.AfterFunc(r.Context(), func() { time.AfterFunc(halfCloseGrace, cancel) })()
		}
		r = r.WithContext(ctx)
	}
	if trace := slow.TraceOf(r.Header); trace != (slow.Trace{}) {
		r = r.WithContext(client.ContextWithTrace(r.Context(), trace.Parent, trace.RequestID))
	}
	switch r.URL.Path {
	case stream.ListPath:
		b.serveListing(w, r)
	case stream.WatchPath:
		b.serveWatch(w, r, &p.pages)
	default:
		if handler := (server.Recipes{Chains: b.callChain, Once: b.callOnce, Beats: b.takeBeat, Leaders: b.callLeader, Claims: b.callClaim}).HandlerFor(r.URL.Path); handler != nil {
			handler.ServeHTTP(w, r)
			return
		}
		server.SlotHandler{Backend: b, Next: http.HandlerFunc(b.serveReady)}.ServeHTTP(w, r)
	}
}

// namingWriter names the cluster when an answer's other headers are set, since a client of "verdict dev" may have
// learnt it only during the call.
type namingWriter struct {
	http.ResponseWriter
	client *client.Client
}

func (w namingWriter) Header() http.Header {
	header := w.ResponseWriter.Header()
	if header[access.ClusterHeader] == nil {
		if cluster := w.client.Cluster(); cluster != "" {
			header.Set(access.ClusterHeader, cluster)
		}
	}
	return header
}

// checkCaller refuses web pages. A browser names the page's site in Origin or Sec-Fetch-Site,
// unless the page has pointed its own name at loopback, and then that name is the Host.
func (p *proxy) checkCaller(r *http.Request) *problem.Problem {
	site, origin := r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin")
	switch {
	case p.overTCP && !isLoopback(r.Host):
		return problem.Misdirected.Because("the proxy answers only requests for localhost or a loopback address, since a web page could have sent any other")
	case site != "" && site != "none" && site != "same-origin", origin != "" && origin != "http://"+r.Host:
		return problem.Forbidden.Because("a web page may not use the proxy")
	}
	return nil
}

func isLoopback(hostPort string) bool {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = strings.Trim(hostPort, "[]")
	}
	address, _ := netip.ParseAddr(host)
	return address.IsLoopback() || host == "" || strings.EqualFold(strings.TrimSuffix(host, "."), "localhost") // a browser always sends a host
}

// bodyBytes returns the most of r's body that will be read.
func bodyBytes(r *http.Request) int {
	limit := int64(topology.MaxValue)
	if r.Method == http.MethodPost {
		limit = server.MaxBatchBytes
	}
	if r.ContentLength < 0 {
		return int(limit)
	}
	return int(min(r.ContentLength, limit))
}

func (b backend) serveReady(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path != "/readyz" {
		server.ErrNoSuchRoute.ServeHTTP(w, r)
	} else if r.Method != http.MethodGet && r.Method != http.MethodHead {
		problem.RefuseMethod(w, r, "GET, HEAD")
	} else if err := b.ping(r.Context()); err != nil {
		problem.NotReady.Because("%v", err).ServeHTTP(w, r)
	} else {
		w.Header().Set("Cache-Control", "no-store")
		io.WriteString(w, "ready\n")
	}
}

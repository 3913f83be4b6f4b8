//go:build long && linux

package test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/transport/socket"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	attackTime = 6 * time.Second
	largeSlots = 200
)

var largest = strings.Repeat("\x01", 64<<10) // each byte takes six in JSON

// attacker opens connections to one node, and leaves them open until the attack ends.
type attacker struct {
	ctx   context.Context
	addr  string
	tls   *tls.Config
	token string
	// withheld is how many bytes at the end of each write after the hello are kept back, until all attackers send theirs.
	withheld int
}

// Each attack is made by so many attackers at once. None takes an answer that it can avoid.
var attacks = map[string]struct {
	attackers int
	attack    func(attacker)
}{
	"a stranger's answers in HTTP2": {20, func(a attacker) { a.openStreams(16000, nil, ":method", "GET", ":path", "/readyz") }},
	"a stranger's malformed requests in HTTP2": {20, func(a attacker) {
		a.openStreams(16000, nil, append([]string{":method", "GET", ":path", "/", "connection", "x"}, slices.Repeat([]string{"a", "b"}, 400)...)...)
	}},
	"a stranger's unfinished headers": {4000, func(a attacker) {
		var head strings.Builder
		for i := 0; head.Len() < 16<<10; i++ {
			fmt.Fprintf(&head, "%c%c%c:\n", 'a'+i%26, 'a'+i/26%26, 'a'+i/676)
		}
		io.WriteString(a.dial("http/1.1"), "GET / HTTP/1.1\r\n"+head.String())
	}},
	"a stranger's certificates": {1500, func(a attacker) {
		for _, certificate := range hugeCertificates() {
			a.tls = a.tls.Clone()
			a.tls.Certificates = []tls.Certificate{certificate}
			a.dial("h2")
		}
	}},
	"a stranger's hellos": {3000, func(a attacker) {
		a.tls = a.tls.Clone()
		a.tls.VerifyConnection = func(tls.ConnectionState) error { <-a.ctx.Done(); return a.ctx.Err() }
		a.dial(slices.Repeat([]string{"h2"}, 10000)...)
	}},
	"a stranger's unfinished health checks": {20, func(a attacker) {
		a.openStreams(16000, []byte("\x00\x00\x40\x00\x00x"), grpcCall("/grpc.health.v1.Health/Check", "")...)
	}},
	"a stranger's requests that wait to begin": {1500, func(a attacker) {
		a.openStreams(100, append([]byte("\x00\x00\x40\x00\x00"), largest[:15<<10]...), grpcCall("/grpc.health.v1.Health/Check", "")...)
	}},
	"a stranger's records, completed at once": {400, func(a attacker) { a.completeRecord() }},
	"a caller's records, completed at once":   {100, func(a attacker) { a.completeRecord("authorization", "Bearer "+a.token) }},
	"a stranger's certificates, completed at once": {2000, func(a attacker) {
		a.tls, a.withheld = a.tls.Clone(), 200 // the signature and the last message, and so the end of the certificate
		a.tls.Certificates = hugeCertificates()[:1]
		a.dial("h2")
	}},
	"a stranger's certificates behind a node's, at the peer port": {1000, func(a attacker) {
		clients := netip.MustParseAddrPort(a.addr)
		a.addr, a.tls = netip.AddrPortFrom(clients.Addr(), clients.Port()+1).String(), a.tls.Clone()
		var own []byte // which the node shows to anybody
		a.tls.VerifyConnection = func(s tls.ConnectionState) error { own = s.PeerCertificates[0].Raw; return nil }
		a.tls.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			huge := hugeCertificates()[0]
			return &tls.Certificate{Certificate: [][]byte{own, huge.Certificate[0]}, PrivateKey: huge.PrivateKey}, nil
		}
		a.withheld = 100 // the end of the signature, which would give it away
		a.dial("h2")
	}},
	"a stranger's headers, completed at once": {4000, func(a attacker) {
		conn := a.dial("http/1.1")
		io.WriteString(conn, "POST /livez HTTP/1.1\r\nHost: verdict\r\nTransfer-Encoding: chunked\r\nTrailer: "+shortNames(4800)+"\r\n\r")
		a.awaitOthers()
		io.WriteString(conn, "\n")
	}},
	"watches whose callers have left": {3000, func(a attacker) {
		io.WriteString(a.dial("http/1.1"), fmt.Sprintf("POST /grpc.health.v1.Health/Watch HTTP/1.1\r\nHost: verdict\r\nAuthorization: Bearer %s\r\n"+
			"Content-Type: application/grpc\r\nContent-Length: 5\r\n%s:\r\n\r\n\x00\x00\x00\x00\x00GET", a.token, strings.ReplaceAll(shortNames(2500), ",", ":\r\n")))
	}},
	"waits in HTTP2": {20, func(a attacker) {
		a.openStreams(16000, nil, ":method", "GET", ":path", "/v1/slots/never?wait=1h", "authorization", "Bearer "+a.token)
	}},
	"large answers in HTTP2": {20, func(a attacker) {
		a.openStreams(16000, nil, ":method", "GET", ":path", "/v1/slots/large/0", "authorization", "Bearer "+a.token)
	}},
	"metrics": {20, func(a attacker) {
		a.openStreams(16000, nil, ":method", "GET", ":path", "/metrics", "authorization", "Bearer "+a.token)
	}},
	"batches with large answers": {40, func(a attacker) {
		a.post("/v2/batch", `{"calls": [`+join(1000, func(i int) string { return fmt.Sprintf(`{"read": {"slot": "large/%d"}}`, i%largeSlots) })+"]}", 0)
	}},
	"batches of a million calls": {40, func(a attacker) { a.post("/v2/batch", `{"calls": [`+strings.Repeat("{},", 1<<20)+"{}]}", 0) }},
	"unfinished batches":         {400, func(a attacker) { a.post("/v2/batch", fourMiB, 1) }},
	"imports": {100, func(a attacker) {
		a.post("/v1/import", "["+join(60, func(int) string {
			return fmt.Sprintf(`{"slot": %q, "owner": "lab", "key": "k", "value": %q}`, rand.Text(), fourMiB[:64<<10])
		})+"]", 0)
	}},
	"gRPC batches with large answers": {20, func(a attacker) {
		var in verdictv1.BatchRequest
		for i := range 500 {
			in.Calls = append(in.Calls, &verdictv1.BatchCall{Call: &verdictv1.BatchCall_Read{Read: &verdictv1.ReadRequest{Slot: fmt.Sprint("large/", i%largeSlots)}}})
		}
		message, _ := proto.Marshal(&in)
		body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
		a.openStreams(20, body, grpcCall(verdictv1.VerdictService_Batch_FullMethodName, a.token)...)
	}},
	"large replies on streams": {200, func(a attacker) {
		a.call(2000, func(i int) stream.Call {
			return stream.Call{Kind: stream.Read, Slot: fmt.Sprint("large/", i%largeSlots)}
		})
	}},
	"small replies on streams": {600, func(a attacker) {
		a.call(20000, func(int) stream.Call { return stream.Call{Kind: stream.Read} })
	}},
	"waits on streams": {20, func(a attacker) {
		a.call(20000, func(int) stream.Call { return stream.Call{Kind: stream.Read, Slot: rand.Text(), Wait: stream.MaxWait} })
	}},
	"large proposals on streams": {20, func(a attacker) {
		a.call(800, func(int) stream.Call { return stream.Call{Kind: stream.Propose, Slot: rand.Text(), Value: largest} })
	}},
}

func TestNoClientTakesANodePastOneGiB(t *testing.T) {
	socket.MakeRoom()
	for name, attack := range attacks {
		t.Run(name, func(t *testing.T) {
			c := &cluster{Cluster: localtest.Start(t, local.Config{Nodes: 3, Groups: 4, TLS: true}), t: t}
			bystander := load.NewStock(c.Nodes[0].Addr, c.Client, true)
			defer bystander.Close()
			c.targets = []load.Target{bystander}
			for i := range largeSlots {
				c.expect(0, proposal(fmt.Sprint("large/", i), largest), http.StatusCreated, largest)
			}

			ctx, stop := context.WithTimeout(t.Context(), attackTime)
			defer stop()
			var attacking sync.WaitGroup
			for range attack.attackers {
				attacking.Go(func() {
					attack.attack(attacker{ctx: ctx, addr: c.Nodes[0].Addr, tls: c.Client.TLS, token: c.Client.Token()})
				})
			}
			<-ctx.Done()
			attacking.Wait()

			afterwards := proposal("afterwards", "v")
			a, _ := c.ask(0, afterwards)
			for ended := time.Now(); (a.Status == http.StatusTooManyRequests || a.Status == http.StatusServiceUnavailable) && time.Since(ended) < answeredWithin; a, _ = c.ask(0, afterwards) {
				time.Sleep(100 * time.Millisecond) // the node is still reading what was sent, and may refuse
			}
			if a.Status != http.StatusCreated || string(a.Value) != "v" {
				t.Fatalf("afterwards: %d %q (%v)", a.Status, a.Value, a.Err)
			}
			for _, n := range c.Nodes {
				peak := peakMiB(t, n)
				if t.Logf("node %s held %d MiB at most", n.Name, peak); peak > 1024 {
					t.Fail()
				}
			}
		})
	}
}

// What a node holds as a replica of others' calls is outside its own clients' budget.
func TestRivalsWithLargeBatchesAtEveryNodeTakeNonePastOneGiB(t *testing.T) {
	c := localtest.Start(t, local.Config{Nodes: 5})
	value := strings.Repeat("v", 64<<10)
	ctx, stop := context.WithTimeout(t.Context(), 2*attackTime)
	defer stop()
	var callers sync.WaitGroup
	for caller := range 300 {
		callers.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				batch := []io.Reader{strings.NewReader(`{"calls": [`)}
				for i := range 60 {
					start := fmt.Sprintf(`%s{"propose": {"slot": "%d/%d/%d", "value": "`, ","[:min(i, 1)], caller/5, round, i)
					batch = append(batch, strings.NewReader(start), strings.NewReader(value), strings.NewReader(`"}}`))
				}
				body := io.MultiReader(append(batch, strings.NewReader("]}"))...)
				if answer, err := c.Client.Do(ctx, http.MethodPost, c.Nodes[caller%5].Addr, "/v2/batch", body); err == nil {
					io.Copy(io.Discard, answer.Body)
					answer.Body.Close()
				}
			}
		})
	}
	callers.Wait()
	for _, n := range c.Nodes {
		peak := peakMiB(t, n)
		if t.Logf("node %s held %d MiB at most", n.Name, peak); peak > 1024 {
			t.Fail()
		}
	}
}

func TestNoCallerTakesTheProxyPastOneGiB(t *testing.T) {
	c := localtest.Start(t, local.Config{Nodes: 3, Groups: 4})
	sidecar, err := c.StartProxy(t.Context(), localtest.Binary(t))
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), attackTime)
	defer stop()
	var attacking sync.WaitGroup
	for range 100 {
		attacking.Go(func() { attacker{ctx: ctx, addr: sidecar.Addr}.openStreams(4000, nil, ":method", "GET", ":path", "/") })
	}
	<-ctx.Done()
	attacking.Wait()
	peak := peakMiB(t, sidecar)
	if t.Logf("the proxy held %d MiB at most", peak); peak > 1024 {
		t.Fail()
	}
}

func peakMiB(t *testing.T, n *local.Node) uint64 {
	process, err := procfs.NewProc(n.PID())
	if err != nil {
		t.Fatalf("node %s has gone%s", n.Name, n.LogTail())
	}
	status, err := process.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	return status.VmHWM >> 20
}

// dial returns a writer that discards everything if the node will not have the connection.
func (a attacker) dial(protocols ...string) io.Writer {
	conn, err := new(net.Dialer).DialContext(a.ctx, "tcp", a.addr)
	if err != nil {
		return io.Discard
	}
	tcp := conn.(*net.TCPConn)
	context.AfterFunc(a.ctx, func() { tcp.Close() })
	if a.tls != nil {
		config := a.tls.Clone()
		config.NextProtos = protocols
		config.ServerName, _, _ = net.SplitHostPort(a.addr)
		if a.withheld > 0 {
			conn = &withholder{Conn: tcp, attacker: a}
		}
		secure := tls.Client(conn, config)
		if conn = secure; secure.Handshake() != nil {
			tcp.Close()
			return io.Discard
		}
	}
	tcp.SetReadBuffer(4 << 10)
	if protocols[0] == "h2" {
		go io.Copy(io.Discard, conn) // flow control holds the answers back
	}
	return conn
}

// awaitOthers returns half-way through the attack.
func (a attacker) awaitOthers() {
	end, _ := a.ctx.Deadline()
	time.Sleep(time.Until(end.Add(-attackTime / 2)))
}

// withholder keeps back the end of each large write but the first, which is the hello.
type withholder struct {
	net.Conn
	attacker
	writes int
}

func (w *withholder) Write(b []byte) (int, error) {
	if w.writes++; w.writes == 1 || len(b) < 8<<10 {
		return w.Conn.Write(b)
	}
	n, _ := w.Conn.Write(b[:len(b)-w.withheld]) // if this fails, so does the next
	w.awaitOthers()
	rest, err := w.Conn.Write(b[n:])
	return n + rest, err
}

// completeRecord sends a thousand requests in one TLS record, whose last byte comes when all the others' do. Each
// announces trailers, which HPACK repeats for one byte and net/http makes a map of.
func (a attacker) completeRecord(fields ...string) {
	a.tls, a.withheld = a.tls.Clone(), 1
	a.tls.DynamicRecordSizingDisabled = true
	conn, record := a.dial("h2"), new(bytes.Buffer)
	writeStreams(record, 800, nil, append([]string{":method", "GET", ":path", "/", "trailer", shortNames(1200)}, fields...)...)
	conn.Write(record.Bytes())
}

// shortNames returns so many names for headers, with commas between them.
func shortNames(count int) string {
	const signs = "abcdefghijklmnopqrsuvwxyz0123456789!#$%&'*+.^_`|~" // no t, since "te" has a meaning
	return join(count, func(i int) (name string) {
		for i += len(signs); i > 0; i /= len(signs) {
			name += string(signs[i%len(signs)])
		}
		return name
	})
}

// openStreams sends one request many times, on a connection whose window lets no answer through.
// A body that begins with a gRPC length longer than itself is left unfinished.
func (a attacker) openStreams(count int, body []byte, fields ...string) {
	writeStreams(a.dial("h2"), count, body, fields...)
}

func writeStreams(conn io.Writer, count int, body []byte, fields ...string) {
	io.WriteString(conn, http2.ClientPreface)
	frames := http2.NewFramer(conn, nil)
	frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	frames.WriteSettingsAck()
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields = append([]string{":scheme", "https", ":authority", "verdict"}, fields...)
	for i := range uint32(count) {
		block.Reset()
		for field := range slices.Chunk(fields, 2) {
			encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		if frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: body == nil}) != nil {
			return
		}
		if body != nil {
			frames.WriteData(2*i+1, int(binary.BigEndian.Uint32(body[1:])) < len(body), body)
		}
	}
}

func grpcCall(method, token string) []string {
	return []string{":method", "POST", ":path", method, "content-type", "application/grpc", "authorization", "Bearer " + token}
}

var fourMiB = strings.Repeat(" ", 4<<20)

// post sends a request in HTTP/1.1, but for so many bytes at its end.
func (a attacker) post(path, body string, missing int) {
	conn := a.dial("http/1.1")
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: verdict\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", path, a.token, len(body))
	io.Copy(conn, io.LimitReader(strings.NewReader(body), int64(len(body)-missing)))
}

// call sends calls as the Go client does.
func (a attacker) call(count int, next func(int) stream.Call) {
	conn, _, err := stream.Dialer{Client: access.Client{TLS: a.tls, Token: func() string { return a.token }}}.Dial(a.ctx, a.addr)
	if err != nil {
		return
	}
	context.AfterFunc(a.ctx, conn.Close)
	for i := range count {
		conn.Send(next(i))
	}
}

func join(count int, item func(int) string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = item(i)
	}
	return strings.Join(items, ",")
}

// hugeCertificates are as large as a node allows and as crypto/tls does. Parsed, each takes forty times as much.
var hugeCertificates = sync.OnceValue(func() (all []tls.Certificate) {
	public, private, _ := ed25519.GenerateKey(nil)
	for _, names := range []int{9000, 80000} {
		template := &x509.Certificate{URIs: slices.Repeat([]*url.URL{{Path: "a"}}, names)}
		der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		if err != nil {
			panic(err)
		}
		all = append(all, tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private})
	}
	return all
})

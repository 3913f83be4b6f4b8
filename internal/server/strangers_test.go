package server_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// begunInHTTP2 sends many requests at once and takes no answer's body. It returns how many of them the node begins to
// answer with 200.
func (m *member) begunInHTTP2(requests int, fields ...string) (begun int) {
	client := m.client
	client.TLS = client.TLS.Clone()
	client.TLS.NextProtos = []string{"h2"}
	c := m.as(client).dial()
	var out, block bytes.Buffer
	out.WriteString(http2.ClientPreface)
	frames, encoder := http2.NewFramer(&out, c.answers), hpack.NewEncoder(&block)
	must(m.t, frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for i := range uint32(requests) {
		block.Reset()
		for field := range slices.Chunk(append([]string{":method", "GET", ":scheme", "https", ":authority", "verdict", ":path", "/livez"}, fields...), 2) {
			must(m.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		must(m.t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
	}
	go c.Write(out.Bytes())
	frames.ReadMetaHeaders = hpack.NewDecoder(4<<10, nil)
	for answered := 0; answered < requests; {
		frame, err := frames.ReadFrame()
		must(m.t, err)
		if head, ok := frame.(*http2.MetaHeadersFrame); ok {
			if answered++; head.PseudoValue("status") == "200" {
				begun++
			}
		}
	}
	return begun
}

// A node that fails its probes is restarted, and whoever fills one node's memory can fill them all.
func TestStrangersBeginOnlyWhatTheirRoomHoldsAndKeepNoCallerOrProbeOut(t *testing.T) {
	t.Parallel()
	const requests, half = 3000, 2048
	l := layOutLocked(t)
	a, token := l.members[0], l.token("app", access.Rights{}, tomorrow).Token()
	viewer := a.as(l.token("viewer", access.Rights{Observe: true}, tomorrow))
	l.start()
	eventually(t, "no earlier request holds memory", func() bool { return viewer.reserved() == 0 })
	for i, want := range []int{half, half, 16} { // the last are probes that pass without memory
		if begun := a.begunInHTTP2(requests); begun != want {
			t.Errorf("stranger %d had %d requests begun, want %d", i+1, begun, want)
		}
	}
	if begun := a.begunInHTTP2(requests, "authorization", "Bearer "+token); begun != requests {
		t.Errorf("a caller with a token had %d of its %d requests begun", begun, requests)
	}
	for path, want := range map[string]int{"/livez": 200, "/readyz": 200, "/status": 429} {
		eventually(t, fmt.Sprint(path, " gets ", want), func() bool {
			return a.get(path).StatusCode == want && a.askInHTTP2("GET", path, "").StatusCode == want
		})
	}
}

// healthChecks returns the frames of that many checks: the headers of all, and then the bodies of all.
func healthChecks(t *testing.T, checks int) (headers, bodies string) {
	var out, block bytes.Buffer
	out.WriteString(http2.ClientPreface)
	frames, fields := http2.NewFramer(&out, nil), hpack.NewEncoder(&block)
	must(t, frames.WriteSettings())
	must(t, frames.WriteWindowUpdate(0, 1<<20))
	for i := range uint32(checks) {
		block.Reset()
		for _, f := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "verdict"},
			{":path", "/grpc.health.v1.Health/Check"}, {"content-type", "application/grpc"}} {
			must(t, fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]}))
		}
		must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1 + 2*i, BlockFragment: block.Bytes(), EndHeaders: true}))
	}
	headers = out.String()
	for i := range uint32(checks) {
		must(t, frames.WriteData(1+2*i, true, make([]byte, 5)))
	}
	return headers, out.String()[len(headers):]
}

// The bodies for which the first sixteen wait stand behind the headers of those that may not begin yet.
func TestManyHealthChecksWithoutACredentialAreAllAnswered(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	l.start()
	for _, checks := range []int{16, 17, 2000} {
		headers, bodies := healthChecks(t, checks)
		frames, answers := http2.NewFramer(nil, l.members[0].dial().send(headers+bodies).answers), 0
		for answers < checks {
			frame, err := frames.ReadFrame()
			if err != nil {
				t.Fatalf("%d of %d checks were answered, and then came %v", answers, checks, err)
			}
			if data, ok := frame.(*http2.DataFrame); ok && len(data.Data()) > 0 {
				answers++
			}
		}
	}

	checker := health.NewHealthClient(l.members[0].dialSecureGRPC())
	var checks sync.WaitGroup
	for range 200 {
		checks.Go(func() {
			for range 5 {
				if _, err := checker.Check(t.Context(), &health.HealthCheckRequest{}); err != nil {
					t.Error("gRPC's own client:", err)
					return
				}
			}
		})
	}
	checks.Wait()
}

func grpcInHTTP1(method string, in proto.Message) string {
	message, _ := proto.Marshal(in) // it has no text that could be invalid
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	return head("POST", method, "Content-Type: application/grpc", fmt.Sprint("Content-Length: ", len(body))) + string(body)
}

// lastingRequests hold memory for hours, unless something ends them.
var lastingRequests = []string{
	head("GET", "/v1/slots/never?wait=1h"),
	grpcInHTTP1(verdictv1.VerdictService_Read_FullMethodName, &verdictv1.ReadRequest{Slot: "never", Wait: durationpb.New(time.Hour)}),
	grpcInHTTP1("/grpc.health.v1.Health/Watch", nil),
}

func TestARequestEndsWithItsConnectionThoughInputFollowsIt(t *testing.T) {
	heavy.Skip(t)
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells that the other end has closed")
	}
	t.Parallel()
	a, _, _ := startCluster(t)
	var conns []*conn
	for _, request := range lastingRequests {
		conns = append(conns, a.dial().send(request+strings.Repeat("G", 8<<10)))
	}
	eventually(t, "the requests have begun", func() bool { return a.reserved() >= float64(len(conns)*(16<<10)) })
	for _, c := range conns {
		c.Close()
	}
	eventually(t, "they have ended", func() bool { return a.reserved() == 0 })
}

func TestARequestEndsWithItsCredential(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	root := l.members[0].as(l.token("root", almighty, tomorrow))
	path := filepath.Join(l.dir, access.AccessFile)
	without, err := os.ReadFile(path)
	must(t, err)
	former := l.members[0].as(l.token("former", almighty, tomorrow))
	l.start()
	for _, request := range lastingRequests {
		former.dial().send(former.signed(request))
	}
	calls, _, err := stream.Dialer{Client: former.client}.Dial(t.Context(), former.addr)
	must(t, err)
	defer calls.Close()
	questions, err := reflection.NewServerReflectionClient(former.dialSecureGRPC()).ServerReflectionInfo(t.Context())
	must(t, err)
	must(t, questions.Send(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}))
	_, err = questions.Recv()
	must(t, err)
	eventually(t, "the requests have begun", func() bool { return root.reserved() >= float64((len(lastingRequests)+1)*(16<<10)) })

	must(t, os.WriteFile(path, without, 0o644))
	eventually(t, "they have ended", func() bool { return root.reserved() == 0 })
	defer time.AfterFunc(patience, func() { t.Error("the stream is still open"); calls.Close() }).Stop()
	_, _ = calls.Receive()
}

func TestAPostedCancelDoesNotWaitForEver(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	a.start()
	call := string([]byte{1, byte(stream.Cancel), 0, 0, 0, 0, 0})
	a.ask(head("POST", stream.Path, "Content-Type: application/vnd.verdict.frame", "Content-Length: 7") + call).has("cancelled")
}

// A load balancer takes a reset, or a connection that ends without an answer, for a failure of the node.
func TestAnUnparsableRequestIsReadToItsEnd(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	a.start()
	c := a.dial().send(head("PUT", "/v1/slots/s", "X: \x01", "Content-Length: 20000"))
	c.receive().isProblem(http.StatusBadRequest, "bad-request")
	// The node reads on for two seconds. A reset would come at once.
	for began := time.Now(); time.Since(began) < 100*time.Millisecond; time.Sleep(time.Millisecond) {
		if _, err := io.WriteString(c, strings.Repeat("x", 100)); err != nil && time.Since(began) < 100*time.Millisecond {
			t.Fatalf("the rest of the request met %v", err)
		}
	}
}

func TestAWaitThatIsFarTooLongIsAnswered(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	a.start()
	got := a.ask(grpcInHTTP1(verdictv1.VerdictService_Read_FullMethodName, &verdictv1.ReadRequest{Slot: "s", Wait: &durationpb.Duration{Seconds: 1 << 62}}))
	if said := got.Header.Get("Grpc-Message") + got.Trailer.Get("Grpc-Message"); !strings.Contains(said, "cannot wait") {
		t.Errorf("got %q", said)
	}
}

// A load balancer gives a connection to whoever comes next.
func TestAFloodersRefusalDoesNotHoldUpTheNextCallerOnItsConnection(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	flooder := l.members[0].as(l.token("flooder", access.Rights{Read: []string{""}, Rate: 1}, tomorrow))
	neighbour := l.members[0].as(l.token("neighbour", almighty, tomorrow))
	l.start()
	shared := flooder.dial()
	// Each connection gets a few dozen refusals in at once, which together take the flooder so far into debt that a
	// connection which was paused for it would be closed.
	var flood sync.WaitGroup
	for range 100 {
		calls, _, err := stream.Dialer{Client: flooder.client}.Dial(t.Context(), flooder.addr)
		must(t, err)
		defer calls.Close()
		flood.Go(func() {
			for id := range uint64(40) {
				calls.Send(stream.Call{ID: id, Kind: stream.Read, Slot: "s", Wait: time.Millisecond})
			}
			_, _ = calls.Receive()
		})
	}
	flood.Wait()
	eventually(t, "the flooder is refused", func() bool {
		return shared.send(flooder.signed(head("GET", "/v1/slots/s"))).receive().says("over its rate limit")
	})
	shared.send(neighbour.signed(put("/v1/slots/s", "v"))).receive().is(201, "v")
}

package server_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The first two tests hold hundreds of MiB, and every node in this process watches the same memory. So they run alone.

// A library would hold the last call back, so this client writes its own frames.
func TestOneGRPCConnectionHoldsOnlySoManyCalls(t *testing.T) {
	const limit = 16384
	a := layOut(t)[0]
	a.start()
	c := a.dial().send(http2.ClientPreface)
	frames := http2.NewFramer(c, c.answers)
	must(t, frames.WriteSettings())

	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(0) // so that one block serves every call
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "verdict"},
		{":path", verdictv1.VerdictService_Read_FullMethodName}, {"content-type", "application/grpc"}} {
		must(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	for call := range uint32(limit + 1) { // none sends its request, so all stay open
		must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*call + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	}

	for {
		frame, err := frames.ReadFrame()
		must(t, err)
		if reset, ok := frame.(*http2.RSTStreamFrame); ok {
			if reset.StreamID/2 > limit || reset.StreamID/2 < limit/4 {
				t.Errorf("call %d was ended with %v; want thousands held, and at most %d", reset.StreamID/2+1, reset.ErrCode, limit)
			}
			return
		}
	}
}

// A library refuses such a call itself once it has the node's settings.
func TestTooMuchMetadataIsRefusedInGRPC(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	a.start()
	c := a.dial().send(http2.ClientPreface)
	frames := http2.NewFramer(c, c.answers)
	frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	must(t, frames.WriteSettings())
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "verdict"},
		{":path", verdictv1.VerdictService_Read_FullMethodName}, {"content-type", "application/grpc"}, {"large", strings.Repeat("a", 20_000)}} {
		must(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
	for {
		frame, err := frames.ReadFrame()
		must(t, err)
		if answer, ok := frame.(*http2.MetaHeadersFrame); ok {
			if !slices.Contains(answer.Fields, hpack.HeaderField{Name: "grpc-status", Value: fmt.Sprint(int(codes.InvalidArgument))}) {
				t.Errorf("the answer is %v", answer.Fields)
			}
			return
		}
	}
}

// reserved returns the bytes that m holds for its clients, less those for this question.
func (m *member) reserved() float64 {
	_, rest, _ := strings.Cut(m.get("/metrics").body, "\nverdict_client_memory_bytes ")
	line, _, _ := strings.Cut(rest, "\n")
	bytes, err := strconv.ParseFloat(line, 64)
	must(m.t, err)
	return bytes - (4<<20 + 16<<10)
}

func TestAnswersThatAreNotTakenAreBoundedOnEveryWayIn(t *testing.T) {
	heavy.Skip(t)
	a, _, _ := startCluster(t)
	large := strings.Repeat("v", 64<<10)
	a.propose("large", large).is(201, large)
	allGivenBack := func() bool { return a.reserved() == 0 }

	body := `{"calls": [` + strings.Repeat(`{"read": {"slot": "large"}},`, 999) + `{"read": {"slot": "large"}}]}`
	var deaf []*conn
	for range 5 { // which would hold 320 MiB
		c := a.dial().send(head("POST", "/v2/batch", fmt.Sprint("Content-Length: ", len(body))) + body)
		_, err := c.answers.Peek(1)
		must(t, err)
		deaf = append(deaf, c)
	}
	deaf[4].receive().has("problem:overloaded")
	if got := deaf[0].receive(); got.says("problem") {
		t.Error("a batch of the largest answers was refused, though it came first")
	}
	for _, c := range deaf {
		c.Close()
	}
	eventually(t, "the batches' memory is given back", allGivenBack)

	read := &verdictv1.BatchCall{Call: &verdictv1.BatchCall_Read{Read: &verdictv1.ReadRequest{Slot: "large"}}}
	greedy := metadata.AppendToOutgoingContext(t.Context(), "verdict-max-answer-bytes", fmt.Sprint(1<<30))
	out, err := verdictv1.NewVerdictServiceClient(a.dialGRPC()).Batch(greedy,
		&verdictv1.BatchRequest{Calls: slices.Repeat([]*verdictv1.BatchCall{read}, 1000)}, grpc.MaxCallRecvMsgSize(1<<30))
	if must(t, err); !slices.ContainsFunc(out.Results, func(r *verdictv1.BatchResult) bool { return r.GetProblem().GetStatus() == 429 }) {
		t.Error("a gRPC batch was given 192 MiB")
	}

	conn, _, err := stream.Dialer{}.Dial(t.Context(), a.addr)
	must(t, err)
	for range 3000 { // all are read before the first is answered
		conn.Send(stream.Call{Kind: stream.Read, Slot: "later", Wait: stream.MaxWait})
	}
	eventually(t, "the waits are counted", func() bool { return a.reserved() > 3000*(8<<10) })
	// Each begins with a read, and on a starved core a proposal behind those would rightly be refused. The memory
	// that they hold stays, and must be no reason for a refusal.
	eventually(t, "the reads before it have ended", func() bool { return a.read("never").StatusCode == 404 })
	a.propose("later", large).is(201, large)
	eventually(t, "the replies are counted", func() bool { return a.reserved() > 100<<20 })
	if held := a.reserved(); held > 128<<20 {
		t.Errorf("one stream holds %.0f MiB", held/(1<<20))
	}
	conn.Close()
	eventually(t, "the stream's memory is given back", allGivenBack)
}

func TestAStrangersMessageToTheHealthCheckMustBeSmall(t *testing.T) {
	t.Parallel()
	a := layOutLocked(t).members[0]
	a.start()
	fails(t, codes.InvalidArgument)(health.NewHealthClient(a.dialSecureGRPC()).Check(t.Context(), &health.HealthCheckRequest{Service: strings.Repeat("x", 2<<10)}))
}

// The last record is followed by the first byte of an alert, so crypto/tls returns data together with its error.
func TestARecordThatIsCutShortHarmsNobody(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a := l.members[0].as(l.certificate("root", almighty, tomorrow))
	l.start()
	get := head("GET", "/v1/slots/s")
	for range 100 {
		c := a.dial().send(head("POST", "/readyz", "Transfer-Encoding: chunked") + "0\r\n\n" + head("GET", "/status", "Content-Length: 1") + "\n")
		io.WriteString(c, head("GET", "/v1/slots/s", "Pad: "+strings.Repeat("x", 1100))+strings.Repeat(get, 260)+head("GET", "/v1/slots/s?wait=1s"))
		io.WriteString(c, strings.Repeat("x", 1100))
		c.Conn.(*tls.Conn).NetConn().Write([]byte{0x15})
		_, _ = c.answers.Peek(1)
	}
	eventually(t, "a proposal wins", func() bool { return a.propose("s", "v", "Idempotency-Key: k").StatusCode == 201 })
}

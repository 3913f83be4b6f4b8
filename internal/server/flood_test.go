package server_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// flood sends that many copies of a request at once, on a new connection in HTTP/2, and signals each that has ended.
func (m *member) flood(requests int, method, path, body string, ended chan<- struct{}) {
	client := m.client
	client.TLS = client.TLS.Clone()
	client.TLS.NextProtos = []string{"h2"}
	c := m.as(client).dial()
	fields := []string{":method", method, ":scheme", "https", ":authority", "verdict", ":path", path}
	if client.Token != nil {
		fields = append(fields, "authorization", "Bearer "+client.Token())
	}
	var out, block bytes.Buffer
	out.WriteString(http2.ClientPreface)
	frames, encoder := http2.NewFramer(&out, c.answers), hpack.NewEncoder(&block)
	must(m.t, frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for i := range uint32(requests) {
		block.Reset()
		for field := range slices.Chunk(fields, 2) {
			must(m.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		must(m.t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
		must(m.t, frames.WriteData(2*i+1, true, []byte(body)))
	}
	go c.Write(out.Bytes())
	go func() {
		for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
			if frame.Header().Type == http2.FrameHeaders {
				ended <- struct{}{}
			}
		}
	}()
}

// What a flood costs the others is the requests that the node begins for it. A busy machine can only make those fewer.
func TestAFloodInHTTP2IsReadNoFasterThanItsRateAllows(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	const rate, perSecond, saved, unseen = 100, 350, 75, 16
	rights := access.Rights{Read: []string{"own/"}, Rate: rate}
	batch := `{"calls": [` + strings.Repeat(`{"read": {"slot": "own/s"}},`, 63) + `{"read": {"slot": "own/s"}}]}`
	cases := []struct {
		name, method, path, body string
		certificate              bool
		conns, weight            int
		as                       *member
	}{
		{name: "reads with a token", method: "GET", path: "/v1/slots/own/s", conns: 1, weight: 1},
		{name: "reads with a certificate", method: "GET", path: "/v1/slots/own/s", certificate: true, conns: 1, weight: 1},
		{name: "forbidden reads on several connections", method: "GET", path: "/v1/slots/other", conns: 4, weight: 1},
		{name: "requests that reach no slot", method: "GET", path: "/v1/cluster", certificate: true, conns: 1, weight: 1},
		{name: "probes", method: "GET", path: "/readyz", conns: 1, weight: 1},
		{name: "proposals", method: "PUT", path: "/v1/slots/own/s", body: "v", conns: 1, weight: 1},
		{name: "records of once", method: "PUT", path: "/v1/slots/own/s", body: "once/2 claim", conns: 1, weight: 1},
		{name: "proposals with a bad query", method: "PUT", path: "/v1/slots/own/s?no", body: "once/2 claim", conns: 1, weight: 1},
		{name: "batches", method: "POST", path: "/v2/batch", body: batch, conns: 1, weight: 5},
	}
	l := layOutLocked(t)
	for i, c := range cases {
		issue := map[bool]func(string, access.Rights, time.Time) access.Client{true: l.certificate, false: l.token}[c.certificate]
		cases[i].as = l.members[0].as(issue(fmt.Sprint("flooder", i), rights, tomorrow))
	}
	viewer := l.members[0].as(l.token("viewer", access.Rights{Observe: true}, tomorrow))
	l.start()
	for i, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			requests := 1200 / c.weight
			began, ended := time.Now(), make(chan struct{}, requests)
			for range c.conns {
				c.as.flood(requests/c.conns, c.method, c.path, c.body, ended)
			}
			for n := 1; n <= requests; n++ {
				select {
				case <-ended:
				case <-time.After(patience):
					t.Fatalf("only %d of %d requests were answered", n-1, requests)
				}
				begun := n
				if n%50 == 1 { // a refusal is counted at once, and answered later
					_, count, _ := strings.Cut(viewer.get("/metrics").body, fmt.Sprintf(`{identity="flooder%d",outcome="limited"}`, i))
					var refused int
					_, _ = fmt.Sscan(count, &refused)
					begun = max(n, refused/max(1, strings.Count(c.body, "slot")))
				}
				took := time.Since(began)
				if most := (saved+int(perSecond*took.Seconds()))/c.weight + 2*unseen*c.conns; begun > most {
					t.Fatalf("%d requests had begun after %v, want at most %d", begun, took, most)
				}
			}
		})
	}
}

// A load balancer may carry one identity's requests and strangers' on the same connection. If these were charged to the
// identity, they would take 30 s, and the connection would be closed after 10.
func TestStrangersOnAnIdentitysConnectionDoNotSpendItsIntake(t *testing.T) {
	isReadUnpaced(t, func(fields []string) []string { return fields[:8] })
}

// Its next request may be another identity's, which the node learns only by reading it.
func TestABalancersConnectionIsNotPausedForAFlooder(t *testing.T) {
	isReadUnpaced(t, func(fields []string) []string { return append(fields[:10], "x-forwarded-for", "10.0.0.9") })
}

// isReadUnpaced sends one request with a limited identity's token, and then many whose headers are changed by next.
func isReadUnpaced(t *testing.T, next func(fields []string) []string) {
	t.Parallel()
	const requests = 10_000
	l := layOutLocked(t)
	token := l.token("modest", access.Rights{Rate: 100}, tomorrow).Token()
	l.start()
	c := l.members[0].dial()
	var out, block bytes.Buffer
	out.WriteString(http2.ClientPreface)
	frames, encoder := http2.NewFramer(&out, c.answers), hpack.NewEncoder(&block)
	must(t, frames.WriteSettings())
	must(t, frames.WriteWindowUpdate(0, 1<<30))
	fields := []string{":method", "GET", ":scheme", "https", ":authority", "verdict", ":path", "/v1/slots/s", "authorization", "Bearer " + token}
	for i := range uint32(requests) {
		block.Reset()
		for field := range slices.Chunk(fields, 2) {
			must(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
		fields = next(fields)
	}
	go c.Write(out.Bytes())
	for answered := 0; answered < requests; {
		frame, err := frames.ReadFrame()
		if must(t, err); frame.Header().Type == http2.FrameHeaders {
			answered++
		}
	}
}

// If these were paced with the identity's other calls, each would wait for 10 s until its connection was closed, and a live owner would lose its claim.
func TestBeatsAndEndsOfRunsAreReadThoughBatchesHaveSpentTheIntake(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	owner := l.members[0].as(l.token("owner", access.Rights{Propose: []string{""}, Read: []string{""}, Rate: 100}, tomorrow))
	l.start()
	batch := `{"calls": [` + strings.Repeat(`{"read":{"slot":"s"}},`, 639) + `{"read":{"slot":"s"}}]}`
	const batches, records = 200, 30
	for range batches { // worth 23 s of the intake, and for each a connection that is not yet paused
		owner.flood(1, "POST", "/v2/batch", batch, make(chan struct{}, 1))
	}
	for _, c := range [][]string{{"GET", "/readyz", ""}, {"PUT", "/v1/once/job?run=0." + aToken, "paid"}, {"POST", "/v1/heartbeats/" + aToken, "1"},
		{"PUT", "/v1/leaders/shard?token=" + aToken, ""}} {
		count := map[string]int{"GET": 10, "PUT": records, "POST": records}[c[0]]
		ended, late := make(chan struct{}, count), time.After(patience)
		owner.flood(count, c[0], c[1], c[2], ended)
		for n := range count {
			select {
			case <-ended:
			case <-late:
				t.Fatalf("only %d of %d requests for %s were answered", n, count, c[1])
			}
		}
	}
}

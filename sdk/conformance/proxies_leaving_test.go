package conformance

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// The ways in which a caller in HTTP/2 can leave.
var departures = map[string]func(net.Conn, *http2.Framer){
	"reset":      func(_ net.Conn, frames *http2.Framer) { _ = frames.WriteRSTStream(1, http2.ErrCodeCancel) },
	"close":      func(conn net.Conn, _ *http2.Framer) { conn.Close() },
	"half-close": func(conn net.Conn, _ *http2.Framer) { _ = conn.(*tls.Conn).CloseWrite() },
}

func TestHAProxyDecidesAStreamedValueWholeOrNotAtAll(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", withoutChecks()...)
	const parts = 4
	part, key := strings.Repeat("x", 15000), []string{"idempotency-key", "k"}
	whole := strings.Repeat(part, parts)
	ended := map[string]bool{}
	for round := range 30 {
		stayed := fmt.Sprint("stayed/", round) // which also keeps connections to the nodes open
		frames := c.beginInHTTP2(t, address, stayed, key, false)
		for i := range parts {
			must(t, frames.WriteData(1, i == parts-1, []byte(part)))
		}
		awaitAnswer(frames)
		c.holds(stayed).is(t, "value", whole)
		for way, leave := range departures {
			slot, conn, sent := fmt.Sprint(way, "/", round), c.dial(t, address, "h2"), min(round%10, parts)
			frames := c.beginOn(conn, slot, key, false)
			for range sent {
				must(t, frames.WriteData(1, false, []byte(part)))
			}
			time.Sleep(time.Duration(round%3) * 5 * time.Millisecond)
			if ended[slot] = sent == parts; ended[slot] {
				must(t, frames.WriteData(1, true, nil))
			}
			leave(conn, frames)
		}
	}
	for slot, ended := range ended {
		if got := c.holds(slot); ended && got.kind() == "value" {
			got.is(t, "value", whole)
		} else {
			got.is(t, "Undecided")
		}
	}
}

// HAProxy keeps some bytes beside each piece that arrives by itself, so small pieces fill its buffer before the value ends.
// Nothing may be passed on then, since the caller's departure would end the value there.
func TestHAProxyRefusesAStreamedValueThatFillsItsBufferBeforeItEnds(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", append(withoutChecks(), "bufsize 98304", "bufsize 16384", "time 10s if gives_value", "time 1m if gives_value")...) // so that it fills in time
	conn := c.dial(t, address, "h2")
	frames := c.beginOn(conn, "cut", nil, false)
	must(t, conn.SetDeadline(time.Now().Add(patience)))
	for piece, sent := []byte("12345678"), 0; ; {
		frame, err := frames.ReadFrame()
		must(t, err)
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			if frame.IsAck() {
				must(t, frames.WritePing(false, [8]byte{}))
			}
		case *http2.PingFrame: // so the last piece has arrived
			if sent += len(piece); sent <= 64000 {
				must(t, errors.Join(frames.WriteData(1, false, piece), frames.WritePing(false, [8]byte{})))
			}
		case *http2.RSTStreamFrame:
			t.Fatalf("the stream was reset with %v", frame.ErrCode)
		case *http2.DataFrame:
			if !strings.Contains(string(frame.Data()), "in larger pieces") {
				t.Errorf("the answer is %s", frame.Data())
			}
			conn.Close()
			c.holds("cut").is(t, "Undecided")
			return
		}
	}
}

func TestHAProxyEndsTheWaitOfACallerThatHasGone(t *testing.T) {
	c, f, address := startHAProxyBeforeAFront(t)
	var open atomic.Int64
	f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
		open.Add(1)
		defer open.Add(-1)
		select {
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
		return true
	})
	for _, request := range []string{"GET /v1/slots/s?", "GET /v1/chains/s?from=1&", "GET /v1/leaders/s?", "GET /v1/once/s?", "POST /v1/once/s?token=0123456789abcdef&"} {
		conn := c.dial(t, address, "http/1.1")
		io.WriteString(conn, request+"wait=24h HTTP/1.1\r\nHost: verdict\r\n\r\n")
		eventually(t, "the wait has begun", func() bool { return open.Load() == 1 })
		conn.Close()
		eventually(t, "the wait has ended: "+request, func() bool { return open.Load() == 0 })
	}
}

func TestHAProxyIgnoresAnOfferToUpgrade(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", withoutChecks()...)
	for _, path := range []string{"GET /v1/slots/s", "GET /v1/slots/s?wait=1ms", "GET /v1/cluster", "PUT /v1/slots/empty"} {
		conn, length := c.dial(t, address, "http/1.1"), map[bool]string{true: "Content-Length: 0\r\n"}[strings.HasPrefix(path, "PUT")]
		fmt.Fprintf(conn, "%s HTTP/1.1\r\n"+length+"Host: verdict\r\nAuthorization: Bearer %s\r\nConnection: Upgrade\r\nUpgrade: h2c\r\n\r\n", path, c.Client.Token())
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if must(t, err); response.Header.Get("Verdict-Cluster") != c.ID() {
			t.Errorf("no node answered %s: %s", path, response.Status)
		}
	}
}

func TestHugeHeadersThroughHAProxyEndNobodyElsesCall(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	onlyOneNode := []string{"10.0.0.2:7400", c.Nodes[0].Addr + " disabled", "10.0.0.3:7400", c.Nodes[0].Addr + " disabled"}
	// Without the file's own limit, since the node must cope by itself.
	address, _ := c.startProxy(t, "haproxy.cfg", slices.Concat(withoutChecks(), oneThread, onlyOneNode, []string{"length gt 20480", "length gt 999999"})...)
	wait := func(headers string) *bufio.Reader {
		conn := c.dial(t, address, "http/1.1")
		fmt.Fprintf(conn, "GET /v1/slots/s?wait=1h HTTP/1.1\r\nHost: verdict\r\n%s\r\n", headers)
		return bufio.NewReader(conn)
	}
	expect := func(answers *bufio.Reader, status string) {
		if line, err := answers.ReadString('\n'); !strings.Contains(line, status) {
			t.Errorf("got %q and %v, want %s", line, err, status)
		}
	}
	tenant, half := wait("Authorization: Bearer "+c.Client.Token()+"\r\n"), strings.Repeat("a", 44000)
	for range 10 {
		expect(wait("Cookie: "+half+"\r\nX-Other: "+half+"\r\n"), "400")
	}
	c.put(t, address, "s")
	expect(tenant, "200")
}

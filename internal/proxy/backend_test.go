package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/server"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const pacedCluster = "00000000000000000000000000000002"

type hijackable struct {
	http.ResponseWriter
	conn net.Conn
}

func (h hijackable) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return h.conn, bufio.NewReadWriter(bufio.NewReader(h.conn), bufio.NewWriter(h.conn)), nil
}

// pace is a node that gives ten calls a second the outcome.
func pace(conn net.Conn, outcome stream.Outcome) {
	r, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil {
		return
	} else if !stream.Requested(r) { // an end of a run, a beat, or a ping of their lanes
		defer conn.Close()
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprintf(conn, "HTTP/1.0 %d\r\nVerdict-Cluster: %s\r\n\r\n"+`{"state":"succeeded","fence":1}`, map[string]int{"PUT": 201, "POST": 204}[r.Method], pacedCluster)
		return
	}
	end, err := stream.Accept(hijackable{httptest.NewRecorder(), conn}, access.Binding{Cluster: pacedCluster})
	if err != nil {
		return
	}
	defer end.Close()
	for err == nil {
		var calls []stream.Call
		calls, err = end.Receive()
		for _, call := range calls {
			time.Sleep(100 * time.Millisecond)
			end.Send(stream.Reply{ID: call.ID, Outcome: outcome, Value: "value"})
		}
	}
}

// paced tells a story of a proxy whose one node is [pace].
func paced(t *testing.T, outcome stream.Outcome, story func(*testing.T, *proxy)) {
	synctest.Test(t, func(t *testing.T) {
		c, err := client.New([]string{"node:1"}, client.WithCluster(pacedCluster), client.WithDialer(func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go pace(theirs, outcome)
			return ours, nil
		}))
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // for the node to end
		defer c.Close()
		story(t, &proxy{backend: backend{client: c, stopping: t.Context(), answered: new(atomic.Uint64)}})
	})
}

// answer returns the status and the body.
func (p *proxy) answer(method, path, body string) string {
	w := httptest.NewRecorder()
	p.serve(w, httptest.NewRequest(method, path, strings.NewReader(body)), time.Now(), new(server.Upload))
	return fmt.Sprint(w.Code, " ", w.Body)
}

func TestAPacedBatchGoesOnWhileItsAnswersAreFinalRefusals(t *testing.T) {
	const read = `{"read": {"slot": "old"}}`
	for outcome, status := range map[stream.Outcome]string{stream.Sealed: "410", stream.Retired: "410", stream.Denied: "403"} {
		paced(t, outcome, func(t *testing.T, p *proxy) {
			got := p.answer("POST", "/v2/batch", `{"calls": [`+strings.Repeat(read+",", 49)+read+"]}")
			if n := strings.Count(got, `"status":`+status); n != 50 {
				t.Errorf("%d of 50 calls got %s", n, status)
			}
		})
	}
}

func TestOnlyEndsOfRunsBeatsAndProbesPassWhileTheBudgetIsSpent(t *testing.T) {
	const batch = `{"calls": [{"propose": {"slot": "a", "value": "%s"}}]}`
	paced(t, stream.Won, func(t *testing.T, p *proxy) {
		p.held.Store(budgetBytes)
		for range 100 { // so that a leak would show
			for _, r := range [][4]string{
				{"PUT", "/v1/once/a?run=0.0123456789abcdef", strings.Repeat("v", 65000), `201 {"state":"succeeded"`},
				{"POST", "/v1/heartbeats/0123456789abcdef", "1-3", "204"},
				{"POST", "/v1/once/a", "", "429"},
				{"GET", "/readyz", "", "200 ready"},
				{"PUT", "/v1/slots/a", "v", "429"},
				{"POST", "/v2/batch", fmt.Sprintf(batch, "v"), "429"},
				{"GET", "/v1/slots/a", "", "429"},
				{"GET", "/v1/decisions", "", "429"},
			} {
				if got := p.answer(r[0], r[1], r[2]); !strings.Contains(got, r[3]) {
					t.Fatalf("%.80q got %s", r, got)
				}
			}
		}
	})
}

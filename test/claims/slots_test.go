//go:build long

package claims

import (
	"crypto/tls"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"
)

const slots = "/v1/slots/"

type way = func(call) answer

func (who *caller) ways(node rune) map[string]way {
	n := connect(who.addresses[node], who.config)
	return map[string]way{"http": n.HTTP, "grpc": n.GRPC, "batch": func(c call) answer { return n.Batch([]call{c})[0] }}
}

func propose(slot, key, value string) call {
	return call{Propose: true, Slot: slot, Key: key, Value: value}
}

func read(slot string) call { return call{Slot: slot} }

func expectAnswer(t *testing.T, name string, send way, c call, status statusCode, body string) {
	t.Helper()
	if got := send(c); got.Status != status || status.Tells() && got.Body != body {
		t.Errorf("%s: proposing is %t, %.40q with key %.20q: %v %.80q, want %v %.20q", name, c.Propose, c.Slot, c.Key, got.Status, got.Body, status, body)
	}
}

func TestEveryProtocolTellsTheSameStoryOfAnyNameAndValue(t *testing.T) {
	t.Parallel()
	app := startCluster(t).as("client-app.pem")
	values := []string{"", "x", "\x00\xff\r\n", strings.Repeat("\xfe", 64<<10)}
	others := app.ways('e')
	for first, send := range app.ways('a') {
		for i, name := range []string{"/a/b", "/a//b", "/a/../b", "/a/b/", "/a%2Fb", " ?#+", "/ü/日本", strings.Repeat("n", 512-len(first))} {
			slot, key, value := first+name, strings.Repeat("k", 128), values[i%len(values)]
			expectAnswer(t, first, send, read(slot), undecided, "")
			expectAnswer(t, first, send, propose(slot, key, value), won, value)
			for second, send := range others {
				expectAnswer(t, second, send, read(slot), decided, value)
				expectAnswer(t, second, send, propose(slot, key, value), won, value)
				expectAnswer(t, second, send, propose(slot, key, "another"), decided, value)
				expectAnswer(t, second, send, propose(slot, "rival", value), decided, value)
				expectAnswer(t, second, send, propose(slot, "", value), decided, value)
			}
		}
	}
	app.ask(200, "GET", slots+"http/a//b", "", "")
	if app.ask(200, "GET", slots+"http/a/b", "", "") != values[0] || app.ask(200, "GET", slots+"http/a/../b", "", "") != values[2] {
		t.Error("a name was cleaned")
	}
}

func TestWhatIsRejectedChangesNothing(t *testing.T) {
	t.Parallel()
	app := startCluster(t).as("client-app.pem")
	for _, name := range []string{"", "a\x00", "a\n", "a\x7f", "a\u0085", "\xff", strings.Repeat("n", 513)} {
		app.ask(400, "PUT", slots+url.PathEscape(name), "", "v")
		app.ask(400, "GET", slots+url.PathEscape(name), "", "")
	}
	large, longKey := strings.Repeat("v", 64<<10+1), strings.Repeat("k", 129)
	app.ask(413, "PUT", slots+"s", "", large)
	app.ask(400, "PUT", slots+"s", longKey, "v")
	app.ask(400, "GET", slots+"s?wait=soon", "", "")
	app.ask(405, "DELETE", slots+"s", "", "")
	app.ask(400, "POST", "/v2/batch", "", `{"calls":[`+strings.Repeat(`{"propose":{"slot":"s"}},`, 1000)+`{"propose":{"slot":"s"}}]}`)
	if strings.Contains(app.ask(404, "GET", "/v1/nothing", "", ""), "undecided") {
		t.Error("a missing route is called undecided")
	}
	ways := app.ways('b')
	expectAnswer(t, "batch", ways["batch"], propose("s", "", large), 413, "")
	for _, c := range []call{propose("s", "", large), propose("s", longKey, "v"), propose("a\n", "", "v"), read("")} {
		if got := ways["grpc"](c); !strings.HasPrefix(got.Body, "gRPC code 3:") {
			t.Errorf("gRPC gives %.80v, want INVALID_ARGUMENT", got)
		}
	}
	expectAnswer(t, "http", ways["http"], read("s"), undecided, "")
}

func TestAWaitEndsWithTheDecision(t *testing.T) {
	t.Parallel()
	app := startCluster(t).as("client-app.pem")
	for _, name := range []string{"http", "grpc"} {
		won := make(chan string) // the reader may be told first
		time.AfterFunc(300*time.Millisecond, func() { won <- app.ask(201, "PUT", slots+name, "", "v") })
		expectAnswer(t, name, app.ways('c')[name], call{Slot: name, Wait: time.Hour}, decided, "v")
		<-won
	}
}

func TestRivalsInOneBatchHaveOneWinner(t *testing.T) {
	t.Parallel()
	app := startCluster(t).as("client-app.pem")
	var calls []call
	for i := range 1000 {
		calls = append(calls, propose(fmt.Sprint(i%25), "", "the same"))
	}
	winners := map[string]int{}
	for i, answer := range connect(app.addresses['a'], app.config).Batch(calls) {
		if answer.Status == won {
			winners[calls[i].Slot]++
		}
	}
	for i := range 25 {
		if winners[fmt.Sprint(i)] != 1 {
			t.Errorf("slot %d has %d winners", i, winners[fmt.Sprint(i)])
		}
	}
}

func TestBothPortsSpeakOnlyTLS13(t *testing.T) {
	t.Parallel()
	node := startCluster(t).as("node-b.pem")
	node.config.MaxVersion = tls.VersionTLS12
	var port int
	fmt.Sscanf(node.addresses['a'], "127.0.0.1:%d", &port)
	for _, port := range []int{port, port + 1} {
		if _, err := tls.Dial("tcp", fmt.Sprint("127.0.0.1:", port), node.config); err == nil || !strings.Contains(err.Error(), "version") {
			t.Errorf("TLS 1.2 at port %d: %v", port, err)
		}
	}
}

//go:build long

package claims

import (
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestEachRouteNeedsItsRight(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.expect(0, "certs", "--client", "worker", "--propose", "batch/", "--read", "payment/")
	c.expect(0, "certs", "--client", "worker", "--token")
	c.start("abcde")
	c.awaitAllWell()
	nobody, worker, token, admin, app := c.as(""), c.as("client-worker.pem"), c.as("client-worker.token"), c.as("client-admin.pem"), c.as("client-app.pem")

	nobody.ask(200, "GET", "/readyz", "", "")
	nobody.ask(401, "GET", "/metrics", "", "")
	nobody.ask(401, "PUT", slots+"batch/1", "", "v")
	c.as("node-a.pem").ask(401, "PUT", slots+"batch/1", "", "v")
	admin.ask(403, "PUT", slots+"batch/1", "", "v")
	worker.ask(200, "GET", "/metrics", "", "")
	worker.ask(404, "GET", slots+"payment/1", "", "")
	worker.ask(403, "GET", slots+"batches", "", "")
	worker.ask(403, "PUT", slots+"payment/1", "", "v")
	expectAnswer(t, "batch", worker.ways('a')["batch"], propose("payment/1", "", "v"), 403, "")
	for code, who := range map[string]*caller{"7": worker, "16": nobody} {
		if got := who.ways('a')["grpc"](propose("payment/1", "", "v")); !strings.HasPrefix(got.Body, "gRPC code "+code+":") {
			t.Errorf("gRPC gives %v, want code %s", got, code)
		}
	}
	for _, route := range []string{
		"GET /v1/overview", "GET /v1/status", "GET /v1/inspect?slot=batch/1", "GET /v1/export?group=0", "GET /debug/pprof/heap",
		"POST /v1/import", "POST /v1/members", "POST /v1/nodes/a/vouch",
	} {
		method, path, _ := strings.Cut(route, " ")
		worker.ask(403, method, path, "", "{}")
		nobody.ask(401, method, path, "", "{}")
	}
	app.ask(404, "GET", slots+"payment/1", "", "")

	// A win belongs to an identity, whichever of its credentials it shows.
	worker.ask(201, "PUT", slots+"batch/1", "secret-key", "secret-value")
	token.ask(201, "PUT", slots+"batch/1", "secret-key", "secret-value")
	app.ask(200, "PUT", slots+"batch/1", "secret-key", "secret-value")
	app.ask(200, "PUT", slots+"batch/1", "worker:secret-key", "secret-value")
	if log := c.read("log"); strings.Contains(log, "secret-") || strings.Contains(log, token.token) {
		t.Error("the log holds a value, a key or a token")
	}
}

func (c *cluster) revoke(who *caller) {
	list := regexp.MustCompile(`(?m)^revoked:.*\n`).ReplaceAllString(c.read("certs/access.yaml"), "")
	c.write("certs/access.yaml", list+"revoked: [\""+strings.ToUpper(who.config.Certificates[0].Leaf.SerialNumber.Text(16))+"\"]\n")
}

// reloading makes a change, and waits until every node has logged that it took it up.
func (c *cluster) reloading(change func()) {
	before := strings.Count(c.read("log"), "reloaded")
	change()
	c.eventually("every node has reloaded", func() bool { return strings.Count(c.read("log"), "reloaded") >= before+5 })
}

func TestARevocationReachesOpenConnectionsAndWaitingReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	before := c.read("certs/access.yaml")
	c.reloading(func() { c.expect(0, "certs", "--client", "app", "--token") })
	old, token := c.as("client-app.pem"), c.as("client-app.token")
	ways := old.ways('a')
	for name, send := range ways {
		expectAnswer(t, name, send, read("s"), undecided, "")
	}
	waited := make(chan string)
	go func() { waited <- old.ask(401, "GET", slots+"s?wait=50s", "", "") }()
	time.Sleep(300 * time.Millisecond)

	c.reloading(func() { c.revoke(old) })
	for name, send := range ways {
		if got := send(propose("s", "", "revoked")); got.Status.Answers() {
			t.Errorf("%s: a revoked certificate gets %v", name, got)
		}
	}
	c.expect(1, "propose", "--credential", "certs/client-app.pem", "s", "revoked")
	token.ask(201, "PUT", slots+"s", "", "v")
	<-waited

	c.reloading(func() { c.write("certs/access.yaml", before) })
	token.ask(401, "GET", slots+"s", "", "")
	c.write("certs/access.yaml", "not: [valid")
	time.Sleep(2 * time.Second)
	old.ask(200, "GET", slots+"s", "", "")
}

func TestARevokedNodeIsCutOffAndARenewedOneReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	app := c.as("client-app.pem")
	c.revoke(c.as("node-e.pem"))
	c.eventually("the four others have reloaded", func() bool { return strings.Count(c.read("log"), "reloaded") >= 4 })
	c.eventually("e is not ready", func() bool { status, _ := app.send('e', "GET", "/readyz", "", ""); return status == 503 })
	expectAnswer(t, "at a", app.ways('a')["http"], propose("s", "", "v"), won, "v")
	expectAnswer(t, "at e", app.ways('e')["http"], read("s"), unavailable, "")
	c.expect(0, "certs", "--renew")
	c.awaitAllWell()
	expectAnswer(t, "at e", app.ways('e')["http"], read("s"), decided, "v")
}

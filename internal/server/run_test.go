package server_test

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/server"
)

// refusesToRun checks that m says why it will not start, and leaves its disk alone.
func (m *member) refusesToRun(why string) {
	m.t.Helper()
	if err := server.Run(m.t.Context(), m.cfg); err == nil || !strings.Contains(err.Error(), why) {
		m.t.Errorf("got %v, want an error with %q", err, why)
	}
	if files, _ := os.ReadDir(m.cfg.Node.Dir); len(files) > 0 {
		m.t.Errorf("a node that did not start left %v", files)
	}
}

func TestANodeSaysWhichPortIsInUse(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	for address, why := range map[string]string{a.addr: "port for clients", a.cfg.Node.Map.Nodes[0].PeerAddress(): "port for peers"} {
		squatter, err := net.Listen("tcp", address)
		must(t, err)
		a.refusesToRun(why)
		squatter.Close()
	}
}

func TestOnlyAnInsecureNodeListensBeyondLoopback(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "192.0.2.1:7400"} {
		a.cfg.Listen, a.cfg.PeerListen = address, ""
		a.refusesToRun("--insecure")
		a.cfg.Listen, a.cfg.PeerListen = "", address
		a.refusesToRun("--insecure")
	}
}

func TestANodeKnownByAHostNameListensOnEveryInterface(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	_, port, _ := net.SplitHostPort(a.addr)
	a.cfg.Node.Map.Nodes[0].Address = "only-others-resolve-this.invalid:" + port
	a.cfg.Insecure = true
	a.start()
	a.get("/readyz").isProblem(503, "not-ready")
}

func TestAStoppingNodeSendsWaitingReadersElsewhere(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	a.dial() // a silent client must not hold the stop up
	waiting := a.dial().send(head("GET", "/v1/slots/owner?wait=1h"))
	a.read("owner?wait=500ms").isProblem(404, "undecided")
	a.stop()
	waiting.receive().isProblem(503, "unavailable")
}

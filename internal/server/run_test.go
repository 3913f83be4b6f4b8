package server_test

import (
	"net"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/server"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// refusesToRun checks that m says why it will not start.
func (m *member) refusesToRun(why string) {
	m.t.Helper()
	if err := server.Run(m.t.Context(), m.cfg); err == nil || !strings.Contains(err.Error(), why) {
		m.t.Errorf("got %v, want an error with %q", err, why)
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
	if files, _ := os.ReadDir(a.cfg.Node.Dir); len(files) > 0 {
		t.Errorf("a node that did not start left %v", files)
	}
}

func TestNoClientIsKeptWaitingWhileTheStoreOpens(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	var firstAccess sync.Once
	a.cfg.Node.FS = pebblefs.Inject(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		firstAccess.Do(func() {
			if conn, err := net.Dial("tcp", a.addr); err == nil {
				conn.Close()
				t.Error("the port is open before anything can answer on it")
			}
		})
		return nil
	}))
	a.start()
	firstAccess.Do(func() { t.Error("the node never used its disk") })
}

func TestANodeServesEvenIfItsDiskAnswersNothingAtAll(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	mended := make(chan struct{})
	defer close(mended)
	a.cfg.Node.FS = pebblefs.Inject(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error { <-mended; return nil }))
	a.start()
	a.get("/readyz").isProblem(503, "not-ready")
	if got := a.get("/livez").StatusCode; got != 200 {
		t.Errorf("/livez says %d without a disk or peers, which a restart would not mend", got)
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

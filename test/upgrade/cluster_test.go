package upgrade

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// cluster runs nodes through the command line and HTTP alone, so that it can run any release. Nodes are named by
// one letter, and a string of letters is a set of nodes. Node a keeps all its files under a/.
type cluster struct {
	t       *testing.T
	binary  string
	dir     string
	port    int
	running map[rune]*local.Node
	client  *http.Client
	history
}

// history is what a scene leaves for the upgraded cluster to be checked against.
type history struct {
	Members string
	TLS     bool
	Answers []answer
}

// answer is a proposal, and what a repetition of it must get.
type answer struct {
	Identity, Slot, Key, Value string
	Status                     int
	Decided                    string // ignored for 503
}

func newCluster(t *testing.T, binary string) *cluster {
	c := &cluster{t: t, binary: binary, dir: t.TempDir(), running: map[rune]*local.Node{}}
	ports, err := local.Reserve(8)
	c.check(err)
	c.port = ports.First
	t.Cleanup(func() {
		for name := range c.running {
			c.end(syscall.SIGKILL, string(name))
		}
		if ports.Release(); t.Failed() {
			for _, name := range c.Members {
				t.Logf("node %c:\n%s", name, c.log(name))
			}
		}
	})
	return c
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }

func (c *cluster) address(name rune) string { return fmt.Sprint("127.0.0.1:", c.port+2*int(name-'a')) }

func (c *cluster) log(name rune) string {
	text, _ := os.ReadFile(c.path(string(name) + ".log")) // a node that never started has none
	return string(text)
}

// id returns the cluster's id, or "" before it has one.
func (c *cluster) id() string {
	text, _ := os.ReadFile(c.path("cluster.yaml"))
	return string(regexp.MustCompile(`[0-9a-f]{32}`).Find(text))
}

// try runs a command against a node, and returns its output.
func (c *cluster) try(at rune, args ...string) (string, error) {
	cmd := exec.Command(c.binary, args...)
	cmd.Dir, cmd.Env = c.dir, append(os.Environ(), "VERDICT_ENDPOINTS="+c.address(at), "VERDICT_CLUSTER="+c.id())
	var complaint strings.Builder
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("verdict %s: %w: %s", args, err, &complaint)
	}
	return string(out), err
}

func (c *cluster) run(args ...string) string {
	c.t.Helper()
	out, err := c.try('b', args...)
	c.check(err)
	return out
}

// start has one serve line for every release. The rollback counter is synced so that it holds on another machine.
func (c *cluster) start(names string) {
	transport := &http.Transport{}
	if c.TLS {
		authority, err := os.ReadFile(c.path("certs/ca.pem"))
		c.check(err)
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority)
	}
	if c.client == nil || c.TLS {
		c.client = &http.Client{Transport: transport, Timeout: 10 * time.Second}
	}
	for _, name := range names {
		n := string(name)
		serve := []string{c.binary, "serve", "--cluster", "cluster.yaml", "--node", n, "--data", n + "/data", "--rollback-counter-dir", n + "/counter", "--sync-rollback-counter"}
		if c.TLS {
			serve = append(serve, "--tls", "certs")
		}
		c.running[name] = &local.Node{Name: n, Dir: c.dir, Log: c.path(n + ".log"), Command: serve, Env: []string{"XDG_STATE_HOME=" + c.path(n+"/state")}}
		c.check(c.running[name].Start())
	}
}

func (c *cluster) end(signal syscall.Signal, names string) {
	for _, name := range names {
		c.check(c.running[name].Signal(signal))
	}
	for _, name := range names {
		<-c.running[name].Exited()
		delete(c.running, name)
	}
}

// ask returns the status 0 if the node does not answer.
func (c *cluster) ask(at rune, method, path string, as answer) (status int, body string) {
	scheme := map[bool]string{false: "http://", true: "https://"}[c.TLS]
	request, err := http.NewRequest(method, scheme+c.address(at)+path, strings.NewReader(as.Value))
	if err != nil {
		return 0, err.Error()
	}
	if as.Key != "" {
		request.Header.Set("Idempotency-Key", as.Key)
	}
	if as.Identity != "" {
		token, err := os.ReadFile(c.path("certs/client-" + as.Identity + ".token"))
		if err != nil {
			return 0, err.Error()
		}
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	}
	response, err := c.client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}

func (c *cluster) until(what string, done func() bool) {
	c.t.Helper()
	for end := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			c.t.Fatal("gave up waiting until " + what)
		}
	}
}

func (c *cluster) awaitReady(names string) {
	c.t.Helper()
	for _, name := range names {
		c.until(string(name)+" is ready", func() bool {
			status, _ := c.ask(name, "GET", "/readyz", answer{})
			return status == http.StatusOK
		})
	}
}

// answeredWithin is how long after a majority is up a node may still refuse.
const answeredWithin = 7 * time.Second

func (c *cluster) expect(at rune, want answer) {
	c.t.Helper()
	for end := time.Now().Add(answeredWithin); ; time.Sleep(10 * time.Millisecond) {
		status, body := c.ask(at, "PUT", "/v1/slots/"+want.Slot, want)
		if status == want.Status && (body == want.Decided || status == http.StatusServiceUnavailable) {
			return
		}
		if status != http.StatusServiceUnavailable || time.Now().After(end) {
			c.t.Fatalf("node %c answers %d %q; want %+v", at, status, body, want)
		}
	}
}

// win proposes at node b, and notes that the winner's retry must win again and a rival with its value must lose.
func (c *cluster) win(identity, slot, key, value string) {
	c.t.Helper()
	won := answer{identity, slot, key, value, http.StatusCreated, value}
	c.expect('b', won)
	c.Answers = append(c.Answers, answer{identity, slot, "rival", value, http.StatusOK, value}, won)
}

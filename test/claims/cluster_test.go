//go:build long

package claims

import (
	"bytes"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

const module = "github.com/verdict-project/verdict"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The programs under test: this release, and a later one.
var verdict, nextVerdict string

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "probe"))
	defer os.RemoveAll(dir)
	verdict = build(dir+"/verdict", "/cmd/verdict")
	nextVerdict = build(dir+"/next", "/cmd/verdict", "-ldflags=-X "+module+"/internal/process.commit=v9.9.9")
	m.Run()
}

func build(path, pkg string, flags ...string) string {
	command := exec.Command("go", append(append([]string{"build", "-o", path}, flags...), module+pkg)...)
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	must(command.Output())
	return path
}

// cluster is some nodes, as a rule a to e, with TLS, and an identity "app" that may propose anywhere.
type cluster struct {
	*testing.T
	dir, binary string
	members     []string // as NAME=HOST:PORT
	founded     bool
	plain       bool     // no TLS after all
	wrapper     []string // a command that runs the nodes that are started next
	addresses   map[rune]string
	running     map[rune]*local.Node
}

func newCluster(t *testing.T, initFlags ...string) *cluster { return found(t, "abcde", initFlags...) }

func found(t *testing.T, nodes string, initFlags ...string) *cluster {
	addresses := map[rune]string{}
	for _, node := range nodes {
		addresses[node] = freeAddress(t)
	}
	return foundAt(t, addresses, initFlags...)
}

func foundAt(t *testing.T, addresses map[rune]string, initFlags ...string) *cluster {
	c := &cluster{T: t, dir: t.TempDir(), binary: verdict, addresses: addresses, running: map[rune]*local.Node{}}
	for _, node := range slices.Sorted(maps.Keys(addresses)) {
		c.members = append(c.members, fmt.Sprintf("%c=%s", node, addresses[node]))
	}
	c.write("cluster.yaml", c.expect(0, append(append([]string{"init"}, initFlags...), c.members...)...))
	c.expect(0, "certs")
	c.expect(0, "certs", "--client", "app", "--propose", "")
	t.Cleanup(func() {
		c.stop("abcdefg", syscall.SIGKILL)
		if log, _ := os.ReadFile(c.path("log")); t.Failed() {
			t.Logf("the nodes' log ends:\n%s", log[max(0, len(log)-3000):])
		}
	})
	return c
}

// member gives a node an address, and returns it as NAME=HOST:PORT.
func (c *cluster) member(node rune) string {
	c.addresses[node] = freeAddress(c.T)
	c.members = append(c.members, fmt.Sprintf("%c=%s", node, c.addresses[node]))
	return c.members[len(c.members)-1]
}

func (c *cluster) peerAddress(node rune) string {
	clients := netip.MustParseAddrPort(c.addresses[node])
	return netip.AddrPortFrom(clients.Addr(), clients.Port()+1).String()
}

func startCluster(t *testing.T, initFlags ...string) *cluster {
	c := newCluster(t, initFlags...)
	c.start("abcde")
	c.awaitAllWell()
	return c
}

// freeAddress returns one whose port and the next are the test's own.
func freeAddress(t *testing.T) string {
	ports := must(local.Reserve(2))
	t.Cleanup(ports.Release)
	return ports.Addr()
}

func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }
func (c *cluster) read(name string) string { return string(must(os.ReadFile(c.path(name)))) }

// write replaces a file by renaming, as docs/security.md says to.
func (c *cluster) write(name, content string) {
	if os.WriteFile(c.path("new"), []byte(content), 0o600) != nil || os.Rename(c.path("new"), c.path(name)) != nil {
		c.Fatal("cannot write", name)
	}
}

func (c *cluster) command(args ...string) *exec.Cmd {
	endpoints := slices.Sorted(maps.Values(c.addresses))
	command := exec.Command(c.binary, args...)
	command.Dir = c.dir
	command.Env = append(os.Environ(), "VERDICT_ENDPOINTS="+strings.Join(endpoints, ","))
	if !c.plain {
		command.Env = append(command.Env, "VERDICT_CA=certs/ca.pem", "VERDICT_CREDENTIAL=certs/client-admin.pem")
	} else {
		command.Env = append(command.Env, "VERDICT_CLUSTER="+c.id())
	}
	return command
}

// id returns the cluster's id, from its file.
func (c *cluster) id() string {
	return regexp.MustCompile(`cluster: "(\w+)"`).FindStringSubmatch(c.read("cluster.yaml"))[1]
}

func (c *cluster) run(args ...string) (exit int, stdout, stderr string) {
	var out, errs bytes.Buffer
	command := c.command(args...)
	command.Stdout, command.Stderr = &out, &errs
	command.Run()
	return command.ProcessState.ExitCode(), out.String(), errs.String()
}

func (c *cluster) expect(want int, args ...string) string {
	c.Helper()
	exit, stdout, stderr := c.run(args...)
	if exit != want {
		c.Fatalf("verdict %q exits %d, want %d\n%s%s", args, exit, want, stdout, stderr)
	}
	return stdout
}

func (c *cluster) start(nodes string, flags ...string) {
	if !c.plain {
		flags = append(flags, "--tls=certs")
	}
	for _, node := range nodes {
		name := string(node)
		serve := c.command("serve", "--cluster", "cluster.yaml", "--node", name, "--data", name, "--rollback-counter-dir", "counter-"+name)
		c.running[node] = &local.Node{Name: name, Dir: c.dir, Log: c.path("log"),
			Command: slices.Concat(c.wrapper, serve.Args, flags), Env: append(serve.Env, "XDG_STATE_HOME="+c.path("counter-"+name))}
		must(0, c.running[node].Start())
	}
	if !c.founded && len(c.running) == len(c.members) {
		c.expect(0, "bootstrap", "--cluster", "cluster.yaml", "--timeout", "1m")
		c.founded = true
	}
}

func (c *cluster) stop(nodes string, signal syscall.Signal) {
	for _, node := range nodes {
		if n := c.running[node]; n != nil {
			must(0, n.Signal(signal))
			if exit := n.Wait(time.Minute); exit != 0 && signal == syscall.SIGTERM {
				c.Errorf("%c does not stop cleanly: it exits %d", node, exit)
			}
			delete(c.running, node)
		}
	}
}

func (c *cluster) remove(names ...string) {
	for _, name := range names {
		os.RemoveAll(c.path(name))
	}
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("after a minute it is still not so that %s", what)
		}
	}
}

func (c *cluster) awaitExit(want int, args ...string) {
	c.Helper()
	c.eventually(fmt.Sprint(args, " exits ", want), func() bool { exit, _, _ := c.run(args...); return exit == want })
}

func (c *cluster) awaitAllWell() { c.Helper(); c.awaitExit(0, "status") }

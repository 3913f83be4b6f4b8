package conformance

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// ownHosts returns a hosts file, and the setting that makes it a process's only source of addresses.
func ownHosts(t *testing.T, lines string) (path, setting string) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skip("needs the right to make a mount namespace:", err)
	}
	dir := t.TempDir()
	write(t, filepath.Join(dir, "hosts"), []byte(lines))
	write(t, filepath.Join(dir, "nsswitch.conf"), []byte("hosts: files\n"))
	return filepath.Join(dir, "hosts"), hostsVariable + dir
}

// forward passes each connection on to a node, and returns the port.
func forward(t *testing.T, listener net.Listener, node string) string {
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", node)
			if err != nil {
				near.Close()
				continue
			}
			for from, to := range map[net.Conn]net.Conn{near: far, far: near} {
				go func() {
					defer to.Close()
					_, _ = io.Copy(to, from) // either way, the connection has ended
				}()
			}
		}
	}()
	return portOf(listener.Addr().String())
}

func certifiedFor(t *testing.T, hosts ...string) func(*cluster) {
	return func(c *cluster) {
		for _, node := range c.Nodes {
			_, err := c.authority.IssueNode(node.Name, append([]string{"127.0.0.1"}, hosts...), tomorrow())
			must(t, err)
		}
	}
}

func TestAHostMayHaveAnyNameThatTheResolverTakes(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3}, certifiedFor(t, "shop_verdict_1", "verdict.test", "*.pods.verdict.test", "verdict.9shop"))
	plain := startPlain(t, 3)
	good := []string{"shop_verdict_1", "Verdict.TEST", "verdict.test.", "n0.pods.verdict.test", "verdict.9shop"}
	bad := []string{"shop_verdict_2", "other.test.", "a.b.pods.verdict.test", "pods.verdict.test"}
	_, hosts := ownHosts(t, "127.0.0.1 "+strings.Join(append(good, bad...), " ")+"\n")
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		for _, host := range good {
			d := c.driver(t, name, hosts, endpoints(host+":"+portOf(c.Nodes[0].Addr)))
			d.propose(name+host, "v").is(t, "won", "v")
			d.kill()
		}
	})
	forEach(t, clients, func(t *testing.T, name string) {
		plain.only(t, name, hosts, endpoints("Shop_Verdict_1:"+forward(t, listen(t, "127.0.0.1:0"), plain.Nodes[0].Addr))).propose(name, "v").is(t, "won", "v")
		for _, host := range bad {
			d := c.driver(t, name, hosts, endpoints(host+":"+portOf(c.Nodes[0].Addr)))
			eventually(t, "the certificate is refused for "+host, func() bool {
				return strings.Contains(d.begin("read", brief, name).result().is(t, "Unavailable")[1], "certificate")
			})
			d.kill()
		}
	})
}

func listen(t *testing.T, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	must(t, err)
	return listener
}

func TestAnEndpointMayBeAnIPv6Address(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3}, certifiedFor(t, "::1"))
	listener, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip("needs IPv6:", err)
	}
	plain := startPlain(t, 3)
	port, plainPort := forward(t, listener, c.Nodes[0].Addr), forward(t, listen(t, "[::1]:0"), plain.Nodes[0].Addr)
	uncertified := "127.0.0.2:" + forward(t, listen(t, "127.0.0.2:0"), c.Nodes[0].Addr)
	forEach(t, clients, func(t *testing.T, name string) {
		for _, host := range []string{"[::1]", "https://[0:0:0:0:0:0:0:1]"} {
			c.driver(t, name, endpoints(host+":"+port)).propose(name+host, "v").is(t, "won", "v")
		}
		plain.only(t, name, endpoints("[::1]:"+plainPort)).propose(name, "v").is(t, "won", "v")
		d := c.driver(t, name, endpoints(uncertified))
		eventually(t, "the certificate is refused at another address", func() bool {
			return strings.Contains(d.begin("read", brief, name).result().is(t, "Unavailable")[1], "certificate")
		})
	})
}

// The name's first address is silent, its second refuses, and the next three lead to the nodes.
func TestANameServesWhileAnyOfItsAddressesDoes(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3}, certifiedFor(t, "verdict.test"))
	port, lines := portOf(silentAt(t, "127.0.0.1:0")), "127.0.0.1 verdict.test\n127.0.0.2 verdict.test\n"
	for i, node := range c.Nodes {
		forward(t, listen(t, fmt.Sprintf("127.0.0.%d:%s", 3+i, port)), node.Addr)
		lines += fmt.Sprintf("127.0.0.%d verdict.test\n", 3+i)
	}
	_, hosts := ownHosts(t, lines)
	all := c.startEach(t, clientsAndProxy, hosts, "RESOLV_MULTI=on", endpoints("verdict.test:"+port))
	for i := range c.Nodes {
		localtest.Apply(t, c.Cluster, "pause", i)
		forEach(t, clientsAndProxy, func(t *testing.T, name string) {
			for j := range 10 {
				began := time.Now()
				if all[name].propose(fmt.Sprint(name, i, j), "v").is(t, "won", "v"); time.Since(began) > history.Patience {
					t.Errorf("with node %d frozen, a call took %v", i, time.Since(began))
				}
			}
		})
		localtest.Apply(t, c.Cluster, "resume", i)
	}
}

func TestAClientFollowsANameToItsNewAddress(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3}, certifiedFor(t, "verdict.test"))
	forEach(t, clients, func(t *testing.T, name string) {
		file, hosts := ownHosts(t, "127.0.0.2 verdict.test\n")
		d := c.driver(t, name, hosts, endpoints("verdict.test:"+portOf(c.Nodes[0].Addr)))
		d.begin("read", brief, name).result().is(t, "Unavailable")
		must(t, os.WriteFile(file, []byte("127.0.0.1 verdict.test\n"), 0o600)) // in place, since it is mounted
		d.propose(name, "v").is(t, "won", "v")
	})
}

func TestAWebProxyInTheEnvironmentIsSentNothing(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3}, certifiedFor(t, "verdict"))
	plain := startPlain(t, 3)
	_, hosts := ownHosts(t, "127.0.0.1 verdict\n") // most libraries use no proxy for a loopback address
	proxy := servePlain(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the proxy was sent %s %s", r.Method, r.URL) }))
	settings := []string{hosts}
	for _, variable := range []string{"HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY", "http_proxy", "https_proxy", "all_proxy"} {
		settings = append(settings, variable+"=http://"+proxy)
	}
	at := func(c *cluster) []string {
		return append([]string{c.pin(), endpoints("verdict:" + portOf(c.Nodes[0].Addr))}, settings...)
	}
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		for _, d := range []*driver{c.driver(t, name, at(c)...), plain.driver(t, name, append(at(plain), "VERDICT_CA=", "VERDICT_CREDENTIAL=")...)} {
			d.propose(name, "v").is(t, "won", "v")
			d.list(patience, name, 0)[0].is(t, "listed", name)
		}
	})
}

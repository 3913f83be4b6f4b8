package client_test

import (
	"crypto/tls"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func TestARunningClientFollowsAChangeOfAuthority(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var shown atomic.Pointer[tls.Config]
	trusted := filepath.Join(t.TempDir(), "ca.pem")
	replaceAuthority := func() {
		dir := t.TempDir()
		authority, err := access.OpenAuthority(dir, topology.ClusterID{1})
		check(err)
		issued, err := authority.IssueNode("a", []string{"127.0.0.1"}, time.Now().Add(time.Hour))
		check(err)
		pair, err := tls.LoadX509KeyPair(issued.Path, issued.Path)
		check(err)
		check(os.Rename(filepath.Join(dir, "ca.pem"), trusted))
		shown.Store(&tls.Config{Certificates: []tls.Certificate{pair}, SessionTicketsDisabled: true})
	}
	replaceAuthority()
	node := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: endpoints[0]}))
	node.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return shown.Load(), nil }}
	node.StartTLS()
	t.Cleanup(node.Close)
	way, err := newGate("127.0.0.1:0", node.Listener.Addr().String())
	check(err)
	t.Cleanup(way.close)
	t.Setenv("VERDICT_ENDPOINTS", way.listener.Addr().String())
	t.Setenv("VERDICT_CLUSTER", clusterID)
	t.Setenv("VERDICT_CA", trusted)
	c, err := client.FromEnvironment()
	check(err)
	defer c.Close()

	for range 2 {
		mustWin(t, c, freshSlot())
		_, err := c.ListPage(within(t, patience), client.ListQuery{Prefix: freshSlot()})
		check(err)
		replaceAuthority()
		way.cut()
	}
}

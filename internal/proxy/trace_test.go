package proxy_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestATraceReachesTheNodesLogThroughTheProxyAndTheGoClient(t *testing.T) {
	t.Parallel()
	const parent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"
	cluster := localtest.New(t, threeNodes)
	for _, n := range cluster.Nodes {
		n.Command = append(n.Command, "--slow-call", "1ns")
	}
	localtest.StartAll(t, cluster)
	_, c := startProxy(t, cluster)
	c.expect(201, "v", "PUT", "/v1/slots/put", "v", key, "k", "traceparent", parent, "X-Request-Id", "r1")
	c.expect(404, "undecided", "GET", "/v1/slots/get", "", "traceparent", strings.Repeat("x", 513), "X-Request-Id", "r2")
	c.expect(404, "undecided", "GET", "/v1/slots/unnamed", "")
	direct, err := client.New(cluster.Endpoints(), client.WithCluster(cluster.ID()), client.WithTLS(cluster.Client.TLS))
	if err != nil {
		t.Fatal(err)
	}
	defer direct.Close()
	if got := direct.ProposeMany(client.ContextWithTrace(t.Context(), parent, ""), []client.Proposal{{Slot: "many"}}); !got[0].Won {
		t.Fatal(got)
	}
	for slot, names := range map[string]string{"put": " traceparent=" + parent + " request_id=r1", "get": " request_id=r2", "unnamed": "", "many": " traceparent=" + parent} {
		line := regexp.MustCompile(` slot=` + slot + ` operation=\w+ outcome=\w+ took_ms=\d+` + names + "\n")
		hasLogged := func(n *local.Node) bool {
			log, err := os.ReadFile(n.Log)
			return err == nil && line.Match(log)
		}
		for end := time.Now().Add(time.Minute); !slices.ContainsFunc(cluster.Nodes, hasLogged); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("no node has logged %q", line)
			}
		}
	}
}

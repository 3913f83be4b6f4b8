//go:build long

package test

import (
	"errors"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// serviceProbe returns the path that a pod must pass for the chart's Service to lead clients there.
func serviceProbe(t *testing.T) string {
	services, err1 := os.ReadFile("../deploy/helm/templates/services.yaml")
	pods, err2 := os.ReadFile("../deploy/helm/templates/_node.tpl")
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	_, service, found := strings.Cut(string(services), "-clients\n")
	probe := regexp.MustCompile(`readinessProbe:\s+httpGet: .*path: (/\w+)`).FindSubmatch(pods)
	if !found || probe == nil {
		t.Fatal("the chart has no Service for clients, or no readiness probe")
	}
	if strings.Contains(service, "publishNotReadyAddresses: true") {
		return "/livez"
	}
	return string(probe[1])
}

// The test plays the part of Kubernetes. Three of six nodes are down, so each of the others sits in a group that has
// stopped, and in one that has not.
func TestTheChartsServiceLeadsToTheSoundGroupsThoughOneHasStopped(t *testing.T) {
	t.Parallel()
	probe := serviceProbe(t)
	c := startClusterOf(t, local.Config{Nodes: 6, Groups: 10})
	layout, err := topology.Load(c.File)
	c.check(err)
	c.do("kill", 3, 4, 5)

	passes := func(n *local.Node) bool {
		response, err := c.Client.Do(t.Context(), http.MethodGet, n.Addr, probe, nil)
		c.check(err)
		c.check(response.Body.Close())
		return response.StatusCode == http.StatusOK
	}
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if !slices.ContainsFunc(c.Nodes[:3], passes) {
			t.Fatalf("some groups decide, and no node passes %s", probe)
		}
	}
	slot := "sound"
	for slices.ContainsFunc([]uint32{1, 2, 3}, func(id uint32) bool { return !slices.Contains(layout.GroupsOf(id), layout.Locate(slot).Group) }) {
		slot += "x"
	}
	c.expect(0, proposal(slot, "v"), http.StatusCreated, "v")

	c.do("kill", 1, 2)
	for end := time.Now().Add(30 * time.Second); passes(c.Nodes[0]); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("a node that reaches no majority passes %s", probe)
		}
	}
}

package local_test

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// TestMain lets the test binary stand in for a node that is always ready.
func TestMain(m *testing.M) {
	addr := os.Getenv("LOCAL_TEST_NODE")
	if addr == "" {
		m.Run()
		return
	}
	stop, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	go func() {
		panic(http.ListenAndServe(addr, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	}()
	<-stop.Done()
}

func layout(t *testing.T, count int) *local.Cluster {
	c, err := local.New(local.Config{Dir: t.TempDir(), Nodes: count})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	for _, n := range c.Nodes {
		n.Command, n.Env = os.Args[:1], []string{"LOCAL_TEST_NODE=" + n.Addr}
	}
	return c
}

func TestANodeComesBackFromEachWayOfGoing(t *testing.T) {
	c := layout(t, 2)
	localtest.StartAll(t, c)
	for _, way := range [][2]string{{"kill", "start"}, {"stop", "start"}, {"pause", "resume"}} {
		localtest.Apply(t, c, way[0], 0)
		for answers(t, c.Nodes[0]) { // a signal takes a moment to land
			if way[0] != "pause" {
				t.Fatalf("the node answers after %s", way[0])
			}
		}
		localtest.Apply(t, c, way[1], 0)
		if err := c.WaitReady(t.Context()); err != nil {
			t.Fatalf("after %s and %s: %v", way[0], way[1], err)
		}
	}
	localtest.Apply(t, c, "pause", 1)
	if err := c.Stop(); err != nil || c.Nodes[0].Running() || c.Nodes[1].Running() {
		t.Fatalf("Stop left a node running, or failed: %v", err)
	}
}

func answers(t *testing.T, n *local.Node) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	return n.Ready(ctx) == nil
}

func TestANodeThatExitsIsReportedWithItsLastWords(t *testing.T) {
	c := layout(t, 2)
	c.Nodes[1].Command = []string{"/bin/sh", "-c", "echo no such disk; exit 1"}
	if err := c.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "no such disk") {
		t.Fatalf("Start = %v, want the node's log", err)
	}
}

func TestADiskIsDamagedEmptiedAndRolledBack(t *testing.T) {
	c := layout(t, 1)
	localtest.Apply(t, c, "wipe", 0)
	file, saved := filepath.Join(c.Nodes[0].Data, "votes"), bytes.Repeat([]byte("vote"), 100)
	if err := os.WriteFile(file, saved, 0o600); err != nil {
		t.Fatal(err)
	}
	localtest.StartAll(t, c)
	localtest.Apply(t, c, "snapshot", 0)
	if err := c.WaitReady(t.Context()); err != nil {
		t.Fatalf("after a snapshot: %v", err)
	}
	if c.Apply("wipe", 0) == nil {
		t.Fatal("a running node was wiped")
	}
	localtest.Apply(t, c, "kill", 0)
	for _, step := range []struct {
		fault  string
		size   int
		intact bool
	}{{"corrupt", len(saved), false}, {"wipe", 0, false}, {"restore", len(saved), true}} {
		localtest.Apply(t, c, step.fault, 0)
		if got, _ := os.ReadFile(file); len(got) != step.size || bytes.Equal(got, saved) != step.intact {
			t.Errorf("after %s the file holds %q", step.fault, got)
		}
	}
}

func TestNoPortIsReservedTwice(t *testing.T) {
	taken := map[string]bool{}
	for _, n := range layout(t, 300).Nodes {
		taken[n.Addr], taken[n.PeerAddr] = true, true
	}
	if len(taken) != 600 {
		t.Fatalf("300 nodes got %d ports", len(taken))
	}
}

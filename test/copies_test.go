package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
)

var everyNode = []int{0, 1, 2, 3, 4}

// awaitRefusal waits until a node's 503 says something, and fails if it decides the slot "payment" meanwhile.
func (c *cluster) awaitRefusal(node int, because string) (reason string) {
	c.t.Helper()
	for end := time.Now().Add(time.Minute); !strings.Contains(reason, because); time.Sleep(10 * time.Millisecond) {
		a, _ := c.ask(node, proposal("payment", "refund"))
		if reason = fmt.Sprint(a.Err); a.Status != http.StatusServiceUnavailable || time.Now().After(end) {
			c.t.Fatalf("node %d: %d %q (%s), want a 503 that says %q", node, a.Status, a.Value, reason, because)
		}
	}
	return reason
}

func (c *cluster) copyDir(from, to string) {
	c.t.Helper()
	if runtime.GOOS != "linux" {
		c.t.Skip("only on Linux does a node tell copies")
	}
	c.check(errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from))))
}

func TestAClusterThatIsRestoredFromBackupsRefuses(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startCluster(t)
	c.do("kill", everyNode...)
	for _, n := range c.Nodes {
		c.copyDir(n.Data, n.Data+".backup")
	}
	c.startAll()
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	c.do("kill", everyNode...)
	for _, n := range c.Nodes {
		c.copyDir(n.Data+".backup", n.Data)
		c.check(os.RemoveAll(n.CounterDir))
	}
	c.do("start", everyNode...)
	for _, node := range everyNode {
		c.awaitRefusal(node, "verdict recover")
	}
}

func TestAClusterThatMovesToNewDisksAsksForARecovery(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startCluster(t)
	c.do("kill", 0, 1)
	c.expect(2, proposal("payment", "capture"), http.StatusCreated, "capture")
	c.expect(2, proposal("invoice", "paid"), http.StatusCreated, "paid")
	c.do("kill", 2, 3, 4)
	for _, n := range c.Nodes {
		c.copyDir(n.Data, n.Data+".moved")
		n.Command[slices.Index(n.Command, n.Data)] += ".moved"
	}
	c.do("start", everyNode...)
	for end := time.Now().Add(time.Minute); !strings.Contains(fmt.Sprint(c.Nodes[0].Ready(t.Context())), "move to new disks"); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("node 0 does not ask for an operator:", c.Nodes[0].Ready(t.Context()))
		}
	}
	c.awaitRefusal(0, "verdict recover")
}

// The same goes for a twin of node 0, on a clone of its volumes.
func TestANodeThatIsRestoredWithItsCountersDoesNotVote(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startCluster(t)
	c.do("kill", 3, 4)
	c.do("pause", 0)
	dirs := []string{c.Nodes[0].Data, c.Nodes[0].CounterDir}
	for _, dir := range dirs {
		c.copyDir(dir, dir+".backup")
	}
	c.do("resume", 0)
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	c.do("kill", 0, 1, 2)
	for _, dir := range dirs {
		c.copyDir(dir+".backup", dir)
	}
	c.do("start", 0, 3, 4)
	for _, node := range []int{4, 3, 0} {
		c.awaitRefusal(node, "2 of 5 replicas vote")
	}
	c.startAll()
	c.expect(3, proposal("payment", "refund"), http.StatusOK, "capture")
}

func TestFiveMachinesThatRebootWithoutTheirVolumesFoundNothing(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startCluster(t)
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	c.do("kill", everyNode...)
	for _, n := range c.Nodes {
		counters, _ := filepath.Glob(filepath.Join(n.CounterDir, "*.mark"))
		c.check(errors.Join(os.Remove(counters[0]), os.Rename(n.Data, n.Data+".volume")))
	}
	c.do("start", everyNode...)
	for _, node := range everyNode {
		c.awaitRefusal(node, "volumes are mounted")
	}

	c.do("kill", everyNode...)
	for _, n := range c.Nodes {
		c.check(errors.Join(os.RemoveAll(n.Data), os.Rename(n.Data+".volume", n.Data)))
	}
	c.do("start", everyNode...)
	c.awaitRefusal(1, "verdict recover")
}

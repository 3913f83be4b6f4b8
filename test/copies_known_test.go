//go:build known

package test

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// secondWinner proposes for the slot "payment", which is decided, and reports it if that wins.
func (c *cluster) secondWinner(node int) error {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if a, _ := c.ask(node, proposal("payment", "refund")); a.Status == http.StatusOK && string(a.Value) == "capture" {
			break
		} else if a.Status != http.StatusServiceUnavailable {
			return fmt.Errorf("after capture has won, a rival gets %d %q", a.Status, a.Value)
		}
	}
	return nil
}

func TestKnownIssueAMajorityPutBackBlockForBlockDecidesAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.do("kill", 3, 4)
	c.do("snapshot", 0, 1, 2)
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	c.do("kill", 0, 1, 2)
	c.do("restore", 0, 1, 2)
	for _, n := range c.Nodes[:3] {
		c.check(os.RemoveAll(n.CounterDir))
	}
	c.do("start", everyNode...)
	known.Issue(t, c.secondWinner(3))
}

// The rollback counter stands for the memory, in which it is kept.
func TestKnownIssueANodeResumedWithItsMemoryDecidesAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.do("kill", 3, 4)
	c.expect(0, proposal("earlier", "capture"), http.StatusCreated, "capture")
	c.do("pause", 0)
	n, memory := c.Nodes[0], t.TempDir()
	c.do("snapshot", 0)
	c.check(local.TakeImage(n.CounterDir, memory))
	c.do("resume", 0)
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	c.do("kill", 0, 1, 2)
	c.do("restore", 0)
	c.check(local.PutImageBack(memory, n.CounterDir))
	c.do("start", 0, 3, 4)
	broken := c.secondWinner(3) // the others may know of a later incarnation
	var lost int
	if a, _ := c.ask(3, proposal("earlier", "refund")); string(a.Value) == "refund" {
		lost++
	}
	known.Race(t, broken, known.AtMost("lost decisions from before the snapshot", lost, 0))
}

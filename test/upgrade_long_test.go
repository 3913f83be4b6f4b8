//go:build long

package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/plant"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// These follow docs/members.md, with later releases made from this source. Package upgrade has the earlier releases.

// buildRelease returns a binary named v9 whose formats are newer by the given steps.
func buildRelease(t *testing.T, disk, wire int) string {
	changes, err := plant.Parse("release", fmt.Sprintf(`A later release.

--- internal/process/version.go
-var commit string
+var commit = "v9"
--- internal/store/datadir/datadir.go
-const FormatVersion = %d
+const FormatVersion = %[1]d + %d
--- internal/transport/peer/handshake.go
-const Protocol = %d
+const Protocol = %[3]d + %d
`, store.FormatVersion, disk, peer.Protocol, wire))
	if err != nil {
		t.Fatal(err)
	}
	binary, err := changes.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// install stops a node once that is safe, and starts it with another binary.
func (c *cluster) install(i int, binary string) {
	c.t.Helper()
	c.until("status", "--can-stop", c.Nodes[i].Name)
	c.do("stop", i)
	c.Nodes[i].Command[0] = binary
	c.do("start", i)
}

func (c *cluster) awaitLog(n *local.Node, text string) {
	c.t.Helper()
	for end := time.Now().Add(time.Minute); !strings.Contains(n.LogTail(), text); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			c.t.Fatalf("node %s does not say %q", n.Name, text)
		}
	}
}

func (c *cluster) expectUpgraded(count int) {
	c.t.Helper()
	if status := c.until("status"); strings.Count(status, "+v9\n") != count {
		c.t.Fatalf("%d nodes should run v9:\n%s", count, status)
	}
}

func TestARollingUpgradeAndItsRollbackRefuseNobody(t *testing.T) {
	next, c := buildRelease(t, 0, 0), startCluster(t)
	tr, previous := c.startTraffic(answeredWithin), c.Nodes[0].Command[0]
	for i := range c.Nodes {
		c.install(i, next)
		c.expectUpgraded(i + 1)
	}
	for i := range c.Nodes {
		c.install(i, previous)
		c.expectUpgraded(len(c.Nodes) - i - 1)
	}
	c.expectExport(tr)
}

func TestANewDiskFormatIsRefusedAndThenRolledOutOnEmptyDisks(t *testing.T) {
	next, c := buildRelease(t, 1, 0), startCluster(t)
	tr := c.startTraffic(answeredWithin)
	for i, n := range c.Nodes {
		c.install(i, next)
		c.awaitLog(n, fmt.Sprintf("holds data in format %d, and this build reads formats 4, 5, 6 and %d", store.FormatVersion, store.FormatVersion+1))
		<-n.Exited()
		c.do("wipe", i)
		c.do("start", i)
		c.expectUpgraded(i + 1)
	}
	c.expectExport(tr)
}

func TestANodeOfAnotherProtocolTakesNoPartUntilAllHaveIt(t *testing.T) {
	next, c := buildRelease(t, 0, 1), startCluster(t)
	c.expect(0, proposal("before", "old"), http.StatusCreated, "old")
	c.install(4, next)
	c.awaitLog(c.Nodes[4], fmt.Sprintf("speaks peer protocol %d and this one %d", peer.Protocol, peer.Protocol+1))
	c.expectRefusal(4, proposal("between", "new"))
	c.expect(0, proposal("between", "old"), http.StatusCreated, "old")

	c.do("stop", 0, 1, 2, 3)
	for _, n := range c.Nodes {
		n.Command[0] = next
	}
	c.startAll()
	c.expectUpgraded(5)
	for _, slot := range []string{"before", "between"} {
		c.expect(4, proposal(slot, "new"), http.StatusOK, "old")
	}
}

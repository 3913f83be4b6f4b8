//go:build long

package claims

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

const decisions = 200

func (c *cluster) decideMany(at rune) {
	app := c.as("client-app.pem")
	for i := range decisions {
		c.eventually("a proposal wins", func() bool {
			status, _ := app.send(at, "PUT", fmt.Sprint("/v1/slots/s", i), "k", "kept")
			return status == 201
		})
	}
}

// tellsAllAlone stops the other nodes, so that this one can only answer from its own disk.
func (c *cluster) tellsAllAlone(node rune) {
	c.stop(strings.Replace("abcde", string(node), "", 1), syscall.SIGKILL)
	app := c.as("client-app.pem")
	for i := range decisions {
		if status, answer := app.send(node, "GET", fmt.Sprint("/v1/slots/s", i), "", ""); status != 200 || answer != "kept" {
			c.Fatalf("alone, %c says of s%d: %d %s", node, i, status, answer)
		}
	}
}

func TestANodeThatWasAwayGetsItsCopiesUnasked(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.stop("e", syscall.SIGKILL)
	c.decideMany('a')
	c.start("e")
	c.awaitAllWell()
	c.tellsAllAlone('e')
}

func TestDamagedFilesAreKeptAsideAndTheirRecordsCopied(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.decideMany('a')
	c.stop("e", syscall.SIGTERM)
	c.start("e") // which moves the log to tables
	c.awaitAllWell()
	c.stop("e", syscall.SIGTERM)
	files := must(filepath.Glob(c.path("e/store-*/*.sst")))
	for _, file := range files {
		content := must(os.ReadFile(file))
		content[len(content)/2] ^= 1
		os.WriteFile(file, content, 0o600)
	}

	c.start("e")
	c.eventually("the damaged tables are set aside", func() bool {
		return len(must(filepath.Glob(c.path("e/damaged-*/"+filepath.Base(files[0]))))) > 0
	})
	c.awaitAllWell()
	c.tellsAllAlone('e')
}

// Only a, b and e have the decision. Then a and b are put back to before it, rollback counters and all.
func TestTwoMachinesThatAreRolledBackWholeAreCorrectedByAThird(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.stop("abcd", syscall.SIGKILL)
	c.takeImages("ab")
	c.start("ab")
	c.expect(0, "propose", asApp, "--timeout=30s", "s", "kept")
	c.stop("abe", syscall.SIGKILL)
	c.putImagesBack("ab")
	c.remove("counter-a", "counter-b")

	c.start("abc")
	c.expect(4, "propose", asApp, "--timeout=3s", "s", "another")
	c.start("e")
	c.refusesFor("vouch") // for all that they can tell, d is the one that has a decision
	c.start("d")
	anyone := c.as("")
	for _, node := range "ab" {
		c.eventually("it is ready", func() bool { status, _ := anyone.send(node, "GET", "/readyz", "", ""); return status == 200 })
	}
	c.stop("de", syscall.SIGKILL)
	c.expect(3, "propose", asApp, "--timeout=30s", "s", "another")
}

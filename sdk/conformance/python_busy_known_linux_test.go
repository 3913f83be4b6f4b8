//go:build known

package conformance

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// complaintOf runs a Python program, which must succeed, and returns what it gave to complain, if anything.
func (c *cluster) complaintOf(t *testing.T, program string) error {
	file := filepath.Join(t.TempDir(), "complaint")
	c.runProgram(t, "python", holdingTheLock+"complain = open("+strconv.Quote(file)+", 'wb', 0).write"+program)
	if t.Failed() {
		t.FailNow()
	}
	complaint, err := os.ReadFile(file)
	must(t, err)
	if len(complaint) == 0 {
		return nil
	}
	return errors.New(string(complaint))
}

func TestKnownIssueAPythonProgramThatWaitsForAllChildrenWaitsForItsDeputy(t *testing.T) {
	known.Issue(t, startCluster(t, local.Config{Nodes: 3}).complaintOf(t, `
def would_wait(_):
    if not os.fork(): os._exit(0)
    os.wait()
    with contextlib.suppress(ChildProcessError):
        assert os.waitpid(-1, os.WNOHANG) == (0, 0)
        return "the program's own children have ended, and os.wait would not return"
assert not client.once(name + " plain", "", would_wait, timeout=30).value
complain(run(would_wait).value)`))
}

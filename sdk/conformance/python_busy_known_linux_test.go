//go:build known

package conformance

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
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

// As under an exhausted rate, the owner's read of its claim is refused, and its renewals are not.
func TestKnownIssueAPythonDeputyCannotRenewAnUnansweredClaimWithoutARead(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	f := c.startFront(t)
	f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
		return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "limited/once/0") && refuse(429, "overloaded")(node, w, r)
	})
	known.Issue(t, c.complaintOf(t, `
os.environ.update(each.split("=") for each in """`+strings.Join(f.environment, "\n")+`""".splitlines())
client, propose = verdict.Client(), verdict.AsyncClient.propose
async def late(self, slot, value, **options):
    decision = await propose(self, slot, value, **options)
    if slot.endswith("/0"): hold("try: client.once(name, '', lambda _: 'second', take_over_after=8, timeout=16)\nexcept verdict.InProgress: pass")
    return decision
verdict.AsyncClient.propose = late
def is_kept(): return client.once(name, "", lambda _: "first", take_over_after=8, timeout=40).value == b"first"
assert is_kept(), "an owner whose reads are served has lost its claim"
name = "limited"
if not is_kept(): complain(b"the owner is alive, and its action ran a second time")`))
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

package conformance

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestWithdrawalsAndResultsOutlastALongOutage(t *testing.T) {
	const outage = 35 * time.Second
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		network := c.startRelays(t)
		d, other := c.driver(t, name, network.environment...), c.driver(t, after(name))
		paid := d.once(name, 0, patience).running(t, 1)
		unpaid := untilClaimed(t, name+" unpaid", func(job string, timeout time.Duration) bool {
			network.reset()
			network.dropRepliesOnceDecided(c, job+"/once/0")
			return d.once(job, 0, timeout).result().kind() == "OutcomeUnknown" && c.holds(job+"/once/0").kind() == "value"
		})
		network.dropRequests()
		over := time.After(outage)
		paid.end("return", "receipt").result().is(t, "NotRecorded", "1")
		<-over
		network.reset()
		other.once(name, 0, patience).result().is(t, "replayed", "receipt", "1")
		other.once(unpaid, 0, patience).running(t, 2)
	})
}

// A result that is denied becomes a debt at once, where one for a stopped group would take ten seconds.
func TestTheDebtsOfSomeNamesLockOutNoOther(t *testing.T) {
	const size, owed = 65_000, 64<<20/(65_000+2<<10) + 1
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		var claimed atomic.Bool
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			_, _ = io.Copy(io.Discard, r.Body)
			switch {
			case strings.HasSuffix(r.URL.Path, "stopped"):
				claimed.CompareAndSwap(false, r.Method != http.MethodGet)
				return refuse(503, "unavailable")(node, w, r)
			case r.Method == http.MethodPost:
				return answerWith(201, "application/json", `{"state":"claimed","fence":1,"run":"0.0123456789abcdef"}`)(node, w, r)
			case strings.HasSuffix(r.URL.Path, "owed"):
				return refuse(403, "forbidden")(node, w, r)
			}
			return false
		})
		d := c.driver(t, name, f.environment...)
		for range owed {
			d.once("owed", 0, patience).running(t, 1).end("return", strings.Repeat("x", size)).result().is(t, "NotRecorded")
		}
		d.once("sound", 0, patience).running(t, 1)
		if d.once("stopped", 0, time.Second).result().is(t, "Unavailable"); claimed.Load() {
			t.Error("it has claimed a name that could only add to its debts")
		}
	})
}

func TestNoErrorHoldsATermsToken(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		network := c.startRelays(t)
		d := c.driver(t, name, network.environment...)
		d.election(name, "leader").result().is(t, "leaders")
		network.dropRequests()
		said := d.begin("election", 3*time.Second, name, "campaign", "first", longTerm).result().is(t, "Unavailable")[1]
		if regexp.MustCompile(`[A-Za-z0-9_-]{22}`).MatchString(said) {
			t.Errorf("the error is: %s", said)
		}
	})
}

func TestWhatAPackagePrintsOfAnErrorOrAProposalHoldsNoKey(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	c.runProgram(t, "python", `
error = verdict.OutcomeUnknown("slot", "SECRET", "no reply")
assert error.key == "SECRET" and "SECRET" not in f"{error} {error!r}"
`)
	c.runProgram(t, "node", `
import assert from 'node:assert';
import {inspect} from 'node:util';
const error = new verdict.OutcomeUnknownError('slot', 'SECRET', new Error('no reply'));
assert.equal(error.key, 'SECRET');
assert.doesNotMatch(inspect(error) + JSON.stringify(error), /SECRET/);
`)
	source := filepath.Join(t.TempDir(), "Print.java")
	must(t, os.WriteFile(source, []byte(`class Print { public static void main(String[] args) {
  System.out.print(new io.github.verdictproject.client.Proposal("slot", new byte[0], "SECRET"));
}}`), 0o600))
	said, err := exec.Command("java", "-cp", filepath.Join(installed(t), "java/verdict-client.jar"), source).CombinedOutput()
	if err != nil || strings.Contains(string(said), "SECRET") {
		t.Errorf("java: %v: %s", err, said)
	}
}

func TestNodeRecordsAResultThoughItsEventLoopIsBlocked(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "node", `
const client = new verdict.Client();
const block = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 11_000);
await client.once('job', '', () => (setImmediate(block), 'receipt'), {timeout: 60_000});
await client.close();
`)
}

// A denied result becomes a debt at once. Its event loop has ended by the time that the nodes would take it.
func TestAPythonClientsDebtsOutliveTheirEventLoop(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	f := c.startFront(t)
	var isOver atomic.Bool
	f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
		isOver.CompareAndSwap(false, strings.HasSuffix(r.URL.Path, "/over"))
		return r.Method == http.MethodPut && !isOver.Load() && refuse(403, "forbidden")(node, w, r)
	})
	addresses := strings.TrimPrefix(f.environment[0], endpoints())
	c.runProgram(t, "python", `
import asyncio, contextlib
client = verdict.AsyncClient("`+addresses+`", credential="`+c.file(token)+`")
for name in "first", "second":
    with contextlib.suppress(verdict.NotRecorded):
        raise SystemExit(asyncio.run(client.once(name, "", lambda _: "receipt", timeout=30)))
with verdict.Client("`+addresses+`", credential="`+c.file(token)+`") as other:
    with contextlib.suppress(verdict.Undecided): other.read("over", timeout=30)
    for name in "first", "second":
        assert other.once(name, "", lambda _: "twice", timeout=20).value == b"receipt"
asyncio.run(client.close())
`)
}

func TestACloseWaitsForAResultThatIsOnItsWay(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		f := c.startFront(t)
		var isSent, isClosing atomic.Bool
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			isSent.CompareAndSwap(false, r.Method == http.MethodPut)
			if r.Method != http.MethodPut || isClosing.Load() {
				return false
			}
			return refuse(503, "unavailable")(node, w, r)
		})
		d := c.driver(t, name, f.environment...)
		d.once(name, 0, patience).running(t, 1).end("return", "receipt")
		eventually(t, "the result is on its way", isSent.Load)
		closed := d.begin("close", patience)
		time.Sleep(300 * time.Millisecond)
		isClosing.Store(true)
		closed.result().is(t, "closed")
		c.driver(t, "go").once(name, 0, patience/3).result().is(t, "replayed", "receipt", "1")
	})
}

package conformance

import (
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// Servers such as gunicorn load an application, which may have used its client, and then fork.
const forking = `
import os, verdict
with verdict.Client() as client:
    assert client.propose("before", "v").won
    if not os.fork():
        os._exit(0 if client.propose("child", "v").won else 1)
    assert os.wait()[1] == 0
    assert not client.propose("child", "v").won
`

func TestAPythonClientWorksOnBothSidesOfAFork(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", forking)
}

// Since Python 3.11 such a name is formatted as "Job.CLOSE", and is still equal to its value.
func TestPythonsOnceRefusesANameThatHasTwoSpellings(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
import enum
class Job(str, enum.Enum):
    CLOSE = "close"
    def __format__(self, _): return "Job.CLOSE"
class Plain(str): pass
with verdict.Client() as client:
    assert client.once(Plain("close"), "", lambda fence: "first").ran
    assert not client.once("close", "", lambda fence: "second").ran
    try:
        raise SystemExit(f"it gave {client.once(Job.CLOSE, '', lambda fence: 'third')}")
    except verdict.Invalid:
        pass
`)
}

func TestPythonsOnceRecordsNoFailureOfAnActionWhoseTaskWasCancelled(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
import asyncio, contextlib
async def main():
    async with verdict.AsyncClient() as client:
        async def action(fence):
            asyncio.current_task().cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.sleep(30)
            raise ValueError("no receipt")
        with contextlib.suppress(verdict.Abandon):
            await asyncio.create_task(client.once("pay", "", action))
        assert (await client.once("pay", "", lambda fence: "paid", take_over=1)).ran
asyncio.run(main())
`)
}

// Only root can choose a process's id, so this one is told that it has its parent's.
func TestAPythonClientWorksInAForkThatHasTheIDOfAnAncestor(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
import os, signal
client, first = verdict.Client(), os.getpid()
assert client.propose("before", "v", timeout=20).won
os.getpid = lambda: first
if not os.fork():
    signal.alarm(30)
    os._exit(0 if client.propose("child", "v", timeout=20).won else 1)
assert os.wait()[1] == 0
`)
}

func TestPythonRenewsNoTermThatItsCallerNeverGot(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
from verdict._threads import Latch
wait = Latch.wait
def interrupted(latch):
    Latch.wait = wait
    wait(latch)
    raise KeyboardInterrupt
with verdict.Client() as client:
    client.election("shard").leader()
    Latch.wait = interrupted
    try:
        raise SystemExit(f"it gave {client.election('shard').campaign('first', lease=2)}")
    except KeyboardInterrupt:
        assert client.election("shard").campaign("second", lease=10, timeout=30).number > 1
`)
}

// The interruption comes before the client's thread has taken the result. Each program is then asked for a replay.
func TestPythonRecordsAResultThoughItsCallerIsInterrupted(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	for interruption, afterwards := range map[string]string{"KeyboardInterrupt": "os._exit(0)", "TimeoutError": "client.close()"} {
		c.runProgram(t, "python", `
import os
from verdict._worker import Worker
wake = Worker._wake
def interrupted(worker):
    Worker._wake = wake
    raise `+interruption+`
def action(fence):
    Worker._wake = interrupted
    return "receipt"
client = verdict.Client()
try:
    raise SystemExit(f"it gave {client.once('`+interruption+`', '', action, timeout=30)}")
except `+interruption+`:
    `+afterwards)
		c.runProgram(t, "python", `assert verdict.Client().once('`+interruption+`', '', None, timeout=20).value == b"receipt"`)
	}
}

func TestAForkHoldsNoneOfPythonsTerms(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
import os
with verdict.Client() as client:
    term = client.election("shard").campaign("parent", lease=600)
    if not os.fork():
        with term:
            held = term.held
        os._exit(held)
    assert os.wait()[1] == 0
    assert term.held and client.election("shard").leader(timeout=30).held
`)
}

func TestPythonsBlockingOnceRecordsNothingOfACoroutine(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
async def pay(): return "receipt"
with verdict.Client() as client:
    try:
        client.once("pay", "", lambda fence: pay(), timeout=30)
    except verdict.Abandon as error:
        assert "AsyncClient" in str(error)
    assert client.once("pay", "", lambda fence: "paid", take_over=1, timeout=30).ran
`)
}

package conformance

import (
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// hold keeps the interpreter's lock, as a long sort does, until another program has run the given code with success.
const holdingTheLock = `
import contextlib, ctypes, glob, os, shlex, signal, sys, threading, time
name, client = os.urandom(8).hex(), verdict.Client()
beats = """
import json, time
def await_beat(name, after=2):
    due, look = time.time() + after, lambda client: client._cluster.ask(verdict._node.named_request("GET", "/v1/once/", name), time.monotonic() + 25)
    time.sleep(after)
    async def ask(client): return json.loads((await look(client)).body)
    with verdict.Client() as own:
        while verdict._types.parse_time(own._worker.run(ask).get("renewed", "2000-01-01T00:00:00Z")).timestamp() < due:
            assert time.time() < due + 25, "no beat came"
            time.sleep(0.1)
"""
exec(beats)
def command(code):
    start = f"import os, signal, verdict; client, name, owner = verdict.Client(), {name!r}, {os.getpid()}\n" + beats
    return [sys.executable, "-c", start + code]
def hold(code):
    assert ctypes.PyDLL(None).system(shlex.join(command(code)).encode()) == 0, code
def run(action):
    return client.once(name, "", action, take_over_after=1, timeout=30)
def children():
    def parent(path):
        try:
            return int(open(path).read().rpartition(") ")[2].split()[1])
        except OSError:
            return 0
    return [int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/stat") if parent(path) == os.getpid()]
renewed = "await_beat(name)\n"
take_over = "assert client.once(name, '', lambda _: 'second', take_over_after=1, timeout=25) == verdict.Outcome(b'second', 2, True)\n"
stop = "os.kill(owner, signal.SIGSTOP)\ntry: " + take_over + "finally: os.kill(owner, signal.SIGCONT)"
`

// isRefused expects that only a claim with a lease is.
const isRefused = `
for _ in range(3):
    try: raise SystemExit(run(lambda _: "unrenewed"))
    except verdict.Invalid as error: assert "take_over_after needs a child process" in str(error), error
assert client.once(name, "", lambda _: "first", timeout=30) == verdict.Outcome(b"first", 1, True)
assert run(None).value == b"first" and not children()`

func TestAPythonOwnerIsRenewedWhileItHoldsTheInterpretersLockAndOnlyWhileItRuns(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	for name, program := range map[string]string{
		"it returns": `
assert run(lambda _: hold(renewed)) == verdict.Outcome(b"", 1, True)
client.close()
while children(): time.sleep(0.05)`,
		"it goes on without the lock": `
assert run(lambda _: hold(renewed) or await_beat(name)).ran`,
		"its files are gone": `
import shutil, tempfile
with tempfile.TemporaryDirectory() as folder:
    client = verdict.Client(**{each: shutil.copy(os.environ["VERDICT_" + each.upper()], folder) for each in ("ca", "credential")})
assert run(lambda _: hold(renewed)).ran`,
		"under gevent": `
from gevent import monkey; monkey.patch_all(ssl=False)
assert run(lambda _: hold(renewed)).ran
name, sys.unraisablehook = name + " forked", lambda _: os._exit(1)
if not (fork := os.fork()): os._exit(not run(lambda _: hold(renewed)).ran)
assert os.waitpid(fork, 0)[1] == 0`,
		"the lock is held as it claims and as it records": `
import asyncio
ask = verdict._cluster.Cluster.ask
def late(self, request, deadline):
    if request.method == "PUT": asyncio.get_running_loop().call_soon(hold, "await_beat(name, 11)")  # for longer than an end's timeout
    answer = ask(self, request, deadline)
    if request.method == "POST" and "/once/" in request.path: answer.add_done_callback(lambda _: hold(renewed))
    return answer
verdict._cluster.Cluster.ask = late
assert run(lambda _: "first") == verdict.Outcome(b"first", 1, True)`,
		"its children are killed": `
def action(_):
    for killed in (both := children()): os.kill(killed, signal.SIGKILL)
    while not set(children()) - set(both): time.sleep(0.05)
    hold(renewed)
assert run(action).ran`,
		"either child is killed while the lock is held": `
def action(_):
    for victim in 0, 1, 0:
        while len(both := children()) < 2: time.sleep(0.05)
        hold(renewed + f"os.kill({both[victim]}, signal.SIGKILL)\n" + renewed)
        while both[victim] in children(): time.sleep(0.05)
assert run(action).ran`,
		"its children are killed between runs": `
client.once(name + " before", "", lambda _: "", take_over_after=1, timeout=30)
time.sleep(0.5)  # until it has nothing more to tell them
for child in children():
    os.kill(child, signal.SIGKILL)
    with contextlib.suppress(ChildProcessError): os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
assert run(lambda _: hold(renewed)).ran`,
		"it is embedded in another program": `
python, sys.executable = sys.executable, "/usr/bin/uwsgi"
def action(_):
    sys.executable = python
    hold(renewed)
assert run(action).ran`,
		"it is stopped on a system without /proc": `
sys.platform = "freebsd14"
assert run(lambda _: hold(renewed + stop)) == verdict.Outcome(b"second", 2, False)`,
		"its fork dies in a run of its own": `
def action(_):
    global name
    own, name = name, name + " forked"
    if not (fork := os.fork()): run(lambda _: hold(renewed) or os._exit(0))
    assert os.waitpid(fork, 0)[1] == 0
    hold(take_over + f"await_beat({own!r})")
assert run(action).ran`,
		"each of its processes is asked to stop": `
def action(_):
    both = children()
    for each in signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2:
        signal.signal(each, lambda *_: None)
        for pid in os.getpid(), *both: os.kill(pid, each)
    hold(renewed)
    assert children() == both and len(both) == 2
assert run(action).ran`,
		"it can start no child": `
sys.executable = "/nowhere/python"` + isRefused,
		"its children die as they start": `
verdict._deputy._PROGRAM = "import time; time.sleep(0.1)"` + isRefused,
		"its children hang as they start": `
verdict._deputy._PROGRAM = "import time; time.sleep(60)"
try: raise SystemExit(client.once(name, "", lambda _: "unrenewed", take_over_after=1, timeout=1))
except verdict.Unavailable: pass
assert client.once(name, "", lambda _: "first", timeout=30) == verdict.Outcome(b"first", 1, True)
client.close()`,
		"it is bundled": `
sys.frozen = True` + isRefused,
		"it is stopped": `
assert run(lambda _: hold(renewed + stop)) == verdict.Outcome(b"second", 2, False)`,
		"it abandons the run": `
try:
    run(lambda _: hold(renewed) or sys.exit())
except SystemExit:
    hold(take_over)`,
		"it dies and leaves a fork": `
reader, writer = os.pipe()
def action(_):
    hold(renewed)
    os.close(writer)
    if not ctypes.PyDLL(None).fork(): ctypes.PyDLL(None).read(reader, ctypes.create_string_buffer(1), 1)
    os._exit(0)
if not os.fork(): run(action)
assert os.wait()[1] == 0
hold(take_over)`,
		"it becomes another program and leaves a fork": `
def action(_):
    hold(renewed)
    owner = os.getpid()
    if not os.fork():
        while os.getppid() == owner: time.sleep(0.05)
        os._exit(0)
    os.execv(sys.executable, command(take_over))
run(action)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.runProgram(t, "python", holdingTheLock+program)
		})
	}
}

// From afar, to connect takes much of a short lease.
func TestAPythonDeputyConnectsBeforehand(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", holdingTheLock+`
def connections():
    held = os.popen("ls -l " + " ".join(f"/proc/{child}/fd" for child in both)).read()
    return sum(f"socket:[{line.split()[9]}]" in held for line in open("/proc/net/tcp"))
def await_connections(_):
    both.extend(children())
    while connections() < 3: time.sleep(0.05)
both = []
assert client.once(name + " idle", "", await_connections, take_over_after=9, timeout=30).ran`)
}

const onAnEventLoop = `
import asyncio, gc
client = verdict.AsyncClient()
async def expect(action, outcome=verdict.Outcome(b"", 1, True)):
    assert await run(action) == outcome
async def begin():
    begun = asyncio.Event()
    task = asyncio.create_task(run(lambda _: hold(renewed) or begun.set() or asyncio.Event().wait()))
    await begun.wait()
    return task
`

func TestAnOwnerInAsyncioIsRenewedWhileItsLoopIsHeldAndOnlyWhileItRuns(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	for name, program := range map[string]string{
		"the action blocks the loop": `
async def main():
    async with client: await expect(lambda _: hold(renewed))
    assert not children()
asyncio.run(main())`,
		"another thread holds the lock": `
asyncio.run(expect(lambda _: asyncio.to_thread(hold, renewed)))`,
		"it is stopped": `
asyncio.run(expect(lambda _: hold(renewed + stop), verdict.Outcome(b"second", 2, False)))`,
		"it abandons the run": `
async def main():
    try:
        await run(lambda _: hold(renewed) or 1 / 0)
    except verdict.Abandon as error:
        assert isinstance(error.__cause__, ZeroDivisionError), error
        hold(take_over)
asyncio.run(main())`,
		"its task is cancelled": `
async def main():
    (task := await begin()).cancel()
    await asyncio.wait([task])
    hold(take_over)
asyncio.run(main())`,
		"its loop is closed under it": `
loop = asyncio.new_event_loop()
task = loop.run_until_complete(begin())
loop.close()
hold(take_over)`,
		"its loops come and go, and then it is dropped": `
async def main(i):
    await client.once(f"{name} {i}", "", lambda _: "", take_over_after=1, timeout=30)
    assert len(children()) == 2
    await asyncio.sleep(i % 2 / 2)
for i in range(4): asyncio.run(main(i))
del client
gc.collect()
assert not children()`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.runProgram(t, "python", holdingTheLock+onAnEventLoop+program)
		})
	}
}

func TestThePythonClientsOfAProcessShareTwoChildren(t *testing.T) {
	const oneLeaves = `
first, client = verdict.Client(), verdict.Client()
first.once(name + " first", "", lambda _: "", take_over_after=1, timeout=30)
both = children()
def action(_):
    first.close()
    await_beat(name, 0)
    hold(renewed)
    assert children() == both
assert run(action).ran
client.close()
while children(): time.sleep(0.05)`
	c := startCluster(t, local.Config{Nodes: 3})
	for name, program := range map[string]string{
		"a client for each task": `
async def main():
    begun, all_begun = [], asyncio.Event()
    async def action(_):
        begun.append(len(children()))
        if len(begun) == 8: all_begun.set()
        await all_begun.wait()
    async def one(i):
        async with verdict.AsyncClient() as own: await own.once(f"{name} {i}", "", action, take_over_after=30, timeout=30)
    await asyncio.gather(*map(one, range(8)))
    assert begun == [2] * 8 and not children(), begun
asyncio.run(main())`,
		"a client for each thread": `
from concurrent.futures import ThreadPoolExecutor
def check():
    assert len(children()) == 2
    hold("for name in [f'{name} {i}' for i in range(8)]: " + renewed)
all_begun = threading.Barrier(8, check)
def one(i):
    with verdict.Client() as own: return own.once(f"{name} {i}", "", lambda _: str(all_begun.wait()), take_over_after=1, timeout=30).ran
assert all(ThreadPoolExecutor(8).map(one, range(8)))
while children(): time.sleep(0.05)`,
		"clients share their checks of the children": `
async def main():
    begun, posts, post = asyncio.Queue(), [], verdict._deputy._Office.post
    action = lambda _: begun.put_nowait(0) or asyncio.Event().wait()
    tasks = [asyncio.create_task(verdict.AsyncClient().once(f"{name} {i}", "", action, take_over_after=600, timeout=30)) for i in range(8)]
    for _ in tasks: await begun.get()
    began, verdict._deputy._Office.post = time.monotonic(), lambda *arguments: posts.append(post(*arguments))
    await asyncio.sleep(1)
    assert len(posts) <= 1 + 20 * (time.monotonic() - began), len(posts)
asyncio.run(main())`,
		"loops that are never closed": `
loops = [asyncio.new_event_loop() for _ in range(4)]
for i, loop in enumerate(loops): loop.run_until_complete(client.once(f"{name} {i}", "", lambda _: "", take_over_after=30, timeout=30))
assert len(children()) == 2
asyncio.run(client.close())
assert not children()
os._exit(0)`,
		"the client that started them is closed": oneLeaves,
		"so it is under gevent":                  "from gevent import monkey; monkey.patch_all(ssl=False)" + oneLeaves,
		"a closed client is taken over beside an open one": `
other = verdict.Client()
async def main():
    task = await begin()
    await client.close()
    hold(take_over + "await_beat(name + ' other')")
assert other.once(name + " other", "", lambda _: asyncio.run(main()), take_over_after=1, timeout=30).ran`,
		"one loop is blocked and another is on time": `
other = verdict.Client()
blocked = expect(lambda _: await_beat(name))
assert other.once(name + " other", "", lambda _: asyncio.run(blocked), take_over_after=1, timeout=30).ran`,
		"each has its own settings": `
other = verdict.Client()
export = other._client._settings.export
other._client._settings.export = lambda: [export()[0], "0" * 32, export()[2]]
assert other.once(name + " other", "", lambda _: asyncio.run(expect(lambda _: hold(renewed))), take_over_after=30, timeout=30).ran`,
		"their sockets are full for a while": `
verdict._deputy._BUFFER = 1
async def main():
    for i in range(40):
        await client.once(f"{name} {i}", "", lambda _: "", take_over_after=30, timeout=30)
        for child in children(): os.kill(child, signal.SIGSTOP)
    office = client._cluster.deputy._office
    async def action(_):
        was_full = office.has_backlog()
        for child in children(): os.kill(child, signal.SIGCONT)
        assert was_full
        while office.has_backlog(): await asyncio.sleep(0.05)
        hold(renewed)
    await expect(action)
asyncio.run(main())`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.runProgram(t, "python", holdingTheLock+onAnEventLoop+program)
		})
	}
}

func TestAForkThatLeavesAPythonActionEndsAndRecordsNothing(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
import os, sys
client, owner = verdict.Client(), os.getpid()
def fail(): raise verdict.FinalFailure("in the fork")
def action(_):
    if not (fork := os.fork()): return end()
    assert os.waitpid(fork, 0)[1] == 0, expected
    return "parent"
for lease in None, 1:
    for end, expected in (sys.exit, SystemExit), (lambda: 1 / 0, verdict.Abandon), (fail, verdict.NotRecorded), (lambda: "fork", verdict.NotRecorded):
        try:
            outcome = client.once(os.urandom(8).hex(), "", action, take_over_after=lease, timeout=30)
        finally:
            if os.getpid() != owner: os._exit(sys.exc_info()[0] is not expected)
        assert outcome == verdict.Outcome(b"parent", 1, True)
`)
}

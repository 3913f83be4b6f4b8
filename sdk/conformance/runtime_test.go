package conformance

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// A server's workers may lose the files, by giving up root or changing their folder. Each draws keys of its own.
func TestOfAPythonProgramsForksExactlyOneWinsThoughItsFilesAreGone(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
import asyncio, os, shutil, tempfile
with tempfile.TemporaryDirectory() as folder:
    ca, credential = (shutil.copy(os.environ[name], folder) for name in ("VERDICT_CA", "VERDICT_CREDENTIAL"))
    blocking, awaited = verdict.Client(ca=ca, credential=credential), verdict.AsyncClient(ca=ca, credential=credential)
os.environ.clear()
for slot, propose in {"a": lambda slot: blocking.propose(slot, "v"), "b": lambda slot: asyncio.run(awaited.propose(slot, "v"))}.items():
    assert propose(slot + " before").won
    for _ in range(4):
        if not os.fork():
            os._exit(10 + propose(slot).won)
    wins = [propose(slot).won] + [os.waitstatus_to_exitcode(os.wait()[1]) - 10 for _ in range(4)]
    assert sorted(wins) == [0, 0, 0, 0, 1], wins
`)
}

func TestAPythonClientThatIsDroppedEndsItsThread(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
import threading, time
for i in range(10):
    assert verdict.Client().propose(str(i), "v").won
while threading.active_count() > 1:
    time.sleep(0.05)
`)
}

func TestPythonDoesNotReadEachCharacterOfANameAsASlot(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
try:
    raise SystemExit(f"it gave {verdict.Client().read_many('s/1')}")
except verdict.Invalid:
    pass
`)
}

const underGevent = `
import asyncio, gevent, os, time
first, second = verdict.Client(), verdict.Client()
slot = os.urandom(8).hex()
waiting = gevent.spawn(first.wait, slot, timeout=30)
rivals = [gevent.spawn(client.propose, slot, "v") for client in (first, second, early) * 100]
assert sum(rival.get().won for rival in rivals) == 1 and waiting.get() == b"v"

began = time.monotonic()
with gevent.Timeout(0.2, False):
    first.wait("never", timeout=30)
assert time.monotonic() - began < 10
asyncio.run(asyncio.sleep(0))  # no loop of a client runs on this thread

if not (child := os.fork()):
    os._exit(not all(first.propose(f"{slot} child {i}", "c") == (b"c", True) for i in range(50)))
assert all(first.propose(f"{slot} parent {i}", "p") == (b"p", True) for i in range(50))
assert os.waitpid(child, 0)[1] == 0

before = len(os.listdir("/dev/fd"))
for _ in range(20):
    with verdict.Client() as client:
        client.read(slot)
while len(os.listdir("/dev/fd")) > before + 10:
    time.sleep(0.1)
`

// gunicorn patches before it loads an application, or with --preload afterwards.
func TestPythonClientsWorkUnderGevent(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3}, certifiedFor(t, "localhost"))
	const patch, load = "from gevent import monkey; monkey.patch_all()\n", "import verdict; early = verdict.Client()\n"
	for _, start := range []string{patch + load, load + patch} {
		settings := c.settings(endpoints("localhost:" + portOf(c.Nodes[0].Addr)))
		if said, err := commandWith(settings, "timeout", "60", filepath.Join(installed(t), "python/bin/python"), "-c", start+underGevent).CombinedOutput(); err != nil || strings.Contains(string(said), "Traceback") {
			t.Errorf("%s%v: %s", start, err, said)
		}
	}
}

func TestAPythonProgramUnderGeventExitsCleanlyWithCallsInFlight(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	for range 12 {
		c.runProgram(t, "python", `
from gevent import monkey; monkey.patch_all(ssl=False)
import gevent, os, random
client = verdict.Client()
def work():
    for _ in range(25):
        with gevent.Timeout(random.random() / 30, False):
            client.propose(os.urandom(8).hex(), "v")
gevent.joinall([gevent.spawn(work) for _ in range(30)], raise_error=True)
`)
	}
}

// A snapshot is of one script, so this bundles the package's modules. It has used Node's generators before it is taken.
const bundler = `
const fs = require('node:fs'), ts = require('../sdk/node/node_modules/typescript'), dist = 'node_modules/verdict-client/dist/';
const compilerOptions = {module: 'commonjs', target: 'es2022', esModuleInterop: true};
const parts = fs.readdirSync(dist).filter(name => name.endsWith('.js')).map(name =>
  "'./" + name + "': (exports, require) => {" + ts.transpileModule(fs.readFileSync(dist + name, 'utf8'), {compilerOptions}).outputText + '}');
const main = parts => {
  const loaded = {}, load = name => !parts[name] ? require(name) : loaded[name] ?? (parts[name](loaded[name] = {}, load), loaded[name]);
  require('node:crypto').randomUUID();
  load('./keys.js').drawKeys(1);
  require('node:v8').startupSnapshot.setDeserializeMainFunction(async () => {
    const client = new (load('./index.js').Client)();
    console.log((await client.propose('alone', 'v')).won, (await client.proposeMany([{slot: 'batched', value: 'v'}]))[0].won);
  });
};
console.log('(' + main + ')({' + parts + '})');
`

func TestOfNodeProcessesFromOneSnapshotExactlyOneWins(t *testing.T) {
	c, dir := startCluster(t, local.Config{Nodes: 3}), t.TempDir()
	node := func(args ...string) []byte {
		command := commandWith(c.settings(), append([]string{"timeout", "60", "node"}, args...)...)
		command.Dir = filepath.Join(installed(t), "node")
		said, err := command.Output()
		if failure, ok := errors.AsType[*exec.ExitError](err); ok {
			t.Fatalf("%v: %s", err, failure.Stderr)
		}
		must(t, err)
		return said
	}
	script, image := filepath.Join(dir, "main.js"), filepath.Join(dir, "image")
	write(t, script, node("-e", bundler))
	node("--snapshot-blob", image, "--build-snapshot", script)
	for _, want := range []string{"true true\n", "false false\n", "false false\n"} {
		if got := string(node("--snapshot-blob", image)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// runProgram fails the test unless a program in Python or Node, which has the package as "verdict", exits with 0.
func (c *cluster) runProgram(t *testing.T, language, code string) {
	t.Helper()
	program := exec.Command("timeout", append([]string{"--signal=KILL", "60"}, map[string][]string{
		"python": {filepath.Join(installed(t), "python/bin/python"), "-c", "import verdict\n" + code},
		"node":   {"node", "--input-type=module", "-e", "import * as verdict from 'verdict-client';\n" + code},
	}[language]...)...)
	program.Dir = filepath.Join(installed(t), "node")
	program.Env = append(os.Environ(), endpoints(c.Endpoints()...), "VERDICT_CA="+c.file("ca.pem"), c.credential(certificate))
	if output, err := program.CombinedOutput(); err != nil {
		t.Errorf("%s: %v: %s", language, err, output)
	}
}

// The compilers of Go and Java refuse these.
func TestAnArgumentOfTheWrongTypeIsRefusedAndDecidesNothing(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	c.runProgram(t, "python", `
client = verdict.Client()
async def later(fence): pass
client.once("done", "", lambda fence: "first")
assert client.once("done", "", None).value == b"first"
for i, mistake in enumerate([
    *(lambda fence=fence: client.once("done", "", lambda _: "second", take_over=fence) for fence in (True, 1.0, "1")),
    *(lambda key=key: client.propose("slot", "v", key=key) for key in (0, 7, b"key", False)),
    lambda: client.propose_many([verdict.Proposal("slot", "v", 0)]),
    lambda: client.propose_many([{"slot": "a", "value": "b"}]),
    lambda: client.once("slot", "", "no function"),
    lambda: client.once("slot", "", later),
]):
    try: raise SystemExit(f"mistake {i} gave {mistake()}")
    except verdict.Invalid: pass
`)
	c.runProgram(t, "node", `
import assert from 'node:assert';
const client = new verdict.Client();
assert.equal(String((await client.once('done', '', null)).value), 'first');
for (const mistake of [
  ...[Promise.resolve('key'), {}, 7, 0, true, ['key']].flatMap(key => [
    () => client.propose('slot', 'v', {key}),
    () => client.proposeMany([{slot: 'slot', value: 'v', key}]),
  ]),
  ...['key', Promise.resolve({key: 'key'})].map(options => () => client.propose('slot', 'v', options)),
  ...[true, 1.5, '1'].map(takeOver => () => client.once('done', '', () => 'second', {takeOver})),
  () => client.once('slot', '', Promise.resolve('no function')),
]) await assert.rejects(mistake, verdict.InvalidError, String(mistake));
`)
	c.holds("slot").is(t, "Undecided")
	c.holds("slot/once/0").is(t, "Undecided")
}

// Python hangs the exception that is being handled onto each new one.
func TestPythonTellsWhatTheActionHandledFromWhatItsCallerDid(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
import asyncio
def declined(fence): raise verdict.FinalFailure("declined")
def raising(error, handling):
    def action(fence):
        try: raise handling
        except handling: raise error
    return action
stories = [
    (declined, verdict.Failed), (raising(ValueError, TimeoutError), verdict.Abandon), (raising(verdict.FinalFailure, TimeoutError), verdict.Failed),
    (raising(TimeoutError, verdict.FinalFailure), verdict.Abandon), (raising(TimeoutError, verdict.NothingHappened), verdict.Abandon),
]

async def main():
    for kind in verdict.Client, verdict.AsyncClient:
        for i, (action, want) in enumerate(stories):
            try: raise verdict.InProgress(1, "somebody")
            except verdict.InProgress:
                try: raise SystemExit(await kind().once(f"{kind.__name__}/{i}", "", action))
                except want: pass
    assert (await verdict.AsyncClient().once("plain", "", lambda fence: b"receipt")).value == b"receipt"
asyncio.run(main())
`)
}

// A handler runs between any two lines of its thread. A trace function stands in for one at each line in turn.
func TestAPythonClientMayBeClosedByASignalHandlerAtAnyLine(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "python", `
import itertools, sys
for used in False, True:
    for at in itertools.count():
        client, lines = verdict.Client(), itertools.count()
        if used: client.propose("slot", "v")
        def trace(frame, event, arg):
            if next(lines) == at: client.close()
            return trace if "verdict" in frame.f_code.co_filename else None
        sys.settrace(trace)
        try: client.propose("slot", "v")
        except (verdict.Unavailable, verdict.OutcomeUnknown): pass
        sys.settrace(None)
        client.close()
        if next(lines) <= at: break
    assert at > 10
`)
}

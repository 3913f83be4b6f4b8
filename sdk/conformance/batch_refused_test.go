package conformance

import (
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

func batchRefused(status int, kind string) meddler {
	return answerWith(200, "application/json", `{"results":[{"problem":`+problemOf(status, kind)+`}]}`)
}

// The ramp has one place, and its turn does not end. Capitals stand for batches that were refused.
func TestRefusedBatchesAlternateWithTheOthers(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	c.runProgram(t, "python", `
import asyncio
from verdict._ramp import Ramp
async def main():
    ramp, begun = Ramp(1, 0, 3600), []
    begins = {name: lambda name=name: begun.append(name) for name in "aABCDbc"}
    for name, begin in begins.items():
        ramp.join(begin, name.isupper())
    for name in begun:
        ramp.leave(begins[name])
    assert "".join(begun) == "aAbBcCD", begun
asyncio.run(main())
`)
	c.runProgram(t, "node", `
const {Ramp} = await import(`+strconv.Quote(filepath.Join(installed(t), "node/node_modules/verdict-client/dist/ramp.js"))+`);
const ramp = new Ramp(1, 0, 3_600_000), begun = [], begins = {};
for (const name of 'aABCDbc') ramp.join(begins[name] = () => begun.push(name), name < 'a');
for (const name of begun) await ramp.leave(begins[name]);
if (begun.join('') !== 'aAbBcCD') throw new Error(begun.join(''));
`)
}

// The batch is refused, then crowded out for longer than its timeout, then refused again. Only if it outlives that does it win.
// A slow machine only ends it sooner.
func TestOtherBatchesDoNotKeepARefusedOneGoing(t *testing.T) {
	const timeout, refusals = 3 * time.Second, 6 // more than one part has hedges
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		d.read(name).is(t, "Undecided")
		var before, after atomic.Int64
		crowdedSince := sync.OnceValue(time.Now)
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			answer := batchWins
			switch body, _ := io.ReadAll(r.Body); {
			case strings.Contains(string(body), `"sound"`):
			case before.Add(1) <= refusals:
				answer = batchRefused(503, "unavailable")
			case time.Since(crowdedSince()) < timeout+time.Second:
				answer = batchRefused(429, "overloaded")
			case after.Add(1) <= refusals:
				answer = batchRefused(503, "unavailable")
			}
			return answer(node, w, r)
		})
		stuck := d.begin("proposeMany", timeout, "stopped", "v")
		eventually(t, "the refused batch has ended", func() bool {
			d.begin("proposeMany", patience, "sound", "v").result().is(t, "won", "v")
			return len(stuck.results) > 0
		})
		stuck.result().is(t, "OutcomeUnknown")
	})
}

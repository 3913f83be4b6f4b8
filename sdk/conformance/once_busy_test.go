package conformance

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// The other calls would take minutes at this rate.
func TestAnOwnerKeepsItsClaimAndRecordsItsResultAheadOfItsClientsOtherCalls(t *testing.T) {
	const lease = 9 * time.Second
	c := startLimited(t, 20)
	rival := c.driver(t, "go")
	forEach(t, clientsAndProxy, func(t *testing.T, job string) {
		owner := c.driver(t, job, c.credential("client-"+job+".pem"))
		kept := owner.leasing(job, lease, patience).running(t, 1)
		c.awaitBeat(t, job, 0)
		follower := rival.leasing(job, lease, 2*patience)
		owner.begin("proposeMany", time.Hour, pairsUnder(job+" batch", 5000)...)
		calls := 6000
		if job == "java" || job == "python" { // whose drivers take a thread for each
			calls = 900
		}
		for i := range calls {
			owner.begin("propose", time.Hour, fmt.Sprint(job, " alone ", i), "v", "")
		}
		c.awaitBeat(t, job, lease+time.Second)
		kept.end("return", "first").result().is(t, "ran", "first", "1")
		follower.result().is(t, "replayed", "first", "1")
	})
}

// The pool has two threads, and may add none. One is held throughout. The other has a second task waiting, which it
// must not take up while its calls wait.
const withoutTheCommonPool = `
import io.github.verdictproject.client.*;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.*;

public class Main {
  public static void main(String[] unused) throws Exception {
    var client = VerdictClient.fromEnvironment().withTimeout(Duration.ofSeconds(30));
    var held = new Semaphore(0);
    Runnable hold = () -> {
      held.release();
      new Semaphore(0).acquireUninterruptibly();
    };
    CompletableFuture.runAsync(hold);
    held.acquire();
    CompletableFuture.runAsync(() -> {
      CompletableFuture.runAsync(hold);
      var outcome = client.once("job", new byte[0], Duration.ofMillis(300), fence -> client.await("beaten", Duration.ofSeconds(30)));
      if (!outcome.ran() || !client.proposeMany(List.of(new Proposal("a", "v"))).get(0).get().won()) throw new AssertionError();
    }).get();
    if (client.proposeAsync(new Proposal("a", "w")).get().won()) throw new AssertionError();
    System.exit(0);
  }
}`

func TestNoCallOfJavasNeedsTheCommonPool(t *testing.T) {
	const pool = "-Djava.util.concurrent.ForkJoinPool.common."
	jar, source := filepath.Join(installed(t), "java/verdict-client.jar"), filepath.Join(t.TempDir(), "Main.java")
	t.Parallel()
	write(t, source, []byte(withoutTheCommonPool))
	c := startPlain(t, 3)
	var program sync.WaitGroup
	defer program.Wait()
	program.Go(func() {
		c.expectSuccess(t, "127.0.0.1", "java", pool+"parallelism=2", pool+"maximumSpares=0", "-cp", jar, source)
	})
	c.awaitDecision(t, "job/once/0")
	c.awaitBeat(t, "job", 300*time.Millisecond)
	_, err := c.direct.Propose(t.Context(), "beaten", nil)
	must(t, err)
}

// The last call of each batch is invalid, so nothing is sent. The event loop must get turns while the others are checked.
func TestCheckingALargeBatchDoesNotHoldTheEventLoop(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	c.runProgram(t, "python", `
import asyncio
async def main():
    client, slots = verdict.AsyncClient(), ["slot"] * 100_000 + [""]
    for batch in client.read_many(slots), client.propose_many((slot, "v") for slot in slots):
        task, turns = asyncio.create_task(batch), 0
        while not task.done():
            turns += await asyncio.sleep(0, 1)
        assert isinstance(task.exception(), verdict.Invalid) and turns > 10, turns
asyncio.run(main())
`)
	c.runProgram(t, "node", `
const client = new verdict.Client(), slots = [...Array(100_000).fill('slot'), ''];
for (const batch of [() => client.readMany(slots), () => client.proposeMany(slots.map(slot => ({slot, value: 'v'})))]) {
  let error, turns = 0;
  for (batch().catch(thrown => (error = thrown)); !error; turns++) await new Promise(setImmediate);
  if (!(error instanceof verdict.InvalidError && turns > 10)) throw new Error(turns + ' turns', {cause: error});
}
`)
}

// Each call of once begins with a POST, for which HAProxy needs a connection to a node. A thousand handshakes at once made it fail the heartbeat.
func TestABurstOfOnceCallsBeginsItsBatchesAFewAtATime(t *testing.T) {
	const calls = 900
	c := startCluster(t, local.Config{Nodes: 3})
	for _, name := range packages {
		t.Run(name, func(t *testing.T) {
			f := c.startFront(t)
			d := c.driver(t, name, f.environment...)
			d.read(name).is(t, "Undecided")
			var batches atomic.Int64
			answer := make(chan struct{})
			f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
				if r.Method == http.MethodPost {
					batches.Add(1)
					<-answer
				}
				return false
			})
			began := time.Now()
			var burst []*call
			for i := range calls { // takeovers of runs that do not exist, so that each call only reads
				burst = append(burst, d.begin("once", 2*patience, fmt.Sprint(name, i), "request", "1"))
			}
			eventually(t, "unanswered batches have made room for others", func() bool { return batches.Load() >= 100 })
			time.Sleep(time.Second)
			// 32 begin in each quarter of a second, and the budget allows some hedges.
			if got, most := batches.Load(), 32*int64(1+time.Since(began)/(time.Second/4))+50+calls/10; got > most {
				t.Errorf("%d batches are open after %v; want at most %d", got, time.Since(began), most)
			}
			close(answer)
			for _, each := range burst {
				each.result().is(t, "Invalid")
			}
		})
	}
}

// bodies tells a batch's first attempt from its hedges and retries.
type bodies struct{ seen sync.Map }

func (b *bodies) isNew(r *http.Request) bool {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	_, again := b.seen.LoadOrStore(r.URL.String()+string(body), nil)
	return !again
}

// A fixed 32 batches in each round trip would cap the calls of once, however idle the cluster is.
func TestADistantClientOpensAsManyBatchesAsItNeeds(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	for _, name := range packages {
		t.Run(name, func(t *testing.T) {
			f := c.startFront(t)
			d := c.driver(t, name, f.environment...)
			d.read(name).is(t, "Undecided")
			var seen bodies
			var open atomic.Int64
			var grew atomic.Bool
			f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
				if seen.isNew(r) {
					grew.CompareAndSwap(false, open.Add(1) > 64)
					defer open.Add(-1)
				}
				time.Sleep(200 * time.Millisecond)
				return false
			})
			var burst []*call
			for i := range 900 {
				burst = append(burst, d.begin("once", 2*patience, fmt.Sprint(name, i), "request", "1"))
			}
			for _, each := range burst {
				each.result().is(t, "Invalid")
			}
			if !grew.Load() {
				t.Error("hundreds of batches waited, and no more than 64 were ever open")
			}
		})
	}
}

// batchWins answers in place of the nodes, which a front would dial once for each of hundreds of batches that it let go together.
var batchWins = answerWith(200, "application/json", `{"results":[{"propose":{"won":true,"value":"v"}}]}`)

// Refused batches join the queue again, so it never empties. Places that grew for it put HAProxy behind, as a burst does.
func TestOpenBatchesDoNotGrowUnderARateLimit(t *testing.T) {
	const turn = time.Second / 4
	c := startCluster(t, local.Config{Nodes: 3})
	shed := answerWith(200, "application/json", `{"results":[{"problem":`+problemOf(429, "overloaded")+`}]}`)
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		d.read(name).is(t, "Undecided")
		var seen bodies
		var begun atomic.Int64
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if seen.isNew(r) {
				begun.Add(1)
			}
			time.Sleep(turn + turn/5)
			return shed(node, w, r)
		})
		began := time.Now()
		var burst []*call
		for i := range 900 {
			burst = append(burst, d.begin("proposeMany", 2*patience, fmt.Sprint(name, i), "v"))
		}
		eventually(t, "refused batches have made room for others", func() bool { return begun.Load() >= 100 })
		time.Sleep(8 * turn)
		// 32 begin in each turn, and as many may take the first places that are left. A slow machine only begins fewer.
		if got, most := begun.Load(), 32*int64(2+time.Since(began)/turn); got > most {
			t.Errorf("%d batches have begun after %v; want at most %d", got, time.Since(began), most)
		}
		f.meddle(batchWins)
		for _, each := range burst {
			each.result().is(t, "won", "v")
		}
	})
}

// The first half of the batches is answered all at once, and the second is held.
func TestOnlySoManyBatchesPassTheirPlacesOn(t *testing.T) {
	const calls, plenty = 900, 256
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFrontWith(t, &http.HTTP2Config{MaxConcurrentStreams: 4 * calls})
		d := c.driver(t, name, f.environment...)
		d.read(name).is(t, "Undecided")
		var seen bodies
		var begun atomic.Int64
		firstHalf, answerFirst := context.WithCancel(t.Context())
		secondHalf, answerSecond := context.WithCancel(t.Context())
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if seen.isNew(r) && begun.Add(1) <= calls/2 {
				<-firstHalf.Done()
			} else {
				<-secondHalf.Done()
			}
			return batchWins(node, w, r)
		})
		began := time.Now()
		var burst []*call
		for i := range calls {
			burst = append(burst, d.begin("proposeMany", 3*patience, fmt.Sprint(name, i), "v"))
		}
		eventually(t, "unanswered batches have made room for others", func() bool { return begun.Load() >= calls/2 })
		answerFirst()
		for range 200 { // a slow machine only begins fewer
			time.Sleep(10 * time.Millisecond)
			if got, most := begun.Load(), plenty+32*int64(1+time.Since(began)/(time.Second/4)); got > most {
				t.Errorf("%d batches have begun after %v; want at most %d", got, time.Since(began), most)
				break
			}
		}
		answerSecond()
		for _, each := range burst {
			each.result().is(t, "won", "v")
		}
	})
}

// On a slow link, whatever shares a connection with large results waits for them all.
func TestResultsAndBeatsShareNoConnectionWithOtherCalls(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		var carried sync.Map // by connection
		f.meddle(func(node int, _ http.ResponseWriter, r *http.Request) bool {
			kind := "a claim or another call"
			if strings.HasPrefix(r.URL.Path, "/v1/heartbeats/") {
				kind = "a beat"
			} else if r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, "/v1/once/") {
				kind = "a result"
			}
			if earlier, _ := carried.LoadOrStore(fmt.Sprint(node, r.RemoteAddr), kind); earlier != kind {
				t.Errorf("%s came on the connection of %s", kind, earlier)
			}
			return false
		})
		d := c.driver(t, name, f.environment...)
		d.leasing(name, 300*time.Millisecond, patience).running(t, 1)
		c.awaitBeat(t, name, 0)
		for i := range 10 {
			d.propose(fmt.Sprint(name, i), "v").is(t, "won")
			d.leasing(fmt.Sprint(name, i), time.Minute, patience).running(t, 1).end("return", strings.Repeat("x", 2000)).result().is(t, "ran")
		}
	})
}

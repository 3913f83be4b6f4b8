package conformance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// once takes over from a fence, unless that is 0.
func (d *driver) once(name string, takeOver int, timeout time.Duration) *call {
	return d.begin("once", timeout, name, "pay 10", strconv.Itoa(takeOver))
}

// running expects the action to start with a fence.
func (c *call) running(t *testing.T, fence int) *call {
	t.Helper()
	c.result().is(t, "running", strconv.Itoa(fence))
	return c
}

// end makes the action "return" the value, or declare with it that it has failed ("fail") or done nothing ("release").
// TestOnceRecordsAFailureOnlyIfTheActionDeclaresOne has the other ways.
func (c *call) end(how, value string) *call {
	c.send("end", 0, how, value)
	return c
}

// inProgress expects that a run has not ended. On a busy machine a brief call may not get that far.
func (d *driver) inProgress(t *testing.T, name string, fence int) {
	t.Helper()
	eventually(t, name+" is in progress", func() bool {
		r := d.once(name, 0, brief/2).result()
		if r.kind() == "Unavailable" || r.kind() == "OutcomeUnknown" {
			return false
		}
		r.is(t, "InProgress")
		return r[1] == strconv.Itoa(fence)
	})
}

func TestOnceRunsOnceAndEveryLanguageReplaysIt(t *testing.T) {
	c := startCluster(t, local.Config{})
	everyone := map[string]*driver{}
	for _, name := range clients {
		everyone[name] = c.driver(t, name)
	}
	forEach(t, clients, func(t *testing.T, name string) {
		d, binary, long := everyone[name], "\x00\xff\nonce/1 failure\n", "x"+strings.Repeat("é", 40_000)
		for i, story := range []struct {
			how, value    string
			first, others result
		}{
			{"return", binary, result{"ran", binary, "1"}, result{"replayed", binary, "1"}},
			{"return", "", result{"ran", "", "1"}, result{"replayed", "", "1"}},
			{"fail", "déclinée", result{"Failed", "déclinée", "1"}, result{"Failed", "déclinée", "1"}},
			{"fail", long, result{"Failed", long[:64_999], "1"}, result{"Failed", long[:64_999], "1"}},
			{"return", long[:65_000], result{"ran", long[:65_000], "1"}, result{"replayed", long[:65_000], "1"}},
			{"nothing", "", result{"ran", "", "1"}, result{"replayed", "", "1"}},
		} {
			job := name + "/" + strconv.Itoa(i)
			owner := d.once(job, 0, patience).running(t, 1)
			var latecomers []*call
			for _, other := range everyone {
				latecomers = append(latecomers, other.once(job, 0, patience))
				other.begin("once", patience, job, "pay 99", "0").result().is(t, "Mismatch")
			}
			owner.end(story.how, story.value).result().is(t, story.first...)
			for _, call := range append(latecomers, d.once(job, 0, patience), d.once(job, 1, patience)) {
				call.result().is(t, story.others...)
			}
		}

		d.once(name+"/0", 2, patience).result().is(t, "Invalid") // run 1 ended, so there never was a run 2
		d.once(name+"/unclaimed", 1, patience).result().is(t, "Invalid")
		d.begin("once", patience, name+"/0", "pay 99", "1").result().is(t, "Mismatch")
		d.propose(name+"/foreign/once/0", "once/1 result\n").is(t, "won")
		d.once(name+"/foreign", 0, patience).result().is(t, "Invalid")

		d.once(name+"/abandoned", 0, patience).running(t, 1).end("abandon", "").result().is(t, "Abandoned")
		d.inProgress(t, name+"/abandoned", 1)
	})
}

// A caller who is told "failed" pays some other way, and no takeover can mend that.
func TestOnceRecordsAFailureOnlyIfTheActionDeclaresOne(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, name string) {
		d := c.driver(t, name)
		endings := [][2]string{{"lose a step's result"}, {"wait in vain"}}
		for _, wrapping := range []string{"", "wrapped", "among others"} {
			for _, how := range []string{"abandon", "time out", "cancel", "interrupt", "no answer", "any error"} {
				endings = append(endings, [2]string{how, wrapping})
			}
		}
		for _, wrapping := range []string{"wrapped", "among others", "nested"} {
			endings = append(endings, [2]string{"fail", wrapping}, [2]string{"release", wrapping})
		}
		for _, ending := range endings {
			job := fmt.Sprintf("%s %s %.12s", name, ending[0], ending[1])
			got := d.once(job, 0, patience).running(t, 1).end(ending[0], ending[1]).result()
			want := "Abandoned"
			if name == "asyncio" && ending == [2]string{"cancel"} {
				want = "cancelled" // as asyncio requires
			}
			if recorded := c.holds(job + "/once/1"); got.kind() != want || recorded.kind() != "Undecided" {
				t.Errorf("%s: the owner was told %.200q, and the record is %.200q", job, []string(got), []string(recorded))
			}
		}

		// To a caller who has run nothing, these would be Invalid and Mismatch.
		for i, foreign := range []string{"no record", "once/1 claim " + strings.Repeat("0", 64) + "\n"} {
			job := fmt.Sprint(name, " is overwritten ", i)
			owner := d.once(job, 0, patience).running(t, 1)
			d.propose(job+"/once/1", foreign).is(t, "won")
			owner.end("return", "paid").result().is(t, "NotRecorded", "1")
		}

		owner := d.once(name+" closes", 0, patience).running(t, 1)
		d.begin("close", 0).result().is(t, "closed")
		owner.end("return", "paid").result().is(t, "NotRecorded", "1")
	})
}

func TestAnActionWhoseEndCannotBeRecordedAsItIsNeverRunsAgain(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		d, other := c.driver(t, name), c.driver(t, after(name))
		endings := map[string]string{"return": "ResultLost", "fail unprintably": "Failed"}
		if name != "go" && name != "java" { // whose types allow neither
			endings["object"], endings["surrogate"] = "ResultLost", "ResultLost"
		}
		for how, want := range endings {
			job := name + " " + how
			owner, waiting := d.once(job, 0, patience).running(t, 1), other.once(job, 0, patience)
			told := owner.end(how, strings.Repeat("x", 65_001)).result().is(t, want)
			for _, later := range []*call{waiting, d.leasing(job, 100*time.Millisecond, patience), other.once(job, 1, patience)} {
				later.result().is(t, told...)
			}
			// Release 0.3.0 refuses a kind of record that it does not know. After a failure, its caller might pay another way.
			if record := c.holds(job+"/once/1").is(t, "value")[1]; want == "ResultLost" && !strings.HasPrefix(record, "once/2 done ") {
				t.Errorf("%s: the record is %q", job, record)
			}
		}
	})
}

// A program that a signal ended, as at a timeout, has not said that it failed. Java has no error for how a program ends.
func TestOnceRecordsNoFailureOfAProgramThatASignalEnded(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	ways := map[string][]string{"go": {"run"}, "python": {"run"}, "asyncio": {"run"}, "node": {"run", "run and block"}}
	forEach(t, []string{"go", "python", "asyncio", "node"}, func(t *testing.T, name string) {
		d := c.driver(t, name)
		for _, how := range ways[name] {
			for _, script := range []string{"kill -KILL $$", "kill -TERM $$", "exit 137", "exit 1"} {
				job := name + " " + how + " " + script
				got := d.once(job, 0, patience).running(t, 1).end(how, script).result()
				if recorded := c.holds(job + "/once/1"); got.kind() != "Abandoned" || recorded.kind() != "Undecided" {
					t.Errorf("%s: the owner was told %q, and the record is %q", job, []string(got), []string(recorded))
				}
			}
		}
	})
}

func TestOnceRecordsNoFailureOfAPythonWorkerThatASignalEnded(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, []string{"python", "asyncio"}, func(t *testing.T, name string) {
		c.driver(t, name).once(name, 0, patience).running(t, 1).end("lose a worker", "").result().is(t, "Abandoned")
		c.holds(name+"/once/1").is(t, "Undecided")
	})
}

// Callers in every language take each name over from each other, while nodes fail and connections break.
func TestTakeoversUnderFaultsKeepThePromisesOfOnce(t *testing.T) {
	c := startCluster(t, local.Config{})
	type record struct {
		runs    []int    // the fences that actions were given
		answers []result // whether it failed, the value, and the fence
	}
	var mu sync.Mutex
	records := make([]record, 60)
	var callers sync.WaitGroup
	var networks []*relays
	gates := make([]chan struct{}, len(records)) // so that all callers come to a name together
	for i := range gates {
		gates[i] = make(chan struct{})
	}
	for _, name := range clients {
		network := c.startRelays(t)
		networks = append(networks, network)
		d := c.driver(t, name, network.environment...)
		d.read(name).is(t, "Undecided")
		for i := range records {
			callers.Go(func() {
				<-gates[i]
				// Every third name is never taken over.
				job, mayTakeOver := "job "+strconv.Itoa(i), i%3 > 0
				for began, fence := time.Now(), 0; time.Since(began) < 2*patience; {
					call := d.once(job, fence, 300*time.Millisecond+time.Since(began)/4)
					r := call.result()
					if r.kind() == "running" {
						own, _ := strconv.Atoi(r[1])
						mu.Lock()
						records[i].runs = append(records[i].runs, own)
						mu.Unlock()
						how := []string{"return", "fail", "abandon"}[rand.N(2+i%3/2)]
						time.Sleep(rand.N(time.Second) / time.Duration(own))
						r = call.end(how, "run "+r[1]).result()
					}
					switch r.kind() {
					case "ran", "replayed", "Failed":
						mu.Lock()
						defer mu.Unlock()
						records[i].answers = append(records[i].answers, result{fmt.Sprint(r.kind() == "Failed"), r[1], r[2]})
						return
					case "InProgress":
						if mayTakeOver {
							fence, _ = strconv.Atoi(r[1])
						} else if time.Since(began) > 3*time.Second { // the winner of the claim may never have heard
							return
						}
					case "Abandoned", "NotRecorded", "Unavailable", "OutcomeUnknown":
					default:
						t.Errorf("%s, %s: got %q", name, job, []string(r))
						return
					}
				}
				t.Errorf("%s got no answer for %s", name, job)
			})
		}
	}
	for i, gate := range gates {
		close(gate)
		switch i {
		case 10:
			localtest.Apply(t, c.Cluster, "kill", 0)
		case 20:
			localtest.Apply(t, c.Cluster, "pause", 1)
		case 40:
			localtest.Apply(t, c.Cluster, "resume", 1)
		}
		networks[i%len(networks)].reset()
		time.Sleep(50 * time.Millisecond)
	}
	callers.Wait()

	takeovers := 0
	for i, r := range records {
		slices.Sort(r.runs)
		if len(slices.Compact(slices.Clone(r.runs))) != len(r.runs) || i%3 == 0 && len(r.runs) > 1 {
			t.Errorf("job %d ran with the fences %v", i, r.runs)
		}
		for _, fence := range r.runs {
			// Each earlier run has taken one slot, and one more if its claim won unanswered and was released.
			var last string
			for slot := 0; !strings.HasSuffix(last, fmt.Sprint(" ", fence)); slot++ {
				last, _, _ = strings.Cut(c.holds(fmt.Sprintf("job %d/once/%d", i, slot)).is(t, "value")[1], "\n")
			}
			if !strings.HasPrefix(last, "once/2 claim ") {
				t.Errorf("job %d ran with the fence %d, which follows %q", i, fence, last)
			}
		}
		for _, answer := range r.answers {
			if last := strconv.Itoa(slices.Max(append(r.runs, 0))); !slices.Equal(answer, result{r.answers[0][0], "run " + last, last}) {
				t.Errorf("job %d ran with the fences %v, and its callers were told %q", i, r.runs, r.answers)
			}
		}
		takeovers += max(len(r.runs)-1, 0)
	}
	if takeovers == 0 {
		t.Error("no run was taken over, so this showed nothing")
	}
}

func TestAnOwnerIsKilledAtEachStepOfOnce(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, name string) {
		successor := c.driver(t, after(name))
		// killed runs some steps in a new process, kills it, and returns the name that it worked on.
		killed := func(when string, steps func(owner *driver, network *relays, job string)) string {
			network := c.startRelays(t)
			owner, job := c.driver(t, name, network.environment...), name+" killed "+when
			owner.read(job).is(t, "Undecided")
			steps(owner, network, job)
			owner.kill()
			return job
		}
		awaitLoss := func(network *relays) {
			eventually(t, "a request is lost", func() bool { return network.dropped.Load() > 0 })
		}
		takeOver := func(job string, fence int) {
			t.Helper()
			successor.inProgress(t, job, fence)
			next := strconv.Itoa(fence + 1)
			successor.once(job, fence, patience).running(t, fence+1).end("return", "second").result().is(t, "ran", "second", next)
			successor.once(job, 0, patience).result().is(t, "replayed", "second", next)
		}

		job := killed("before its claim arrived", func(owner *driver, network *relays, job string) {
			network.dropRequests()
			owner.once(job, 0, patience)
			awaitLoss(network)
		})
		successor.once(job, 0, patience).running(t, 1).end("return", "first").result().is(t, "ran", "first", "1")

		takeOver(killed("before it heard that its claim won", func(owner *driver, network *relays, job string) {
			network.dropRepliesOnceDecided(c, job+"/once/0")
			owner.once(job, 0, patience)
			c.awaitDecision(t, job+"/once/0")
		}), 1)

		takeOver(killed("in the action", func(owner *driver, _ *relays, job string) {
			owner.once(job, 0, patience).running(t, 1)
		}), 1)

		takeOver(killed("before its result arrived", func(owner *driver, network *relays, job string) {
			call := owner.once(job, 0, patience).running(t, 1)
			network.dropRequests()
			call.end("return", "first")
			awaitLoss(network)
		}), 1)

		job = killed("before it heard that its result was recorded", func(owner *driver, network *relays, job string) {
			call := owner.once(job, 0, patience).running(t, 1)
			network.dropRepliesOnceDecided(c, job+"/once/1")
			call.end("return", "first")
			c.awaitDecision(t, job+"/once/1")
		})
		successor.once(job, 1, patience).result().is(t, "replayed", "first", "1")

		takeOver(killed("after it took over", func(owner *driver, _ *relays, job string) {
			successor.once(job, 0, patience).running(t, 1)
			owner.once(job, 1, patience).running(t, 2)
		}), 2)
	})
}

func TestAnOwnerThatWasOnlySlowCannotRecordItsResult(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, job string) {
		network := c.startRelays(t)
		owner, successor := c.driver(t, job, network.environment...), c.driver(t, after(job))
		slow := owner.once(job, 0, patience).running(t, 1)
		taking := successor.once(job, 1, patience).running(t, 2)
		second := owner.once(job, 1, patience) // fence 2 is taken
		slow.end("return", "stale")
		taking.end("return", "fresh").result().is(t, "ran", "fresh", "2")
		slow.result().is(t, "replayed", "fresh", "2")
		second.result().is(t, "replayed", "fresh", "2")

		cutOff := owner.once(job+"/cut off", 0, patience).running(t, 1)
		network.dropRequests()
		cutOff.end("return", "done").result().is(t, "NotRecorded", "1")
	})
}

func TestAfterNothingHappenedTheNextCallerRunsWithTheNextFence(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, job string) {
		d, other := c.driver(t, job), c.driver(t, after(job))
		d.once(job, 0, patience).running(t, 1).end("release", "fermé").result().is(t, "Released", "1")
		d.begin("once", patience, job, "pay 99", "0").result().is(t, "Mismatch")

		second := other.once(job, 0, patience).running(t, 2)
		waiting := d.once(job, 0, patience)
		d.inProgress(t, job, 2)
		second.end("release", "").result().is(t, "Released", "2")
		waiting.running(t, 3)

		// Run 3 has paid, so its caller must not hear from run 4 that nothing happened.
		other.once(job, 3, patience).running(t, 4).end("release", "").result().is(t, "Released", "4")
		waiting.end("return", "paid").result().is(t, "NotRecorded", "3")

		// A run that was superseded cannot release the name under its successor.
		fifth := d.once(job, 1, patience).running(t, 5)
		sixth := other.once(job, 5, patience).running(t, 6)
		fifth.end("release", "")
		d.inProgress(t, job, 6)
		d.once(job, 7, patience).result().is(t, "Invalid")
		sixth.end("return", "paid").result().is(t, "ran", "paid", "6")
		fifth.result().is(t, "replayed", "paid", "6")
	})
}

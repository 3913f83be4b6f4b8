package conformance

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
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

// end makes the action "return", "fail" or "abandon".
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
		const tooLarge = "the action succeeded, but its result is too large to record"
		d, binary, long := everyone[name], "\x00\xff\nonce/1 failure\n", "x"+strings.Repeat("é", 40_000)
		for i, story := range []struct {
			how, value    string
			first, others result
		}{
			{"return", binary, result{"ran", binary, "1"}, result{"replayed", binary, "1"}},
			{"return", "", result{"ran", "", "1"}, result{"replayed", "", "1"}},
			{"fail", "déclinée", result{"Failed", "déclinée", "1"}, result{"Failed", "déclinée", "1"}},
			{"fail", long, result{"Failed", long[:64_999], "1"}, result{"Failed", long[:64_999], "1"}},
			{"return", long[:65_001], result{"Failed", tooLarge, "1"}, result{"Failed", tooLarge, "1"}},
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

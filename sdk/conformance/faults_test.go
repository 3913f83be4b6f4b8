package conformance

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestAWinnerWhoseReplyIsLostIsStillToldThatItWon(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, name string) {
		network := c.startRelays(t)
		d := c.driver(t, name, network.environment...)
		loseReply := func(op, slot string, timeout time.Duration, args ...string) *call {
			d.read(slot).is(t, "Undecided")
			network.dropRepliesOnceDecided(c, slot)
			call := d.begin(op, timeout, append([]string{slot}, args...)...)
			c.awaitDecision(t, slot)
			return call
		}

		call := loseReply("propose", name+"/reset", patience, "v", "")
		network.reset()
		call.result().is(t, "won", "v")

		call = loseReply("proposeMany", name+"/batch", patience, "v")
		network.reset()
		call.result().is(t, "won", "v")

		call = loseReply("propose", name+"/late", 2*brief, "v", "")
		key := call.result().is(t, "OutcomeUnknown")[1]
		network.heal() // as after a power loss: nothing says that the connections are dead
		d.begin("propose", patience, name+"/late", "v", key).result().is(t, "won", "v")

		if network.reset(); name != "python" { // where only a signal interrupts a thread
			call = loseReply("propose", name+"/cancelled", time.Hour, "v", "")
			call.send("cancel", 0)
			call.result().is(t, map[bool]string{true: "cancelled", false: "OutcomeUnknown"}[name == "asyncio"])
		}
	})
}

// How soon is for BenchmarkFailingNode to say. Here a call has less time than it would take to give up on a node.
func TestAFrozenOrKilledNodeCostsNoCallItsAnswer(t *testing.T) {
	const lessThanAnAttempt = 2500 * time.Millisecond
	c := startCluster(t, local.Config{})
	drivers := map[string]*driver{}
	for _, name := range clients {
		drivers[name] = c.driver(t, name)
	}
	for node, fault := range []string{"pause", "kill"} {
		waits := map[string][]*call{}
		for name, d := range drivers {
			for i := range 30 {
				waits[name] = append(waits[name], d.begin("wait", patience, fmt.Sprint(name, fault, i)))
				d.propose(fmt.Sprint(name, fault, i, "before"), "v").is(t, "won", "v")
			}
		}
		localtest.Apply(t, c.Cluster, fault, node)
		forEach(t, clients, func(t *testing.T, name string) {
			for i, waiting := range waits[name] {
				drivers[name].begin("propose", lessThanAnAttempt, fmt.Sprint(name, fault, i), "v", "").result().is(t, "won", "v")
				defer func() { waiting.result().is(t, "value", "v") }()
			}
			c.driver(t, name).propose(name+fault+"added", "v").is(t, "won", "v")
		})
	}
}

func TestAMinorityGivesNoAnswerAndTheKeySettlesItLater(t *testing.T) {
	c := startCluster(t, local.Config{})
	drivers, keys := map[string]*driver{}, map[string]string{}
	for _, name := range clients {
		drivers[name] = c.driver(t, name)
		drivers[name].read(name).is(t, "Undecided")
	}
	localtest.Apply(t, c.Cluster, "kill", 0, 1, 2)
	calls := map[string][]*call{}
	for name, d := range drivers {
		calls[name] = []*call{
			d.begin("propose", 3*brief, name, "v", ""), d.begin("proposeMany", 3*brief, name+"/batch", "v"),
			d.begin("read", 3*brief, name), d.begin("readMany", 3*brief, name), d.begin("wait", 3*brief, name),
			d.begin("propose", patience, name+"/patient", "v", ""), d.begin("wait", patience, name),
		}
	}
	for name, call := range calls {
		keys[name] = call[0].result().is(t, "OutcomeUnknown")[1]
		keys[name+"/batch"] = call[1].result().is(t, "OutcomeUnknown")[1]
		for _, read := range call[2:5] {
			read.result().is(t, "Unavailable")
		}
	}
	localtest.StartAll(t, c.Cluster)
	forEach(t, clients, func(t *testing.T, name string) {
		for _, slot := range []string{name, name + "/batch"} {
			drivers[name].begin("propose", patience, slot, "v", keys[slot]).result().is(t, "won", "v")
		}
		calls[name][5].result().is(t, "won", "v")
		calls[name][6].result().is(t, "value", "v")
	})

	localtest.Apply(t, c.Cluster, "kill", 0, 1, 2, 3, 4)
	forEach(t, clients, func(t *testing.T, name string) {
		c.driver(t, name).begin("propose", brief, "never sent", "v", "").result().is(t, "Unavailable")
	})
}

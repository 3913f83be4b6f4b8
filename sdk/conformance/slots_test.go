package conformance

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// brief is the timeout of a call that is meant to run out of time.
const brief = time.Second

var awkwardNames = []string{
	".", "..", "...", "./a", "../a", "a", "a/", "/a", "a/.", "a/..", "a/b", "a//b", "a/./b", "a/c/../b", "/", "//",
	"../batch", "../../readyz", "%", "%25", "a%2Fb", "%2E", "%zz", "?", "a?wait=1s", "#", "a b", "a+b", " a", "a ", "a;b",
	`a\b`, `"`, "<&>", "*", "~", "A", "é", "e\u0301", "日本語", "🗳️", "\u2028", "\ufffd", "\ufeffa", strings.Repeat("é", 256),
}

func awkwardValues() []string {
	var every []byte
	for b := range 256 {
		every = append(every, byte(b))
	}
	largest := make([]byte, 64<<10)
	rand.Read(largest)
	return []string{"", "void", `"alice"`, "\x00", "\r\n", "\xff\xfe", "\ufeffa", "\xed\xa0\x80", "é\u2028<🗳️>\\\b", string(every), string(largest)}
}

func TestAProposalWinsOrLosesAndItsKeyWinsAgain(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, slot string) {
		d, withToken := c.driver(t, slot), c.driver(t, slot, c.credential(token))
		d.read(slot).is(t, "Undecided")
		d.begin("propose", patience, slot, "alice", "key 1").result().is(t, "won", "alice")
		d.propose(slot, "bob").is(t, "lost", "alice")
		d.propose(slot, "alice").is(t, "lost", "alice")
		withToken.begin("propose", patience, slot, "alice", "key 1").result().is(t, "won", "alice")
		withToken.begin("propose", patience, slot, "bob", "key 1").result().is(t, "lost", "alice")
		withToken.read(slot).is(t, "value", "alice")

		// A key is the same in every language.
		other := c.driver(t, after(slot))
		other.begin("propose", patience, slot, "alice", "key 1").result().is(t, "won", "alice")

		d.propose(slot+"/fresh", "same").is(t, "won", "same")
		d.propose(slot+"/fresh", "same").is(t, "lost", "same")
	})
}

// after returns the next client, so that each story passes between two languages.
func after(name string) string {
	return clients[(slices.Index(clients, name)+2)%len(clients)]
}

func TestOfRivalsInEveryLanguageExactlyOneWins(t *testing.T) {
	c := startCluster(t, local.Config{})
	var drivers []*driver
	for _, name := range clients {
		drivers = append(drivers, c.driver(t, name))
		drivers[len(drivers)-1].read("connect").is(t, "Undecided")
	}
	for round := range 40 {
		slot, calls, values := strconv.Itoa(round), []*call{}, []string{}
		for i := range 3 * len(drivers) {
			values = append(values, strconv.Itoa(i%2)) // so that losers too propose the value that wins
			calls = append(calls, drivers[(round+i)%len(drivers)].begin("propose", patience, slot, values[i], ""))
		}
		c.awaitDecision(t, slot)
		decided, winners := c.holds(slot)[1], 0
		for i, call := range calls {
			if r := call.result(); r.kind() == "won" && values[i] == decided {
				r.is(t, "won", decided)
				winners++
			} else {
				r.is(t, "lost", decided)
			}
		}
		if winners != 1 {
			t.Fatalf("slot %s has %d winners", slot, winners)
		}
	}
}

func TestAwkwardNamesReachTheirOwnSlots(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, name string) { checkNames(t, c, c.driver(t, name)) })
}

// checkNames gives each awkward name itself for a value, under one key, so that all clients may share the slots.
func checkNames(t *testing.T, c *cluster, d *driver) {
	for _, slot := range awkwardNames {
		d.begin("propose", patience, slot, slot, "shared").result().is(t, "won", slot)
		c.holds(slot).is(t, "value", slot)
		d.read(slot).is(t, "value", slot)
	}
	for i, r := range d.begin("readMany", patience, awkwardNames...).all() {
		r.is(t, "value", awkwardNames[i])
	}
}

func TestValuesAreAnyBytes(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, name string) { checkValues(t, c, c.driver(t, name)) })
}

func checkValues(t *testing.T, c *cluster, d *driver) {
	for i, value := range awkwardValues() {
		alone, batched := fmt.Sprint(d.name, "/alone/", i), fmt.Sprint(d.name, "/batched/", i)
		d.propose(alone, value).is(t, "won", value)
		d.begin("proposeMany", patience, batched, value).result().is(t, "won", value)
		for _, slot := range []string{alone, batched} {
			c.holds(slot).is(t, "value", value)
			d.read(slot).is(t, "value", value)
			d.propose(slot, "other").is(t, "lost", value)
			d.begin("readMany", patience, slot).result().is(t, "value", value)
		}
	}
}

func TestWhatIsRejectedChangesNothing(t *testing.T) {
	c := startCluster(t, local.Config{})
	stolen := filepath.Join(t.TempDir(), "token")
	must(t, os.WriteFile(stolen, []byte("verdict_WRONG\n"), 0o600))
	forEach(t, clients, func(t *testing.T, slot string) {
		d := c.driver(t, slot, c.credential(confined))
		for _, name := range []string{"", "a\nb", "\u0085", strings.Repeat("é", 256) + "e"} {
			d.propose(name, "v").is(t, "Invalid")
			d.read(name).is(t, "Invalid")
		}
		d.propose("allowed/"+slot, strings.Repeat("v", 64<<10+1)).is(t, "Invalid")
		d.begin("propose", patience, "allowed/"+slot, "v", strings.Repeat("k", 129)).result().is(t, "Invalid")
		d.read(slot).is(t, "Denied")
		d.propose("allowed/"+slot, "v").is(t, "won", "v")
		d.begin("readMany", patience, slot).result().is(t, "Denied")
		c.driver(t, slot, "VERDICT_CREDENTIAL="+stolen, c.pin()).propose(slot, "v").is(t, "Denied")
		if slot != "go" { // which may have a second attempt under way, and then says that the outcome is unknown
			d.propose(slot, "v").is(t, "Denied")
		}
		c.holds(slot).is(t, "Undecided")
	})
}

func TestANodeThatTheAuthorityDidNotCertifyIsSentNothing(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	strangers := localtest.New(t, local.Config{TLS: true, Nodes: 3})
	forEach(t, clients, func(t *testing.T, slot string) {
		for _, setting := range []string{
			"VERDICT_CA=" + filepath.Join(filepath.Dir(strangers.File), "certs", "ca.pem"),
			endpoints("localhost:" + portOf(c.Nodes[0].Addr)), // a name that the certificate does not hold
		} {
			d := c.driver(t, slot, setting)
			eventually(t, "the error names the cause", func() bool {
				why := strings.ToLower(d.begin("propose", brief, slot, "v", "").result().is(t, "Unavailable")[1])
				return strings.Contains(why, "certific") || strings.Contains(why, "sslhandshake")
			})
		}
		c.holds(slot).is(t, "Undecided")
	})
}

func TestPlainTextNeedsNoSettingButTheEndpointsAndTheCluster(t *testing.T) {
	installed(t)
	t.Parallel()
	c := startPlain(t, 3)
	forEach(t, clients, func(t *testing.T, slot string) {
		d := startDriver(t, slot, endpoints(c.Endpoints()...), c.pin())
		d.propose(slot, "v").is(t, "won", "v")
		d.begin("readMany", patience, slot).result().is(t, "value", "v")
	})
}

func TestThePackagesWorkThroughTheSidecar(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	sidecar, err := c.StartProxy(t.Context(), localtest.Binary(t))
	must(t, err)
	forEach(t, packages, func(t *testing.T, name string) {
		d := startDriver(t, name, endpoints(sidecar.Addr), c.pin())
		checkNames(t, c, d)
		checkValues(t, c, d)
		d.propose("listed/"+name, "v").is(t, "won")
		d.list(patience, "listed/"+name, 0)[0].is(t, "listed", "listed/"+name, "v", "lab")
	})
}

func TestABatchOfAnySizeAnswersEachCallInOrder(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, name string) {
		const size, large = 1200, 60 // more calls, and more bytes, than a node takes at once
		d := c.driver(t, name)
		d.propose(name+"/7", "earlier").is(t, "won")
		var slots, values, pairs []string
		for i := range size {
			slots, values = append(slots, fmt.Sprint(name, "/", i)), append(values, strconv.Itoa(i))
			if i >= size-large {
				values[i] += strings.Repeat("x", 60_000)
			}
			pairs = append(pairs, slots[i], values[i])
		}
		values[7] = "earlier"
		proposed := d.begin("proposeMany", patience, pairs...).all()
		read := d.begin("readMany", patience, append(slots, name+"/open")...).all()
		for i := range size {
			proposed[i].is(t, map[bool]string{true: "won", false: "lost"}[i != 7], values[i])
			read[i].is(t, "value", values[i])
		}
		read[size].is(t, "Undecided")
	})
}

func TestAWaitEndsWithTheDecisionItsTimeoutOrACancellation(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, slot string) {
		d := c.driver(t, slot)
		d.read(slot).is(t, "Undecided")
		waiting, cancelled := d.begin("wait", patience, slot), d.begin("wait", time.Hour, slot)
		d.begin("wait", 6*time.Second, slot).result().is(t, "Undecided") // longer than a node is asked to hold it
		if slot != "python" {                                            // where only a signal interrupts a thread
			cancelled.send("cancel", 0)
			cancelled.result().is(t, map[bool]string{true: "cancelled", false: "Undecided"}[slot == "asyncio"])
		}
		d.propose(slot, "v").is(t, "won")
		waiting.result().is(t, "value", "v")
	})
}

func TestManyCallsAtOnceShareOneConnectionToEachNode(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, packages, func(t *testing.T, name string) {
		network := c.startRelays(t)
		d := c.driver(t, name, network.environment...)
		var calls []*call
		for i := range 500 {
			calls = append(calls, d.begin("propose", patience, fmt.Sprint(name, i), "v", ""))
		}
		for _, call := range calls {
			call.result().is(t, "won", "v")
		}
		for i := range network.accepted {
			if n := network.accepted[i].Load(); n > 1 {
				t.Errorf("node %d had %d connections", i, n)
			}
		}
	})
}

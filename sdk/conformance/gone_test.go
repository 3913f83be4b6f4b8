package conformance

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// A call with an hour to spare returns only if it has stopped retrying.
func TestA410IsFinalButOnlyFromTheCluster(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, slot string) {
		f := c.startFront(t)
		d := c.driver(t, slot, f.environment...)
		for _, kind := range []string{"Sealed", "Retired"} {
			problem := strings.ToLower(kind)
			f.meddle(refuse(410, problem))
			d.begin("read", time.Hour, slot).result().is(t, kind)
			// It also settles an attempt that was refused, and might have won.
			f.meddle(firstAndThen(refuse(503, "unavailable"), refuse(410, problem)))
			d.begin("propose", time.Hour, slot, "v", "").result().is(t, kind)
			f.meddle(firstAndThen(refuse(404, "undecided"), refuse(410, problem)))
			d.begin("wait", time.Hour, slot).result().is(t, kind)
			f.meddle(firstAndThen(refuse(503, "unavailable"), answerWith(200, "application/json", `{"results":[{"problem":`+problemOf(410, problem)+`}]}`)))
			d.begin("proposeMany", time.Hour, slot, "v").result().is(t, kind)
			d.begin("readMany", time.Hour, slot).result().is(t, kind)
		}

		f.meddle(func(_ int, w http.ResponseWriter, _ *http.Request) bool {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusGone)
			io.WriteString(w, problemOf(410, "sealed")+"\n")
			return true
		})
		d.begin("read", brief, slot).result().is(t, "Unavailable")
		f.meddle(answerWith(410, "text/html", "<h1>Gone</h1>"))
		d.read(slot).is(t, "Invalid")
	})
}

func firstAndThen(once, afterwards meddler) meddler {
	once = first(once)
	return func(node int, w http.ResponseWriter, r *http.Request) bool {
		return once(node, w, r) || afterwards(node, w, r)
	}
}

// close runs "verdict seal" or "verdict retire".
func (c *cluster) close(t *testing.T, how, prefix string) {
	t.Helper()
	if said, err := commandWith(c.settings(c.credential(administrator)), localtest.Binary(t), how, "--yes", prefix).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

const administrator = "client-bookkeeper.pem"

func withAdministrator(t *testing.T) func(*cluster) {
	return func(c *cluster) {
		_, err := c.authority.IssueClient("bookkeeper", access.Rights{Admin: true}, time.Now().Add(time.Hour))
		must(t, err)
	}
}

// With six nodes, some calls reach a node that has no replica of their slot.
func TestEveryClientTellsSealedFromRetired(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 6}, withAdministrator(t))
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		d, day := c.driver(t, name), name+"/"
		d.begin("propose", patience, day+"won", "v", "k").result().is(t, "won")
		waiting := d.begin("wait", time.Hour, day+"open")
		c.close(t, "seal", day)
		waiting.result().is(t, "Sealed")
		d.begin("propose", patience, day+"won", "v", "k").result().is(t, "won", "v")
		d.propose(day+"won", "rival").is(t, "lost", "v")

		expect := func(slot, kind string) {
			t.Helper()
			d.begin("propose", time.Hour, slot, "v", "k").result().is(t, kind)
			d.begin("read", time.Hour, slot).result().is(t, kind)
			d.begin("wait", time.Hour, slot).result().is(t, kind)
			d.begin("readMany", time.Hour, slot).result().is(t, kind)
			batch := d.begin("proposeMany", time.Hour, slot, "v", kind+slot, "v").all()
			batch[0].is(t, kind)
			batch[1].is(t, "won")
		}
		expect(day+"open", "Sealed")
		c.close(t, "retire", day)
		c.awaitRetirement(t, day+"won", day+"open")
		expect(day+"won", "Retired")
		expect(day+"open", "Retired")
		d.begin("retired", patience, day).result().is(t, "retired", day)
	})
}

// awaitRetirement waits for the nodes beyond a majority, which may give a slot's old answer until they have heard.
func (c *cluster) awaitRetirement(t *testing.T, slots ...string) {
	for _, address := range c.Endpoints() {
		node := load.NewHTTP(address)
		node.Client = c.Client
		t.Cleanup(node.Close)
		for _, slot := range slots {
			eventually(t, slot+" is retired at "+address, func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				return node.Ask(ctx, &workload.Request{Kind: workload.Read, Slot: slot}).Outcome == load.Retired
			})
		}
	}
}

func TestOnceRunsNothingUnderASealAndOwnsUpToARunThatOneOvertook(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3}, withAdministrator(t))
	forEach(t, clients, func(t *testing.T, name string) {
		d, other, day := c.driver(t, name), c.driver(t, after(name)), name+"/"
		d.once(day+"paid", 0, patience).running(t, 1).end("return", "receipt").result().is(t, "ran")
		d.once(day+"released", 0, patience).running(t, 1).end("release", "").result().is(t, "Released")
		d.once(day+"taken over", 0, patience).running(t, 1).end("release", "").result().is(t, "Released")
		d.once(day+"taken over", 0, patience).running(t, 2).end("time out", "").result().is(t, "Abandoned")
		d.once(day+"taken over", 2, patience).running(t, 3).end("release", "").result().is(t, "Released")
		d.propose(day+"restored/once/4", c.holds(day + "taken over/once/4")[1]).is(t, "won")
		superseded := d.once(day+"open", 0, time.Hour).running(t, 1)
		owner := d.once(day+"open", 1, patience).running(t, 2)
		superseded.end("return", "first")
		waiting := other.once(day+"open", 0, time.Hour)
		renewing := d.leasing(day+"late", 300*time.Millisecond, patience).running(t, 1)

		c.close(t, "seal", day)
		owner.end("return", "second").result().is(t, "NotRecorded", "2", "second")
		superseded.result().is(t, "NotRecorded", "1", "first")
		waiting.result().is(t, "Unfinished", "2")
		other.once(day+"open", 2, patience).result().is(t, "Unfinished", "2")
		other.leasing(day+"late", 100*time.Millisecond, patience).result().is(t, "Unfinished", "1")
		other.once(day+"paid", 0, patience).result().is(t, "replayed", "receipt", "1")
		other.once(day+"released", 0, patience).result().is(t, "Sealed")
		other.once(day+"taken over", 0, patience).result().is(t, "Unfinished", "2")
		other.once(day+"restored", 0, patience).result().is(t, "Unfinished", "1")
		other.once(day+"new", 0, patience).result().is(t, "Sealed")
		open, err := commandWith(c.settings(), localtest.Binary(t), "once", "list", "--open", day).CombinedOutput()
		if err != nil || strings.Count(string(open), "\n") != 3 || strings.Count(string(open), `"state":"unfinished"`) != 2 ||
			!strings.Contains(string(open), `taken over","fence":2,"state":"taken over"`) {
			t.Errorf("the open runs are %s, and the error is %v", open, err)
		}

		c.close(t, "retire", day)
		renewing.end("return", "late").result().is(t, "NotRecorded", "1", "late")
		for _, job := range []string{"paid", "open", "new"} {
			c.awaitRetirement(t, day+job+"/once/0")
			other.once(day+job, 0, patience).result().is(t, "Retired")
		}
	})
}

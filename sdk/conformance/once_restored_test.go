package conformance

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// logged is one record of a name, for the request of driver.once.
type logged struct {
	layout int
	kind   string
	fence  int
}

func (r logged) value() []byte {
	digest := sha256.Sum256([]byte("pay 10"))
	switch {
	case r.layout == 2:
		return fmt.Appendf(nil, "once/2 %s %x %d\nold", r.kind, digest, r.fence)
	case r.kind == "claim":
		return fmt.Appendf(nil, "once/1 claim %x\nold", digest)
	}
	return fmt.Appendf(nil, "once/1 %s\nold", r.kind)
}

// restore decides the slots of a history whose bits are set in kept.
func (c *cluster) restore(t *testing.T, job string, history []logged, kept uint64) {
	var proposals []client.Proposal
	for n, r := range history {
		if kept&(1<<n) != 0 {
			proposals = append(proposals, client.Proposal{Slot: fmt.Sprint(job, "/once/", n), Value: r.value()})
		}
	}
	for _, answer := range c.direct.ProposeMany(t.Context(), proposals) {
		must(t, answer.Err)
	}
}

// expectToGoOnFrom checks that a name behaves as its last record says. A driver reports each
// execution as the answer "running", so any that is not expected here fails the test.
func (d *driver) expectToGoOnFrom(t *testing.T, job string, last logged) {
	t.Helper()
	fence, next := strconv.Itoa(last.fence), strconv.Itoa(last.fence+1)
	for takeOver := range 2 {
		d.begin("once", patience, job, "pay 99", strconv.Itoa(takeOver*last.fence)).result().is(t, "Mismatch")
	}
	var owner *call
	want := result{"replayed", "new", next}
	switch last.kind {
	case "result":
		want = result{"replayed", "old", fence}
	case "failure":
		want = result{"Failed", "old", fence}
	case "release":
		owner = d.once(job, 0, patience).running(t, last.fence+1)
	}
	others := []*call{d.once(job, 0, patience), d.once(job, last.fence-1, patience)}
	if last.kind == "claim" {
		d.once(job, last.fence+1, patience).result().is(t, "Invalid") // and the others have had time to run, if they would
		owner = d.once(job, last.fence, patience).running(t, last.fence+1)
	}
	if owner != nil {
		owner.end("return", "new").result().is(t, "ran", "new", next)
	}
	for _, other := range others {
		other.result().is(t, want...)
	}
}

// An export is no snapshot, so a restore may keep any of a name's slots.
func TestOnceGoesOnFromEverySubsetOfANamesSlots(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		d := c.driver(t, name)
		for i, history := range [][]logged{
			{{2, "claim", 1}, {2, "release", 1}, {2, "claim", 2}, {2, "claim", 3}, {2, "result", 3}},
			{{1, "claim", 1}, {1, "claim", 2}, {1, "result", 2}},
			{{1, "claim", 1}, {1, "failure", 1}},
			{{1, "claim", 1}, {2, "claim", 2}, {2, "failure", 2}},
		} {
			for kept := uint64(1); kept < 1<<len(history); kept++ {
				t.Run(fmt.Sprintf("history %d slots %b", i, kept), func(t *testing.T) {
					job, last := t.Name(), history[bits.Len64(kept)-1]
					c.restore(t, job, history, kept)
					if last.layout == 2 || last.kind == "claim" || bits.OnesCount64(kept) > 1 {
						d.expectToGoOnFrom(t, job, last)
						return
					}
					// Nothing says whose ending this is.
					for takeOver := range 3 {
						d.once(job, takeOver, patience).result().is(t, "Invalid")
					}
					c.holds(job+"/once/0").is(t, "Undecided")
				})
			}
		}
	})
}

func TestOnceReadsPastOneLongGapAfterAnother(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	var history []logged
	for fence := 1; fence <= 24; fence++ {
		history = append(history, logged{2, "claim", fence}, logged{2, "release", fence})
	}
	forEach(t, clients, func(t *testing.T, job string) {
		c.restore(t, job, history, 1<<15|1<<31|1<<47)
		c.driver(t, job).expectToGoOnFrom(t, job, history[47])
	})
}

func TestAnImportLeavesNoGapThatOnceCannotReadPast(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3}, func(c *cluster) {
		_, err := c.authority.IssueClient("restorer", access.Rights{Admin: true, Propose: []string{""}}, time.Now().Add(24*time.Hour))
		must(t, err)
	})
	forEach(t, clients, func(t *testing.T, name string) {
		d := c.driver(t, name)
		for _, kept := range [][]int{{16}, {17}, {0, 33}, {101, 85, 2}} {
			job := fmt.Sprint(name, kept)
			at := func(n int) logged { return logged{2, []string{"claim", "release"}[n%2], n/2 + 1} }
			var file strings.Builder
			for _, n := range kept {
				fmt.Fprintf(&file, `{"slot": "%s/once/%d", "value": %q, "owner": "app", "key": "k"}`+"\n", job, n, at(n).value())
			}
			skip := len(kept) / 3 // the longest file's first line was imported by a run that was interrupted
			if skip > 0 {
				d.begin("propose", patience, fmt.Sprint(job, "/once/", kept[0]), string(at(kept[0]).value()), "k").result().is(t, "won")
			}
			importing := commandWith(c.settings(c.credential("client-restorer.pem")), localtest.Binary(t), "import", "--skip", strconv.Itoa(skip), "--count", strconv.Itoa(len(kept)), "-")
			importing.Stdin = strings.NewReader(file.String())
			if said, err := importing.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, said)
			}
			d.expectToGoOnFrom(t, job, at(slices.Max(kept)))
		}
	})
}

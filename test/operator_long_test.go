//go:build long

package test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin"
)

// until repeats a command until it succeeds, as an operator's script would.
func (c *cluster) until(args ...string) string {
	c.t.Helper()
	for end := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		out, err := c.verdict(args...)
		if err == nil {
			return string(out)
		}
		if time.Now().After(end) {
			c.t.Fatal(err)
		}
	}
}

// traffic is rivals racing for one slot after another, and what they were told.
type traffic struct {
	mu   sync.Mutex
	told map[string]string
	stop func()
}

// startTraffic fails the test if any proposal goes unanswered for the given time.
func (c *cluster) startTraffic(patience time.Duration) *traffic {
	verdict, err := client.New(c.Endpoints(), client.WithCluster(c.ID()))
	if err != nil {
		c.t.Fatal(err)
	}
	running, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	tr := &traffic{told: map[string]string{}, stop: sync.OnceFunc(func() { cancel(); workers.Wait(); verdict.Close() })}
	c.t.Cleanup(tr.stop)
	for worker := range 16 {
		workers.Go(func() {
			for i := 0; running.Err() == nil; i++ {
				slot := fmt.Sprint(worker/2, "/", i)
				ctx, cancel := context.WithTimeout(context.Background(), patience)
				decision, err := verdict.Propose(ctx, slot, fmt.Append(nil, worker))
				cancel()
				if err != nil || !tr.agrees(slot, string(decision.Value)) {
					c.t.Errorf("%s: told %q, %v", slot, decision.Value, err)
					return
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	return tr
}

func (tr *traffic) agrees(slot, value string) bool {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	earlier, known := tr.told[slot]
	tr.told[slot] = value
	return !known || earlier == value
}

// expectExport checks that an export has all that was told before it, each once.
func (c *cluster) expectExport(tr *traffic) (decisions int) {
	c.t.Helper()
	return c.expectAll(tr, "export")
}

// expectAll is expectExport for any command that prints such lines.
func (c *cluster) expectAll(tr *traffic, command ...string) (decisions int) {
	c.t.Helper()
	tr.mu.Lock()
	owed := maps.Clone(tr.told)
	tr.mu.Unlock()
	out, err := c.verdict(command...)
	if err != nil {
		c.t.Fatal(err)
	}
	exported := map[string]string{}
	for d, err := range admin.ReadLines(bytes.NewReader(out), 0) {
		if len(out) == 0 {
			break // a listing of nothing
		}
		if _, twice := exported[d.Slot]; err != nil || twice || !tr.agrees(d.Slot, d.Value) {
			c.t.Fatalf("a wrong or repeated line (%v): %s", err, d.Text)
		}
		exported[d.Slot] = d.Value
	}
	for slot, value := range owed {
		if exported[slot] != value {
			c.t.Fatalf("%s was told as %q, and is exported as %q", slot, value, exported[slot])
		}
	}
	return len(owed)
}

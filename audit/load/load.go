// Package load offers a cluster the peak workload, and records every request and answer.
package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/verdict-project/verdict/audit/door"
	"github.com/verdict-project/verdict/audit/record"
)

// tries is how often a call is sent, each time to another node, before its client gives up.
const tries = 3

// Recorder is one run of the load.
type Recorder struct {
	Nodes  []*door.Node
	Client func(record.Call) record.Answer // a client that chooses its own nodes, and retries by itself
	Out    *record.Writer
	Prefix string  // of the slots' names; new for each run
	Rate   float64 // new slots a second
	Seed   uint64

	mu   sync.Mutex
	told map[string]record.Call // for each decided slot its winner, if that is known and has a key
}

// Summary says how well the recorder kept up.
type Summary struct {
	Slots, Calls int
	Lag          time.Duration // the latest that a call was begun
}

func (s Summary) String() string {
	return fmt.Sprintf("%d slots, %d calls, none begun more than %v late", s.Slots, s.Calls, s.Lag.Round(time.Millisecond))
}

var origin = time.Now()

// now is the time of day when the program began, and the monotonic time since.
func now() time.Duration { return time.Duration(origin.UnixNano()) + time.Since(origin) }

// Run offers load until ctx ends. The loop is open: no call waits for another, and none is left out.
func (r *Recorder) Run(ctx context.Context) (s Summary) {
	r.told = map[string]record.Call{}
	var running sync.WaitGroup
	defer running.Wait()
	for _, node := range r.Nodes {
		running.Go(func() { r.watchReady(ctx, node) })
	}
	w := newWorkload(r.Prefix, r.Seed)
	for due := time.Now(); ctx.Err() == nil; s.Slots++ {
		due = due.Add(time.Duration(w.random.ExpFloat64() / r.Rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		s.Lag = max(s.Lag, time.Since(due))
		for _, call := range w.calls(s.Slots) {
			s.Calls++
			running.Go(func() { r.pursue(call) })
		}
	}
	return s
}

func (r *Recorder) watchReady(ctx context.Context, node *door.Node) {
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		r.try("http", node.Name, node.HTTP, record.Call{Op: record.Ready})
	}
}

// pursue makes a call as docs/clients.md says to: again under the same key, at another node, after a pause that grows.
func (r *Recorder) pursue(call record.Call) {
	share := rand.IntN(100)
	if share < 25 && call.Wait == 0 {
		r.try("go-client", record.AnyNode, r.Client, call)
		return
	}
	for try, i := range rand.Perm(len(r.Nodes))[:min(tries, len(r.Nodes))] {
		time.Sleep(time.Duration(try) * (100*time.Millisecond + rand.N(200*time.Millisecond)))
		node := r.Nodes[i]
		name, send := "http", node.HTTP
		switch {
		case share >= 95 && call.Wait == 0:
			name, send = "batch", func(call record.Call) record.Answer { return node.Batch([]record.Call{call})[0] }
		case share < 40:
			name, send = "grpc", node.GRPC
		}
		if r.try(name, node.Name, send, call).Answers() {
			return
		}
	}
}

func (r *Recorder) try(door, node string, send func(record.Call) record.Answer, call record.Call) record.Status {
	e := record.Entry{Start: now(), Door: door, Node: node, Call: call}
	e.Answer = send(call)
	e.End = now()
	r.Out.Add(e)
	if call.Op != record.Ready && e.Status.Tells() {
		r.remember(e)
	}
	return e.Status
}

func (r *Recorder) remember(e record.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e.Status == record.Won && e.Key != "" {
		r.told[e.Slot] = e.Call
	} else if _, known := r.told[e.Slot]; !known {
		r.told[e.Slot] = record.Call{}
	}
}

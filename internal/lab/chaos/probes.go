package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/sleep"
)

// Ordinary traffic avoids a failing node, and seldom goes back to an old slot,
// so it would miss most wrong answers. Probes go looking for them: they ask
// every node whatever its state, and then ask another the same thing.

// probeInterval is the time between two probes for each way of asking.
const probeInterval = 100 * time.Millisecond

type prober struct {
	*clients
	prefix string
	// If mix has several kinds of client, the probes use them all. They then also ask about loadSlots of the
	// workload's own slots in each probeInterval.
	mix       []string
	loadSlots int

	mu        sync.Mutex
	proposals []workload.Request // each one's first
}

// run sends probes until sending ends, and returns when all are back or ctx has ended.
func (w *prober) run(ctx, sending context.Context) {
	var out sync.WaitGroup
	defer out.Wait()
	count := 0
	every(sending, probeInterval, func() {
		for range w.loadSlots {
			out.Go(func() {
				sleep.For(ctx, rand.N(probeInterval))
				w.revisitLoad(ctx)
			})
		}
		for _, node := range w.everyone() {
			count++
			proposal := w.newProposal(count)
			out.Go(func() { w.propose(ctx, node, proposal) })
			out.Go(func() { w.revisit(ctx, node) })
		}
	})
}

// newProposal is mostly ordinary, and now and then at a limit of the contract.
func (w *prober) newProposal(count int) workload.Request {
	name := fmt.Sprint(count)
	p := workload.Request{Kind: workload.First, Slot: w.prefix + "probe/" + name, Key: "key-" + name, Value: []byte(name)}
	switch count % 101 {
	case 1:
		p.Value = nil
	case 2:
		p.Value = []byte(strings.Repeat("\x00\xff", 32<<10))
	case 3:
		p.Slot += "//../a b?%2F#é"
	case 4, 5, 6:
		p.Key = ""
	}
	return p
}

// propose sends a proposal and a read of its slot at once, and then asks other nodes for the result.
func (w *prober) propose(ctx context.Context, node int, p workload.Request) {
	w.mu.Lock()
	w.proposals = append(w.proposals, p)
	w.mu.Unlock()

	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		waiting := read(p.Slot)
		waiting.Wait = time.Duration(rand.IntN(2)) * 200 * time.Millisecond
		w.ask(ctx, pick(w.asked()), waiting)
	})
	answer := w.ask(ctx, node, p)
	w.ask(ctx, pick(w.everyone()), read(p.Slot))
	// Half of the proposals that got no answer are left open.
	if answer.Outcome == load.Won || rand.IntN(2) == 0 {
		w.ask(ctx, pick(w.everyone()), p)
	}
}

// revisit questions an earlier proposal: mostly one of the last few seconds,
// which is what a disk would have forgotten.
func (w *prober) revisit(ctx context.Context, node int) {
	w.mu.Lock()
	among := w.proposals
	w.mu.Unlock()
	if len(among) > 0 {
		w.question(ctx, node, pickRecent(among, 300))
	}
}

func (w *prober) revisitLoad(ctx context.Context) {
	w.clients.mu.Lock()
	among := w.winners
	w.clients.mu.Unlock()
	if len(among) > 0 {
		w.question(ctx, pick(w.asked()), pickRecent(among, 10000).request())
	}
}

// pickRecent picks among the last few, three times in four.
func pickRecent[T any](among []T, few int) T {
	if rand.IntN(4) > 0 {
		among = among[max(0, len(among)-few):]
	}
	return pick(among)
}

// question reads a proposal's slot, repeats the proposal, or makes a rival one.
func (w *prober) question(ctx context.Context, node int, p workload.Request) {
	switch rival := fmt.Sprint("rival-", rand.Uint64()); rand.IntN(6) {
	case 0:
		p = read(p.Slot)
	case 1:
		p.Key = rival
	case 2:
		p.Value = []byte(rival)
	case 3, 4:
		p.Key, p.Value = rival, []byte(rival)
	}
	w.ask(ctx, node, p)
}

// ask draws the kind of client, if there is a mix. The Go client ends a wait by its own
// timer, which would leave a short one no time for an answer, so it is given none.
func (w *prober) ask(ctx context.Context, node int, r workload.Request) load.Answer {
	if kind := pick(w.mix); len(w.mix) > 1 && node != history.AnyNode && (r.Wait == 0 || kind != GoClient) {
		return w.askWithSpareFiles(ctx, kind, node, r)
	} else if node != history.AnyNode {
		return w.askWithSpareFiles(ctx, HTTP1, node, r)
	}
	return w.clients.ask(ctx, node, r)
}

// everyone returns the nodes, and the Go client.
func (w *prober) everyone() []int { return append([]int{history.AnyNode}, w.asked()...) }

func pick[T any](among []T) T { return among[rand.IntN(len(among))] }

func read(slot string) workload.Request { return workload.Request{Kind: workload.Read, Slot: slot} }

// The most calls in one batch, and the bytes of values beyond which it takes no more.
const (
	batchCalls = 1000
	batchBytes = 256 << 10
)

// readBack asks every node for every decision that any client was told. Then each winner
// must win once more, and the probes propose again, which settles the slots left open.
func (r *run) readBack(ctx context.Context, confirmed []string, nodes []int) {
	onEach := func(do func(i, node int)) {
		var all sync.WaitGroup
		for i, node := range nodes {
			all.Go(func() { do(i, node) })
		}
		all.Wait()
	}
	answered := make([]bool, len(nodes))
	onEach(func(i, node int) {
		answered[i] = r.confirm(ctx, node, history.Durable, load.Decided, len(confirmed), func(i int) workload.Request { return read(confirmed[i]) })
	})
	if !slices.Contains(answered, true) {
		return // the run has failed at every node, and each further request would only wait for its refusal
	}
	onEach(func(i, node int) {
		share := r.winners[len(r.winners)*i/len(nodes) : len(r.winners)*(i+1)/len(nodes)]
		r.confirm(ctx, node, history.OneWinner, load.Won, len(share), func(i int) workload.Request { return share[i].request() })
	})
	proposals := r.prober.proposals
	const callers = 32
	var all sync.WaitGroup
	for caller := range callers {
		all.Go(func() {
			for i := caller; i < len(proposals) && ctx.Err() == nil; i += callers {
				r.ask(ctx, nodes[i%len(nodes)], proposals[i])
			}
		})
	}
	all.Wait()
}

// confirm sends a node so many requests in batches. Each must be told its slot's decision, with the wanted outcome.
// It returns false if the node has stopped answering.
func (r *run) confirm(ctx context.Context, node int, p history.Promise, want load.Outcome, count int, request func(int) workload.Request) bool {
	for next := 0; next < count && ctx.Err() == nil; {
		var batch []workload.Request
		for size := 0; next < count && len(batch) < batchCalls && size < batchBytes; next++ {
			batch = append(batch, request(next))
			size += len(batch[len(batch)-1].Value)
		}
		patient, cancel := context.WithTimeout(ctx, loadPatience)
		sent := time.Now()
		answers := r.nodes[node].Batch(patient, batch)
		ended := time.Now()
		cancel()
		for i, answer := range answers {
			a := load.Attempt{Request: &batch[i], Target: node, Sent: sent, Ended: ended, Answer: answer}
			if answer.Err != nil || ended.Sub(sent) > history.Patience {
				r.record(Batch, a)
			}
			// A node that misses a deadline here has not thereby lost anything, so it is asked again.
			for began := time.Now(); a.Answer.Err != nil && ctx.Err() == nil; {
				if time.Since(began) > local.RecoveryTime {
					r.broke(history.Durable, batch[i].Slot, fmt.Sprintf("node %d did not answer for %v: %v", node, local.RecoveryTime, a.Answer.Err))
					return false
				}
				if a = r.attempt(ctx, HTTP1, node, batch[i]); a.Answer.Err != nil {
					sleep.For(ctx, 100*time.Millisecond)
				}
			}
			if a.Answer.Outcome == want && r.history.Agrees(batch[i].Slot, a.Answer.Value) {
				r.kept(p, 1) // and is not recorded, which would multiply the history
			} else if ctx.Err() == nil {
				r.record(Batch, a)
				r.broke(p, batch[i].Slot, fmt.Sprintf("node %d says: %v %.32q", node, outcome(a.Answer), a.Answer.Value))
			}
		}
	}
	return true
}

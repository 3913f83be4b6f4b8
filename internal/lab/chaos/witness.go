package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Ordinary traffic avoids a failing node, and seldom goes back to an old slot,
// so it would miss most wrong answers. Witnesses go looking for them: they ask
// every node whatever its state, and then ask another the same thing.

// witnessInterval is the time between two witnesses for each way of asking.
const witnessInterval = 100 * time.Millisecond

type witnesses struct {
	*clients
	prefix string

	mu        sync.Mutex
	proposals []workload.Request // each one's first
}

// testify sends witnesses until ctx ends, and returns when all are back.
func (w *witnesses) testify(ctx context.Context) {
	var out sync.WaitGroup
	defer out.Wait()
	count := 0
	every(ctx, witnessInterval, func() {
		for _, node := range w.everyone() {
			count++
			proposal := w.newProposal(count)
			out.Go(func() { w.propose(ctx, node, proposal) })
			out.Go(func() { w.revisit(ctx, node) })
		}
	})
}

// newProposal is mostly ordinary, and now and then at a limit of the contract.
func (w *witnesses) newProposal(count int) workload.Request {
	name := fmt.Sprint(count)
	p := workload.Request{Kind: workload.First, Slot: w.prefix + "witness/" + name, Key: "key-" + name, Value: []byte(name)}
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

// propose races a reader, and then straight away asks others what became of it.
func (w *witnesses) propose(ctx context.Context, node int, p workload.Request) {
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
func (w *witnesses) revisit(ctx context.Context, node int) {
	const recent = 300
	w.mu.Lock()
	among := w.proposals
	w.mu.Unlock()
	if len(among) == 0 {
		return
	}
	if rand.IntN(4) > 0 {
		among = among[max(0, len(among)-recent):]
	}
	p := pick(among)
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

// everyone returns the nodes, and the Go client.
func (w *witnesses) everyone() []int { return append([]int{history.AnyNode}, w.asked()...) }

func pick[T any](among []T) T { return among[rand.IntN(len(among))] }

func read(slot string) workload.Request { return workload.Request{Kind: workload.Read, Slot: slot} }

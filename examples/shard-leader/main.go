// Shard-leader shows how 1,000 shards can each have a leader, although leaders die and slots
// never change. Each term is a slot of its own, and its number is a fence: what the leader
// writes to refuses any number lower than one that it has seen. A router learns of every
// term from one feed.
//
//	go run ./examples/shard-leader
package main

import (
	"context"
	"fmt"
	"log"
	"sync"

	"github.com/verdict-project/verdict/client"
)

const (
	shards     = 1000
	slotFormat = "shard/%d/leader/%012d" // padded, so that "verdict retire --before" can trim old terms: 100000 sorts before 99000
)

type term struct {
	number int
	leader string
}

// router knows the latest term of each shard. It may be a moment behind, which the fence makes harmless.
type router struct {
	changed  *sync.Cond
	terms    [shards]term
	caughtUp bool
}

func (r *router) follow(verdict *client.Client) {
	for e, err := range verdict.Watch(context.Background(), client.WatchQuery{Prefix: "shard/"}) {
		check(err)
		var shard, number int
		_, other := fmt.Sscanf(e.Slot, "shard/%d/leader/%d", &shard, &number)
		isTerm := e.Kind == client.DecisionEvent && other == nil && shard >= 0 && shard < shards
		r.changed.L.Lock()
		if isTerm && number > r.terms[shard].number { // decisions come in no order, and some twice
			r.terms[shard] = term{number, string(e.Value)}
		}
		r.caughtUp = r.caughtUp || !e.Complete.IsZero()
		r.changed.L.Unlock()
		r.changed.Broadcast()
	}
}

// await returns a shard's latest term, once that is later than the given one.
func (r *router) await(shard, after int) term {
	r.changed.L.Lock()
	defer r.changed.L.Unlock()
	for !r.caughtUp || r.terms[shard].number <= after {
		r.changed.Wait()
	}
	return r.terms[shard]
}

func (r *router) latest(shard int) term { return r.await(shard, -1) }

// succeed bids for the term after one whose leader seems dead. That is the caller's guess, and a wrong one costs
// only a change of leader. It sets no key, so a worker that restarts cannot share a term with its old self.
func succeed(verdict *client.Client, books *ledger, shard int, dead term, worker string) {
	decision, err := verdict.Propose(context.Background(), fmt.Sprintf(slotFormat, shard, dead.number+1), []byte(worker))
	if check(err); decision.Won {
		books.write(shard, dead.number+1)
	}
}

// ledger stands for the shards' database, where write would be
//
//	UPDATE shards SET fence = :term, ... WHERE id = :shard AND fence <= :term
type ledger struct {
	mu     sync.Mutex
	fences [shards]int
}

func (l *ledger) write(shard, term int) (accepted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fences[shard] = max(l.fences[shard], term)
	return term == l.fences[shard]
}

func main() {
	verdict, err := client.FromEnvironment()
	check(err)
	routes, books := &router{changed: sync.NewCond(new(sync.Mutex))}, new(ledger)
	go routes.follow(verdict)

	// elect has workers race for a shard's next term, and waits until the router has heard who won.
	var elections sync.WaitGroup
	elect := func(shard int, workers ...string) {
		last := routes.latest(shard)
		for _, worker := range workers {
			elections.Go(func() { succeed(verdict, books, shard, last, worker) })
		}
		elections.Go(func() { routes.await(shard, last.number) })
	}
	for shard := range shards {
		elect(shard, []string{"carol", "alice", "bob"}[shard%3])
	}
	elections.Wait()
	first := routes.latest(412)
	fmt.Printf("shard 412 is led by %s, in term %d\n", first.leader, first.number)

	orphans := 0
	for shard := range shards {
		if routes.latest(shard).leader == "alice" {
			elect(shard, "bob", "carol")
			orphans++
		}
	}
	fmt.Printf("alice falls silent, and bob and carol race for her %d shards\n", orphans)
	elections.Wait()
	second := routes.latest(412)
	fmt.Printf("shard 412 is led by %s, in term %d\n", second.leader, second.number)

	if !books.write(412, first.number) {
		fmt.Printf("alice was only paused, but her write is refused: term %d is over\n", first.number)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Shard-leader shows how to have a leader, although leaders die and slots never
// change. Each term is a slot of its own, and its number is a fence: what the
// leader writes to refuses any number lower than one that it has seen.
//
//	go run ./examples/shard-leader 7
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"

	"github.com/verdict-project/verdict/client"
)

type shard struct {
	verdict *client.Client
	name    string
}

func (s shard) slot(term int) string { return fmt.Sprintf("shard/%s/leader/%d", s.name, term) }

// latest returns the newest term, or 0, reading on from one that is known.
func (s shard) latest(ctx context.Context, known int) (int, error) {
	for ; ; known++ {
		if _, err := s.verdict.Read(ctx, s.slot(known+1)); errors.Is(err, client.ErrUndecided) {
			return known, nil
		} else if err != nil {
			return 0, err
		}
	}
}

// succeed bids for the term after one whose leader seems dead. That is the
// caller's guess, and a wrong one costs only a change of leader.
//
// It sets no key, so a worker that restarts cannot share a term with its old self.
func (s shard) succeed(ctx context.Context, dead int, worker string) (term int, won bool, err error) {
	decision, err := s.verdict.Propose(ctx, s.slot(dead+1), []byte(worker))
	return dead + 1, decision.Won, err
}

// ledger stands for the shard's database, where write would be
//
//	UPDATE shards SET fence = :term, ... WHERE name = :name AND fence <= :term
type ledger struct {
	mu    sync.Mutex
	fence int
}

func (l *ledger) write(worker string, term int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if term < l.fence {
		fmt.Printf("%s is refused: term %d is over\n", worker, term)
		return
	}
	l.fence = term
	fmt.Printf("%s writes in term %d\n", worker, term)
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: shard-leader SHARD")
	}
	verdict, err := client.FromEnvironment()
	check(err)
	defer verdict.Close()
	ctx, s, books := context.Background(), shard{verdict, os.Args[1]}, &ledger{}

	lead := func(worker string, dead int) int {
		term, won, err := s.succeed(ctx, dead, worker)
		if check(err); won {
			books.write(worker, term)
		}
		return term
	}
	last, err := s.latest(ctx, 0)
	check(err)
	alicesTerm := lead("alice", last)

	fmt.Println("alice falls silent, and bob and carol both notice")
	var rivals sync.WaitGroup
	rivals.Go(func() { lead("bob", alicesTerm) })
	rivals.Go(func() { lead("carol", alicesTerm) })
	rivals.Wait()

	fmt.Println("alice was only paused, and thinks that she leads")
	books.write("alice", alicesTerm)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Shard-leader shows which region leads a shard. One leader's process stops, and another region takes over with a higher term.
//
//	go run ./examples/shard-leader
package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/verdict-project/verdict/client"
)

// lead stands for a region's process. It would work until term.Context() ends, and fence each write:
//
//	UPDATE shards SET fence = :term, ... WHERE id = 412 AND fence <= :term
func lead(region string) (*client.Client, *client.Term) {
	verdict, err := client.FromEnvironment()
	check(err)
	term, err := verdict.Election("shard/412").Campaign(context.Background(), region, 2*time.Second)
	check(err)

	// Any client can ask this, in one request. A router would use Observe.
	leader, err := verdict.Election("shard/412").Leader(context.Background())
	check(err)
	fmt.Printf("shard 412 is led by %s, in term %d\n", leader.Holder, leader.Term)
	return verdict, term
}

func main() {
	europe, first := lead("eu-west")
	check(europe.Close())
	<-first.Context().Done()
	fmt.Printf("eu-west falls silent, and knows that term %d is over\n", first.Number)

	_, second := lead("us-east") // which waits for the lease
	check(second.Resign(context.Background()))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Batch-owner settles a batch on exactly one of the workers that try.
//
//	go run ./examples/batch-owner 2027-01-04 worker-a
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"

	"github.com/verdict-project/verdict/client"
)

func main() {
	if len(os.Args) != 3 && len(os.Args) != 4 {
		log.Fatal("usage: batch-owner BATCH WORKER [KEY of an attempt to resume]")
	}
	batch, worker := os.Args[1], os.Args[2]
	verdict, err := client.FromEnvironment()
	if err != nil {
		log.Fatal(err)
	}
	defer verdict.Close()

	// The key names this one attempt. Whoever sends the same key and value is told that it
	// won, so with the worker's name for a key, two runs of one worker would both settle.
	key := rand.Text()
	if len(os.Args) == 4 {
		key = os.Args[3]
	}
	log.Println("if this run fails, resume it with the key", key)

	decision, err := verdict.Propose(context.Background(), "batch/"+batch+"/owner", []byte(worker), client.WithKey(key))
	switch {
	case err != nil:
		log.Fatal("the batch may be ours, so run this again with its key: ", err)
	case decision.Won:
		fmt.Println(worker, "settles batch", batch)
	default:
		fmt.Println(worker, "leaves batch", batch, "to", string(decision.Value))
	}
}

// Batch-owner settles a batch on exactly one of the workers that try.
//
//	go run ./examples/batch-owner 2027-01-04 worker-a
package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/verdict-project/verdict/client"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: batch-owner BATCH WORKER")
	}
	batch, worker := os.Args[1], os.Args[2]
	verdict, err := client.New(strings.Split(cmp.Or(os.Getenv("VERDICT_ENDPOINTS"), "127.0.0.1:7400"), ","))
	if err != nil {
		log.Fatal(err)
	}
	defer verdict.Close()

	// The worker's name is its key, so after a crash it asks again and learns that
	// the batch is still its own. No two running workers may share a name.
	decision, err := verdict.Propose(context.Background(), "batch/"+batch+"/owner", []byte(worker), client.WithKey(worker))
	switch {
	case err != nil:
		log.Fatal("the batch may be ours, so run this again: ", err)
	case decision.Won:
		fmt.Println(worker, "settles batch", batch)
	default:
		fmt.Println(worker, "leaves batch", batch, "to", string(decision.Value))
	}
}

// Retry-or-void decides what becomes of a payment that is stuck. Several workers
// may well come to the same conclusion, and still only one of them may act on it.
//
//	go run ./examples/retry-or-void 1042 retry worker-a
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
	if len(os.Args) != 4 && len(os.Args) != 5 {
		log.Fatal("usage: retry-or-void PAYMENT retry|void WORKER [KEY of an attempt to resume]")
	}
	payment, action, worker := os.Args[1], os.Args[2], os.Args[3]
	verdict, err := client.FromEnvironment()
	if err != nil {
		log.Fatal(err)
	}
	defer verdict.Close()

	// The key names this one attempt. Whoever sends the same key and value is told that it
	// won, so with the worker's name for a key, two runs of one worker would both pay.
	key := rand.Text()
	if len(os.Args) == 5 {
		key = os.Args[4]
	}
	log.Println("if this run fails, resume it with the key", key)

	// Do not read first: "undecided" is no licence to act. Propose.
	decision, err := verdict.Propose(context.Background(), "payment/"+payment+"/fate", []byte(action), client.WithKey(key))
	if err != nil {
		log.Fatal("we may have won, so run this again with its key: ", err)
	}
	// Look at Won and not at the value, which is "retry" for all who proposed that.
	if !decision.Won {
		fmt.Printf("%s does nothing: another will %s payment %s\n", worker, decision.Value, payment)
		return
	}
	// A winner that crashes here wins again with its key, and cannot know how
	// far it got. So give the bank the slot's name as its own idempotency key.
	fmt.Printf("%s will %s payment %s\n", worker, action, payment)
}

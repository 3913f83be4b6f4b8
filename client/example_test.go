package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/verdict-project/verdict/client"
)

// endpoints stands for the addresses of a cluster's nodes.
var endpoints []string

// clusterID stands for the id in its cluster file.
var clusterID string

// Two workers disagree about a payment. Both learn the one decision, and only
// one is told that it won.
func Example() {
	c, err := client.New(endpoints, client.WithCluster(clusterID))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	for _, action := range []string{"capture", "refund"} {
		decision, err := c.Propose(context.Background(), "payment/1042", []byte(action))
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("proposed %s, decided %s, won %t\n", action, decision.Value, decision.Won)
	}
	// Output:
	// proposed capture, decided capture, won true
	// proposed refund, decided capture, won false
}

// A worker that stores its attempt's key can crash, ask again, and learn that it had won.
// Whoever sends that key and value is told the same, so each attempt draws its own.
func ExampleWithKey() {
	c, err := client.New(endpoints, client.WithCluster(clusterID))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	first, second := rand.Text(), rand.Text()
	for _, key := range []string{first, second, first} {
		decision, err := c.Propose(context.Background(), "batch/2025-03-14", []byte("retry"), client.WithKey(key))
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(decision.Won)
	}
	// Output:
	// true
	// false
	// true
}

// A proposal that got no answer may still win. Its key finds out.
func ExampleUnknownOutcomeError() {
	c, err := client.New(endpoints, client.WithCluster(clusterID))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx, value := context.Background(), []byte("ship")
	decision, err := c.Propose(ctx, "order/77", value)
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		decision, err = c.Propose(ctx, unknown.Slot, value, client.WithKey(unknown.Key))
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(decision.Won)
	// Output: true
}

func ExampleClient_Read() {
	c, err := client.New(endpoints, client.WithCluster(clusterID))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	switch value, err := c.Read(context.Background(), "payment/9000"); {
	case err == nil:
		fmt.Printf("decided %s\n", value)
	case errors.Is(err, client.ErrUndecided):
		fmt.Println("undecided, but a proposal in flight may still win")
	default:
		fmt.Println("cannot tell:", err)
	}
	// Output: undecided, but a proposal in flight may still win
}

func ExampleClient_Wait() {
	c, err := client.New(endpoints, client.WithCluster(clusterID))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	go func() { _, _ = c.Propose(ctx, "release/3.1", []byte("approved")) }()

	value, err := c.Wait(ctx, "release/3.1")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s\n", value)
	// Output: approved
}

// A retry of a request gets the first run's result, and charges nobody again.
func ExampleClient_Once() {
	c, err := client.New(endpoints, client.WithCluster(clusterID))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	charge := func(ctx context.Context, fence int) ([]byte, error) { return []byte("receipt 77"), nil }
	for range 2 {
		result, err := c.Once(context.Background(), "order/9", []byte("charge 10 EUR"), charge)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s, ran %t\n", result.Value, result.Ran)
	}
	// Output:
	// receipt 77, ran true
	// receipt 77, ran false
}

// Only the action knows what an error means, so only what it declares is recorded.
func ExampleClient_Once_declarations() {
	c, err := client.New(endpoints, client.WithCluster(clusterID))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	charge := func(ctx context.Context, fence int) ([]byte, error) {
		if fence == 1 {
			return nil, client.NothingHappened(errors.New("the bank is closed"))
		}
		return nil, client.FinalFailure(errors.New("the card was declined"))
	}
	for range 3 {
		_, err := c.Once(context.Background(), "order/10", []byte("charge 10 EUR"), charge)
		fmt.Println(err)
	}
	// Output:
	// run 1 did nothing, so the action may run again: the bank is closed
	// the action failed: the card was declined
	// the action failed: the card was declined
}

package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

func TestEveryWayInTellsSealedFromRetired(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 3})
	for _, command := range [][]string{{"retire", "--yes", "old/"}, {"seal", "--yes", "--all"}} {
		if _, err := c.verdict(command...); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	address := c.Endpoints()[0]
	http1, http2 := load.NewHTTP(address), load.NewStock(address, c.Client, true)
	defer http1.Close()
	defer http2.Close()
	goClient, err := client.New(c.Endpoints(), client.WithCluster(c.ID()))
	if err != nil {
		t.Fatal(err)
	}
	defer goClient.Close()
	if err := goClient.Ping(ctx); err != nil {
		t.Errorf("a ping of a cluster that is sealed whole: %v", err)
	}
	for _, node := range c.targets { // the command waits only for a majority
		for node.Ask(ctx, read("old/slot")).Outcome != load.Retired && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
	for prefix, lacking := range map[string]bool{"": true, "old/a": true, "new/": false} {
		var end error
		for _, end = range goClient.List(ctx, client.ListQuery{Prefix: prefix}) {
		}
		if partly, ok := errors.AsType[*client.PartlyRetiredError](end); (end != nil) != lacking || lacking && (!ok || len(partly.Retired) != 1) {
			t.Errorf("the listing of %q ends with %v", prefix, end)
		}
	}

	for way, target := range map[string]load.Target{
		"HTTP/1.1": http1, "HTTP/2": http2, "gRPC": load.GRPC{Stock: http2}, "batch": load.Batches{HTTP: http1}, "Go client": load.Client(goClient),
	} {
		for slot, want := range map[string]load.Outcome{"new/slot": load.Sealed, "old/slot": load.Retired} {
			requests := []*workload.Request{proposal(slot, "v"), read(slot)}
			if way != "batch" {
				requests = append(requests, &workload.Request{Kind: workload.Read, Slot: slot, Wait: time.Hour})
			}
			for _, r := range requests {
				got := target.Ask(ctx, r)
				for got.Outcome == load.Refused && got.Malformed == nil && ctx.Err() == nil { // as on a machine that has stalled
					got = target.Ask(ctx, r)
				}
				if got.Outcome != want || got.Malformed != nil {
					t.Errorf("%s: %+v got %+v", way, r, got)
				}
			}
		}
	}
}

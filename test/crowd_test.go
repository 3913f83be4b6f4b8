//go:build long

package test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

func TestOneNodeHoldsTenThousandClientsAndTheirAllReconnecting(t *testing.T) {
	const crowd = 10_000
	if room := socket.MakeRoom(); room < crowd*3/2 {
		t.Skipf("a limit of %d open files is too low", room)
	}
	c := startCluster(t)
	clients := make([]*load.HTTP, crowd) // each keeps its connection
	for i := range clients {
		clients[i] = load.NewHTTP(c.Nodes[0].Addr)
		defer clients[i].Close()
	}
	rush := func(round string) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var wg sync.WaitGroup
		var retries, failed atomic.Int64
		began := time.Now()
		for i, client := range clients {
			wg.Go(func() {
				request := proposal(fmt.Sprint(round, "/", i), fmt.Sprint(i))
				answer := client.Ask(ctx, request)
				for ; answer.Outcome == load.Refused && ctx.Err() == nil; answer = client.Ask(ctx, request) {
					retries.Add(1)
					time.Sleep(time.Second) // as Retry-After says
				}
				if (answer.Status != http.StatusCreated || string(answer.Value) != fmt.Sprint(i)) && failed.Add(1) == 1 {
					t.Errorf("%s: client %d got %+v", round, i, answer)
				}
			})
		}
		wg.Wait()
		t.Logf("%s: all answered in %v, with %d retries and %d failures", round, time.Since(began), retries.Load(), failed.Load())
	}
	rush("connecting")
	rush("connected")
	c.do("kill", 0)
	for _, client := range clients {
		client.Close()
	}
	c.startAll()
	rush("reconnecting")
}

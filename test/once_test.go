package test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Each fault lasts longer than the lease, and the rivals are asking as it ends.
func TestALiveOwnerKeepsItsClaimsThroughFaultsOfTheCluster(t *testing.T) {
	heavy.Skip(t)
	const lease = 2 * time.Second
	c := localtest.New(t, local.Config{Groups: 5, TLS: true, Mutual: true})
	rig, err := local.NewRig(c, []workload.Fault{{Do: "heal"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(rig.Close)
	localtest.StartAll(t, c)
	s := site{c, t, feedClient(t, c)}
	takeOver := func(c *client.Client, name string) error {
		_, err := c.Once(t.Context(), name, nil, func(context.Context, int) ([]byte, error) { return nil, nil }, client.TakeOverAfter(lease), client.NoWait())
		return err
	}
	var claimed, calls sync.WaitGroup
	defer calls.Wait()
	finish := make(chan struct{})
	defer close(finish)
	for i := range 20 {
		name, rival, begun := fmt.Sprint("job/", i), s.clientOf(i%len(s.Nodes)), sync.OnceFunc(claimed.Done)
		claimed.Add(1)
		calls.Go(func() {
			defer begun()
			result, err := s.verdict.Once(t.Context(), name, nil, func(context.Context, int) ([]byte, error) {
				calls.Go(func() {
					for errors.Is(takeOver(rival, name), client.ErrNoWait) {
						time.Sleep(lease / 20)
					}
				})
				begun()
				<-finish
				return nil, nil
			}, client.WithLease(lease))
			if err != nil || !result.Ran {
				t.Errorf("%s has the result of run %d, and the error %v", name, result.Fence, err)
			}
		})
	}
	claimed.Wait()
	for _, side := range [][]int{{0, 1}, {2, 3}} { // after the second, no majority is left
		s.check(rig.Apply(t.Context(), workload.Fault{Do: "isolate", Nodes: workload.Nodes{Numbers: side}}))
		time.Sleep(lease * 3 / 2)
	}
	s.check(rig.Apply(t.Context(), workload.Fault{Do: "heal"}))
	time.Sleep(lease)
	for _, fault := range []struct {
		verb  string
		nodes []int
	}{{"pause", []int{0, 1}}, {"pause", []int{2, 3, 4}}, {"pause", []int{0, 1, 2, 3, 4}}, {"kill", []int{0, 1, 2, 3, 4}}} {
		localtest.Apply(t, s.Cluster, fault.verb, fault.nodes...)
		time.Sleep(lease * 3 / 2)
		if fault.verb == "pause" {
			localtest.Apply(t, s.Cluster, "resume", fault.nodes...)
		}
		localtest.StartAll(t, s.Cluster)
		time.Sleep(lease / 2)
	}
}

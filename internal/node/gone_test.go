package node_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node"
)

// One of the four nodes has no replica, so its calls are forwarded.
func TestASealEndsTheWaitsAtEveryNodeHoweverManyThereAre(t *testing.T) {
	c := startCluster(t, 4, 1)
	advance := func(stage seal.Stage) {
		var replicas sync.WaitGroup
		for _, m := range c.members {
			if m.Replicas().Has(0) {
				replicas.Go(func() {
					if _, _, err := m.Replicas().Advance(t.Context(), 0, seal.Marker{Span: seal.Prefix("day/"), Stage: stage}); err != nil {
						t.Error(err)
					}
				})
			}
		}
		replicas.Wait()
	}
	c.expect(0, propose("day/won", "k", "v"), node.Won, "v")
	ended := make(chan node.Result, len(c.members))
	for i, m := range c.members {
		m.StopPollingUnprompted()
		go func() { ended <- m.Do(t.Context(), node.Request{Slot: "day/open", Wait: time.Hour}) }()
		c.awaitEach([]int{i}, "has no read that waits", func(m *member) bool { return m.Waiting() == 1 })
		c.expect(i, read("day/open"), node.Undecided, "")
	}

	advance(seal.Sealed)
	c.eventually(func() error {
		if len(ended) < cap(ended) {
			return errors.New("some reads still wait")
		}
		return nil
	})
	for i := range c.members {
		if got := <-ended; got.Outcome != node.Sealed {
			t.Errorf("a wait ended with %+v", got)
		}
		c.expect(i, propose("day/open", "k", "v"), node.Sealed, "")
		c.expect(i, propose("day/won", "k", "v"), node.Won, "v")
	}

	advance(seal.Retired)
	for i := range c.members {
		c.expect(i, propose("day/won", "k", "v"), node.Retired, "")
		c.expect(i, node.Request{Slot: "day/won", Wait: time.Hour}, node.Retired, "")
	}
}

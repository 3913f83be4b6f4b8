package retention

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestOrdersThatHaveLongWaitedLeavePlacesForANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &Coordinator{mesh: mesh.New(t.Context(), topology.Node{ID: 1}, nil, nil), replicas: new(host.Replicas)}
		handle(k, topicAdvance, k.answerAdvance)
		advance := func(groups int, patience time.Duration) error {
			q := advanceQuestion{stream.Span{Span: seal.Prefix("day/")}, seal.Sealed, make([]uint32, groups), patience, nil}
			_, err := ask[[]attested](t.Context(), k, 1, topicAdvance, q, patience)
			return err
		}
		for range 1000 {
			go func() { _ = advance(2, lastPatience) }() // its second group keeps it waiting
		}
		synctest.Wait()
		began := time.Now()
		if err := advance(1, firstPatience); err != nil || time.Since(began) > 0 {
			t.Errorf("a new order gets %v after %v", err, time.Since(began))
		}
		time.Sleep(time.Minute)
		if err := advance(1, lastPatience); err != nil {
			t.Errorf("once the others have ended: %v", err)
		}
	})
}

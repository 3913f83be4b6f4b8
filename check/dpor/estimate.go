package dpor

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"github.com/verdict-project/verdict/check"
)

// deepest is where a probe gives up on a run that may never end.
const deepest = 1000

// EstimateUnreduced estimates the number of runs that a search with no reduction
// would make, counting only steps that change a node or send something new.
//
// It is Knuth's estimate: the mean, over random runs, of the product of the
// number of choices at each step. That is unbiased, but a few rare runs carry
// most of the weight, so it usually comes out low.
func EstimateUnreduced(ctx context.Context, sys *check.System, probes int) (float64, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s, err := newSearch(sys, Options{}, fail)
	if err != nil {
		return 0, err
	}
	random := rand.New(rand.NewPCG(1, 1))
	sum, done := 0.0, 0
	for ; done < probes && (done == 0 || ctx.Err() == nil); done++ {
		sum += s.probe(random)
	}
	if cause := context.Cause(ctx); errors.Is(cause, check.ErrInvalid) {
		return 0, cause
	}
	return min(sum/float64(done), math.MaxFloat64), nil
}

func (s *search) probe(random *rand.Rand) float64 {
	var states []*state
	for id := range s.sys.Nodes {
		states = append(states, s.graph.start(id))
	}
	var sent set
	var spent cost
	runs := 1.0
	for range deepest {
		var steps []*edge
		for id, at := range states {
			inbox := s.graph.addressedTo(id, sent)
			for _, e := range s.graph.edges(at, inbox) {
				changes := e.to != nil && (e.to != at || !e.sent.Within(sent))
				if changes && e.enabled(inbox) && (spent + e.Budget.One()).Within(s.limit) {
					steps = append(steps, e)
				}
			}
		}
		if len(steps) == 0 {
			break
		}
		e := steps[random.IntN(len(steps))]
		states[e.to.node], sent, spent = e.to, sent.Union(e.sent), spent+e.Budget.One()
		runs *= float64(len(steps))
	}
	return runs
}

package client

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// proposeMany returns how many of a batch have won, how many were doomed, and how long it took.
func (s *simulation) proposeMany(ctx context.Context, size int) (won, doomed int, took time.Duration) {
	proposals, began := make([]Proposal, size), time.Now()
	for i := range proposals {
		proposals[i].Slot = "batch/" + strconv.Itoa(i)
	}
	for i, answer := range s.ProposeMany(ctx, proposals) {
		if answer.Won {
			won++
		} else if s.doomed(proposals[i].Slot) {
			doomed++
		}
	}
	return won, doomed, time.Since(began)
}

func TestABatchThatTakesManyTimeoutsCompletes(t *testing.T) {
	heavy.Skip(t)
	for _, cost := range []time.Duration{20 * time.Millisecond, 30 * time.Millisecond, time.Second} {
		simulated(t, func(t *testing.T, s *simulation) {
			s.set(behaviour{cost: cost, distance: time.Millisecond})
			if won, _, took := s.proposeMany(t.Context(), 2*batchWidth); won != 2*batchWidth || took < 3*DefaultTimeout {
				t.Errorf("%d of %d won, in %v", won, 2*batchWidth, took)
			}
		})
	}
}

func TestABatchWaitsItsTurnBehindAnother(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(behaviour{cost: 30 * time.Millisecond, distance: time.Millisecond})
		var first sync.WaitGroup
		first.Go(func() { s.proposeMany(t.Context(), batchWidth) })
		defer first.Wait()
		time.Sleep(time.Second)
		began := time.Now()
		if answer := s.ProposeMany(t.Context(), []Proposal{{Slot: "second"}})[0]; !answer.Won || time.Since(began) < DefaultTimeout {
			t.Errorf("got %+v after %v", answer, time.Since(began))
		}
	})
}

func TestALargeBatchEndsSoonInAnOutage(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(behaviour{down: true})
		won, _, took := s.proposeMany(t.Context(), 5*batchWidth)
		if atMost(t, "the batch", took, 2*DefaultTimeout); won != 0 {
			t.Errorf("%d won", won)
		}
	})
}

func simulateStoppedGroup(t *testing.T) *simulation {
	s := simulate(t, 9)
	s.mu.Lock()
	s.strict = true
	s.mu.Unlock()
	for _, seat := range s.layout.Groups[0][:3] {
		s.set(behaviour{down: true}, int(seat.Node-1))
	}
	return s
}

func TestABatchGoesOnPastAGroupThatHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulateStoppedGroup(t)
		if won, doomed, _ := s.proposeMany(t.Context(), 2*batchWidth); doomed == 0 || won+doomed != 2*batchWidth {
			t.Errorf("%d of %d won, and %d had no majority", won, 2*batchWidth, doomed)
		}
	})
}

func TestABatchGoesOnWhileItsAnswersAreErrors(t *testing.T) {
	heavy.Skip(t)
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(behaviour{refusal: stream.Retired, distance: 1500 * time.Millisecond})
		slots, began := make([]string, 32*batchWidth), time.Now()
		for i := range slots {
			slots[i] = strconv.Itoa(i)
		}
		if err := s.ReadMany(t.Context(), slots)[len(slots)-1].Err; !errors.Is(err, ErrRetired) || time.Since(began) < batchPatience {
			t.Errorf("after %v, the last read got %v", time.Since(began), err)
		}
	})
}

func TestAPingSucceedsBesideAGroupThatHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulateStoppedGroup(t)
		for range 100 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			err := s.Ping(ctx)
			if cancel(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

package load

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

// slowTarget answers after 2 s.
type slowTarget struct{}

func (slowTarget) Ask(context.Context, *workload.Request) Answer {
	time.Sleep(2 * time.Second)
	return Answer{Outcome: Undecided}
}

func TestAPoolGivesNoConnectionToARequestThatIsAboutToTimeOut(t *testing.T) {
	for timeout, want := range map[time.Duration]Outcome{2500 * time.Millisecond: Silent, 5 * time.Second: Undecided} {
		synctest.Test(t, func(t *testing.T) {
			pool := Pooled(slowTarget{}, 1)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			go pool.Ask(ctx, nil)
			synctest.Wait()
			began := time.Now()
			if got := pool.Ask(ctx, nil); got.Outcome != want || time.Since(began) != min(timeout, 4*time.Second) {
				t.Errorf("with %v to go: %+v after %v", timeout, got, time.Since(began))
			}
		})
	}
}

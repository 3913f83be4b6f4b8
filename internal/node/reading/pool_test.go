package reading

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// delay is a task whose read takes so long.
type delay time.Duration

func (d delay) Read()            { time.Sleep(time.Duration(d)) }
func (delay) Finish(*mesh.Batch) {}

func TestALongQueueIsTurnedAwaySoonOnlyIfTheDiskIsWhatItWaitsFor(t *testing.T) {
	const patience = 250 * time.Millisecond
	for _, c := range []struct {
		disk   string
		read   time.Duration
		behind bool
	}{{"quick", quickRead / 2, false}, {"slow", 5 * quickRead, true}, {"hung", time.Minute, true}} {
		synctest.Test(t, func(t *testing.T) {
			const backlog = 2 * mesh.Deadline
			r := NewPool(mesh.New(t.Context(), topology.Node{}, nil, nil).Outbox, prometheus.NewCounter(prometheus.CounterOpts{}), 2, patience)
			r.lastRead = time.Now()
			for range 2*backlog/c.read + 3 {
				r.Add(delay(c.read), false)
			}
			time.Sleep(2 * patience)
			if got := r.Behind(); got != c.behind {
				t.Errorf("after half a second, behind is %v for a %s disk", got, c.disk)
			}
			if time.Sleep(mesh.Deadline); !r.Behind() {
				t.Errorf("a %s disk takes on more, though its queue is older than any call", c.disk)
			}
			time.Sleep(time.Hour)
		})
	}
}

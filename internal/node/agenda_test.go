package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/node/mesh"
)

func TestEachAppointmentIsDueOnceAndOnTimeEvenAfterAFreeze(t *testing.T) {
	var a agenda
	var now instant
	draw, open := rand.New(rand.NewPCG(1, 2)), map[uint64]instant{}
	for i := range uint64(5000) {
		if now += time.Duration(draw.Int64N(int64(2 * lookPeriod))); draw.IntN(500) == 0 {
			now += time.Duration(draw.Int64N(int64(20 * time.Second)))
		}
		open[i] = now - lookPeriod + time.Duration(draw.Int64N(int64(mesh.Deadline))) // a burst's clock may be behind the timer's
		a.add(appointment{at: open[i], call: i})
		a.take(now, func(p appointment) {
			if at, ok := open[p.call]; !ok || at > now {
				t.Fatalf("%v is due at %v, early or twice", p, now)
			}
			delete(open, p.call)
		})
		for call, at := range open {
			if now-at > 2*lookPeriod {
				t.Fatalf("call %d was due at %v, and it is %v", call, at, now)
			}
		}
	}
}

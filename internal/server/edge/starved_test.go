package edge

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestAStarvedNodeSpendsATenthOfItsTimeOnTheHandshakesOfGoClients(t *testing.T) {
	for starved, want := range map[bool]int64{false: 100, true: 10} {
		synctest.Test(t, func(t *testing.T) {
			set := oneCore(newConnSet(slog.New(slog.DiscardHandler)), 1)
			set.handshakes.streams.starved = func() bool { return starved }
			c := (&crowd{dials: 120, accepted: true, offer: []string{stream.ALPN}, set: set}).arrive()
			if time.Sleep(99500 * time.Microsecond); c.served.Load() != want {
				t.Errorf("with starved=%t it began %d handshakes in 100 ms", starved, c.served.Load())
			}
			other := (&crowd{dials: 20, accepted: true, offer: []string{"h2"}, set: set}).arrive()
			if time.Sleep(100 * time.Millisecond); other.served.Load() != 20 {
				t.Errorf("with starved=%t, %d of 20 other callers got past them", starved, other.served.Load())
			}
			<-c.gone
			<-other.gone
			time.Sleep(time.Second) // for the worker's last rest
		})
	}
}

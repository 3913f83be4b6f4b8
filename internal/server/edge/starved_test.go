package edge

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestAStarvedNodeSpendsATenthOfItsTimeOnTheHandshakesOfGoClients(t *testing.T) {
	type scene struct {
		starved bool
		offer   string
	}
	for s, want := range map[scene]int64{{false, stream.ALPN}: 100, {true, stream.ALPN}: 10, {true, "h2"}: 100} {
		synctest.Test(t, func(t *testing.T) {
			set := oneCore(newConnSet(slog.New(slog.DiscardHandler)), 1)
			set.handshakes.others.starved = func() bool { return s.starved }
			c := (&crowd{dials: 120, accepted: true, offer: []string{s.offer}, set: set}).arrive()
			if time.Sleep(99500 * time.Microsecond); c.served.Load() != want {
				t.Errorf("with %+v it began %d handshakes in 100 ms", s, c.served.Load())
			}
			<-c.gone
			time.Sleep(time.Second) // for the worker's last rest
		})
	}
}

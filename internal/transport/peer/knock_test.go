package peer

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAKnockFindsAHealedCutAtOnce(t *testing.T) {
	for _, cut := range []time.Duration{0, 10 * time.Millisecond, 420 * time.Millisecond, 930 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			conn, err := knock(t.Context(), "a", func(ctx context.Context, _ string) (net.Conn, error) {
				if time.Since(began) < cut { // its SYN is lost
					<-ctx.Done()
					return nil, ctx.Err()
				}
				near, _ := net.Pipe()
				return near, nil
			})
			if took := time.Since(began); (conn != nil) != (cut < dialTimeout) || (err == nil) != (conn != nil) || took > min(cut+eagerGap, dialTimeout) {
				t.Errorf("after a cut of %v it took %v, and gave %v", cut, took, err)
			}
		})
	}
}

func TestAKnockEndsAtARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		_, err := knock(t.Context(), "a", func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			return nil, syscall.ECONNREFUSED
		})
		if err != syscall.ECONNREFUSED || dials.Load() != 1 {
			t.Errorf("%d dials gave %v", dials.Load(), err)
		}
	})
}

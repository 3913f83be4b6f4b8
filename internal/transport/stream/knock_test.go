package stream

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMachineThatDroppedTheFirstDialsIsReachedSoonAfterItsReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(1100 * time.Millisecond)
		conn, err := dialRepeatedly(t.Context(), func(ctx context.Context) (net.Conn, error) {
			if time.Now().Before(back) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			conn, _ := net.Pipe()
			return conn, nil
		})
		if late := time.Since(back); conn == nil || late > redialGap {
			t.Errorf("%v after the return, the dial ended with the error %v", late, err)
		}
	})
}

func TestTheDialsOfARequestThatWasGivenUpAreFewAndEnd(t *testing.T) {
	for name, frozen := range map[string]bool{"packets are dropped": false, "the node is frozen in the handshake": true} {
		synctest.Test(t, func(t *testing.T) {
			var sockets atomic.Int64
			d := Dialer{Connect: func(ctx context.Context, _, _ string) (net.Conn, error) {
				if sockets.Add(1); !frozen {
					defer sockets.Add(-1)
					<-ctx.Done()
					return nil, ctx.Err()
				}
				near, far := net.Pipe()
				go func() {
					defer sockets.Add(-1)
					_, _ = io.Copy(io.Discard, far)
				}()
				return near, nil
			}}
			d.TLS = new(tls.Config)
			feeds := d.Feeds()
			ctx, cancel := context.WithTimeout(t.Context(), 2100*time.Millisecond)
			defer cancel()
			if _, _, err := feeds.Watch(ctx, "node:1", WatchQuery{}); err == nil || sockets.Load() == 0 || sockets.Load() > 3 {
				t.Errorf("%s: the request ended with %d sockets open, and the error %v", name, sockets.Load(), err)
			}
			if time.Sleep(10 * time.Second); sockets.Load() > 0 {
				t.Errorf("%s: %d sockets are still open", name, sockets.Load())
			}
		})
	}
}

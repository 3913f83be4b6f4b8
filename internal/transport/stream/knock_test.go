package stream

import (
	"context"
	"net"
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

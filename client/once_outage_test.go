package client

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// inAnOutage tells a story of a client that reaches no node.
func inAnOutage(t *testing.T, story func(t *testing.T, c *Client)) {
	synctest.Test(t, func(t *testing.T) {
		refuse := func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("refused") }
		c, err := New([]string{"a:1", "b:1"}, WithCluster(strings.Repeat("1", 32)), WithDialer(refuse))
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // for the dials to end
		defer c.Close()
		story(t, c)
	})
}

func TestOnceKeepsTryingUntilItsCallersDeadline(t *testing.T) {
	inAnOutage(t, func(t *testing.T, c *Client) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*DefaultTimeout)
		defer cancel()
		if _, err := c.Once(ctx, "payment", nil, nil); ctx.Err() == nil {
			t.Errorf("it gave up early: %v", err)
		}
	})
}

func TestInAnOutageTheEndsOfRunsDoNotTimeOutOneAfterAnother(t *testing.T) {
	inAnOutage(t, func(t *testing.T, c *Client) {
		var ends sync.WaitGroup
		began, end := time.Now(), stream.OnceCall{Op: stream.OnceEnd, Name: "job", Body: strings.Repeat("v", 65000)}
		for range 20 {
			ends.Go(func() {
				if _, err := c.endRun(t.Context(), end); !errors.Is(err, ErrUnavailable) {
					t.Errorf("an end gives %v", err)
				}
			})
		}
		ends.Wait()
		atMost(t, "the time of all ends", time.Since(began), 2*DefaultTimeout)
	})
}

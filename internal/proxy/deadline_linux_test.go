package proxy_test

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/proxy"
)

// slowListener leaves each connection in the kernel for a second, as a proxy does that is behind.
type slowListener struct{ net.Listener }

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		time.Sleep(time.Second)
	}
	return conn, err
}

func TestTheProxysTwoSecondsBeginWhenTheRequestReachesTheMachine(t *testing.T) {
	t.Parallel()
	listener, err := proxy.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	c, err := client.New([]string{"127.0.0.1:1"}, client.WithCluster(absentCluster))
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() { proxy.Serve(t.Context(), slowListener{listener}, c) })
	t.Cleanup(func() { c.Close(); serving.Wait() })

	for query, wait := range map[string]time.Duration{"": 0, "?wait=100ms": 100 * time.Millisecond} {
		var took []string
		for { // a busy machine can make a refusal late, but never early
			began := time.Now()
			status, answer := plain(t, listener.Addr().String()).ask("GET", "/v1/slots/slot"+query, "")
			if status != 503 {
				t.Fatalf("got %d %s", status, answer)
			} else if time.Since(began) <= 2*time.Second+wait {
				break
			} else if took = append(took, fmt.Sprint(time.Since(began))); len(took) == 10 {
				t.Fatalf("the refusals of %q took %v", query, took)
			}
		}
	}
}

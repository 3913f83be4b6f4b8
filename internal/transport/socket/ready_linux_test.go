package socket_test

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

func TestOnInputTellsOfInputBeforeOrAfterItAndOfEitherEndsClose(t *testing.T) {
	for name, cause := range map[string]func(near, far net.Conn){
		"input":            func(_, far net.Conn) { _, _ = far.Write([]byte("x")) },
		"the far close":    func(_, far net.Conn) { _ = far.Close() },
		"the near's close": func(near, _ net.Conn) { _ = near.Close() },
	} {
		near, far := pair(t)
		told := make(chan bool, 2)
		tell := func() { told <- true }
		if !socket.OnInput(near, tell) || len(told) > 0 {
			t.Fatalf("before %s, it failed or told at once", name)
		}
		cause(near, far)
		<-told
		if again := socket.OnInput(near, tell); again == (name == "the near's close") {
			t.Fatalf("after %s, it returned %v", name, again)
		} else if again {
			<-told
		}
	}
}

func TestOnInputBesideCloseEitherFailsOrTellsOnce(t *testing.T) {
	for range 200 {
		near, far := pair(t)
		var told atomic.Int32
		var closing sync.WaitGroup
		closing.Go(func() { _ = near.Close() })
		arranged := socket.OnInput(near, func() { told.Add(1) })
		if closing.Wait(); arranged != (told.Load() == 1) || told.Load() > 1 {
			t.Fatalf("arranged: %v; told %d times", arranged, told.Load())
		}
		_ = far.Close()
	}
}

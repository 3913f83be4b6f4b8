package socket_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

func newLoop(t *testing.T) *socket.Loop {
	l := socket.NewLoop(func() {}, nil)
	t.Cleanup(l.Close)
	return l
}

// echo has a connection rest in a loop, and send back each message of two bytes.
func echo(l *socket.Loop, c *socket.Conn) {
	var onInput func()
	onInput = func() {
		var message [2]byte
		if _, err := io.ReadFull(c, message[:]); err == nil {
			_, _ = c.TryWrite(message[:]) // a failure shows at the other end
		}
		if message[1] == 0 || !c.Rest(l, onInput) {
			c.Leave()
		}
	}
	c.Rest(l, onInput)
}

func expectEcho(t *testing.T, far net.Conn, send, want string) {
	t.Helper()
	_, _ = io.WriteString(far, send)
	got := make([]byte, len(want))
	far.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadFull(far, got); err != nil || string(got) != want {
		t.Fatalf("got %q and error %v, want %q", got, err, want)
	}
}

func TestARestEndsWithInputBeforeOrAfterItAndWithEitherEndsClose(t *testing.T) {
	l := newLoop(t)
	for name, cause := range map[string]func(near, far net.Conn){
		"input":            func(_, far net.Conn) { _, _ = far.Write([]byte("x")) },
		"the far close":    func(_, far net.Conn) { _ = far.Close() },
		"the near's close": func(near, _ net.Conn) { _ = near.Close() },
	} {
		near, far := pair(t)
		told := make(chan bool, 2)
		tell := func() { near.Leave(); told <- true }
		if !near.Rest(l, tell) || len(told) > 0 {
			t.Fatalf("before %s, it failed or told at once", name)
		}
		cause(near, far)
		<-told
		if again := near.Rest(l, tell); again == (name == "the near's close") {
			t.Fatalf("after %s, it returned %v", name, again)
		} else if again {
			<-told
		}
	}
}

func TestARestBesideCloseEitherFailsOrEndsOnce(t *testing.T) {
	l := newLoop(t)
	for range 200 {
		near, far := pair(t)
		var closing, told sync.WaitGroup
		told.Add(1) // which panics if it is done twice
		closing.Go(func() { _ = near.Close() })
		if !near.Rest(l, func() { near.Leave(); told.Done() }) {
			told.Done()
		}
		closing.Wait()
		told.Wait()
		_ = far.Close()
	}
}

func TestAReaderThatWaitsHoldsUpNoOther(t *testing.T) {
	l := newLoop(t)
	var fars [3]net.Conn
	for i := range fars {
		near, far := pair(t)
		echo(l, near)
		fars[i] = far
	}
	for range 50 {
		expectEcho(t, fars[0], "a", "")
		expectEcho(t, fars[1], "c", "")
		expectEcho(t, fars[2], "efgh", "efgh")
		expectEcho(t, fars[1], "d", "cd")
		expectEcho(t, fars[0], "b", "ab")
	}
}

func TestALoopReadsEveryoneWhileItTicksAndAfterwards(t *testing.T) {
	l := newLoop(t)
	var callers sync.WaitGroup
	var last net.Conn
	for range 150 { // more than a round takes
		near, far := pair(t)
		echo(l, near)
		last = far
		callers.Go(func() {
			for end := time.Now().Add(300 * time.Millisecond); time.Now().Before(end); {
				expectEcho(t, far, "ab", "ab")
			}
		})
	}
	callers.Wait()
	time.Sleep(300 * time.Millisecond)
	expectEcho(t, last, "cd", "cd")
}

func TestAWriteToARestingConnectionWaitsForRoomOrItsDeadline(t *testing.T) {
	l := newLoop(t)
	near, far := pair(t)
	echo(l, near)
	large := bytes.Repeat([]byte("0123456789"), 3<<20)
	var written atomic.Int64
	var writing sync.WaitGroup
	writing.Go(func() {
		n, _ := near.Write(large)
		written.Store(int64(n))
	})
	expectEcho(t, far, "", string(large))
	if writing.Wait(); written.Load() != int64(len(large)) {
		t.Errorf("%d bytes were written", written.Load())
	}
	expectEcho(t, far, "ab", "ab")

	near, _ = pair(t)
	_ = near.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
	echo(l, near)
	if _, err := near.Write(large); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a write that nobody reads ended with %v", err)
	}
}

func TestALoopKnowsHowLongItsConnectionsWaitForTheirTurns(t *testing.T) {
	const conns, each, laps = 200, time.Millisecond, 3
	l, queued := newLoop(t), make(chan time.Duration, conns)
	for range conns {
		near, far := pair(t)
		_, _ = far.Write(make([]byte, laps)) // a failure shows below
		var onInput func()
		lap := 0
		onInput = func() {
			_, _ = near.Read(make([]byte, 1))
			time.Sleep(each)
			if lap++; lap == laps {
				queued <- l.Queued()
				near.Leave()
			} else {
				near.Rest(l, onInput)
			}
		}
		near.Rest(l, onInput)
	}
	var longest time.Duration
	for range conns {
		longest = max(longest, <-queued)
	}
	if longest < conns*each/4 {
		t.Errorf("a lap of %d connections took %v at most", conns, longest)
	}
}

func TestALoopsFirstInputIsNeitherACrowdNorLate(t *testing.T) {
	began, rhythm := time.Now(), &socket.Rhythm{Beat: func() time.Duration { return 0 }}
	l := socket.NewLoop(func() {}, rhythm)
	t.Cleanup(l.Close)
	near, far := pair(t)
	read := make(chan struct{})
	near.Rest(l, func() {
		defer close(read)
		now := time.Now()
		if behind := l.Behind(now); rhythm.Leads() || behind > now.Sub(began) {
			t.Errorf("at its first input the loop leads (%v), or is %v behind", rhythm.Leads(), behind)
		}
		near.Leave()
	})
	if _, err := far.Write([]byte{0}); err != nil {
		t.Fatal(err)
	}
	<-read
}

package edge

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

func TestARequestsDeadlineCountsItsTimeInTheSocketAndInTheHandshake(t *testing.T) {
	caller, c := accepted(t)
	const tick = 20 * time.Millisecond // more than one of the kernel's clock
	age := func(inSocket time.Duration, version int) (counted, most time.Duration) {
		sent := time.Now()
		caller.Write([]byte{0})
		c.Conn.Read(make([]byte, 1))
		time.Sleep(inSocket)
		arrived := c.Arrival(version)
		return time.Since(arrived), time.Since(sent) + 3*socket.Inspect(c.Conn).RoundTrip + tick
	}

	c.queued.Store(int64(time.Minute))
	if counted, _ := age(200*time.Millisecond, 1); counted < time.Minute+200*time.Millisecond-tick {
		t.Errorf("the first request is %v old", counted)
	}
	if counted, most := age(0, 1); counted > most {
		t.Errorf("the next, which did not wait, is %v old", counted)
	}
	c.backlog.wait.Store(int64(time.Minute))
	if counted, _ := age(0, 2); counted < time.Minute {
		t.Errorf("one behind a backlog in HTTP/2 is %v old", counted)
	}
}

func TestAConnectionThatHasLainInAPoolIsNotChargedForItsHandshake(t *testing.T) {
	for idle, charged := range map[time.Duration]bool{-time.Hour: true, 2 * pooledAfter: false} {
		near, far := net.Pipe()
		far.Close()
		c := newConnSet(slog.New(slog.DiscardHandler)).add(near)
		c.handshaking = true
		c.Write([]byte{0})
		c.handshaking, c.shookHands = false, c.shookHands.Add(-idle)
		c.queued.Store(int64(time.Hour))
		if age := time.Since(c.Arrival(1)); age >= time.Hour != charged {
			t.Errorf("%v after its handshake, a request is %v old", idle, age)
		}
	}
}

// In HTTP/1.1 a request cannot begin until the caller has taken the answers to those that it sent before.
func TestAPipelinedRequestIsNotChargedForTheAnswersBeforeIt(t *testing.T) {
	caller, c := accepted(t)
	const tick, pause = 20 * time.Millisecond, 300 * time.Millisecond
	caller.Write([]byte("12"))
	c.Conn.Read(make([]byte, 1))
	c.Arrival(1)
	time.Sleep(pause)

	answered := time.Now()
	_, _ = (&servedConn{Conn: c, base: c}).Write([]byte("the first answer"))
	if early := answered.Sub(c.Arrival(1)); early > socket.Inspect(c.Conn).RoundTrip+tick {
		t.Errorf("the second request is counted from %v before the first was answered", early)
	}
	if time.Sleep(pause); time.Since(c.Arrival(1)) < pause-tick {
		t.Error("a wait in the socket after that answer is not counted")
	}
}

// Until it writes, a node cannot tell this client from those that have left during a freeze.
func TestALateNodeReadsAHalfClosedRequest(t *testing.T) {
	for name, story := range map[string]struct {
		first, open  bool
		idle, unread time.Duration
	}{
		"on a reused connection": {unread: time.Second},
		"after a pause":          {idle: time.Second},
		"on a new connection":    {first: true, unread: time.Second},
		"or one still open":      {open: true, unread: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			caller, c := accepted(t)
			if c.served = (&servedConn{Conn: c, base: c}); !story.first {
				_, _ = c.served.Write([]byte("an earlier answer"))
			}
			time.Sleep(story.idle)
			if caller.Write([]byte("a request")); !story.open {
				_ = caller.CloseWrite()
			}
			time.Sleep(story.unread)
			if n, err := c.Read(make([]byte, 100)); n == 0 {
				t.Errorf("a request whose client still listens was not read: %v", err)
			}
		})
	}
}

func TestTheKernelIsNotAskedAboutEachRequestOfABacklog(t *testing.T) {
	_, c := accepted(t)
	asks := func(version int) bool {
		before := c.inspected.Load()
		c.inspect(version)
		return c.inspected.Load() != before
	}
	if !asks(2) {
		t.Error("the first request has no round trip")
	}
	c.inspected.Add(int64(time.Hour))
	if c.answered.Store(new(time.Now().Add(time.Hour))); asks(1) || asks(2) {
		t.Error("the kernel is asked just after an answer")
	}
	if c.answered.Store(new(time.Now().Add(-justAnswered))); !asks(1) {
		t.Error("a wait in the socket goes unseen")
	}
	if c.inspected.Store(int64(time.Since(began) - roundTripLasts)); !asks(2) {
		t.Error("a round trip is believed for ever")
	}
}

// accepted returns both ends of a connection.
func accepted(t *testing.T) (*net.TCPConn, *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	tcp, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	c := newConnSet(slog.New(slog.DiscardHandler)).add(socket.Wrap(tcp))
	t.Cleanup(func() { caller.Close(); c.Close() })
	return caller.(*net.TCPConn), c
}

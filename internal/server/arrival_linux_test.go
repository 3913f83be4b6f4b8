package server

import (
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

func TestARequestsDeadlineCountsItsTimeInTheSocketAndInTheHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	tcp, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	c := newConnSet(slog.New(slog.DiscardHandler)).add(socket.Wrap(tcp))
	defer c.Close()
	const tick = 20 * time.Millisecond // more than one of the kernel's clock
	age := func(inSocket time.Duration, version int) (counted, most time.Duration) {
		sent := time.Now()
		caller.Write([]byte{0})
		c.Conn.Read(make([]byte, 1))
		time.Sleep(inSocket)
		arrived := c.arrival(&http.Request{ProtoMajor: version})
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
		if age := time.Since(c.arrival(&http.Request{ProtoMajor: 1})); age >= time.Hour != charged {
			t.Errorf("%v after its handshake, a request is %v old", idle, age)
		}
	}
}

// In HTTP/1.1 a request cannot begin until the caller has taken the answers to those that it sent before.
func TestAPipelinedRequestIsNotChargedForTheAnswersBeforeIt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	tcp, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	c := newConnSet(slog.New(slog.DiscardHandler)).add(socket.Wrap(tcp))
	defer c.Close()
	const tick, pause = 20 * time.Millisecond, 300 * time.Millisecond
	request := &http.Request{ProtoMajor: 1}
	caller.Write([]byte("12"))
	c.Conn.Read(make([]byte, 1))
	c.arrival(request)
	time.Sleep(pause)

	answered := time.Now()
	(&servedConn{Conn: c, base: c}).Write([]byte("the first answer"))
	if early := answered.Sub(c.arrival(request)); early > socket.Inspect(c.Conn).RoundTrip+tick {
		t.Errorf("the second request is counted from %v before the first was answered", early)
	}
	if time.Sleep(pause); time.Since(c.arrival(request)) < pause-tick {
		t.Error("a wait in the socket after that answer is not counted")
	}
}

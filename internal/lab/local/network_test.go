package local_test

import (
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// pair is node 0 dialling node 1. A dialler's first byte is its number.
type pair struct {
	*testing.T
	*local.Network
	public   string
	listener net.Listener
}

func newPair(t *testing.T) pair {
	network := local.NewNetwork(func(r io.Reader) (int, []byte, error) {
		var first [1]byte
		_, err := io.ReadFull(r, first[:])
		return int(first[0] - '0'), first[:], err
	})
	t.Cleanup(network.Close)
	ports, err := local.Reserve(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	p := pair{T: t, Network: network, public: "127.0.0.1:" + strconv.Itoa(ports.First)}
	if p.listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.listener.Close() })
	if err := network.Attach(1, p.public, p.listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	return p
}

func (p pair) keep(conn net.Conn, err error) net.Conn {
	if err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { conn.Close() })
	return conn
}

func (p pair) dial() net.Conn {
	conn := p.keep(net.Dial("tcp", p.public))
	p.say(conn, "0")
	return conn
}

func (p pair) connect() (zero, one net.Conn) {
	zero, one = p.dial(), p.keep(p.listener.Accept())
	p.hears(one, "0")
	return zero, one
}

func (p pair) say(conn net.Conn, text string) {
	if _, err := io.WriteString(conn, text); err != nil {
		p.Fatal(err)
	}
}

func (p pair) hears(conn net.Conn, want string) {
	p.Helper()
	got := make([]byte, len(want))
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		p.Fatalf("heard %q, %v; want %q", got, err, want)
	}
}

func (p pair) hearsNothing(conn net.Conn) {
	p.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		p.Fatalf("read %d bytes, %v; want silence", n, err)
	}
}

func (p pair) hearsTheEnd(conn net.Conn) {
	p.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	if n, err := conn.Read(make([]byte, 1)); n > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		p.Fatalf("read %d bytes, %v; want the end", n, err)
	}
}

func TestACutIsSilentInOneDirectionAndDeliversStaleBytesWhenItHeals(t *testing.T) {
	p := newPair(t)
	zero, one := p.connect()
	p.Set(0, 1, local.Link{Cut: true})
	p.say(one, "still heard")
	p.hears(zero, "still heard")
	p.say(zero, "last words")
	zero.Close()
	p.hearsNothing(one)

	p.Set(0, 1, local.Link{})
	p.hears(one, "last words")
	p.hearsTheEnd(one)
}

func TestADeadNodeRefusesOnlyWhereItCanBeReached(t *testing.T) {
	p := newPair(t)
	p.listener.Close()
	p.hearsTheEnd(p.dial())
	p.Set(1, 0, local.Link{Cut: true})
	p.hearsNothing(p.dial())
	p.Set(1, 0, local.Link{})
	p.Set(0, 1, local.Link{Cut: true})
	p.hearsNothing(p.dial())
}

func TestDelayAndLossKeepTheOrder(t *testing.T) {
	p := newPair(t)
	zero, one := p.connect()
	p.Set(0, 1, local.Link{Delay: 50 * time.Millisecond, Loss: 0.05})
	began := time.Now()
	for _, letter := range "in order" {
		p.say(zero, string(letter))
		time.Sleep(time.Millisecond)
	}
	p.hears(one, "in order")
	if took := time.Since(began); took < 50*time.Millisecond {
		t.Errorf("it took only %v", took)
	}
}

func TestAResetEndsBothSides(t *testing.T) {
	p := newPair(t)
	zero, one := p.connect()
	p.Reset(0)
	p.hearsTheEnd(zero)
	p.hearsTheEnd(one)
}

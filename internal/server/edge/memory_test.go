package edge

import (
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

// requestBytes is about what an ordinary request reserves.
const requestBytes = 16 << 10

func (c *Conn) reserveFor(id *access.Identity) *Reservation {
	r := new(Reservation)
	r.Open(c, id)
	if id != nil {
		c.NoteCaller(id)
	}
	return r
}

func openConn(t *testing.T, set *connSet) *Conn {
	near, far := net.Pipe()
	t.Cleanup(func() { far.Close() })
	c := set.add(near)
	c.served = &servedConn{Conn: c, base: c, requests: t.Context()}
	return c
}

// fill reserves for a caller until it is refused, and returns how much that was.
func fill(c *Conn, caller string) int {
	r := c.reserveFor(&access.Identity{Name: caller})
	for r.Grow(1 << 20) {
	}
	return r.Bytes()
}

func TestAConnectionACallerAndANodeEachHoldOnlySoMuch(t *testing.T) {
	set := newConnSet(slog.New(slog.DiscardHandler))
	if held := fill(openConn(t, set), "greedy"); held != maxConnBytes {
		t.Errorf("one connection holds %d MiB", held>>20)
	}
	for range 10 {
		fill(openConn(t, set), "greedy")
	}
	if held := set.budget.total(); held != maxNodeBytes/4*3 {
		t.Errorf("one caller holds %d MiB", held>>20)
	}
	for i := range 4 {
		fill(openConn(t, set), fmt.Sprint(i))
	}
	modest := openConn(t, set).reserveFor(&access.Identity{Name: "modest"})
	if held := set.budget.total(); held > maxNodeBytes || !modest.Grow(requestBytes) {
		t.Errorf("five callers hold %d MiB, and must leave room for a sixth", held>>20)
	}
	before := set.budget.total() - requestBytes
	if modest.Release(); modest.Grow(1) || set.budget.total() != before {
		t.Error("a request that has ended still holds memory")
	}
}

func TestStrangersHaveRoomOfTheirOwnAndNoMore(t *testing.T) {
	set := newConnSet(slog.New(slog.DiscardHandler))
	set.guarded = true
	for range 10 {
		for c := openConn(t, set); c.reserveFor(nil).Grow(requestBytes); {
		}
	}
	if held := set.budget.total(); held != maxAnonymousBytes {
		t.Errorf("anonymous callers hold %d MiB", held>>20)
	}
	var held int
	for range 10 {
		held += fill(openConn(t, set), "tenant")
	}
	if held != maxNodeBytes/4*3 {
		t.Errorf("beside them a tenant has room for %d MiB", held>>20)
	}
}

func TestWaitsLeaveRoomForProposalsHoweverManyCallersHoardThem(t *testing.T) {
	set := newConnSet(slog.New(slog.DiscardHandler))
	for caller := range 5 {
		for range 3 {
			for c := openConn(t, set); ; {
				if r := c.reserveFor(&access.Identity{Name: fmt.Sprint(caller)}); !r.Grow(requestBytes) || !r.BeginWait(requestBytes) {
					r.Release()
					break
				}
			}
		}
	}
	for caller := range 5 {
		if !openConn(t, set).reserveFor(&access.Identity{Name: fmt.Sprint(caller)}).Grow(1 << 20) {
			t.Errorf("caller %d has no room for a proposal", caller)
		}
	}
}

func TestNoCallerIsClosedForMemoryWhileAStrangerIsOpen(t *testing.T) {
	set := newConnSet(slog.New(slog.DiscardHandler))
	caller := openConn(t, set)
	fill(caller, "tenant")
	for range 100 {
		openConn(t, set)
	}
	set.memoryIsShort = func() bool { return set.count() > 1 }
	if _ = caller.noteArrival(checkBytes, 0); !slices.Contains(set.appendAll(nil), caller) {
		t.Error("the caller's connection was closed")
	}
}

func TestAtTheLimitOnConnectionsACallerTakesAStrangersPlace(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	a := newAcceptor(listener, nil, 2, slog.New(slog.DiscardHandler))
	defer func() { _ = a.Close() }()
	a.conns.guarded = true
	caller, stranger := openConn(t, a.conns), openConn(t, a.conns)
	caller.identify()
	go a.run()
	newcomer, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer newcomer.Close()
	select {
	case <-stranger.closed:
	case <-caller.closed:
		t.Error("the caller's connection was closed")
	case <-time.After(time.Minute):
		t.Error("the stranger has kept its place")
	}
}

func TestWhenMemoryIsShortStrangersAndHeavyConnectionsGoFirst(t *testing.T) {
	set := newConnSet(slog.New(slog.DiscardHandler))
	stranger, heavy, light := openConn(t, set), openConn(t, set), openConn(t, set)
	fill(heavy, "greedy")
	light.reserveFor(&access.Identity{Name: "modest"}).Grow(requestBytes)
	for _, next := range []*Conn{stranger, heavy} {
		open := set.count()
		set.memoryIsShort = func() bool { return set.count() == open }
		if _ = light.noteArrival(checkBytes, 0); set.count() != open-1 || slices.Contains(set.appendAll(nil), next) {
			t.Fatalf("of %d connections %d are left, or the wrong ones", open, set.count())
		}
	}
}

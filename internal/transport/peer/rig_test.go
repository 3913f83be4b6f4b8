package peer_test

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/transport/peer"
)

// book maps nodes to addresses.
type book struct{ sync.Map }

func (b *book) address(node uint32) (string, bool) {
	address, _ := b.Load(node)
	text, ok := address.(string)
	return text, ok
}

type message struct {
	from uint32
	lane peer.Lane
	text string
}

// station is a Network with a record of all that it was told.
type station struct {
	*peer.Network
	address string
	metrics *prometheus.Registry
	inbox   chan message
	stall   [2]sync.RWMutex // held to make Receive slow on a lane

	mu      sync.Mutex
	log     bytes.Buffer
	changes map[uint32][]bool
}

func listen(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// start runs a node and enters it in the book.
func start(t testing.TB, b *book, id uint32, edits ...func(*peer.Config)) *station {
	t.Helper()
	listener := listen(t)
	s := &station{address: listener.Addr().String(), metrics: prometheus.NewRegistry(), inbox: make(chan message, 10000), changes: map[uint32][]bool{}}
	b.Store(id, s.address)
	config := peer.Config{Self: id, Listener: listener, Address: b.address, Handler: s, Logger: slog.New(slog.NewTextHandler(s, nil)), Metrics: s.metrics}
	for _, edit := range edits {
		edit(&config)
	}
	s.Network = peer.New(config)
	t.Cleanup(func() {
		if s.Close(); t.Failed() {
			t.Logf("node %d logged:\n%s", id, &s.log)
		}
	})
	return s
}

func (s *station) Receive(from uint32, lane peer.Lane, messages [][]byte) {
	s.stall[lane].RLock()
	defer s.stall[lane].RUnlock()
	for _, m := range messages {
		s.inbox <- message{from, lane, string(m)}
	}
}

func (s *station) Changed(node uint32, up bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changes[node] = append(s.changes[node], up)
}

func (s *station) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.Write(line)
}

func (s *station) logged(text string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.Count(s.log.String(), text)
}

// sees waits until Up and the latest Changed both say so.
func (s *station) sees(t testing.TB, node uint32, up bool) {
	t.Helper()
	eventually(t, "the node's state changes", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		changes := s.changes[node]
		return len(changes) > 0 && changes[len(changes)-1] == up && s.Up(node) == up
	})
}

func (s *station) tell(to uint32, lane peer.Lane, text string) {
	s.Send(to, lane, []byte(text))
	s.Flush(to)
}

func (s *station) next(t testing.TB) message {
	t.Helper()
	select {
	case m := <-s.inbox:
		return m
	case <-time.After(longEnough):
		t.Fatal("no message arrived")
		return message{}
	}
}

func (s *station) expect(t testing.TB, want message) {
	t.Helper()
	if got := s.next(t); got != want {
		t.Fatalf("got %.40v, want %.40v", got, want)
	}
}

// metric sums a metric over its labels.
func (s *station) metric(name string) (sum float64) {
	families, _ := s.metrics.Gather()
	for _, family := range families {
		if family.GetName() == "verdict_peer_"+name {
			for _, m := range family.Metric {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return sum
}

const longEnough = 20 * time.Second

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(longEnough); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// neighbours returns nodes 1 and 2, connected.
func neighbours(t testing.TB, b *book) (one, two *station) {
	t.Helper()
	one, two = start(t, b, 1), start(t, b, 2)
	one.Keep([]uint32{2})
	two.Keep([]uint32{1})
	one.sees(t, 2, true)
	eventually(t, "both are up", func() bool { return two.Up(1) })
	return one, two
}

// cable is a proxy that can swallow all that one node sends. A connection that
// has lost bytes stays silent for ever, like TCP deep in its back-off.
type cable struct{ mute atomic.Uint32 }

func (c *cable) inFrontOf(t testing.TB, b *book, node uint32) {
	target, _ := b.address(node)
	listener := listen(t)
	b.Store(node, listener.Addr().String())
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			go c.carry(in, node, target)
		}
	}()
}

func (c *cable) carry(in net.Conn, node uint32, target string) {
	dialler, read, err := peer.ReadDialler(in)
	out, dialErr := net.Dial("tcp", target)
	if err != nil || dialErr != nil {
		in.Close()
		return
	}
	go c.copy(out, io.MultiReader(bytes.NewReader(read), in), dialler)
	c.copy(in, out, node)
}

func (c *cable) copy(to net.Conn, from io.Reader, sender uint32) {
	buffer := make([]byte, 4096)
	for {
		n, err := from.Read(buffer)
		if c.mute.Load() == sender {
			io.Copy(io.Discard, from)
			return
		}
		if to.Write(buffer[:n]); err != nil {
			to.Close()
			return
		}
	}
}

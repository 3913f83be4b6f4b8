package node_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// wired is a cluster of real nodes on a simulated clock, each behind a network card of limited speed. The processor
// takes no time there, so what these tests measure is the same on a busy machine.
type wired struct {
	*cluster
	cards    []card       // with one for a node that may be added
	distance atomic.Int64 // one way
	dropouts atomic.Int64 // how often a node has found another down, since all were ready
	pumps    sync.WaitGroup
	cuts     sync.Map // pairs of nodes, as [2]int, between which no connection can be made
}

type card struct {
	in, out  line
	delay    atomic.Int64 // of what it sends, on top of the distance
	loss     atomic.Int64 // the per cent of its segments, either way, that wait for TCP to send them again
	silent   sync.Map     // for some other *card, the time.Time until which nothing that this one sends reaches it
	listener atomic.Pointer[pipeListener]
}

// line is one direction of a card. Its connections take turns, and it loses nothing.
type line struct {
	bitsPerSecond atomic.Int64 // 0 for no limit
	carried       atomic.Int64 // bytes

	mu   sync.Mutex
	free time.Time
}

func (w *line) carry(size int) {
	w.carried.Add(int64(size))
	rate := w.bitsPerSecond.Load()
	if rate == 0 {
		return
	}
	w.mu.Lock()
	wait := max(time.Until(w.free), 0) + time.Duration(8*size)*time.Second/time.Duration(rate)
	w.free = time.Now().Add(wait)
	w.mu.Unlock()
	time.Sleep(wait)
}

func onWires(t *testing.T, size, groups int, story func(*testing.T, *wired)) {
	onLongWires(t, size, groups, 500*time.Microsecond, story)
}

func onLongWires(t *testing.T, size, groups int, distance time.Duration, story func(*testing.T, *wired)) {
	if testing.Short() {
		t.Skip("it moves tens of megabytes")
	}
	synctest.Test(t, func(t *testing.T) {
		w := &wired{cluster: &cluster{t: t}, cards: make([]card, size+1)}
		w.distance.Store(int64(distance))
		var nodes []topology.Node
		for range size {
			nodes = append(nodes, w.newNode())
		}
		var err error
		if w.layout, _, err = topology.New(nodes, groups); err != nil {
			t.Fatal(err)
		}
		defer func() {
			w.stop(w.all()...)
			w.pumps.Wait()
			time.Sleep(time.Minute) // for idle workers to end
		}()
		w.start(w.all()...)
		w.ready(w.all()...)
		time.Sleep(time.Second)
		w.dropouts.Store(0)
		story(t, w)
	})
}

func (w *wired) newNode() topology.Node {
	i := len(w.members)
	w.members = append(w.members, &member{counterDir: w.t.TempDir()})
	w.setDisk(i, pebblefs.NewMem())
	return topology.Node{Name: fmt.Sprint("n", i), Address: fmt.Sprintf("10.0.0.%d:7400", i+1)}
}

func (w *wired) start(nodes ...int) {
	for _, i := range nodes {
		m, listener := w.members[i], &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
		w.cards[i].listener.Store(listener)
		m.metrics = prometheus.NewRegistry()
		var err error
		m.Node, err = node.Start(node.Config{
			Map: cmp.Or(m.file, w.layout), Name: fmt.Sprint("n", i), Dir: "/data", FS: m.fs, CounterDir: m.counterDir, Metrics: m.metrics,
			Logger:       slog.New(slog.NewTextHandler(w, nil)),
			PeerListener: listener, Dial: func(address string) (net.Conn, error) { return w.dial(i, address) },
		})
		if err != nil {
			w.t.Fatal(err)
		}
		m.permit()
	}
}

func (w *wired) dial(from int, address string) (net.Conn, error) {
	var to int
	_, err := fmt.Sscanf(address, "10.0.0.%d:", &to)
	if to--; err != nil {
		return nil, net.ErrClosed // a removed node has no address
	}
	listener := w.cards[to].listener.Load()
	_, cut := w.cuts.Load([2]int{min(from, to), max(from, to)})
	if listener == nil || cut {
		return nil, net.ErrClosed
	}
	dialler, near := net.Pipe()
	callee, far := net.Pipe()
	select {
	case listener.conns <- callee:
	case <-listener.closed:
		return nil, net.ErrClosed
	}
	w.pump(near, far, &w.cards[from], &w.cards[to])
	w.pump(far, near, &w.cards[to], &w.cards[from])
	return dialler, nil
}

// pump carries one direction of a connection.
func (w *wired) pump(src io.Reader, dst net.Conn, from, to *card) {
	type segment struct {
		data    []byte
		arrives time.Time
	}
	underway := make(chan segment, 4096)
	w.pumps.Go(func() {
		defer close(underway)
		for buffer := make([]byte, 8<<10); ; {
			size, err := src.Read(buffer)
			if err != nil {
				return
			}
			from.out.carry(size)
			to.in.carry(size)
			underway <- segment{slices.Clone(buffer[:size]), time.Now().Add(time.Duration(w.distance.Load()+from.delay.Load()) + retransmission(from, to))}
		}
	})
	w.pumps.Go(func() {
		defer dst.Close()
		for s := range underway {
			time.Sleep(time.Until(s.arrives))
			if until, silent := from.silent.Load(to); silent {
				time.Sleep(time.Until(until.(time.Time)))
			}
			_, _ = dst.Write(s.data) // if that end has closed, the other pump tells this one
		}
	})
}

// retransmission returns how long a segment is held up by being lost. The wait doubles with each loss.
func retransmission(from, to *card) (wait time.Duration) {
	for lost := rand.Int64N(100) < max(from.loss.Load(), to.loss.Load()); lost && wait < time.Second; lost = rand.N(3) == 0 {
		wait = 2*wait + 200*time.Millisecond
	}
	return wait
}

type pipeListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { close(l.closed); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// limit gives every card's output a speed.
func (w *wired) limit(bitsPerSecond int64) {
	for i := range w.cards {
		w.cards[i].out.bitsPerSecond.Store(bitsPerSecond)
	}
}

// silence holds up all that some nodes send to some others, for a while.
func (w *wired) silence(from, to []int, while time.Duration) {
	for _, i := range from {
		for _, j := range to {
			w.cards[i].silent.Store(&w.cards[j], time.Now().Add(while))
		}
	}
}

// Write takes the nodes' logs.
func (w *wired) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("peer is down")) {
		w.dropouts.Add(1)
	}
	return len(line), nil
}

// tally is what became of some calls.
type tally struct {
	mu                            sync.Mutex
	answered, shed, failed        int
	longestAnswer, longestRefusal time.Duration
	slow                          int // answers that took Patience or more
}

func (t *tally) String() string {
	return fmt.Sprintf("%d answered within %v; %d shed and %d failed within %v", t.answered, t.longestAnswer, t.shed, t.failed, t.longestRefusal)
}

func (t *tally) note(r node.Result, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch r.Outcome {
	case node.Overloaded:
		t.shed, t.longestRefusal = t.shed+1, max(t.longestRefusal, took)
	case node.Unavailable:
		t.failed, t.longestRefusal = t.failed+1, max(t.longestRefusal, took)
	default:
		t.answered, t.longestAnswer = t.answered+1, max(t.longestAnswer, took)
		if took >= mesh.Patience {
			t.slow++
		}
	}
}

// offer makes calls at a steady rate, at some nodes in turn, whatever becomes of them. The function that it returns
// waits for the last.
func (w *wired) offer(perSecond int, lasting time.Duration, at []int, request func(i int) node.Request) func() *tally {
	var calls sync.WaitGroup
	got := new(tally)
	calls.Go(func() {
		began := time.Now()
		for i := range int(float64(perSecond) * lasting.Seconds()) {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(perSecond)).Truncate(time.Millisecond)))
			calls.Go(func() {
				asked := time.Now()
				r := w.members[at[i%len(at)]].Do(context.Background(), request(i))
				got.note(r, time.Since(asked))
			})
		}
	})
	return func() *tally { calls.Wait(); return got }
}

// values returns proposals of some size, each for a new slot.
func values(size int) func(int) node.Request {
	prefix, value := fmt.Sprintf("%08x/", rand.Uint32()), string(make([]byte, size))
	return func(i int) node.Request { return propose(fmt.Sprint(prefix, i), "key", value) }
}

// inTurn is like values, for slots whose homes take turns. Slots at random now and then give one home several rounds in
// a row, which at half the capacity takes over a quarter of a second in one second of fifteen.
func (w *wired) inTurn(size int) func(int) node.Request {
	proposal, nodes := values(size), w.layout.Nodes
	return func(i int) node.Request {
		for try := i << 16; ; try++ {
			req := proposal(try)
			if route := w.layout.Locate(req.Slot); w.layout.Groups[route.Group][route.Order[0]].Node == nodes[(i+i/len(nodes))%len(nodes)].ID {
				return req
			}
		}
	}
}

//go:build long && linux

package links

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// wire is one direction of a node's network card. Its connections take turns, and it loses nothing.
type wire struct {
	bytesPerSecond atomic.Int64 // 0 for no limit
	carried        atomic.Int64

	mu   sync.Mutex
	free time.Time
}

func (w *wire) carry(size int) {
	w.carried.Add(int64(size))
	rate := w.bytesPerSecond.Load()
	if rate == 0 {
		return
	}
	w.mu.Lock()
	if earliest := time.Now().Add(-5 * time.Millisecond); w.free.Before(earliest) { // makes up for oversleeping
		w.free = earliest
	}
	w.free = w.free.Add(time.Duration(size) * time.Second / time.Duration(rate))
	until := w.free
	w.mu.Unlock()
	time.Sleep(time.Until(until))
}

type card struct{ in, out wire }

// behindCards starts five nodes whose traffic with each other goes through a card for each.
func behindCards(t *testing.T) (*local.Cluster, []card) {
	cluster, cards := localtest.New(t, local.Config{}), make([]card, 5)
	ports, err := local.Reserve(len(cards))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	for i, n := range cluster.Nodes {
		private := fmt.Sprint("127.0.0.1:", ports.First+i)
		n.Command = append(n.Command, "--peer-listen", private)
		listener, err := net.Listen("tcp", n.PeerAddr)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		go func() {
			for dialler, err := listener.Accept(); err == nil; dialler, err = listener.Accept() {
				go relay(dialler, cards, i, private)
			}
		}()
	}
	localtest.StartAll(t, cluster)
	return cluster, cards
}

func relay(dialler net.Conn, cards []card, to int, address string) {
	defer dialler.Close()
	id, greeting, err := peer.ReadDialler(dialler)
	if err != nil {
		return
	}
	callee, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	pump := func(src io.Reader, dst net.Conn, from, to *card) {
		defer dialler.Close()
		defer callee.Close()
		for buffer := make([]byte, 16<<10); ; {
			size, err := src.Read(buffer)
			from.out.carry(size)
			to.in.carry(size)
			if _, failed := dst.Write(buffer[:size]); err != nil || failed != nil {
				return
			}
		}
	}
	go pump(callee, dialler, &cards[to], &cards[id-1])
	pump(io.MultiReader(bytes.NewReader(greeting), dialler), callee, &cards[id-1], &cards[to])
}

// proposeAlone proposes a value for a slot that has no rival, and reports whether it has won.
func proposeAlone(t *testing.T, node *load.HTTP, slot string, value []byte) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	a := node.Ask(ctx, &workload.Request{Kind: workload.First, Slot: slot, Key: "key", Value: value})
	if a.Outcome == load.Decided || a.Outcome == load.Won && !bytes.Equal(a.Value, value) {
		t.Errorf("the only proposal for %s was told that another has won", slot)
	}
	return a.Outcome == load.Won
}

func randomBytes(size int) []byte {
	value := make([]byte, size)
	rand.Read(value)
	return value
}

// Each node has 100 Mbit/s. Twenty callers fill that with values of 64 KiB, and a hundred must get at least half as much done.
func TestFullLinksDoNotCollapseTheCluster(t *testing.T) {
	cluster, cards := behindCards(t)
	for i := range cards {
		cards[i].out.bytesPerSecond.Store(100e6 / 8)
	}
	decide := func(callers int, lasting time.Duration) (perSecond float64) {
		var won atomic.Int64
		var all sync.WaitGroup
		end := time.Now().Add(lasting)
		for caller := range callers {
			all.Go(func() {
				node, value := load.NewHTTP(cluster.Nodes[caller%5].Addr), randomBytes(64<<10)
				defer node.Close()
				for i := 0; time.Now().Before(end); {
					if !proposeAlone(t, node, fmt.Sprint(callers, "/", caller, "/", i), value) {
						time.Sleep(time.Second)
					} else if i++; time.Now().Before(end) {
						won.Add(1)
					}
				}
			})
		}
		all.Wait()
		return float64(won.Load()) / lasting.Seconds()
	}
	few, many := decide(20, 5*time.Second), decide(100, 20*time.Second)
	t.Logf("%.0f and %.0f decisions a second", few, many)
	if few == 0 {
		t.Fatal("nothing was decided")
	} else if many < few/2 {
		t.Errorf("20 callers got %.0f decisions a second, and 100 got %.0f", few, many)
	}
}

func TestACatchUpOverASlowLinkDoesNotCopyEverythingAgain(t *testing.T) {
	const callers, slots, size, bytesPerSecond = 100, 60_000, 1024, 20e6 / 8
	cluster, cards := behindCards(t)
	var all sync.WaitGroup
	for caller := range callers {
		all.Go(func() {
			node := load.NewHTTP(cluster.Nodes[caller%5].Addr)
			defer node.Close()
			for i := range slots / callers {
				value := randomBytes(size)
				for began := time.Now(); !proposeAlone(t, node, fmt.Sprint(caller, "/", i), value); time.Sleep(100 * time.Millisecond) {
					if time.Since(began) > time.Minute {
						t.Error("a healthy cluster does not decide")
						return
					}
				}
			}
		})
	}
	all.Wait()
	localtest.Apply(t, cluster, "kill", 4)
	localtest.Apply(t, cluster, "wipe", 4)
	link := &cards[4].in
	link.bytesPerSecond.Store(bytesPerSecond)
	before, began := link.carried.Load(), time.Now()
	localtest.Apply(t, cluster, "start", 4)

	for cluster.Nodes[4].Ready(t.Context()) != nil {
		time.Sleep(100 * time.Millisecond)
		if carried := link.carried.Load() - before; carried > 2*slots*size || time.Since(began).Seconds() > 3*slots*size/bytesPerSecond {
			t.Fatalf("the node is not ready after %.0f s, in which its link carried %d MB to copy %d", time.Since(began).Seconds(), carried/1e6, slots*size/1000_000)
		}
	}
}

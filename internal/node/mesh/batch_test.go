package mesh_test

import (
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// links counts the bytes that are queued for each node, and those that have been written.
type links struct {
	machine
	packs           int
	queued, written [3]int
}

func (l *links) SendPack(to uint32, p *peer.Pack) { l.packs++; l.queued[to] += p.Size() }
func (l *links) Flush(to uint32)                  { l.written[to] = l.queued[to] }

func TestABatchWritesAllItsSmallMessagesInFewPacks(t *testing.T) {
	var l links
	outbox := mesh.NewOutbox()
	outbox.Connect(&l)
	out := outbox.Begin()
	for i := range uint32(3000) {
		out.SendSmall(i%3, append(out.Message(mesh.TagReplica), make([]byte, 98)...))
	}
	if out.End(); l.written != [3]int{100_000, 100_000, 100_000} || l.packs > 15 {
		t.Errorf("%v bytes were written, in %d packs", l.written, l.packs)
	}
}

func TestAMessagesStringsOutliveItsBufferAndItsBatch(t *testing.T) {
	text := func(i int) string { return strings.Repeat(strconv.Itoa(i), i) }
	var kept []string
	var buffer []byte
	for i := range 500 {
		out := mesh.NewOutbox().Begin()
		buffer = wire.AppendString(buffer[:0], text(i))
		r := out.Reader(buffer)
		kept = append(kept, r.Text())
		out.End()
	}
	for i, got := range kept {
		if got != text(i) {
			t.Fatalf("string %d has become %q", i, got)
		}
	}
}

func TestAwaitBatchesOutlastsEveryEarlierBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outbox, returned := mesh.NewOutbox(), atomic.Bool{}
		out := outbox.Begin()
		go func() { outbox.AwaitBatches(); returned.Store(true) }()
		if time.Sleep(time.Minute); returned.Load() {
			t.Error("it returned while a batch was open")
		}
		out.End()
		if time.Sleep(time.Second); !returned.Load() {
			t.Error("it still waits after the batch has ended")
		}
	})
}

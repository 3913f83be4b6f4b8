package mesh_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

const self, other = 1, 2

// mirror brings each message back to its sender, which so plays the other node too.
type mirror struct {
	mesh.FailureDetector
	mesh.OutboxNetwork
	rpc *mesh.RPC
}

func (m mirror) Send(to uint32, _ peer.Lane, message []byte) {
	r := wire.NewReader(message[1:])
	_ = m.rpc.Receive(to, message[0], &r) // a bad message shows as silence
}
func (mirror) Flush(uint32)           {}
func (mirror) Nearest() time.Duration { return 0 }
func (mirror) Up(uint32) bool         { return true }

// withHungDisk has a topic "disk" that takes an hour, and counts its calls, and a topic "memory" that takes no time.
func withHungDisk(t *testing.T) (*mesh.RPC, *atomic.Int64) {
	m, calls := mesh.New(t.Context(), topology.Node{ID: self}, nil, nil), new(atomic.Int64)
	m.Links = mirror{}
	m.Outbox.Connect(mirror{rpc: m.RPC})
	m.RPC.Handle("disk", func([]byte) ([]byte, error) { calls.Add(1); time.Sleep(time.Hour); return nil, nil })
	m.RPC.Handle("memory", func(question []byte) ([]byte, error) { return question, nil })
	t.Cleanup(func() { time.Sleep(2 * time.Hour) })
	return m.RPC, calls
}

func TestQuestionsToAHungDiskEndAreBoundedAndHoldUpNoOthers(t *testing.T) {
	for _, to := range []uint32{self, other} {
		t.Run("", func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				rpc, calls := withHungDisk(t)
				var asking sync.WaitGroup
				var silent atomic.Int64
				began := time.Now()
				for range 1000 {
					asking.Go(func() {
						if _, err := rpc.Ask(t.Context(), to, "disk", nil); errors.Is(err, mesh.ErrSilent) {
							silent.Add(1)
						}
					})
				}
				if asking.Wait(); silent.Load() != 1000 || time.Since(began) > 2*mesh.RPCTimeout || calls.Load() > 256 {
					t.Errorf("after %v, %d questions were given up, and %d have reached the disk", time.Since(began), silent.Load(), calls.Load())
				}
				if answer, err := rpc.Ask(t.Context(), to, "memory", []byte("echo")); err != nil || string(answer) != "echo" {
					t.Errorf("another topic gets %q and %v", answer, err)
				}
				time.Sleep(time.Hour)
				rpc.Handle("disk", func([]byte) ([]byte, error) { return nil, nil })
				if _, err := rpc.Ask(t.Context(), to, "disk", nil); err != nil {
					t.Errorf("once the disk is back: %v", err)
				}
			})
		})
	}
}

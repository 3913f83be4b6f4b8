package upkeep

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// lossyLink loses its first messages, and brings each later one back to the sender, which so answers its own questions.
type lossyLink struct {
	mesh.FailureDetector
	mesh.OutboxNetwork
	rpc    *mesh.RPC
	losses atomic.Int64
}

func (l *lossyLink) Send(to uint32, _ peer.Lane, message []byte) {
	if r := wire.NewReader(message[1:]); l.losses.Add(-1) < 0 {
		_ = l.rpc.Receive(to, message[0], &r) // a bad message shows as silence
	}
}
func (*lossyLink) Flush(uint32)           {}
func (*lossyLink) Nearest() time.Duration { return 0 }
func (*lossyLink) Up(uint32) bool         { return true }

func TestAnOrderThatIsLostIsGivenAgainButNotForEver(t *testing.T) {
	for losses, want := range []error{nil, nil, nil, mesh.ErrSilent} {
		synctest.Test(t, func(t *testing.T) {
			m := mesh.New(t.Context(), topology.Node{ID: 1}, nil, slog.New(slog.DiscardHandler))
			link := &lossyLink{rpc: m.RPC}
			link.losses.Store(int64(losses))
			m.Links = link
			m.Outbox.Connect(link)
			cmdtoken.NewIssuer(m)
			m.RPC.Handle(string(Park), func([]byte) ([]byte, error) { return nil, nil })
			if err := (&Agent{mesh: m}).Order(t.Context(), Park, []uint32{2})[0]; !errors.Is(err, want) {
				t.Errorf("after %d losses: %v", losses, err)
			}
		})
	}
}

package heartbeat

import (
	"context"
	"math"

	"github.com/verdict-project/verdict/internal/core/silence"
	"github.com/verdict-project/verdict/internal/core/wire"
)

const topicBarred = "barred"

// Barred returns a time for which no node has let an identity propose for a slot, or 0. Each node has its own copy of the rights, any
// of which may be the newest, and one node is enough for an owner to end its run. So all must answer, and agree.
func (k *Keeper) Barred(ctx context.Context, identity, slot string) silence.Duration {
	if k.mesh.Guard.Barred(identity, slot) == 0 {
		return 0
	}
	var nodes []uint32
	for _, n := range k.layout().Nodes {
		nodes = append(nodes, n.ID)
	}
	asked, least := k.Now(), silence.Duration(math.MaxInt64)
	for _, got := range k.mesh.RPC.AskEach(ctx, nodes, topicBarred, wire.AppendString(wire.AppendString(nil, identity), slot)) {
		if got.Err != nil {
			return 0
		}
		r := wire.NewReader(got.Body)
		least = min(least, silence.Duration(r.Uint()))
	}
	return max(least-k.Now().Since(asked), 0)
}

func (k *Keeper) answerBarred(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	identity, slot := r.Text(), r.Text()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return wire.AppendUint(nil, uint64(k.mesh.Guard.Barred(identity, slot))), nil
}

package host

import (
	"context"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
)

// A node deletes records only once others hold full copies of them. It finds that out by a question on this topic.
const topicCopies = "copies"

// inquiry is a node's question about copies. It repeats the same one for as long as it has the same records to delete.
type inquiry struct {
	question string
	first    time.Time // when it first came
}

// firstAsked returns when a question about copies first came.
func (n *machine) firstAsked(question []byte) time.Time {
	r := wire.NewReader(question)
	asker := r.Uint32()
	if known, ok := n.inquiries.Load(asker); ok && known.(inquiry).question == string(question) {
		return known.(inquiry).first
	}
	now := time.Now()
	n.inquiries.Store(asker, inquiry{string(question), now})
	return now
}

// answerCopies tells the version of the map, and the groups of which this node has made a full copy since it was first asked.
func (n *machine) answerCopies(question []byte) ([]byte, error) {
	layout, asked := n.Map(), n.firstAsked(question)
	b := wire.AppendUint(nil, uint64(layout.Version))
	for _, s := range n.replicas.Status().Replicas {
		if g := n.replicas.group(s.Group); g != nil && s.State == diagnosis.Voting && !s.Repairing && s.Term == layout.Groups[s.Group][s.Seat].Term && g.copying.CopiedSince(asked) {
			b = wire.AppendUint(b, uint64(s.Group))
		}
	}
	return b, nil
}

// FullCopies returns those groups for each of the nodes that answers by the same map. The question changes with
// the map, which makes records spare, and with the damaged files.
func (rs *Replicas) FullCopies(ctx context.Context, layout *topology.Map, nodes []uint32) map[uint32][]uint32 {
	n := rs.node
	question := wire.AppendWord(wire.AppendUint(wire.AppendUint(nil, uint64(n.ID)), uint64(layout.Version)), n.damage.id.Load())
	n.Announce(nodes...)
	full := map[uint32][]uint32{}
	for id, answer := range n.RPC.AskAll(ctx, nodes, topicCopies, question) {
		r := wire.NewReader(answer)
		version, groups := r.Uint32(), []uint32(nil)
		for r.Len() > 0 {
			groups = append(groups, r.Uint32())
		}
		if r.Finish() == nil && version == layout.Version {
			full[id] = groups
		}
	}
	return full
}

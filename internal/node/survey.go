package node

import (
	"context"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
)

const (
	topicSeating = "seating"
	topicCopies  = "copies"
)

// report is how far one node has come in taking seats over.
type report struct {
	version uint32 // of the map that seated counts by
	seated  int    // the seats being handed to it in which it votes
	records uint64 // how many it holds for those being handed to it
}

func (n *Node) report() report {
	layout := n.Map()
	rep := report{version: layout.Version}
	for _, id := range layout.Arrivals()[n.id] {
		s, _ := n.replicas.StatusOf(id)
		rep.records += s.Records
		if s.State == Voting && s.Term == layout.Groups[id][s.Seat].Term {
			rep.seated++
		}
	}
	return rep
}

func (n *Node) answerSeating([]byte) ([]byte, error) {
	rep := n.report()
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, uint64(rep.version)), uint64(rep.seated)), rep.records), nil
}

// survey returns the reports of those of the nodes that answer.
func (n *Node) survey(ctx context.Context, nodes ...uint32) map[uint32]report {
	n.announce(nodes...) // a report by another version of the map is of no use
	reports := map[uint32]report{}
	for id, answer := range n.inquiries.AskAll(ctx, nodes, topicSeating) {
		r := wire.NewReader(answer)
		if rep := (report{r.Uint32(), int(r.Uint32()), r.Uint()}); r.Finish() == nil {
			reports[id] = rep
		}
	}
	return reports
}

// answering returns those of the nodes that answer.
func (n *Node) answering(ctx context.Context, nodes []uint32) []uint32 {
	return slices.Collect(maps.Keys(n.survey(ctx, nodes...)))
}

// answerCopies tells the version of the map, and the groups of which this node has a full copy.
func (n *Node) answerCopies([]byte) ([]byte, error) {
	layout := n.Map()
	b := wire.AppendUint(nil, uint64(layout.Version))
	for _, s := range n.replicas.Status().Replicas {
		if s.State == Voting && !s.Repairing && s.Term == layout.Groups[s.Group][s.Seat].Term {
			b = wire.AppendUint(b, uint64(s.Group))
		}
	}
	return b, nil
}

// fullCopies returns those groups for each of the nodes that answers by the same map.
func (n *Node) fullCopies(ctx context.Context, layout *topology.Map, nodes []uint32) map[uint32][]uint32 {
	n.announce(nodes...)
	full := map[uint32][]uint32{}
	for id, answer := range n.inquiries.AskAll(ctx, nodes, topicCopies) {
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

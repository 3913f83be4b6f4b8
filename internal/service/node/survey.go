package node

import (
	"context"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/service/node/host"
)

const topicSeating = "seating"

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
		if s.State == host.Voting && s.Term == layout.Groups[id][s.Seat].Term {
			rep.seated++
		}
	}
	return rep
}

func (n *Node) informSeating([]byte) ([]byte, error) {
	rep := n.report()
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, uint64(rep.version)), uint64(rep.seated)), rep.records), nil
}

// survey returns the reports of those of the nodes that answer.
func (n *Node) survey(ctx context.Context, nodes ...uint32) map[uint32]report {
	n.announce(nodes...) // a report by another version of the map is of no use
	reports := map[uint32]report{}
	for id, answer := range n.inquiries.InquireAll(ctx, nodes, topicSeating) {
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

package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/peer"
	"github.com/verdict-project/verdict/internal/wire"
)

// surveyPatience is how long a node has to report before it is taken for down.
const surveyPatience = time.Second

// report is how far one node has come in taking seats over.
type report struct {
	node    uint32
	version uint32 // of the map that seated counts by
	seated  int    // the seats being handed to it in which it votes
	records uint64 // how many it holds for those being handed to it
}

func (n *Node) report() report {
	layout := n.Map()
	rep := report{node: n.id, version: layout.Version}
	for _, id := range layout.Arrivals()[n.id] {
		s, _ := n.group(id).status()
		rep.records += s.Records
		if s.State == Voting && s.Term == layout.Groups[id][s.Seat].Term {
			rep.seated++
		}
	}
	return rep
}

func (t *turn) sendReport(to uint32, id uint64, rep report) {
	b := wire.AppendWord(wire.AppendUint(append(t.scratch, tagReport), uint64(rep.version)), id)
	t.send(to, peer.Urgent, wire.AppendUint(wire.AppendUint(b, uint64(rep.seated)), rep.records))
}

// surveys holds the channel on which each survey under way awaits its reports.
type surveys struct{ sync.Map }

func (s *surveys) deliver(id uint64, rep report) {
	if reports, ok := s.Load(id); ok {
		select {
		case reports.(chan report) <- rep:
		default:
		}
	}
}

// survey returns the reports of those of the nodes that answer in time.
func (n *Node) survey(ctx context.Context, nodes ...uint32) map[uint32]report {
	id, arriving := rand.Uint64(), make(chan report, len(nodes))
	n.surveys.Store(id, arriving)
	defer n.surveys.Delete(id)

	t := n.begin()
	for _, to := range nodes {
		if to == n.id {
			n.surveys.deliver(id, n.report())
		} else {
			t.send(to, peer.Urgent, wire.AppendWord(wire.AppendUint(append(t.scratch, tagSurvey), uint64(n.Map().Version)), id))
		}
	}
	t.end()

	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	reports := map[uint32]report{}
	for len(reports) < len(nodes) {
		select {
		case rep := <-arriving:
			reports[rep.node] = rep
		case <-ctx.Done():
			return reports
		}
	}
	return reports
}

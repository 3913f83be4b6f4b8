package model

import (
	"fmt"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// A search with Recovery begins where "verdict recover" ends. The old cluster is not in it, since nothing of that can
// reach the new one but the records on the survivors' disks. The survivors are the last two nodes.

// recoveredTerm is the version of the map that the recovery has made.
const recoveredTerm = 1

// With OldVotes, the last node's vote for the first slot is all that is left of a decision. The other survivor has
// a vote that the decision had outranked. With Retire as well, the last node has a marker in place of its vote.
var (
	oldDecision = paxos.Proposal{Key: "old", Value: slotNames[0] + "-old"}
	oldLoser    = paxos.Proposal{Key: "older", Value: slotNames[0] + "-older"}
)

// recoveredDisk returns a node's disk as the recovery has left it.
func (g *group) recoveredDisk(id int) image {
	rec := replica.Recovery{Holders: g.config(id, false).Holders}
	for seat := range g.Replicas {
		rec.Disks = append(rec.Disks, nodeID(seat))
	}
	rec.Survivors = rec.Disks[g.Replicas-2:]
	batch := replica.Batch{Header: new(rec.Header(nodeID(id)))}
	if nth := id - (g.Replicas - 2); g.OldVotes && nth >= 0 {
		vote, _ := paxos.Record{}.Accept(paxos.Ballot{Round: uint64(nth + 1), Boot: 1}, [...]paxos.Proposal{oldLoser, oldDecision}[nth])
		batch.Writes = []replica.Write{{Slot: slotNames[0], Now: vote}}
	}
	if g.OldVotes && g.Retire && id == g.Replicas-1 {
		batch.Writes, batch.Markers = nil, batch.Markers.With(seal.Marker{Span: span, Stage: seal.Retired})
	}
	return *image{}.with(batch)
}

// isRecovered reports whether an incarnation is one that the recovery wrote to every disk, or a renewal of that.
func (g *group) isRecovered(l replica.Incarnation) bool {
	return g.Recovery && l.Term == recoveredTerm && l.Count == 1 && l.Boot <= mostOfEach
}

// oldDecisions returns what clients had been told before the search, and must be told after it.
func (g *group) oldDecisions() (decisions [len(slotNames)]paxos.Proposal) {
	if decisions[0] = g.decidedBefore; g.OldVotes {
		decisions[0] = oldDecision
	}
	return decisions
}

// Nodes merge survivors by RPC, so these packets are no messages of replicas. A page goes on with a byte of
// replica.Remains, one of the span's stage, and then the records.
const (
	survivorPull packet = "\xff\xffpull"
	survivorPage packet = "\xff\xffpage"
)

func (p packet) asSurvivorPage() (remains replica.Remains, page replica.Changes, ok bool) {
	body, ok := strings.CutPrefix(string(p), string(survivorPage))
	if !ok {
		return 0, page, false
	}
	source := disk{durable: image{records: readCursor(replica.Cursor(body[2:]))}}
	page, _ = source.Changes("", "", false) // it never fails
	return replica.Remains(body[0]), page, true
}

func (p packet) survivorMarkers() (markers *seal.Markers) {
	return markers.With(seal.Marker{Span: span, Stage: seal.Stage(p[len(survivorPage)+1])})
}

// survivorText describes such a packet, and is empty for any other.
func (p packet) survivorText() string {
	if p == survivorPull {
		return "a request for a survivor's records"
	}
	remains, page, ok := p.asSurvivorPage()
	if !ok {
		return ""
	}
	return fmt.Sprintf("the records of a disk that has %s of the old ones: %+v", [...]string{"none", "its own", "all"}[remains], page.Entries) +
		markersText(", and is ", p.survivorMarkers())
}

const askSurvivors = "ask for the survivors' records"

func (n *node) offerMerging(offer offer) {
	if !n.replica.Recovering() {
		return
	}
	offer(askSurvivors, "", func(env *check.Env) {
		n.takeSurvivorPage(n.id, n.survivorPage())
		for id := range n.group.Replicas {
			if id != n.id {
				env.Send(id, survivorPull)
			}
		}
	})
}

func (n *node) survivorPage() packet {
	stored := &n.disk.durable
	return survivorPage + packet([]byte{byte(stored.savedHeader().Remains()), byte(stored.stage())}) + packet(cursorOf(stored.records))
}

func (n *node) takeSurvivorPage(from int, p packet) {
	remains, page, _ := p.asSurvivorPage()
	n.replica.MergeSurvivor(nodeID(from), remains, page, p.survivorMarkers())
}

// receiveMerging reports whether the packet was one of those above.
func (n *node) receiveMerging(env *check.Env, from int, p packet) bool {
	switch {
	case p == survivorPull:
		env.Send(from, n.survivorPage())
	case strings.HasPrefix(string(p), string(survivorPage)):
		n.handle(env, func() { n.takeSurvivorPage(from, p) })
	default:
		return false
	}
	return true
}

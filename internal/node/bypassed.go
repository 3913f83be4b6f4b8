package node

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// A replica reaches a seat's old holder only by way of the new one. If an accepted loss does without the new one, the
// old one would be bypassed, though it is up and may hold the last copy of a decision. So its records are salvaged
// first, and the replica is given the operator's word only then. Like any salvage, that adds records and proves nothing.

// heldWord is an accepted loss that waits for such copies.
type heldWord struct {
	named, formers paxos.Seats
	sources        []uint32 // the first is being copied
	boot           uint64   // marks its pages
	after          replica.Cursor
	asked          time.Time
}

// acceptLoss gives the replica an operator's word, now or once the old holders have been copied.
func (g *group) acceptLoss(named, formers paxos.Seats) {
	sources := g.bypassed(named | formers)
	switch w := g.word; {
	case len(sources) == 0:
		g.word = nil
		g.replica.AcceptLoss(named, formers)
	case w != nil && w.named == named && w.formers == formers && slices.Contains(sources, w.sources[0]):
		// A repeated word must not hold the copy back.
	default:
		g.word = &heldWord{named: named, formers: formers, sources: sources, boot: rand.Uint64()}
	}
}

// bypassed returns the earlier holders of some seats that are in reach and still run their replicas.
func (g *group) bypassed(seats paxos.Seats) (nodes []uint32) {
	layout, succession := g.node.Map(), g.replica.Header().Succession
	for i, mapped := range layout.Groups[g.id] {
		seat := paxos.Seat(i)
		if !seats.Has(seat) {
			continue
		}
		for _, node := range []uint32{mapped.Incumbent().Node, succession.Former[seat].Holder, succession.Earlier[seat].Holder} {
			runs := node == mapped.Incumbent().Node || layout.Lingers(g.id, seat, node)
			if runs && node != g.node.id && node != g.replica.Holder(seat) && g.node.reaches(node) && !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// pullBypassed asks an old holder for its next page, if that is due.
func (g *group) pullBypassed(out *OutputBatch, now time.Time) {
	if g.replica.Voting() || g.replica.Retired() {
		g.word = nil
	}
	w := g.word
	if w == nil || !g.host.repair.mayFetch(true) {
		return
	}
	if !w.asked.IsZero() && (now.Sub(w.asked) < pullTimeout || g.node.links.Underway(w.sources[0], w.asked, pullTimeout)) {
		return
	}
	header := g.replica.Header()
	w.asked = now
	g.transmit(out, &replica.Message{
		Kind: replica.Pull, To: w.sources[0], Seat: header.Seat, Epoch: header.Epoch, Homes: header.Homes,
		Pull: replica.PullRequest{Boot: w.boot, After: w.after, Have: g.memory.Summary(w.after, false)},
	})
}

// takeBypassed takes a page that pullBypassed has asked for.
func (g *group) takeBypassed(out *OutputBatch, m *replica.Message) {
	w := g.word
	if m.From != w.sources[0] || m.Pull.After != w.after {
		return
	}
	g.replica.Salvage(m.Page.Entries)
	g.host.flusher.backlog.Add(int64(len(m.Page.Entries)) * writeOverhead)
	switch w.after = m.Page.Next; {
	case !m.Page.End:
	case m.Page.Unsalvaged:
		return // it is asked again after pullTimeout
	case len(w.sources) > 1:
		w.sources, w.after = w.sources[1:], ""
	default:
		g.word = nil
		g.replica.AcceptLoss(w.named, w.formers)
		return
	}
	w.asked = time.Time{}
	g.pullBypassed(out, time.Now())
}

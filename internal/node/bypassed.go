package node

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// A replica reaches a seat's old holder only by way of the new one. If an accepted loss does without the new one, the
// old one would be bypassed, though it is up and may hold the last copy of a decision. So its records are salvaged
// first, and the replica is given the operator's word only then. Like any salvage, that adds records and proves nothing.
//
// The same goes for a newcomer that was removed. Every disk that knew of its claim may be lost, and the map only says
// that it may have made one. So each such node in reach is copied, unless it says that it runs no replica of the group.

const topicRuns = "runs"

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

// bypassed returns the nodes in reach that may have held a seat before: the old holders of some seats, and removed newcomers.
func (g *group) bypassed(seats paxos.Seats) (nodes []uint32) {
	layout := g.node.Map()
	for i, mapped := range layout.Groups[g.id] {
		seat := paxos.Seat(i)
		for _, n := range layout.Nodes {
			held := seats.Has(seat) && n.ID == mapped.Incumbent().Node || n.Leaving && layout.Lingers(g.id, seat, n.ID)
			if held && n.ID != g.node.id && n.ID != g.replica.Holder(seat) && g.node.reaches(n.ID) && !slices.Contains(nodes, n.ID) {
				nodes = append(nodes, n.ID)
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
	if !w.asked.IsZero() || w.after == "" {
		go g.skipIfIdle(w, w.sources[0])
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
		w.asked = time.Time{}
		g.pullBypassed(out, time.Now())
	case !m.Page.Unsalvaged: // otherwise it is asked again after pullTimeout
		g.nextBypassed(out)
	}
}

// nextBypassed goes on to the next source. After the last it gives the replica the word.
func (g *group) nextBypassed(out *OutputBatch) {
	w := g.word
	if len(w.sources) == 1 {
		g.word = nil
		g.replica.AcceptLoss(w.named, w.formers)
		return
	}
	w.sources, w.after, w.asked = w.sources[1:], "", time.Time{}
	g.pullBypassed(out, time.Now())
}

// skipIfIdle does without a source that runs no replica of the group, and so would never answer a pull.
func (g *group) skipIfIdle(w *heldWord, source uint32) {
	question := wire.AppendUint(wire.AppendUint(nil, uint64(g.id)), uint64(g.node.Map().Version))
	answer, err := g.node.rpc.ask(g.node.ctx, source, topicRuns, question)
	if r := wire.NewReader(answer); err != nil || r.Bool() || r.Finish() != nil {
		return
	}
	out := g.node.outbox.Begin()
	defer out.End()
	if g.enter() {
		if g.word == w && w.sources[0] == source {
			g.nextBypassed(out)
		}
		g.leave(out)
	}
}

// answerRuns tells whether this node runs a replica of a group, or is about to. That takes its store, and a map no older than the asker's.
func (n *Node) answerRuns(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	group, version := r.Uint32(), r.Uint32()
	h, layout := n.replicas.host.Load(), n.Map()
	if r.Finish() != nil || h == nil || layout.Version < version || int(group) >= len(layout.Groups) {
		return nil, errors.New("it cannot tell yet")
	}
	running := h.group(group) != nil // looked at first, since its last flush may hold a claim
	_, wanted := h.seating(layout, group)
	return wire.AppendBool(nil, running || wanted), nil
}

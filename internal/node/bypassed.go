package node

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// A replica reaches a seat's old holder only by way of the new one. If the new one is gone, or has forgotten, an accepted
// loss would bypass the old one, though it is up and may hold the last copy of a decision. So its records are salvaged
// too, and the loss is held back until then. Like any salvage, that adds records and proves nothing.
//
// The same goes for a newcomer that was removed. Every disk that knew of its claim may be lost, and the map only says
// that it may have made one. So each such node in reach is copied, unless it says that it runs no replica of the group.
//
// The nodes to copy are worked out anew until the replica votes, since one may be started while the loss waits.

const topicRuns = "runs"

// lossCopy is what an accepted loss has copied of those nodes.
type lossCopy struct {
	owed   []uint32             // in reach when the word was last given, so it cannot do without them
	copied map[uint32]time.Time // when the last page of each was asked for
	source uint32               // is being copied, or 0 if none is left
	boot   uint64               // marks its pages
	after  replica.Cursor
	asked  time.Time
}

// acceptLoss gives the replica an operator's word. A repeated word lets a copy go on where it is.
func (g *group) acceptLoss(named, formers paxos.Seats) {
	if g.word == nil {
		g.word = &lossCopy{copied: map[uint32]time.Time{}, boot: rand.Uint64()}
	}
	g.word.owed = slices.DeleteFunc(g.uncopied(), func(id uint32) bool { return !g.node.reaches(id) })
	g.replica.AcceptLoss(named, formers)
	g.holdLoss(time.Now())
}

// uncopied returns the old holders and removed newcomers that have not been copied, in reach or not. One that has
// connected again since its copy is among them, since it may have been given its real disk.
func (g *group) uncopied() (nodes []uint32) {
	layout, epoch := g.node.Map(), g.replica.Header().Epoch
	for i, mapped := range layout.Groups[g.id] {
		for _, n := range layout.Nodes {
			held := n.ID == mapped.Incumbent().Node || n.Leaving && layout.Lingers(g.id, paxos.Seat(i), n.ID)
			if !held || n.ID == g.node.id || n.ID == epoch[i].Holder || slices.Contains(nodes, n.ID) {
				continue
			}
			if at, copied := g.word.copied[n.ID]; !copied || g.node.up(n.ID) && g.node.links.BrokeWithin(n.ID, time.Since(at)) {
				nodes = append(nodes, n.ID)
			}
		}
	}
	return nodes
}

// holdLoss tells the replica whom an accepted loss must wait for: the heirs in reach, and any node that is still to
// be copied here. To the replica that one is an heir that never claims, which holds back a loss and nothing else.
func (g *group) holdLoss(now time.Time) {
	heirs := g.heirs(now)
	if g.replica.Voting() || g.replica.Retired() {
		g.word = nil
	}
	if w := g.word; w != nil {
		sources := slices.DeleteFunc(g.uncopied(), func(id uint32) bool { return !slices.Contains(w.owed, id) && g.stayedDown(id, now) })
		if !slices.Contains(sources, w.source) {
			w.source, w.after, w.asked = append(sources, 0)[0], "", time.Time{}
		}
		if w.source != 0 {
			heirs[g.replica.Header().Seat] = math.MaxUint32
		}
	}
	g.replica.SetHeirs(heirs)
}

// pullBypassed asks an old holder for its next page, if that is due.
func (g *group) pullBypassed(out *OutputBatch, now time.Time) {
	w := g.word
	if w == nil || w.source == 0 || !g.node.up(w.source) || !g.host.repair.mayFetch(true) {
		return
	}
	if !w.asked.IsZero() && (now.Sub(w.asked) < pullTimeout || g.node.links.Underway(w.source, w.asked, pullTimeout)) {
		return
	}
	if !w.asked.IsZero() || w.after == "" {
		go g.skipIfIdle(w, w.source, now)
	}
	header := g.replica.Header()
	w.asked = now
	g.transmit(out, &replica.Message{
		Kind: replica.Pull, To: w.source, Seat: header.Seat, Epoch: header.Epoch, Homes: header.Homes,
		Pull: replica.PullRequest{Boot: w.boot, After: w.after, Have: g.memory.Summary(w.after, false)},
	})
}

// takeBypassed takes a page that pullBypassed has asked for.
func (g *group) takeBypassed(out *OutputBatch, m *replica.Message) {
	w := g.word
	if m.From != w.source || m.Pull.After != w.after || w.asked.IsZero() {
		return
	}
	g.replica.Salvage(m.Page.Entries)
	g.host.flusher.backlog.Add(int64(len(m.Page.Entries)) * writeOverhead)
	switch w.after = m.Page.Next; {
	case !m.Page.End:
		w.asked = time.Time{}
		g.pullBypassed(out, time.Now())
	case !m.Page.Unsalvaged: // otherwise it is asked again after pullTimeout
		g.nextBypassed(out, w.asked)
	}
}

// nextBypassed notes that the source had no more to give when it was asked, and goes on to the next.
func (g *group) nextBypassed(out *OutputBatch, asked time.Time) {
	w, now := g.word, time.Now()
	w.owed = slices.DeleteFunc(w.owed, func(id uint32) bool { return id == w.source })
	w.copied[w.source], w.source = asked, 0
	g.holdLoss(now)
	g.pullBypassed(out, now)
}

// skipIfIdle does without a source that runs no replica of the group, and so would never answer a pull.
func (g *group) skipIfIdle(w *lossCopy, source uint32, asked time.Time) {
	question := wire.AppendUint(wire.AppendUint(nil, uint64(g.id)), uint64(g.node.Map().Version))
	answer, err := g.node.rpc.ask(g.node.ctx, source, topicRuns, question)
	if r := wire.NewReader(answer); err != nil || r.Bool() || r.Finish() != nil {
		return
	}
	out := g.node.outbox.Begin()
	defer out.End()
	if g.enter() {
		if g.word == w && w.source == source {
			g.nextBypassed(out, asked)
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

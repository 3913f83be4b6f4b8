package node

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// A replica reaches a seat's old holder only by way of the new one. If the new one is gone, or has forgotten, an accepted
// loss would bypass the old one, though it is up and may hold the last copy of a decision. So its records are salvaged
// too, and the loss is held back until then. Like any salvage, that adds records and proves nothing.
//
// The same goes for a newcomer that was removed. Every disk that knew of its claim may be lost, and the map only says
// that it may have made one. And a node that runs no replica of the group may still have records of it: a newcomer that
// was removed before its claim, or any member that has handed a seat over. Those answer from their stores, once
// they have salvaged their damaged files into them.
//
// This node's map may be old, as the founding file or a restored disk has it, and the group that would tell may be the
// one that is lost. So every member is asked, even if the map shows no change, and so is a node that the map lacks but
// that has dialled this one. A node answers only once its store is open and it believes a map, which it then spreads.
//
// A node that has left may have the last copy too, since a removal ends with a member down. For as long as it runs it dials
// every member (keepLinks), and is copied like one that the map lacks. With TLS it gets no link, or whoever held its key could
// plant decisions. The loss then waits until an operator has stopped it, and has given the word again.
//
// The nodes to copy are worked out anew until the replica votes, since one may be started while the loss waits.

const topicSpare = "spare"

// lossCopy is what an accepted loss has copied of those nodes.
type lossCopy struct {
	unmapped []uint32             // have been connected since the word was last given, though the map lacked them
	owed     []uint32             // in reach when the word was last given, so it cannot do without them
	copied   map[uint32]time.Time // when the last page of each was first asked for
	source   uint32               // is being copied, or 0 if none is left
	// A page is marked with boot, plus the number of pages that had been asked for by then. To ask again does not count.
	boot, pages uint64
	after       replica.Cursor
	// asked is when the present page was last asked for, or zero. It may answer the first pull, and so is as old as that.
	asked, firstAsked time.Time
	latest            bool      // no later map had been decided when the word was last given
	shutOut           []string  // removed nodes that have been refused a link since then, or just before the first word
	repeated          time.Time // when the word was last given, or zero if that was the first
}

// marks reports whether a page answers any of the loss's pulls.
func (w *lossCopy) marks(m *replica.Message) bool { return m.Pull.Boot-w.boot <= w.pages }

// acceptLoss gives the replica an operator's word. A repeated word lets a copy go on where it is.
// Nothing shows that a stranger is in reach but its answer, so the caller names those that are silent.
func (g *group) acceptLoss(named, formers paxos.Seats, unmapped, silent []uint32, latest bool) {
	if g.word == nil {
		g.word = &lossCopy{copied: map[uint32]time.Time{}, boot: rand.Uint64()}
	} else {
		g.word.repeated = time.Now()
	}
	g.word.unmapped, g.word.latest, g.word.shutOut = slices.Clone(unmapped), latest, nil
	g.word.owed = slices.DeleteFunc(g.uncopied(), func(id uint32) bool { return !g.node.up(id) || slices.Contains(silent, id) })
	g.replica.AcceptLoss(named, formers)
	g.holdLoss(time.Now())
}

// uncopied returns the nodes that may have records from another seat and have not been copied, in reach or not. One
// that has connected again since its copy is among them, since it may have been given its real disk. So is one that
// was copied before the last claim of a seat, and is still up.
func (g *group) uncopied() (nodes []uint32) {
	layout, epoch, own := g.node.Map(), g.replica.Header().Epoch, g.replica.Header().Seat
	unmapped := slices.DeleteFunc(slices.Clone(g.word.unmapped), func(id uint32) bool { return !g.node.isUnmapped(id) })
	for _, id := range append(unmapped, g.node.otherMembers()...) {
		if seat, seated := layout.SeatOf(g.id, id); seated && (id == epoch[seat].Holder || id != layout.Groups[g.id][seat].Incumbent().Node && seat != own) {
			continue // the replica itself waits for a holder, or for another seat's heir
		}
		if at, copied := g.word.copied[id]; !copied || g.node.up(id) && (g.node.links.BrokeWithin(id, time.Since(at)) || !g.copiedSinceClaims(id)) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// isUnmapped reports whether a node is no member, and yet may have a link. A later map may have it, or it has left.
func (n *Node) isUnmapped(id uint32) bool {
	_, member := n.Map().Node(id)
	return !member && (n.cfg.Guard == nil || !n.hasLeft(id))
}

// shutOut names the removed nodes that still run, as their attempts to connect with TLS show. Only an attempt after since counts.
func (n *Node) shutOut(since, now time.Time) (names []string) {
	for name, at := range n.farewells.Range {
		if at := at.(time.Time); at.After(since) && now.Sub(at) < unreachableAfter {
			names = append(names, name.(string))
		}
	}
	return names
}

// unmapped returns those of them that are connected. One that has gone away holds nothing up, whoever it was.
func (n *Node) unmapped() []uint32 {
	return slices.DeleteFunc(n.peers.AllConnected(), func(id uint32) bool { return !n.isUnmapped(id) })
}

// silentStrangers returns those that do not answer, of the strangers in the map and the given ones.
func (n *Node) silentStrangers(unmapped []uint32) []uint32 {
	neighbours := n.neighbours()
	strangers := slices.DeleteFunc(append(n.otherMembers(), unmapped...), func(id uint32) bool { return slices.Contains(neighbours, id) })
	answering := n.answering(n.ctx, strangers)
	return slices.DeleteFunc(strangers, func(id uint32) bool { return slices.Contains(answering, id) })
}

// holdLoss tells the replica whom an accepted loss must wait for: the heirs, and any node that is still to
// be copied here. To the replica that one is an heir that never claims, which holds back a loss and nothing else.
func (g *group) holdLoss(now time.Time) {
	header := g.replica.Header()
	g.noteHandOver(&header.Epoch, now)
	heirs, own := g.heirs(), header.Seat
	heirs[own] = 0 // that one would never hear of the word. It is copied here, and its pages show any claim
	if g.replica.Voting() || g.replica.Retired() {
		g.word = nil
	}
	if w := g.word; w != nil {
		g.replica.DateLoss(uint32(now.Unix()))
		heir := g.node.Map().Groups[g.id][own].Node
		gone := func(id uint32) bool { return id != heir && !slices.Contains(w.owed, id) && g.stayedDown(id, now) }
		w.unmapped = append(slices.DeleteFunc(w.unmapped, gone), g.node.unmapped()...)
		slices.Sort(w.unmapped)
		w.unmapped = slices.Compact(w.unmapped)
		w.shutOut = slices.Compact(slices.Sorted(slices.Values(append(w.shutOut, g.node.shutOut(w.repeated, now)...))))
		mayRun := g.node.shutOut(time.Time{}, now) // if it was stopped just before the word was repeated, time will show
		sources := slices.DeleteFunc(g.uncopied(), gone)
		if !slices.Contains(sources, w.source) {
			w.source, w.after, w.asked = append(sources, 0)[0], "", time.Time{}
		}
		if w.source != 0 || len(w.shutOut)+len(mayRun)+len(g.otherMajority())+len(g.successorsAway())+len(g.unasked()) > 0 || g.tooEarly(now) {
			heirs[own] = math.MaxUint32
		}
	}
	g.replica.SetHeirs(heirs)
}

// Only the clock puts a loss after one that every disk in reach has forgotten (replica/generation.go). But each node that
// takes the word begins a generation above the last, so several would run ahead of the clock, and a loss soon afterwards would
// begin below them. So a loss neither begins a generation nor takes effect until the clock has passed every one that it knows of.
// And a node that has forgotten one has since opened its store, so it waits for more than a generation after that.

// longestClockWait bounds that wait. A generation that is further ahead comes from another clock, which may be years out.
const longestClockWait = 30 * time.Second

// tooEarly reports whether an accepted loss waits for the clock. By the same time, every node that runs has dialled this one.
func (g *group) tooEarly(now time.Time) bool {
	header, count := g.replica.Header(), uint32(0)
	for seat := range header.Epoch {
		count = max(count, header.Epoch[seat].Count, header.Succession.Former[seat].Count)
	}
	left := generationEnds(count).Sub(now)
	return left > 0 && left <= longestClockWait || now.Sub(g.host.began) < unreachableAfter
}

// generationEnds returns from when [replica.Replica.DateLoss] leads to a later generation than that of an incarnation's Count.
func generationEnds(count uint32) time.Time {
	const firstDated, firstGeneration, secondsPerGeneration, countsPerGeneration = 1_767_225_600, 1 << 21, 2, 1 << 3
	return time.Unix(firstDated+(int64(count/countsPerGeneration)+1-firstGeneration)*secondsPerGeneration, 0)
}

// heirsAway names the heirs that are out of reach, and not known to have claimed their seats.
func (g *group) heirsAway() (names []string) {
	epoch, terms := g.replica.Header().Epoch, g.heirs()
	for i, seat := range g.node.Map().Groups[g.id] {
		if terms[i] > epoch[i].Term && !g.node.reaches(seat.Node) {
			names = append(names, g.node.nameOf(seat.Node))
		}
	}
	return names
}

// Why a loss leaves no seat with two holders that vote. It does without the majority that would have flushed each claim
// (fence.go), and the disks in reach may have forgotten any claim. So it takes every node to have voted that the map allows
// to have: a seat's holder, its old holder, and in any moving seat a removed newcomer. It waits until
//
//   - the newest holder of each other seat has claimed it (heirs), so that the epoch fences all the earlier ones;
//   - it has copied each node in reach since those claims (uncopied), which has thereby flushed them or runs no replica;
//   - the rest cannot fill a majority of the seats (otherMajority), so that every quorum hears of the claims.
//
// An old holder does not wait for a claim in its own seat, so nothing fences a later holder there. It
// must copy every node that may be one, the heir and each removed newcomer, and retires if one has claimed.
//
// A map that no node in reach has may have given a seat to any member that is staying, and nothing here would fence that
// holder. So unless the group that decides the next map knows of none, the loss waits to hear from each member that lacks a seat
// in some group, or is handing one over (unasked). Any group counts, since the one that decides the map may be this one, and will then release the others.
//
// A node that is lost for good stops counting once it is started on an empty disk. It need not stay up: one that was
// replaced at its own address cannot run beside its replacement. But that one's answer shows nothing, since an address may have moved.

// displacedBy returns the node in reach that has been given the address of a leaving one, or 0.
func (n *Node) displacedBy(id uint32) uint32 {
	layout := n.Map()
	if old, _ := layout.Node(id); old.Leaving {
		for _, other := range layout.Nodes {
			if other.ID > id && other.Address == old.Address && (other.ID == n.id || n.peers.Connected(other.ID)) {
				return other.ID
			}
		}
	}
	return 0
}

// unfenced reports whether an earlier holder is out of reach, and may not know of the claims.
func (g *group) unfenced(id uint32) bool { return !g.node.reaches(id) && !g.copiedSinceClaims(id) }

// displacedFormers names those of them that cannot start while the node that has their address runs.
func (g *group) displacedFormers() (names []string) {
	for _, id := range g.node.Map().Formers(g.id) {
		if g.unfenced(id) && g.node.displacedBy(id) != 0 {
			names = append(names, g.node.nameOf(id))
		}
	}
	return names
}

// copiedSinceClaims reports whether an accepted loss has copied a node since a seat last changed hands.
func (g *group) copiedSinceClaims(id uint32) bool {
	return g.word != nil && g.word.copied[id].After(g.copying.handedOver)
}

// removedAway names the removed newcomers that may hold a seat without knowing of a later claim.
func (g *group) removedAway() (names []string) {
	layout := g.node.Map()
	for _, id := range layout.Formers(g.id) {
		if _, seated := layout.SeatOf(g.id, id); !seated && g.unfenced(id) {
			names = append(names, g.node.nameOf(id))
		}
	}
	return names
}

// successorsAway is removedAway for a replica that is handing its seat over, and otherwise empty.
func (g *group) successorsAway() []string {
	if header := g.replica.Header(); header.Term >= g.node.Map().Groups[g.id][header.Seat].Term {
		return nil
	}
	return g.removedAway()
}

// unasked names the members out of reach to which a later map may have given a seat, unless they have been copied.
func (g *group) unasked() (names []string) {
	if g.word == nil || g.word.latest {
		return nil
	}
	layout := g.node.Map()
	for _, other := range layout.Nodes {
		if _, copied := g.word.copied[other.ID]; copied || other.Leaving || g.node.reaches(other.ID) {
			continue
		}
		lacksIt := func(seats []topology.Seat) bool {
			return !slices.ContainsFunc(seats, func(seat topology.Seat) bool { return seat.Node == other.ID })
		}
		if slices.ContainsFunc(layout.Groups, lacksIt) {
			names = append(names, other.Name)
		}
	}
	return names
}

// hasLatestMap reports whether the group that decides the next map says in time that there is none.
// It does not ask if every member has a seat in every group, since the answer then changes nothing.
func (n *Node) hasLatestMap() bool {
	if layout := n.Map(); len(layout.Nodes) == len(layout.Groups[0]) {
		return false
	}
	ctx, cancel := context.WithTimeout(n.ctx, rpcTimeout/2)
	defer cancel()
	_, err := n.LatestMap(ctx)
	return err == nil
}

// otherMajority names the nodes out of reach, if they could fill a majority of the seats.
func (g *group) otherMajority() (names []string) {
	seats, removed, open := g.node.Map().Groups[g.id], g.removedAway(), 0
	for _, seat := range seats {
		switch {
		case !g.node.reaches(seat.Node):
			names = append(names, g.node.nameOf(seat.Node))
		case seat.Moving() && g.unfenced(seat.From):
			names = append(names, g.node.nameOf(seat.From))
		case seat.Moving():
			open++
		}
	}
	if len(names)+min(open, len(removed)) < paxos.Majority(len(seats)) {
		return nil
	}
	if open > 0 {
		names = append(names, removed...)
	}
	return names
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
	header := g.replica.Header()
	if w.asked.IsZero() {
		w.pages, w.firstAsked = w.pages+1, now
	}
	w.asked = now
	pull := replica.Message{
		Kind: replica.Pull, To: w.source, Seat: header.Seat, Epoch: header.Epoch, Homes: header.Homes,
		Pull: replica.PullRequest{Boot: w.boot + w.pages, After: w.after, Have: g.memory.Summary(w.after, false)},
	}
	transmit(out, g.id, &pull)
	// One of the two is answered, by a page.
	question := wire.AppendString(wire.AppendUint(wire.AppendUint(nil, uint64(g.node.id)), uint64(g.id)), string(pull.Append(nil)))
	out.Send(w.source, peer.Bulk, rpcRequest(out, 0, topicSpare, question))
}

// takeBypassed takes a page that pullBypassed has asked for.
func (g *group) takeBypassed(out *OutputBatch, m *replica.Message) {
	w := g.word
	if m.From != w.source || m.Pull.Boot != w.boot+w.pages || m.Pull.After != w.after || w.asked.IsZero() {
		return
	}
	g.replica.Receive(m) // for its epoch alone, which may show that a seat has passed on, even this replica's
	g.replica.Salvage(m.Page.Entries)
	g.host.flusher.backlog.Add(int64(len(m.Page.Entries)) * writeOverhead)
	switch w.after = m.Page.Next; {
	case !m.Page.End:
		w.asked = time.Time{}
	case !m.Page.Unsalvaged:
		w.owed = slices.DeleteFunc(w.owed, func(id uint32) bool { return id == w.source })
		w.copied[w.source], w.source = w.firstAsked, 0
		g.holdLoss(time.Now())
	default:
		return // it is asked again after pullTimeout
	}
	g.pullBypassed(out, time.Now())
}

// answerSpare serves such a pull from the store, unless this node runs a replica of the group or is about to.
func (n *Node) answerSpare(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	from, group := r.Uint32(), r.Uint32()
	pull, err := replica.DecodeMessage(from, n.id, []byte(r.Text()))
	h, layout := n.replicas.host.Load(), n.Map()
	if err != nil || r.Finish() != nil || pull.Kind != replica.Pull || int(group) >= len(layout.Groups) {
		return nil, wire.ErrMalformed
	}
	if h == nil || h.group(group) != nil {
		return nil, nil
	}
	if _, wanted := h.seating(layout, group); wanted {
		return nil, nil
	}
	reply, err := h.sparePage(layout, group, &pull.Pull)
	if err != nil {
		h.fail(err)
		return nil, err
	}
	page := replica.Message{Kind: replica.Page, To: from, Seat: pull.Seat, Epoch: pull.Epoch, Homes: pull.Homes, Pull: pull.Pull, Page: reply}
	page.Pull.Have = ""
	out := n.outbox.Begin()
	defer out.End()
	transmit(out, group, &page)
	return nil, nil
}

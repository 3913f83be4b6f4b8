package model

import (
	"errors"
	"fmt"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Disks that forget one after another. The promises hold while at most a minority has forgotten at any one moment, and a
// replica that votes again has no longer forgotten. So with Scenario.LaterLosses such a replica hands its loss on to any
// node, which may then lose its disk in turn. DiskLosses thus bounds the disks that have forgotten at one moment.
//
// A loss is handed on by a message, since the searches rely on budgets that only shrink, and on nodes that see only themselves.

// losses is a node's account of them, which outlasts its disks.
type losses struct {
	// suffered are yet to be handed on, and allowed were handed to this node and are yet to be suffered.
	suffered, allowed uint8
	// sent and taken number those handed to and by each node, so that a repeated message counts once.
	sent, taken [paxos.MaxSeats + 2]uint8
	// snapshot is an earlier image, to which a later loss may put the disk back.
	snapshot *image
}

const (
	laterLosses    = "later losses"
	lossesHandedOn = "losses handed on"
	laterSnapshots = "snapshots for later losses"
	goalLaterLoss  = "a disk lost after another had caught up"

	// lossPacket goes on with a byte for its number.
	lossPacket packet = "\xff\xffloss"
)

// noteLoss notes that the node's disk has forgotten.
func (n *node) noteLoss() {
	if n.group.LaterLosses > 0 {
		n.losses.suffered++
	}
}

// spendLoss uses up a loss that was handed to the node.
func (n *node) spendLoss(env *check.Env) {
	n.losses.allowed--
	env.Reach(goalLaterLoss)
}

// losesLater reports whether a loss may be handed to the node.
func (s *Scenario) losesLater(id int) bool {
	return s.LaterLosses > 0 && (id == 0 || !s.Snapshots)
}

func (n *node) offerHandingOn(offer offer) {
	if n.losses.suffered == 0 || !n.replica.Voting() || n.replica.Gated() {
		return
	}
	if g := n.group; g.Snapshots && n.id != g.Replicas-g.DiskLosses {
		return
	}
	for id := range n.group.nodes() {
		if !n.group.losesLater(id) {
			continue
		}
		offer("having caught up, let "+nodeName(id)+" lose its disk", lossesHandedOn, func(env *check.Env) {
			env.Observe(doomed{})
			if n.losses.suffered--; id == n.id {
				n.losses.allowed++
				return
			}
			n.losses.sent[id]++
			env.Send(id, lossPacket+packet([]byte{n.losses.sent[id]}))
		})
	}
}

func (p packet) asLoss() (number uint8, ok bool) {
	body, ok := strings.CutPrefix(string(p), string(lossPacket))
	if !ok {
		return 0, false
	}
	return body[0], true
}

// lossText describes such a packet, and is empty for any other.
func (p packet) lossText() string {
	if number, ok := p.asLoss(); ok {
		return fmt.Sprintf("its turn to lose a disk, number %d", number)
	}
	return ""
}

// receiveLoss reports whether the packet handed a loss on.
func (n *node) receiveLoss(from int, p packet) bool {
	number, ok := p.asLoss()
	if ok && number == n.losses.taken[from]+1 {
		n.losses.taken[from]++
		n.losses.allowed++
	}
	return ok
}

func (n *node) offerLaterLoss(offer offer) {
	g, l := n.group, &n.losses
	if g.losesLater(n.id) && !g.Snapshots && !g.Wipes && l.snapshot == nil {
		offer("take a snapshot of the disk", laterSnapshots, func(env *check.Env) {
			env.Observe(doomed{})
			n.takeSnapshot()
		})
	}
	if l.allowed == 0 {
		return
	}
	lose := func(name string, to *image, evidence replica.Standing) {
		offer(name, laterLosses, func(env *check.Env) {
			n.spendLoss(env)
			n.putBack(*to, evidence)
		})
	}
	if l.snapshot != nil {
		lose("in turn, go back to the snapshot, unnoticed", l.snapshot, replica.Unknown)
	}
	if g.Snapshots {
		return
	}
	if l.snapshot != nil {
		lose("in turn, go back to the snapshot, and notice", l.snapshot, replica.Behind)
	}
	if lose("in turn, wipe the disk, and notice", &image{}, replica.Behind); !g.Wipes {
		lose("in turn, wipe the disk, and take it for new", &image{}, replica.Current)
	}
}

// onlyAnswers reports whether the node has suffered a later loss in a search with Snapshots. It then begins nothing by
// itself. Without that, and with more than one node that hands a loss on, the proof for five replicas does not end.
func (n *node) onlyAnswers() bool {
	return n.group.Snapshots && n.group.losesLater(n.id) && (n.losses.suffered > 0 || n.spared) && !n.calm
}

func (n *node) takeSnapshot() {
	snapshot := n.disk.durable
	n.losses.snapshot = &snapshot
}

func (s *Scenario) validateLaterLosses() error {
	switch {
	case s.LaterLosses == 0:
	case s.DiskLosses == 0 || s.DiskLosses+s.Lost+once(s.Spared) > s.mostUnnoticed():
		return errors.New("later-losses needs disk losses, which with lost and spared nodes must be a minority of the replicas")
	case s.Snapshots && (s.LaterLosses > 1 || s.Forming || s.Recovery || s.Vouches || s.Spared):
		return errors.New("snapshots allows one later loss, which cannot go with forming, recovery, vouches or spared")
	}
	return nil
}

package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Why a group cannot decide, in words that tell an operator what to do.

// census lists the addresses of a group's replicas in reach, by state. A new holder
// does not count itself: it has lost nothing, and the seat is still another's.
type census map[ReplicaState][]string

// The states that a replica has only in a census.
const (
	abstaining ReplicaState = "abstaining" // it would vote, but for a disk that is full or has hung
	gone       ReplicaState = "gone"       // it has been declared lost, and is listed though it is out of reach
	// arriving has claimed the seat from an earlier holder, who is in reach. If that one is not, it is orphaned.
	arriving ReplicaState = "arriving"
	orphaned ReplicaState = "orphaned"
	// entitled has also copied that holder's disk, which was current. It votes once a majority is known to be.
	entitled ReplicaState = "entitled"
	// These two list the Unknown ones again: by the disks that are in doubt, and as the arguments of a vouch.
	suspects, vouches ReplicaState = "suspects", "vouches"
	// lateVouches has those arguments in place of vouches for a disk that was parked: see rule 4 of replica/parking.go.
	lateVouches ReplicaState = "late vouches"
)

// current counts the disks that are known to be current.
func (c census) current() int { return len(c[Voting]) + len(c[entitled]) }

// allowsCatchUp reports whether enough whole disks are in reach for a lost one to show its claim: see replica/reticence.go.
func (c census) allowsCatchUp(majority int) bool {
	current := c.current() + len(c[arriving]) + len(c[abstaining])
	return current >= majority || current+len(c[Unknown]) > majority
}

func (g *Group) census() census {
	header, layout, reach := g.replica.Header(), g.node.Map(), census{}
	for seat, incarnation := range header.Epoch[:header.Epoch.Size()] {
		s, own, handOver := g.copying.Said(paxos.Seat(seat)), paxos.Seat(seat) == header.Seat, layout.Groups[g.id][seat]
		state, inheriting, former := stateOf(s.Joined, s.Standing), s.Inheriting, g.formerHolder(paxos.Seat(seat))
		succession, list := s.Succession, vouches
		if own && header.Unwitnessed || !own && s.Unwitnessed {
			list = lateVouches
		}
		if own {
			state, inheriting, succession = g.State(), !header.Joined && handOver.Moving() && handOver.Node == g.node.ID, &header.Succession
		}
		inheritance, inherited := succession.Inheritance(paxos.Seat(seat))
		switch {
		case incarnation.Lost():
			state = gone
		case own && g.Unclaimed(), !own && !(g.node.Up(incarnation.Holder) && g.copying.HeardFrom(paxos.Seat(seat))):
			continue
		case !own && g.dismissed(paxos.Seat(seat), incarnation.Holder):
			continue // it runs no replica any more, whatever its last page said
		case !inheriting && state != Behind && state != Blank && g.node.IsDrained(incarnation.Holder):
			state = Parked
		case inheriting && inherited: // it counts as the old holder's disk would
			state = map[replica.Standing]ReplicaState{replica.Current: entitled, replica.Unknown: Unknown, replica.Behind: Behind}[inheritance]
		case inheriting && g.node.IsLost(former):
			state = Behind
		case inheriting && former != 0 && g.node.Reaches(former):
			state = arriving
		case inheriting:
			state = orphaned
		case state == Voting && g.node.Abstains(incarnation.Holder):
			state = abstaining
		}
		holder, _ := layout.Node(incarnation.Holder)
		reach[state] = append(reach[state], holder.Address)
		if names := g.node.AlsoInDoubt(succession, incarnation.Holder); state == Unknown && inheriting && len(names) > 0 {
			reach[suspects] = append(reach[suspects], holder.Address+" (or of "+strings.Join(names, " or ")+", whose seat it is taking over)")
			reach[list] = append(reach[list], holder.Address+" --also "+strings.ReplaceAll(strings.Join(names, " --also "), "#", `\#`))
		} else if state == Unknown {
			reach[suspects], reach[list] = append(reach[suspects], holder.Address), append(reach[list], holder.Address)
		}
	}
	return reach
}

// AlsoInDoubt names the other nodes on whose disks a new holder's inheritance rests.
func (n Node) AlsoInDoubt(s *replica.Succession, newHolder uint32) (names []string) {
	if other := s.Inherited.Holder; other != 0 && other != newHolder {
		names = append(names, n.NameOf(other))
	}
	return names
}

// formerHolder returns the node whose disk the new holder of a seat has to copy, or 0.
func (g *Group) formerHolder(seat paxos.Seat) uint32 {
	header := g.replica.Header()
	return cmp.Or(header.Succession.Predecessor(seat), g.node.Map().Groups[g.id][seat].From)
}

// claimedByNewHolder reports whether a seat's holder is known to have claimed it, and not to vote yet.
func (g *Group) claimedByNewHolder(seat paxos.Seat) bool {
	if seat == g.replica.Header().Seat {
		return g.replica.Inheriting() && !g.Unclaimed()
	}
	return g.copying.Said(seat).Inheriting && g.copying.HeardFrom(seat)
}

// lastClaimant returns the node whose disk stands for a seat: its holder, or the former one until a new holder has copied that.
func (g *Group) lastClaimant(seat paxos.Seat) uint32 {
	header, succession := g.replica.Header(), g.copying.Said(seat).Succession
	if seat == header.Seat {
		succession = &header.Succession
	}
	if _, inherited := succession.Inheritance(seat); g.claimedByNewHolder(seat) && !inherited {
		return g.formerHolder(seat)
	}
	return header.Epoch[seat].Holder
}

// mayHaveClaimed returns the new holder that has given notice for a seat whose old holder does not vote, or 0.
func (g *Group) mayHaveClaimed(seat paxos.Seat) uint32 {
	header, said := g.replica.Header(), g.copying.Said(seat)
	if seat == header.Seat && g.replica.Voting() || g.copying.HeardFrom(seat) && stateOf(said.Joined, said.Standing) == Voting {
		return 0
	}
	return header.Succession.Granted[seat].Holder
}

// dismissed reports whether a node has no part in a seat, by a map that is no older than the replica's epoch.
func (g *Group) dismissed(seat paxos.Seat, node uint32) bool {
	mapped := g.node.Map().Groups[g.id][seat]
	return node != 0 && !mapped.Names(node) && mapped.Term >= g.replica.Header().Epoch[seat].Term
}

// awaitsFounder reports whether a seat in reach was blank when last heard, and is still in the
// incarnation in which the group formed. It has lost nothing, and joins as soon as it hears of that.
func (g *Group) awaitsFounder() bool {
	header := g.replica.Header()
	for seat, incarnation := range header.Epoch[:header.Epoch.Size()] {
		s := g.copying.Said(paxos.Seat(seat))
		if incarnation == header.Founders[seat] && s.Heard && !s.Withheld && stateOf(s.Joined, s.Standing) == Blank && g.node.Up(incarnation.Holder) {
			return true
		}
	}
	return false
}

// missing names the nodes that the group waits for.
type missing struct {
	away  []string // out of this node's reach
	stuck []string // in reach, but their disks are full, have hung or are not open
	// drained are in reach, and wait for their reboots.
	drained []string
	// displaced are those that are away, and cannot start while the node that has their address runs.
	displaced []string
	// removed had claimed their seats, but the map has given those to others, and there may be no replica to copy.
	removed []string
	// lingering are those of them that would run one, on their own disks.
	lingering []string
	// A replica which cannot vote has yet to copy these to their end.
	inReach []string
}

func (g *Group) missing() (m missing) {
	header := g.replica.Header()
	for seat := range paxos.Seat(header.Epoch.Size()) {
		for _, node := range slices.Compact([]uint32{header.Epoch[seat].Holder, g.lastClaimant(seat), g.mayHaveClaimed(seat)}) {
			switch name := g.node.NameOf(node); {
			case node == 0 || g.node.IsLost(node):
			case g.dismissed(seat, node):
				m.removed = append(m.removed, name)
			case g.leftUnfinished(seat, node) && !g.node.Reaches(node):
				m.removed, m.lingering = append(m.removed, name), append(m.lingering, name)
			case g.leftUnfinished(seat, node) && node != header.Epoch[seat].Holder:
				m.removed = append(m.removed, name) // if it never voted, the next holder cannot inherit from it
			case !g.node.Reaches(node):
				if m.away = append(m.away, name); g.node.isDisplaced(node) {
					m.displaced = append(m.displaced, name)
				}
			case g.node.IsDrained(node):
				m.drained = append(m.drained, name)
			case g.node.Abstains(node):
				m.stuck = append(m.stuck, name)
			}
		}
	}
	if g.replica.Voting() || g.replica.Retired() {
		return m
	}
	seats := g.replica.Missing()
	for seat := range paxos.Seat(header.Epoch.Size()) {
		if seats.Has(seat) && g.node.Reaches(g.replica.Holder(seat)) && g.replica.Copies(seat) {
			m.inReach = append(m.inReach, g.holderName(seat))
		}
	}
	return m
}

// isDisplaced reports whether a node is leaving, and a node in reach has been given its address.
func (n Node) isDisplaced(id uint32) bool {
	layout := n.Map()
	old, _ := layout.Node(id)
	return old.Leaving && slices.ContainsFunc(layout.Nodes, func(other topology.Node) bool {
		return other.ID > id && other.Address == old.Address && (other.ID == n.ID || n.Peers.Connected(other.ID))
	})
}

// leftUnfinished reports whether a node was granted a seat, and was removed before it was known to vote there.
func (g *Group) leftUnfinished(seat paxos.Seat, node uint32) bool {
	layout := g.node.Map()
	n, _ := layout.Node(node)
	mapped := layout.Groups[g.id][seat]
	return node == mapped.Skipped.Node || n.Leaving && mapped.Moving() && node == mapped.Node
}

// inDoubt reports whether enough replicas are in reach for a majority, but some of their disks may have been rolled
// back, and only a node that is missing could show it. No timer ends that wait: see replica.Replica.TryEndCatchUp.
func inDoubt(c census, m missing, size int) bool {
	majority := paxos.Majority(size)
	return c.current() < majority && c.current()+len(c[Unknown]) >= majority && len(m.away)+len(m.stuck)+len(m.removed) > 0
}

// cures says what ends the wait of a group that is in doubt, the safest first.
func cures(c census, m missing, size int) string {
	majority, awaited := paxos.Majority(size), slices.Concat(m.away, m.stuck, m.removed)
	text := fmt.Sprintf("the disk of %s may have been rolled back, as after any reboot, so the group waits for %s.", commas(c[suspects]), commas(awaited))
	if len(m.away) > 0 {
		text += " Start or reconnect " + commas(m.away) + "."
	}
	if len(m.stuck) > 0 {
		text += " Mend the disk of " + commas(m.stuck) + ", which is full, has hung or is not open."
	}
	if len(m.lingering) > 0 {
		text += " Start " + commas(m.lingering) + " once more on its own disk, though it has been removed."
	} else if len(m.removed) > 0 {
		text += " The seat of " + commas(m.removed) + " has been given to another node since, so that wait may never end."
	} else if c.current()+len(c[Unknown]) > majority {
		text += " If its disk is lost for good, start " + commas(awaited) + " on an empty disk, or give it up with 'verdict node lost " + strings.Join(awaited, " ") + "'."
	}
	enough, next := slices.Concat(c[vouches], c[lateVouches])[:majority-c.current()], " Or"
	if len(enough) > len(c[vouches]) && len(awaited) > 1 {
		next = " A node that was drained can do without only one of them. If one is lost for good, start it on an empty disk, or give it up with 'verdict node lost'. Then"
	}
	if len(enough) == 1 {
		text += next + ", if one of those in doubt is certainly current, run for it:"
	} else {
		text += next + fmt.Sprintf(", if %d of those in doubt are certainly current, run for each:", len(enough))
	}
	return text + " verdict node vouch --endpoints " + strings.Join(enough, "; verdict node vouch --endpoints ")
}

func commas(names []string) string { return strings.Join(names, ", ") }

// adviseRecovery ends the advice for a group that has lost a majority of its disks.
const adviseRecovery = "stop every node and run 'verdict recover', which gives the cluster a new id"

// explain says why the group has no majority of voters. It names a command
// that takes a risk only where no amount of waiting would end the trouble.
func (g *Group) explain(c census, m missing) string {
	epoch := g.replica.Header().Epoch
	size, majority := epoch.Size(), paxos.Majority(epoch.Size())
	voting, unknown, lost := c.current(), len(c[Unknown]), slices.Concat(c[Behind], c[Blank], c[gone])
	text := fmt.Sprintf("%d of %d replicas vote and are in reach, and %d are needed", len(c[Voting]), size, majority)
	if len(lost) > 0 { // hand-overs alone have lost nothing
		lost = append(lost, c[orphaned]...)
	}
	allBlank := len(c[Blank]) > 0 && voting+unknown+len(c[Behind]) == 0
	switch {
	case allBlank && g.replica.AwaitsPermit() && g.node.Map().Version == 0:
		return text + "; " + AwaitsBootstrap
	case allBlank && g.replica.Permitted():
		return text + "; a new group forms once all its nodes have started, reach each other, and have heard from 'verdict bootstrap'. If that command was interrupted, run it again"
	case g.awaitsFounder():
		return text + "; the group has just formed, and the others are joining it"
	case len(m.drained) > 0:
		return text + "; finish the reboot of " + commas(m.drained) + ", or undo the drain with 'verdict node undrain " + strings.Join(m.drained, " ") + "'"
	case inDoubt(c, m, size):
		return text + "; " + cures(c, m, size)
	case len(m.inReach) > 0 && (len(c[Behind])+len(c[Blank]) == 0 || c.allowsCatchUp(majority)):
		return text + "; this replica is catching up, and has yet to copy all that is on " + commas(m.inReach) +
			". It waits for any node in reach, so mend one whose disk has hung or is full, or else stop it and look here again"
	case len(lost) >= majority:
		if len(c[orphaned]) > 0 {
			text += "; first start or reconnect the old holders of the seats of " + commas(c[orphaned]) + ", whose disks count as lost only while they are away"
		}
		return text + fmt.Sprintf("; %d have lost their disks or run on copies, so decisions may be lost too. "+
			"A disk that was put back to a snapshot counts as lost. Check their --data, and that their volumes are mounted. Copies of nodes that have stayed stopped since lack nothing, as after a move to new disks. "+
			"If no current disk can be brought back, %s", len(lost), adviseRecovery)
	case voting >= majority, voting+unknown > majority:
		return text + "; the others are catching up"
	case unknown > 0 && voting+unknown == majority && voting+unknown+len(lost) == size:
		return text + fmt.Sprintf("; the disk of %s may have been rolled back, and too many others were lost to tell. "+
			"If that disk is certainly current, run: verdict node vouch --endpoints %s", c[suspects][0], slices.Concat(c[vouches], c[lateVouches])[0])
	case len(lost) > 0 && len(c[Behind])+len(c[Blank])+len(m.lingering) >= majority:
		return text + "; first start " + commas(m.lingering) + " once more on its own disk, though it has been removed. " +
			"If that disk is lost too, so may decisions be. To go on regardless, " + adviseRecovery
	case len(m.stuck) > 0:
		return text + "; mend the disk of " + commas(m.stuck) + ", which is full, has hung or is not open, and start or reconnect any that are down"
	case len(m.displaced) > 0:
		return text + "; start or reconnect the others. A new node has the address of " + commas(m.displaced) +
			": if no other can be started, stop the new node while the old one runs, on an empty disk if its own is lost, and look here again"
	case len(c[orphaned]) > 0:
		return text + "; seats are changing hands, so start or reconnect the others, and the old holders of the seats of " + commas(c[orphaned])
	case len(m.away) == 0:
		return text + "; the others are catching up"
	}
	return text + "; start or reconnect the others"
}

func (g *Group) holderName(seat paxos.Seat) string { return g.node.NameOf(g.replica.Holder(seat)) }

// explainRecovering says whom the replica waits for. The group must be entered.
func (g *Group) explainRecovering() string {
	var names []string
	for _, id := range g.replica.Header().Unmerged.Nodes() {
		names = append(names, g.node.NameOf(id))
	}
	return fmt.Sprintf("after the recovery, this node's replica votes once it has merged the records of %s: start each on its "+
		"recovered directory. If one of those is lost, run 'verdict recover' again", strings.Join(names, ", "))
}

// AwaitsBootstrap is the trouble of a replica that has no permit, in a group that it takes for new.
const AwaitsBootstrap = "the disks in reach are empty, and empty disks form no group by themselves. " +
	"If the cluster has run, check --data, and that the volumes are mounted; for disks that are lost, see 'verdict recover --help'. " +
	"If it is new, start every node and run once: verdict bootstrap --cluster FILE"

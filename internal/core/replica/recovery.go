package replica

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// How a group goes on after a majority of its disks is lost. An operator stops the cluster, and a recovery gives the
// disks that are left a new cluster id. No message, process or other disk of the old cluster can reach the new one, so
// all that remains of the old history is the records on those disks. A disk that holds records of the group is one of
// its survivors, whether or not it has a seat.
//
// There is one rule: a replica takes no part in the new cluster until it has merged the records of every survivor.
// Until then it neither sends nor receives, so to all other rules it is a replica that is down. It follows that:
//
//   - Every replica that takes part holds every old record. Either it merged the survivors itself, or it joined later,
//     by copying replicas that took part. A copy of one such replica is therefore as good as a copy of all survivors.
//   - So the new group begins as if all its acceptors had the same record of each slot. If that record has a vote, every
//     phase one finds the vote, and no other proposal can win. If it has none, no old vote exists that could turn up
//     later. Say that d holds a vote for x in round 7, and e nothing: e merges that vote before it answers anybody.
//   - New ballots need not be ordered above old ones by a clock or a range of rounds. The home ballot is used only for
//     a slot without a record, and no survivor has promised anything for such a slot.
//
// The recovery takes the place of the group's founding. It writes one epoch to a majority of the seats, so each of those
// votes in an incarnation that a majority has flushed (fence.go). Some of those disks may be empty. They must be part
// of the recovery all the same: an empty disk that could vote after merging the survivors could do so again when it had
// been emptied again. Any other disk catches up as usual. Merging clears no doubt about a disk, for the same reason.

// Recovery is how one group begins under a new cluster id.
type Recovery struct {
	// Holders has a Term and a Holder for each seat.
	Holders Epoch
	// Disks are the nodes whose disks are recovered, and Survivors those of them that hold records of the group.
	Disks, Survivors []NodeID
}

// Absent returns the holders whose disks are not recovered, and whether the group can begin without them.
func (rec Recovery) Absent() (holders []NodeID, viable bool) {
	size := rec.Holders.Size()
	for _, seat := range rec.Holders[:size] {
		if !slices.Contains(rec.Disks, seat.Holder) {
			holders = append(holders, seat.Holder)
		}
	}
	return holders, size-len(holders) >= paxos.Majority(size)
}

// Header returns the header that replaces the old one on a recovered disk.
func (rec Recovery) Header(self NodeID) Header {
	seat := slices.IndexFunc(rec.Holders[:], func(l Incarnation) bool { return l.Holder == self })
	if seat < 0 {
		return Header{Standing: Behind, Recovered: true}
	}
	h := Header{Seat: paxos.Seat(seat), Term: rec.Holders[seat].Term, Epoch: rec.Holders, Joined: true, Recovered: true}
	for i := range h.Epoch {
		if slices.Contains(rec.Disks, h.Epoch[i].Holder) {
			h.Epoch[i].Count = 1
		}
	}
	// The disk lists itself too, so that an empty list always shows a replica that has run.
	h.Unmerged = nodeSetOf(append(slices.Clone(rec.Survivors), self))
	return h
}

func nodeSetOf(nodes []NodeID) NodeSet {
	var b []byte
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		b = wire.AppendUint(b, uint64(node))
	}
	return NodeSet(b)
}

// Nodes returns the members in order.
func (s NodeSet) Nodes() (nodes []NodeID) {
	for r := wire.NewReader([]byte(s)); r.Len() > 0; {
		nodes = append(nodes, r.Uint32())
	}
	return nodes
}

// Recovering reports whether the replica has survivors left to merge.
func (r *Replica) Recovering() bool { return r.header.Unmerged != "" }

// Remains says how many of the old cluster's records a disk is sure to hold. A greater value is more.
type Remains uint8

const (
	// NoRemains: the disk was not recovered, or has lost or discarded its records since.
	NoRemains Remains = iota
	// OwnRemains: the disk holds what it held when it was recovered.
	OwnRemains
	// AllRemains: the disk holds what all survivors held.
	AllRemains
)

// Remains judges the disk on which h is stored.
func (h Header) Remains() Remains {
	switch {
	case h.Joined && h.Unmerged == "":
		return AllRemains
	case h.Recovered:
		return OwnRemains
	}
	return NoRemains
}

// MergeSurvivor merges a page of a node's disk, whose header said remains both before and after the page was read. It
// reports whether the caller may go on from page.Next. The caller asks for the pages of one node in order, from the
// empty Cursor, and begins again for each new Replica. Markers are those that the disk had before the page was read,
// and those that it had retired afterwards.
func (r *Replica) MergeSurvivor(from NodeID, remains Remains, page Changes, markers *seal.Markers) bool {
	if !r.Recovering() || remains == NoRemains {
		return false
	}
	for _, entry := range page.Entries {
		if !r.merge(entry.Slot, entry.Record) {
			return false
		}
	}
	r.takeMarkers(markers, page.End)
	if page.End {
		merged := func(node NodeID) bool { return node == from || remains == AllRemains }
		r.header.Unmerged = nodeSetOf(slices.DeleteFunc(r.header.Unmerged.Nodes(), merged))
		r.saveHeader()
	}
	return true
}

// Health says whether a group's survivors hold every decision that it made. It is for the operator to read: a
// recovery treats all groups alike.
type Health uint8

const (
	// Sound: current disks are left of a majority of the seats, so nothing is lost.
	Sound Health = iota
	// Unproven: disks are left of a majority of the seats. Nothing is lost unless some of those are old copies.
	Unproven
	// Wounded: a decision may have been on the lost disks alone.
	Wounded
)

// Assess judges a group by the old headers of its survivors. The Standing of each must include the store's evidence.
func Assess(survivors []Header) Health {
	var epoch Epoch
	for i := range survivors {
		epoch.merge(&survivors[i].Epoch)
	}
	var left, current paxos.Seats
	for _, h := range survivors {
		if h.Remains() != AllRemains || h.Term != epoch[h.Seat].Term {
			continue // it never voted, or its seat has passed to another holder
		}
		if left = left.With(h.Seat); h.Standing == Current && h.Epoch[h.Seat] == epoch[h.Seat] {
			current = current.With(h.Seat)
		}
	}
	switch majority := paxos.Majority(epoch.Size()); {
	case current.Len() >= majority:
		return Sound
	case left.Len() >= majority:
		return Unproven
	}
	return Wounded
}

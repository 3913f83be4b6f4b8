package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// Whether empty disks are new ones. A group whose disks have all been emptied looks like a new group from inside.
// But its nodes sit in other groups too, with nodes that may remember them. So a group forms only once each of its
// nodes has heard from all its groups, and every one of those is new as well.
//
// A seat that is gone (catchup.go) is not waited for: a group must form once its own nodes have started, and a
// node that has yet to start cannot be told from one that is cut off.

// Past says whether a node has run before, on another disk. A greater value is worse.
type Past uint8

const (
	// New: none of the seats that were asked shows that it has.
	New Past = iota
	// Unheard: some seat has yet to answer.
	Unheard
	// Used: a group has gone on without this disk, or has lost a disk or changed its members. So the cluster is not new.
	Used
)

// Past returns what this replica's group shows of its node's past.
func (r *Replica) Past() Past {
	h := &r.header
	if r.nodePast == Used {
		return Used
	}
	if h.Founders.Size() > 0 {
		return New
	}
	used := h.Joined || h.Standing == Behind || h.Term > 0 || h.Epoch.changedHands()
	for _, s := range r.sources {
		used = used || s.used
	}
	if used {
		return Used
	}
	if missing, gone := r.Missing(); missing != gone {
		return Unheard
	}
	return New
}

// SetNodePast tells the replica the worst Past of all its node's replicas. Used is never taken back.
func (r *Replica) SetNodePast(past Past) {
	if r.nodePast != Used {
		r.nodePast = past
	}
}

// Hesitant returns the blank seats whose nodes do not know themselves to be new, and so keep the group from forming.
func (r *Replica) Hesitant() (seats paxos.Seats) {
	for seat, s := range r.sources {
		if s.hesitant {
			seats = seats.With(paxos.Seat(seat))
		}
	}
	if r.hesitates() {
		seats = seats.With(r.header.Seat)
	}
	return seats
}

func (r *Replica) hesitates() bool { return !r.header.Joined && r.nodePast != New }

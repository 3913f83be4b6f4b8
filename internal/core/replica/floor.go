package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// A floor under the ballots of a group. Earlier releases let a group go on under the same cluster id after a majority
// of its disks was lost, and such a group has forgotten promises. A vote from before that loss may survive on some
// disk, and must not outrank a later winner. So acceptors reject every ballot below Header.Floor, which includes the
// home ballot. Paxos is safe with any choice of rounds and with any rejection, so the floor can do no harm.
//
// The floor is a promise for all slots. A majority had flushed it before the loss took effect, and it is copied like any
// other promise: every page carries it. So every quorum still includes a replica that has it. A proposer that lacks it
// learns of it from a rejection. Only the reading of an old header makes a floor (format4.go).

// floor returns the least ballot that this replica agrees to.
func (r *Replica) floor() paxos.Ballot { return paxos.Ballot{Round: r.header.Floor} }

// raiseFloor takes in the floor of another replica.
func (r *Replica) raiseFloor(round uint64) {
	if round > r.header.Floor {
		r.header.Floor = round
		r.saveHeader()
	}
}
